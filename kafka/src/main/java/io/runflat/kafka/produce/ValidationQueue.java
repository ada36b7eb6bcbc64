package io.runflat.kafka.produce;

import io.runflat.common.CodeProbes;
import io.runflat.replication.RefusalHistory;
import io.runflat.replication.Shard;
import java.util.ArrayDeque;
import java.util.concurrent.Executor;

/**
 * Appends one connection's batches to one shard in arrival order. It holds requests only while the first one is being
 * validated on a decompression thread. Owned by the shard's event loop.
 */
final class ValidationQueue {
    private final Shard shard;
    private final Executor decompressionExecutor;
    private final ArrayDeque<ShardAppend> appends = new ArrayDeque<>(2);
    private final RefusalHistory refusals = new RefusalHistory();

    ValidationQueue(Shard shard, Executor decompressionExecutor) {
        this.shard = shard;
        this.decompressionExecutor = decompressionExecutor;
    }

    Shard getShard() {
        return shard;
    }

    RefusalHistory getRefusals() {
        return refusals;
    }

    void addAppend(ShardAppend append) {
        if (appends.isEmpty() && append.tryValidateInline()) {
            append.appendBatches();
            return;
        }
        appends.add(append);
        if (appends.size() == 1) {
            validateFirst();
        }
    }

    private void validateFirst() {
        CodeProbes.recordHit("kafka.validation_offloaded");
        ShardAppend append = appends.element();
        decompressionExecutor.execute(() -> {
            append.validateRemaining();
            shard.getLoop().execute(this::appendFirst);
        });
    }

    private void appendFirst() {
        appends.remove().appendBatches();
        if (!appends.isEmpty()) {
            validateFirst();
        }
    }
}
