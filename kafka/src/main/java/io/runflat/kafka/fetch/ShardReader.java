package io.runflat.kafka.fetch;

import io.runflat.common.PartitionId;
import io.runflat.common.RecordStage;
import io.runflat.kafka.fetch.ShardFetch.QueueAction;
import io.runflat.replication.ReadablePartition;
import io.runflat.replication.Shard;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * One session's subscriptions to the replicas of one shard, and the queue of those that changed. Idle partitions are in
 * no queue and cost nothing. Owned by the shard's event loop, except where a member says otherwise.
 */
final class ShardReader {
    /** The most partitions that one task subscribes to, reads or releases. */
    static final int SLICE_PARTITION_COUNT = 512;

    /**
     * A task that has copied or skipped this much ends, so that a replay with small fetches delays live traffic only
     * briefly.
     */
    private static final int SLICE_COPIED_BYTES = 256 * 1024;

    private static final long NOT_NOTIFIED = Long.MIN_VALUE;

    private final Shard shard;
    private final Executor flow;
    private final Executor backgroundFlow;
    private final OperationParking parking;
    private final ColdReads coldReads;
    private final Set<Subscription> attachedSubscriptions = new LinkedHashSet<>();
    private final ArrayDeque<Subscription> readyQueue = new ArrayDeque<>();
    private final Runnable resumeTask = this::resumeOperation;

    /** Partitions that the request added, moved or removed. Owned by the thread that owns the {@link FetchSession}. */
    private final List<FetchSessionPartition> submittedPartitions = new ArrayList<>();

    /** Whether {@code readyQueue} has elements, for other threads. */
    private volatile boolean ready;

    // The progress of a pass between its slices, owned like the session. It covers only the partitions that were ready
    // when reading began.
    private int appliedCount;
    private int unreadCount;
    private int newPartitionCount;
    private final List<Subscription> skipped = new ArrayList<>();

    private long readyTimeNanos = NOT_NOTIFIED;

    /** Whether a change has woken the operation since the last slice. A pass covers no change after its start. */
    private boolean signaled;

    private boolean resumeScheduled;
    private boolean closed;

    /** Whether {@code attachedSubscriptions} has elements, for the session's owner. */
    private volatile boolean hasPartitions;

    ShardReader(Shard shard, Executor flow, Executor backgroundFlow, OperationParking parking, ColdReads coldReads) {
        this.coldReads = coldReads;
        this.shard = shard;
        this.flow = flow;
        this.backgroundFlow = backgroundFlow;
        this.parking = parking;
    }

    /** Thread-safe. */
    Shard getShard() {
        return shard;
    }

    /** Thread-safe, unlike the result. */
    ColdReads getColdReads() {
        return coldReads;
    }

    /** Runs the session's tasks on the shard, in fair order with other connections. Thread-safe. */
    Executor getFlow() {
        return flow;
    }

    /**
     * Like {@link #getFlow}, but a pass that subscribes to many partitions gets only a share of the loop, since clients
     * whose sessions are not cached repeat it with every request. Called by the session's owner.
     */
    Executor getPassFlow() {
        return newPartitionCount > SLICE_PARTITION_COUNT ? backgroundFlow : flow;
    }

    /** Called by the session's owner. */
    void submitPartition(FetchSessionPartition partition) {
        newPartitionCount += partition.getSubscription() == null ? 1 : 0;
        submittedPartitions.add(partition);
    }

    /** Called by the session's owner. */
    boolean hasWork() {
        return ready || !submittedPartitions.isEmpty() || unreadCount > 0;
    }

    /** Thread-safe. */
    boolean hasPartitions() {
        return hasPartitions;
    }

    /** Opens a result for each partition that has a replica, also for the idle ones. */
    void openAllResults(List<FetchSessionPartition> results) {
        for (Subscription subscription : attachedSubscriptions) {
            subscription.partition.openResult(results);
        }
    }

    /** Resumes a parked operation in a separate task, which covers all partitions that the current event changes. */
    void wakeOperation() {
        if (parking.signalEvent() && !resumeScheduled) {
            resumeScheduled = true;
            flow.execute(resumeTask);
        }
    }

    /** Thread-safe. */
    boolean isReady() {
        return ready;
    }

    /**
     * Reads one slice, and returns false if the pass needs another. Partitions that get no bytes because of a limit or
     * a cold read keep their position in the queue, ahead of those that do.
     */
    boolean readPartitions(ShardFetch fetch) {
        signaled = false;
        int endIndex = Math.min(submittedPartitions.size(), appliedCount + SLICE_PARTITION_COUNT);
        for (; appliedCount < endIndex && !closed; appliedCount++) {
            applySubmission(submittedPartitions.get(appliedCount));
        }
        if (appliedCount < submittedPartitions.size() && !closed) {
            return false;
        }
        submittedPartitions.clear();
        appliedCount = 0;
        if (unreadCount == 0) {
            unreadCount = readyQueue.size();
            if (readyTimeNanos != NOT_NOTIFIED) {
                shard.getLoop().recordStage(RecordStage.FETCH_READ, readyTimeNanos);
                readyTimeNanos = NOT_NOTIFIED;
            }
        }
        int sliceEndBytes = fetch.getProcessedBytes() + SLICE_COPIED_BYTES;
        for (int count = 0; unreadCount > 0 && !closed && fetch.needsMorePartitions(); count++, unreadCount--) {
            if (count == SLICE_PARTITION_COUNT || fetch.getProcessedBytes() >= sliceEndBytes) {
                return false;
            }
            Subscription subscription = readyQueue.remove();
            switch (subscription.partition.isRemoved() ? QueueAction.REMOVE : fetch.readPartition(subscription)) {
                case REMOVE -> subscription.queued = false;
                case KEEP -> skipped.add(subscription);
                case MOVE_TO_END -> readyQueue.add(subscription);
            }
        }
        while (!closed && !skipped.isEmpty()) {
            readyQueue.addFirst(skipped.removeLast());
        }
        skipped.clear();
        unreadCount = 0;
        newPartitionCount = 0;
        ready = !readyQueue.isEmpty();
        return true;
    }

    void close() {
        closed = true;
        wakeOperation();
        coldReads.cancelAllReads();
        readyQueue.clear();
        ready = false;
        attachedSubscriptions.stream().limit(SLICE_PARTITION_COUNT).toList().forEach(Subscription::detachReplica);
        if (!attachedSubscriptions.isEmpty()) {
            flow.execute(this::close);
        }
    }

    private void applySubmission(FetchSessionPartition partition) {
        Subscription subscription = partition.getSubscription();
        if (subscription == null) {
            subscription = new Subscription(partition);
            partition.setSubscription(subscription);
        }
        if (partition.isRemoved()) {
            subscription.detachReplica();
        } else {
            subscription.addToQueue();
        }
    }

    private void resumeOperation() {
        resumeScheduled = false;
        FetchOperation operation = parking.takeSignaledOperation();
        if (operation != null) {
            operation.resumeOnShard(shard.getIndex());
        }
    }

    /** The listener of one replica. */
    final class Subscription implements Runnable {
        private final FetchSessionPartition partition;
        private @Nullable ReadablePartition replica;
        private boolean queued;

        /** Spares a request's later passes the read of a deferred partition, until it changes. */
        private @Nullable Object deferringSource;

        private boolean awaitsHighWatermark;

        private Subscription(FetchSessionPartition partition) {
            this.partition = partition;
        }

        FetchSessionPartition getPartition() {
            return partition;
        }

        @Nullable
        Object getDeferringSource() {
            return deferringSource;
        }

        void setDeferringSource(@Nullable Object source) {
            deferringSource = source;
        }

        /** Wakes the operation when it should verify this partition again. An earlier wait also does. */
        void awaitHighWatermark(long timeNanos, long timeoutMs) {
            if (replica != null && !awaitsHighWatermark) {
                awaitsHighWatermark = true;
                replica.awaitHighWatermarkAt(timeNanos, timeoutMs, _ -> {
                    awaitsHighWatermark = false;
                    wakeOperation();
                });
            }
        }

        @Override
        public void run() {
            if (closed) {
                return;
            }
            addToQueue();
            if (!ready) {
                readyTimeNanos = shard.getLoop().getClock().getMonotonicNanos();
                ready = true;
            }
            if (!signaled) {
                signaled = true;
                wakeOperation();
            }
        }

        private void addToQueue() {
            deferringSource = null;
            if (!queued) {
                queued = true;
                readyQueue.add(this);
            }
        }

        /** Returns null if the shard has no replica of the partition, or the session has closed. */
        @Nullable
        ReadablePartition attachReplica() {
            if (!closed && (replica == null || replica.isClosed())) {
                detachReplica();
                PartitionId partitionId = Objects.requireNonNull(partition.getPartitionId());
                replica = shard.findPartition(partitionId);
                if (replica != null) {
                    replica.addListener(this);
                    attachedSubscriptions.add(this);
                    hasPartitions = true;
                }
            }
            return replica;
        }

        private void detachReplica() {
            if (replica != null) {
                replica.removeListener(this);
                replica = null;
                attachedSubscriptions.remove(this);
                hasPartitions = !attachedSubscriptions.isEmpty();
            }
        }
    }
}
