package io.runflat.common;

/** The stages of a record's latency on a broker. Each is sampled per request, message or WAL commit, not per record. */
public enum RecordStage {
    /** From reading a Produce request until a shard appends its batches. */
    APPEND,
    /** From the first append after a replication message until the next one is sent. */
    SEND,
    /** From sending a replication message until the follower's report arrives. Includes its {@link #REPORT}. */
    ROUND_TRIP,
    /** On a follower, from receiving a message until reporting it. Includes the wait for the WAL. */
    REPORT,
    /** From handing entries to the WAL until their shard learns that they are durable. */
    WAL,
    /** From encoding a Produce response until it is written, which follows the connection's earlier responses. */
    PRODUCE_RESPONSE,
    /** From a commit until a Fetch reads it. Includes the wait for the consumer's next request. */
    FETCH_READ,
    /** From encoding a Fetch response until it is written. */
    FETCH_RESPONSE
}
