package io.runflat.replication.transaction;

import io.runflat.common.PartitionId;
import io.runflat.common.ScheduledTask;
import java.util.function.Consumer;

/**
 * Carries a broker's {@link TransactionRequest}s to the leaders of their target partitions. A request is sent from the
 * loop of the shard with {@code shardIndex}, and its callback runs there, never inline.
 */
public interface TransactionRouter {
    /**
     * Makes one attempt. It ends with {@link TransactionResponse#RETRY} if the target has no leader, gets another one,
     * or does not respond.
     */
    void sendRequest(
            int shardIndex, PartitionId target, TransactionRequest request, Consumer<TransactionResponse> callback);

    /**
     * Repeats the request until the response is not {@link TransactionResponse#RETRY} or the result is cancelled: with
     * a backoff, and at once when the target gets a new leader. That includes a target that the metadata lacks.
     */
    ScheduledTask repeatRequest(
            int shardIndex, PartitionId target, TransactionRequest request, Consumer<TransactionResponse> callback);

    /** {@code handler} gets every request whose target is a partition of the offsets topic. Thread-safe. */
    void setOffsetsTopicHandler(TransactionHandler handler);
}
