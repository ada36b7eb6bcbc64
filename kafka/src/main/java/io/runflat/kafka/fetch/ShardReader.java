package io.runflat.kafka.fetch;

import io.runflat.common.PartitionId;
import io.runflat.replication.Partition;
import io.runflat.replication.Shard;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * One session's subscriptions to the replicas of one shard, and the queue of those that changed. Idle partitions are in
 * no queue and cost nothing. Owned by the shard's event loop, except where a member says otherwise.
 */
final class ShardReader {
    private final Shard shard;
    private final AtomicReference<@Nullable FetchOperation> parkedOperation;
    private final Set<Subscription> attachedSubscriptions = new LinkedHashSet<>();
    private final ArrayDeque<Subscription> readyQueue = new ArrayDeque<>();
    private final Runnable resumeTask = this::resumeOperation;

    /** Partitions that the request added, moved or removed. Has the session's owner. */
    private final List<SessionPartition> submittedPartitions = new ArrayList<>();

    /** Whether {@code readyQueue} has elements, for other threads. */
    private volatile boolean ready;

    private boolean closed;

    ShardReader(Shard shard, AtomicReference<@Nullable FetchOperation> parkedOperation) {
        this.shard = shard;
        this.parkedOperation = parkedOperation;
    }

    Shard getShard() {
        return shard;
    }

    /** Called by the session's owner. */
    void submitPartition(SessionPartition partition) {
        submittedPartitions.add(partition);
    }

    /** Called by the session's owner. */
    boolean hasWork() {
        return ready || !submittedPartitions.isEmpty();
    }

    /** Thread-safe. */
    boolean isReady() {
        return ready;
    }

    /** Partitions that get no bytes because of a limit keep their position in the queue, ahead of those that do. */
    void readPartitions(FetchOperation operation) {
        if (!closed) {
            submittedPartitions.forEach(this::applySubmission);
        }
        submittedPartitions.clear();
        List<Subscription> skipped = new ArrayList<>();
        while (!readyQueue.isEmpty() && operation.hasCapacity()) {
            Subscription subscription = readyQueue.remove();
            if (subscription.partition.isRemoved()
                    || operation.readPartition(subscription.partition, subscription.attachReplica())) {
                subscription.queued = false;
            } else {
                skipped.add(subscription);
            }
        }
        skipped.reversed().forEach(readyQueue::addFirst);
        ready = !readyQueue.isEmpty();
    }

    void close() {
        closed = true;
        List.copyOf(attachedSubscriptions).forEach(Subscription::detachReplica);
        readyQueue.clear();
        ready = false;
    }

    private void applySubmission(SessionPartition partition) {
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
        FetchOperation operation = ready ? parkedOperation.getAndSet(null) : null;
        if (operation != null) {
            operation.resumeOnShard(shard.getIndex());
        }
    }

    /** The listener of one replica. */
    final class Subscription implements Runnable {
        private final SessionPartition partition;
        private @Nullable Partition replica;
        private boolean queued;

        private Subscription(SessionPartition partition) {
            this.partition = partition;
        }

        /**
         * Sets {@code ready} before it looks for a parked operation, while an operation parks before it checks {@code
         * ready}, so one of them sees the other. The read is a separate task, so that it covers all partitions that
         * the current event advances.
         */
        @Override
        public void run() {
            addToQueue();
            if (!ready) {
                ready = true;
                if (parkedOperation.get() != null) {
                    shard.getLoop().execute(resumeTask);
                }
            }
        }

        private void addToQueue() {
            if (!queued) {
                queued = true;
                readyQueue.add(this);
            }
        }

        private @Nullable Partition attachReplica() {
            if (replica == null || replica.isClosed()) {
                detachReplica();
                PartitionId partitionId = Objects.requireNonNull(partition.getPartitionId());
                replica = shard.findPartition(partitionId);
                if (replica != null) {
                    replica.addListener(this);
                    attachedSubscriptions.add(this);
                }
            }
            return replica;
        }

        private void detachReplica() {
            if (replica != null) {
                replica.removeListener(this);
                replica = null;
                attachedSubscriptions.remove(this);
            }
        }
    }
}
