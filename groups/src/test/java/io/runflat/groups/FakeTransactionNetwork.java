package io.runflat.groups;

import io.runflat.common.EventLoop;
import io.runflat.common.PartitionId;
import io.runflat.common.ScheduledTask;
import io.runflat.replication.transaction.TransactionHandler;
import io.runflat.replication.transaction.TransactionRequest;
import io.runflat.replication.transaction.TransactionRequest.ApplyDecision;
import io.runflat.replication.transaction.TransactionRequest.RegisterParticipant;
import io.runflat.replication.transaction.TransactionResponse;
import io.runflat.replication.transaction.TransactionRouter;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Routes requests to the leader of the offsets partition, and stands in for the leaders of all other partitions. */
final class FakeTransactionNetwork {
    private static final long RETRY_DELAY_MS = 10;

    /** Every decision that a partition has acknowledged, with repetitions. */
    final Map<PartitionId, List<ApplyDecision>> decisions = new TreeMap<>();

    final Set<PartitionId> unavailablePartitions = new HashSet<>();

    boolean losesRegistrations;

    /** If set, a registration succeeds with this number without reaching the coordinator. */
    @Nullable
    Long unstoredNumber;

    private record Broker(EventLoop loop, TransactionHandler handler) {}

    private final FakeLog log;
    private final Map<Integer, Broker> brokers = new TreeMap<>();

    FakeTransactionNetwork(FakeLog log) {
        this.log = log;
    }

    List<ApplyDecision> getDecisions(PartitionId partitionId) {
        return decisions.getOrDefault(partitionId, List.of());
    }

    /** {@code callback} runs on the loop of {@code brokerId}. */
    void sendToBroker(int brokerId, TransactionRequest request, Consumer<TransactionResponse> callback) {
        Broker broker = brokers.get(brokerId);
        broker.loop()
                .execute(() -> broker.handler()
                        .handleRequest(new PartitionId(log.getTopic().id(), 0), request, callback));
    }

    TransactionRouter createRouter(int brokerId, EventLoop loop) {
        return new TransactionRouter() {
            @Override
            public void sendRequest(
                    int shardIndex,
                    PartitionId target,
                    TransactionRequest request,
                    Consumer<TransactionResponse> callback) {
                deliverRequest(target, request, response -> loop.execute(() -> callback.accept(response)));
            }

            @Override
            public ScheduledTask repeatRequest(
                    int shardIndex,
                    PartitionId target,
                    TransactionRequest request,
                    Consumer<TransactionResponse> callback) {
                AtomicBoolean isCancelled = new AtomicBoolean();
                sendAttempt(target, request, isCancelled, callback);
                return () -> isCancelled.set(true);
            }

            @Override
            public void setOffsetsTopicHandler(TransactionHandler handler) {
                brokers.put(brokerId, new Broker(loop, handler));
            }

            private void sendAttempt(
                    PartitionId target,
                    TransactionRequest request,
                    AtomicBoolean isCancelled,
                    Consumer<TransactionResponse> callback) {
                if (isCancelled.get()) {
                    return;
                }
                sendRequest(0, target, request, response -> {
                    if (response.equals(TransactionResponse.RETRY)) {
                        loop.scheduleMs(RETRY_DELAY_MS, () -> sendAttempt(target, request, isCancelled, callback));
                    } else if (!isCancelled.get()) {
                        callback.accept(response);
                    }
                });
            }
        };
    }

    private void deliverRequest(
            PartitionId target, TransactionRequest request, Consumer<TransactionResponse> callback) {
        boolean isOffsetsTopic = target.topicId().equals(log.getTopic().id());
        if (unavailablePartitions.contains(target)
                || (losesRegistrations && request instanceof RegisterParticipant)
                || (isOffsetsTopic && !brokers.containsKey(log.getInfo().leader()))) {
            callback.accept(TransactionResponse.RETRY);
        } else if (unstoredNumber != null && request instanceof RegisterParticipant) {
            callback.accept(new TransactionResponse(TransactionResponse.Status.REGISTERED, unstoredNumber));
        } else if (isOffsetsTopic) {
            sendToBroker(log.getInfo().leader(), request, callback);
        } else {
            decisions.computeIfAbsent(target, _ -> new ArrayList<>()).add((ApplyDecision) request);
            callback.accept(new TransactionResponse(TransactionResponse.Status.APPLIED));
        }
    }
}
