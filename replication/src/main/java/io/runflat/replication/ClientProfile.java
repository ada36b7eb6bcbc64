package io.runflat.replication;

/**
 * How the producer library of a connection retries.
 *
 * @param reversesRetries whether it retries batches without a producer ID byte for byte, but not in their order
 * @param hasUniqueSequences whether it never gives a sequence to other records within a producer epoch, and retries
 *     only its oldest unacknowledged batch. A later sequence in the log then proves that a retried batch was stored
 * @param keepsTimestampsInRetries whether its retries have the timestamps of the first attempt
 * @param retriesPartitionsIndependently whether it retries until its delivery timeout while other partitions continue
 * @param mayInferAcknowledgments whether it may report earlier batches as delivered once a later one has succeeded
 */
public record ClientProfile(
        ForwardingPolicy forwarding,
        boolean reversesRetries,
        boolean hasUniqueSequences,
        boolean keepsTimestampsInRetries,
        boolean retriesPartitionsIndependently,
        boolean mayInferAcknowledgments) {
    /** For acks=0, for a forwarded batch, and for the broker's own appends. */
    public static final ClientProfile NO_RETRIES =
            new ClientProfile(ForwardingPolicy.NEVER, false, false, false, false, false);
}
