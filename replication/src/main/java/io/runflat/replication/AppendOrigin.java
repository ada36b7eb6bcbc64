package io.runflat.replication;

import java.util.function.LongSupplier;

/**
 * The client request that carried a batch. Times are monotonic.
 *
 * @param rejections belongs to the request's connection, and identifies it
 * @param client belongs to the same connection
 * @param clientTimeoutMs how long the client waits for the response
 * @param metadataVersion the ACLs that allowed the request are at least as new as this version
 * @param responseTimeMs when a response with an error was written; {@link Long#MAX_VALUE} until then
 * @param minArrivalTimeMs the earliest time at which the request can have reached the socket
 */
public record AppendOrigin(
        RejectionHistory rejections,
        ClientActivity client,
        ClientProfile profile,
        BatchSupport batches,
        long arrivalTimeMs,
        int clientTimeoutMs,
        long metadataVersion,
        LongSupplier responseTimeMs,
        long minArrivalTimeMs) {
    /** For a request that has not waited before {@code arrivalTimeMs}. */
    public AppendOrigin(
            RejectionHistory rejections,
            ClientActivity client,
            ClientProfile profile,
            BatchSupport batches,
            long arrivalTimeMs,
            int clientTimeoutMs,
            long metadataVersion,
            LongSupplier responseTimeMs) {
        this(
                rejections,
                client,
                profile,
                batches,
                arrivalTimeMs,
                clientTimeoutMs,
                metadataVersion,
                responseTimeMs,
                arrivalTimeMs);
    }
}
