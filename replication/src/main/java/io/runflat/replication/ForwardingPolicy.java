package io.runflat.replication;

/** Whether a broker that has recently led a partition forwards a client's batches that have no producer ID. */
public enum ForwardingPolicy {
    /** The client awaits no response. */
    NEVER,
    /**
     * Only if this broker has led the partition since the connection was opened. An unknown client may not refresh its
     * metadata when a connection closes, so its next connection needs the rejection.
     */
    AFTER_HANDOVER,
    /** The client refreshes its metadata when a connection closes. */
    ALWAYS
}
