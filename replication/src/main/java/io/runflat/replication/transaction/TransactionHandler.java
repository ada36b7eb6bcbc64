package io.runflat.replication.transaction;

import io.runflat.common.PartitionId;
import java.util.function.Consumer;

/** Executes the {@link TransactionRequest}s for a set of partitions. */
@FunctionalInterface
public interface TransactionHandler {
    /** A request that has waited for this long should get {@link TransactionResponse#RETRY}. */
    int MAX_WAIT_MS = 2_000;

    /**
     * Runs on the loop of the shard of {@code target}, whose leader may be elsewhere. Invokes {@code callback} exactly
     * once, on that loop, possibly inline.
     */
    void handleRequest(PartitionId target, TransactionRequest request, Consumer<TransactionResponse> callback);
}
