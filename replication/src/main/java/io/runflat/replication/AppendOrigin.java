package io.runflat.replication;

import java.util.function.LongSupplier;

/**
 * The client request that carried a batch. Times are monotonic.
 *
 * @param refusals belongs to the request's connection, and identifies it
 * @param responseTimeMs when a response with an error was written; {@link Long#MAX_VALUE} until then
 * @param reversesRetries whether the client retries batches without a producer ID byte for byte, but not in their order
 */
public record AppendOrigin(
        RefusalHistory refusals, long arrivalTimeMs, LongSupplier responseTimeMs, boolean reversesRetries) {}
