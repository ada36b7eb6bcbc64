package io.runflat.kafka.offset;

import io.runflat.common.EventLoop;
import io.runflat.common.PartitionId;
import io.runflat.common.ScheduledTask;
import io.runflat.kafka.api.Permissions;
import io.runflat.kafka.protocol.Partitions;
import io.runflat.metadata.ClusterImage;
import io.runflat.metadata.security.AclOperation;
import io.runflat.replication.Shard;
import io.runflat.replication.Shards;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** Runs one request's {@link LeaderCall}s with one timer per shard. */
final class LeaderCalls {
    private static final int SLICE_CALL_COUNT = 512;

    private final Shards shards;
    private final ClusterImage image;
    private final Permissions permissions;
    private final AclOperation operation;
    private final Runnable onComplete;
    private final Set<PartitionId> partitionIds = new HashSet<>();
    private final SortedMap<Integer, ShardCalls> callsByShard = new TreeMap<>();
    private final AtomicInteger incompleteShardCount = new AtomicInteger(1);

    /** Each call needs {@code operation} on its topic. {@code onComplete} runs on any loop and sees all results. */
    LeaderCalls(Shards shards, Permissions permissions, AclOperation operation, Runnable onComplete) {
        this.permissions = permissions;
        this.operation = operation;
        this.shards = shards;
        this.image = shards.getImage();
        this.onComplete = onComplete;
    }

    void addCall(String topicName, int index, int leaderEpoch, Consumer<Errors> errorSink, LeaderCall.Action action) {
        PartitionId partitionId =
                Partitions.findPartitionId(image.topicsByName().get(topicName), index);
        if (!permissions.isAllowedOnTopic(operation, topicName)) {
            errorSink.accept(Errors.TOPIC_AUTHORIZATION_FAILED);
        } else if (partitionId == null) {
            errorSink.accept(Errors.UNKNOWN_TOPIC_OR_PARTITION);
        } else if (!partitionIds.add(partitionId)) {
            errorSink.accept(Errors.INVALID_REQUEST);
        } else {
            addAuthorizedCall(partitionId, leaderEpoch, errorSink, action);
        }
    }

    /** For a later step of a request, whose first step has checked the permission. */
    void addAuthorizedCall(
            PartitionId partitionId, int leaderEpoch, Consumer<Errors> errorSink, LeaderCall.Action action) {
        Shard shard = shards.getShard(partitionId);
        ShardCalls group = callsByShard.computeIfAbsent(shard.getIndex(), _ -> new ShardCalls(shard.getLoop()));
        group.calls.add(new LeaderCall(shard, partitionId, leaderEpoch, action, errorSink, group::onCallComplete));
    }

    void startCalls(long timeoutMs) {
        startCalls(timeoutMs, _ -> {});
    }

    /** {@code onTimeout} gets the index of each shard whose remaining calls have timed out, on that shard's loop. */
    void startCalls(long timeoutMs, IntConsumer onTimeout) {
        incompleteShardCount.addAndGet(callsByShard.size());
        callsByShard.forEach((index, group) ->
                group.loop.execute(() -> group.startCalls(0, timeoutMs, () -> onTimeout.accept(index))));
        onShardComplete();
    }

    private void onShardComplete() {
        if (incompleteShardCount.decrementAndGet() == 0) {
            onComplete.run();
        }
    }

    private final class ShardCalls {
        private final EventLoop loop;
        private final List<LeaderCall> calls = new ArrayList<>();
        private int completedCount;
        private @Nullable ScheduledTask timer;

        ShardCalls(EventLoop loop) {
            this.loop = loop;
        }

        void startCalls(int startIndex, long timeoutMs, Runnable onTimeout) {
            int endIndex = Math.min(startIndex + SLICE_CALL_COUNT, calls.size());
            calls.subList(startIndex, endIndex).forEach(LeaderCall::startAttempt);
            if (endIndex < calls.size()) {
                loop.scheduleNanos(0, () -> startCalls(endIndex, timeoutMs, onTimeout));
            } else if (completedCount < calls.size()) {
                timer = loop.scheduleMs(timeoutMs, () -> {
                    calls.forEach(call -> call.completeWithError(Errors.REQUEST_TIMED_OUT));
                    onTimeout.run();
                });
            }
        }

        void onCallComplete() {
            if (++completedCount == calls.size()) {
                if (timer != null) {
                    timer.cancel();
                }
                onShardComplete();
            }
        }
    }
}
