package io.runflat.simulator.check;

import static io.runflat.simulator.check.SimulationViolations.checkPromise;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.runflat.common.CodeProbes;
import io.runflat.common.RecordBatches;
import io.runflat.replication.Partition;
import io.runflat.storage.BatchLookup;

/** Checks that a lookup by timestamp passes no committed batch that matches, whichever replica has served it. */
public final class LookupChecker {
    private final Partition partition;
    private final CommittedLog log;
    private final long fromOffset;
    private final long highWatermark;

    /** The topic must not be compacted. */
    public LookupChecker(HistoryChecker history, Partition partition, long fromOffset) {
        this.partition = partition;
        this.log = history.getLog(partition.getId());
        this.fromOffset = fromOffset;
        this.highWatermark = partition.getHighWatermark();
    }

    public void checkFirstMatch(long timestampMs) {
        partition.findBatchByTimestamp(timestampMs, fromOffset, result -> {
            if (result instanceof BatchLookup.Found(byte[] bytes)) {
                ByteBuf batch = Unpooled.wrappedBuffer(bytes);
                checkPromise(
                        RecordBatches.getMaxTimestamp(batch, 0) >= timestampMs,
                        "Lookup: the result for timestamp %d in %s has a lower one",
                        timestampMs,
                        partition.getId());
                checkNoMatch(RecordBatches.getBaseOffset(batch, 0), timestampMs);
            } else if (result instanceof BatchLookup.NotFound) {
                checkNoMatch(highWatermark, timestampMs);
            }
        });
    }

    public void checkMaximum() {
        partition.findBatchWithMaxTimestamp(fromOffset, result -> {
            if (result instanceof BatchLookup.Found(byte[] bytes)) {
                checkNoMatch(highWatermark, RecordBatches.getMaxTimestamp(Unpooled.wrappedBuffer(bytes), 0) + 1);
            } else if (result instanceof BatchLookup.NotFound) {
                checkNoMatch(highWatermark, Long.MIN_VALUE);
            }
        });
    }

    private void checkNoMatch(long endOffset, long timestampMs) {
        CodeProbes.recordHit("check.timestamp_lookup");
        long startOffset = Math.max(fromOffset, Math.max(log.getHighestStartOffset(), partition.getLogStartOffset()));
        for (ProducedBatch batch : log.getBatches(Math.min(startOffset, endOffset), endOffset)) {
            checkPromise(
                    batch.content.timestampMs() < timestampMs,
                    "Lookup: a search of %s from offset %d to %d for timestamp %d has passed %s",
                    partition.getId(),
                    startOffset,
                    endOffset,
                    timestampMs,
                    batch);
        }
    }
}
