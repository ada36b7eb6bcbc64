package io.runflat.replication.compaction;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.runflat.common.ClusterTime;
import io.runflat.common.file.FileSystem;
import io.runflat.metadata.CleanupPolicy;
import io.runflat.metadata.TopicConfig;
import io.runflat.storage.CompactionState;
import io.runflat.storage.HeldRange;
import io.runflat.storage.OffsetRange;
import io.runflat.storage.RangeWriter;
import io.runflat.storage.WriteTimes;

/** One file that a pass is writing, and the state that it derives from its input ranges. */
final class OutputSegment {
    /**
     * A merged segment takes the latest times of its inputs. Inputs must share one of this many intervals per retention
     * time.
     */
    private static final int INTERVALS_PER_RETENTION = 4;

    /** Each append is padded to a block, so small ones could take more space than their input. */
    private static final int MIN_APPEND_BYTES = 16 * FileSystem.BLOCK_SIZE;

    final RangeWriter writer;
    private final ByteBuf bufferedBatches = Unpooled.buffer(0);
    private final CompactionPlan plan;
    private final TopicConfig config;
    private final CleanupPolicy policy;
    private final long maxSizeBytes;
    private final long startOffset;
    private long sizeBytes;
    private long liveBytes;
    private long writeTimeMs = ClusterTime.UNKNOWN_MS;
    private long cleanOffset = Long.MAX_VALUE;
    private long purgeOffset;
    private long tombstoneTimeMs = CompactionState.NO_TOMBSTONES;
    private boolean hasNewTombstones;

    OutputSegment(RangeWriter writer, CompactionPlan plan, TopicConfig config, long maxSizeBytes) {
        this.maxSizeBytes = maxSizeBytes;
        this.writer = writer;
        this.startOffset = writer.getEndOffset();
        this.plan = plan;
        this.config = config;
        this.policy = config.getCleanupPolicy();
    }

    /** {@code output} is filtered from {@code input}. */
    void addOutput(HeldRange input, BatchCompactor.Output output) {
        CompactionState state = input.times().compaction();
        sizeBytes += output.batches().readableBytes();
        liveBytes += output.liveBytes();
        // The write time of the last offset also bounds those of the others.
        writeTimeMs = input.times().writeTimeMs();
        cleanOffset = Math.min(cleanOffset, state.cleanOffset());
        purgeOffset = Math.max(purgeOffset, state.purgeOffset());
        if (plan.purgesRange(input)) {
            purgeOffset = Math.max(purgeOffset, plan.purgeOffset());
        }
        if (output.hasTombstones()) {
            tombstoneTimeMs = Math.max(tombstoneTimeMs, state.tombstoneTimeMs());
        }
        hasNewTombstones |= output.hasNewTombstones();
    }

    OffsetRange getRange() {
        return new OffsetRange(startOffset, writer.getEndOffset());
    }

    long getLiveBytes() {
        return liveBytes;
    }

    /** Returns whether {@code batches} were small enough to be kept for the next append. */
    boolean tryBufferBatches(ByteBuf batches) {
        boolean fitsIntoBuffer = batches.readableBytes() < MIN_APPEND_BYTES - bufferedBatches.readableBytes();
        if (fitsIntoBuffer) {
            bufferedBatches.writeBytes(batches);
        }
        return fitsIntoBuffer;
    }

    /** Appends the buffered batches and then {@code batches}. */
    void appendBatches(ByteBuf batches, Runnable onWritten) {
        ByteBuf data = Unpooled.wrappedBuffer(bufferedBatches.retain(), batches.retain());
        writer.appendData(data, onWritten);
        data.release();
        bufferedBatches.clear();
    }

    /** Returns whether {@code next} fits, and would postpone no expiration by more than one interval. */
    boolean canMerge(HeldRange next, long nowMs) {
        CompactionState state = next.times().compaction();
        long nextTimeMs = next.range().endOffset() > plan.cleanOffset()
                ? nowMs
                : next.range().endOffset() > plan.purgeOffset()
                        ? state.tombstoneTimeMs()
                        : CompactionState.NO_TOMBSTONES;
        long timeMs = getTombstoneTimeMs(nowMs);
        return sizeBytes + next.sizeBytes() <= maxSizeBytes
                && (timeMs == CompactionState.NO_TOMBSTONES
                        || nextTimeMs == CompactionState.NO_TOMBSTONES
                        || isSameInterval(timeMs, nextTimeMs, policy.deleteRetentionMs()))
                && (!policy.deletes()
                        || config.retentionMs() < 0
                        || isSameInterval(writeTimeMs, next.times().writeTimeMs(), config.retentionMs()));
    }

    /**
     * Returns whether {@code next} adds at most one block to less than one. A file takes at least a block, so such
     * ranges free space only by merging.
     */
    boolean staysTinyWith(HeldRange next) {
        return sizeBytes < FileSystem.BLOCK_SIZE && next.sizeBytes() <= FileSystem.BLOCK_SIZE;
    }

    /** The pass has applied the keys below {@code mapEndOffset}. */
    WriteTimes createTimes(long mapEndOffset, long nowMs) {
        return new WriteTimes(
                writeTimeMs,
                new CompactionState(Math.max(cleanOffset, mapEndOffset), purgeOffset, getTombstoneTimeMs(nowMs)));
    }

    private long getTombstoneTimeMs(long nowMs) {
        return hasNewTombstones ? Math.max(tombstoneTimeMs, nowMs) : tombstoneTimeMs;
    }

    private static boolean isSameInterval(long firstMs, long secondMs, long retentionMs) {
        long intervalMs = Math.max(1, retentionMs / INTERVALS_PER_RETENTION);
        return firstMs / intervalMs == secondMs / intervalMs;
    }
}
