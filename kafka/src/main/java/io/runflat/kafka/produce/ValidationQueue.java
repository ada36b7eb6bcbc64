package io.runflat.kafka.produce;

import static io.runflat.common.Checks.checkState;

import io.runflat.common.CodeProbes;
import io.runflat.kafka.schedule.Workers;
import io.runflat.replication.RejectionHistory;
import io.runflat.replication.Shard;
import java.util.ArrayDeque;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Appends one connection's batches to one shard in arrival order. It holds requests only while the first one is being
 * validated on a worker or appended in slices. Owned by the shard's event loop.
 */
final class ValidationQueue {
    private final Shard shard;
    private final Workers workers;
    private final Executor shardFlow;
    private final ArrayDeque<ShardAppend> appends = new ArrayDeque<>(2);
    private final RejectionHistory rejections;
    private @Nullable WorkerFlows workerFlows;

    /** Whether the previous request needed a bulk worker. The next then goes there without a first attempt. */
    private boolean usesBulkWorker;

    /** Most connections never need these. */
    private record WorkerFlows(Executor decompression, Executor bulkDecompression, Executor background) {}

    ValidationQueue(Shard shard, Workers workers, RejectionMemory rejectionMemory) {
        this.rejections =
                new RejectionHistory(count -> rejectionMemory.addBytes(count * RejectionMemory.REJECTION_HEAP_BYTES));
        this.shard = shard;
        this.workers = workers;
        this.shardFlow = workers.createShardFlow(shard.getIndex());
    }

    Shard getShard() {
        return shard;
    }

    RejectionHistory getRejections() {
        return rejections;
    }

    /** Like {@link #addAppend}, from another loop. */
    void submitAppend(ShardAppend append) {
        shardFlow.execute(append);
    }

    void addAppend(ShardAppend append) {
        if (appends.isEmpty() && append.tryValidateInline()) {
            checkState(append.appendSlice(), "a request that is validated inline has more than one slice");
            return;
        }
        append.detachFromReadBuffer();
        appends.add(append);
        if (appends.size() == 1) {
            validateFirst();
        }
    }

    private void validateFirst() {
        CodeProbes.recordHit("kafka.validation_offloaded");
        if (workerFlows == null) {
            workerFlows = new WorkerFlows(
                    workers.createFlow(Workers.Kind.DECOMPRESSION),
                    workers.createFlow(Workers.Kind.BULK_DECOMPRESSION),
                    workers.createBackgroundFlow(shard.getIndex()));
        }
        WorkerFlows flows = workerFlows;
        ShardAppend append = appends.element();
        Runnable startAppending = () -> shardFlow.execute(() -> appendFirst(flows));
        Runnable validateBulk = () -> flows.bulkDecompression().execute(() -> {
            append.validateRemaining();
            startAppending.run();
        });
        if (usesBulkWorker) {
            validateBulk.run();
        } else {
            flows.decompression().execute(() -> (append.tryValidateOnWorker() ? startAppending : validateBulk).run());
        }
    }

    private void appendFirst(WorkerFlows flows) {
        if (!appends.element().appendSlice()) {
            flows.background().execute(() -> appendFirst(flows));
            return;
        }
        usesBulkWorker = appends.remove().isBulk();
        if (!appends.isEmpty()) {
            validateFirst();
        }
    }
}
