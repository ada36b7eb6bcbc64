package io.runflat.storage;

import static io.runflat.storage.LogConfig.UNLIMITED;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.runflat.common.ClusterTime;
import io.runflat.common.RecordBatches;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Sizes and lookups of a log whose tail and extents overlap, or whose extents were replaced. */
final class RetentionSizeTest {
    private static final int BATCH_SIZE = 200;
    private static final int FLUSH_WAIT_MS = 10_000;

    private final SimulatedStorage storage = new SimulatedStorage(7).startDirectory();
    private PartitionLog log = storage.createLog(0);

    @Test
    void replayedBatchesBelowTheStartOffsetDoNotCount() {
        List<TestBatch> batches = storage.appendCommittedBatches(log, 30, BATCH_SIZE);
        storage.scheduler.runForMs(FLUSH_WAIT_MS);
        storage.repairRange(log, batches.subList(20, 25));
        storage.repairRange(log, batches.subList(25, 30));
        log.advanceStartOffset(20, () -> {});

        restartStorage();
        setRetentionBytes(8 * BATCH_SIZE, UNLIMITED);
        storage.scheduler.runForMs(1_000);

        assertThat(log.getStartOffset()).isEqualTo(20);
        assertThat(log.getSizeBytes()).isEqualTo(10 * BATCH_SIZE);
    }

    @Test
    void replayedBatchesThatCompactionRemovedDoNotCount() {
        List<TestBatch> batches = storage.appendCommittedBatches(log, 30, BATCH_SIZE);
        storage.scheduler.runForMs(FLUSH_WAIT_MS);
        compactRange(0, batches.subList(28, 30), 30);
        long sizeBytes = log.getSizeBytes();

        restartStorage();
        setRetentionBytes(10 * BATCH_SIZE, 0);
        storage.scheduler.runForMs(1_000);

        assertThat(log.getStartOffset()).isZero();
        assertThat(log.getSizeBytes()).isEqualTo(sizeBytes);
    }

    @Test
    void maxTimestampIgnoresReplayedBatchesThatCompactionRemoved() {
        TestBatch.createNext(log, BATCH_SIZE, Long.MAX_VALUE - 1).appendTo(log);
        List<TestBatch> batches = storage.appendCommittedBatches(log, 1, BATCH_SIZE);
        storage.scheduler.runForMs(FLUSH_WAIT_MS);
        compactRange(0, batches, 2);

        restartStorage();

        assertFound(storage.findMaxTimestamp(log), batches.getFirst());
    }

    @Test
    void maxTimestampLookupRestartsIfTheMaximumIsDeleted() {
        TestBatch.createNext(log, BATCH_SIZE, Long.MAX_VALUE - 1).appendTo(log);
        List<TestBatch> batches = storage.appendCommittedBatches(log, 1, BATCH_SIZE);
        storage.scheduler.runForMs(FLUSH_WAIT_MS);
        RangeWriter writer = log.getRanges().createWriter(0, 2, WorkClass.COMPACTION);
        writer.appendData(storage.readToEnd(log, 0), () -> {});
        commitRange(writer, 2);
        storage.readLoop.setStalled(true);
        CompletableFuture<BatchLookup> result = new CompletableFuture<>();
        log.findBatchWithMaxTimestamp(0, result::complete);
        storage.scheduler.runForMs(10);

        log.advanceStartOffset(1, () -> {});
        storage.readLoop.setStalled(false);

        assertFound(storage.scheduler.runUntilComplete(result), batches.getFirst());
    }

    @Test
    void uncommittedBatchesDoNotCount() {
        storage.appendCommittedBatches(log, 5, BATCH_SIZE);
        storage.scheduler.runForMs(FLUSH_WAIT_MS);
        storage.appendBatch(log, 10 * BATCH_SIZE);
        setRetentionBytes(10 * BATCH_SIZE, UNLIMITED);
        storage.scheduler.runForMs(1_000);
        assertThat(log.getStartOffset()).isZero();

        log.advanceCommittedOffset(6);
        storage.scheduler.runUntil(() -> log.getStartOffset() == 5, 1_000);
    }

    @Test
    void repairOfUnevenBatchesDeletesNothingEarly() {
        List<TestBatch> batches = new ArrayList<>(storage.appendCommittedBatches(log, 10, 2_000));
        batches.addAll(storage.appendCommittedBatches(log, 50, 100));
        storage.scheduler.runForMs(FLUSH_WAIT_MS);
        storage.repairRange(log, batches.subList(8, 9));
        setRetentionBytes(20_000, UNLIMITED);
        storage.scheduler.runForMs(1_000);
        assertThat(log.getStartOffset()).isZero();

        storage.appendCommittedBatches(log, 10, 2_000);
        storage.scheduler.runUntil(() -> log.getStartOffset() == 60, FLUSH_WAIT_MS);
    }

    @Test
    void restOfAPartlyReplacedSegmentCountsExactly() {
        List<TestBatch> batches = new ArrayList<>(storage.appendCommittedBatches(log, 50, 100));
        batches.addAll(storage.appendCommittedBatches(log, 10, 2_000));
        storage.scheduler.runForMs(FLUSH_WAIT_MS);
        storage.repairRange(log, batches.subList(0, 10));
        storage.repairRange(log, batches.subList(52, 53));
        setRetentionBytes(24_001, UNLIMITED);
        storage.scheduler.runForMs(5_000);
        assertThat(log.getStartOffset()).isZero();

        setRetentionBytes(24_000, UNLIMITED);
        storage.scheduler.runForMs(5_000);
        assertThat(log.getStartOffset()).isEqualTo(10);
    }

    @Test
    void measuredBatchesDoNotCountAgainAfterTheirReplacement() {
        List<TestBatch> batches = storage.appendCommittedBatches(log, 30, BATCH_SIZE);
        storage.scheduler.runForMs(FLUSH_WAIT_MS);
        storage.repairRange(log, batches.subList(0, 10));
        setRetentionBytes(20 * BATCH_SIZE + 1, UNLIMITED);
        storage.scheduler.runForMs(5_000);

        storage.repairRange(log, batches.subList(25, 30));
        storage.scheduler.runForMs(5_000);

        assertThat(log.getStartOffset()).isZero();
    }

    @Test
    void rangesThatAPeerHasCompactedFurtherDoNotCount() {
        List<TestBatch> batches = storage.appendCommittedBatches(log, 30, BATCH_SIZE);
        storage.scheduler.runForMs(FLUSH_WAIT_MS);
        compactRange(0, batches.subList(0, 1), 15);
        compactRange(1, batches.subList(1, 15), 15);
        compactRange(15, batches.subList(15, 30), 30);
        setRetentionBytes(20 * BATCH_SIZE, 0);
        storage.scheduler.runForMs(1_000);
        assertThat(log.getStartOffset()).isZero();

        compactRange(1, batches.subList(1, 15), 30);
        storage.scheduler.runUntil(() -> log.getStartOffset() == 1, 1_000);
    }

    @Test
    void uncompactedBatchesCountOnlyWithinTheMinimumLag() {
        List<TestBatch> batches = storage.appendCommittedBatches(log, 1, BATCH_SIZE);
        storage.scheduler.runForMs(FLUSH_WAIT_MS);
        compactRange(0, batches, 1);
        storage.appendCommittedBatches(log, 20, BATCH_SIZE);
        setRetentionBytes(10 * BATCH_SIZE, 0);
        storage.scheduler.runForMs(FLUSH_WAIT_MS);
        assertThat(log.getStartOffset()).isZero();

        setRetentionBytes(10 * BATCH_SIZE, 60_000);
        storage.scheduler.runUntil(() -> log.getStartOffset() == 1, 1_000);
    }

    @ParameterizedTest
    @ValueSource(longs = {500, 1_500})
    void olderBatchesOfTheActiveSegmentDoNotCountAsWithinTheMinimumLag(long lagMs) {
        List<TestBatch> batches = storage.appendCommittedBatches(log, 1, BATCH_SIZE);
        storage.scheduler.runForMs(FLUSH_WAIT_MS);
        compactRange(0, batches, 1);
        setRetentionBytes(10 * BATCH_SIZE, lagMs);

        for (int index = 0; index < 40; index++) {
            storage.appendCommittedBatches(log, 1, BATCH_SIZE);
            storage.scheduler.runForMs(250);
        }

        assertThat(log.getStartOffset()).isZero();
    }

    @Test
    void burstWithinTheMinimumLagCountsAfterAnIdlePeriod() {
        List<TestBatch> batches = storage.appendCommittedBatches(log, 1, BATCH_SIZE);
        storage.scheduler.runForMs(FLUSH_WAIT_MS);
        compactRange(0, batches, 1);
        setRetentionBytes(10 * BATCH_SIZE, 60_000);
        storage.scheduler.runForMs(120_000);

        storage.appendCommittedBatches(log, 20, BATCH_SIZE);

        storage.scheduler.runUntil(() -> log.getStartOffset() == 1, FLUSH_WAIT_MS);
    }

    /** A follower that catches up appends old records, and may be elected before the next check. */
    @Test
    void batchesOfAnEarlierLeaderDoNotCountAsWithinTheMinimumLag() {
        List<TestBatch> batches = storage.appendCommittedBatches(log, 1, BATCH_SIZE);
        storage.scheduler.runForMs(FLUSH_WAIT_MS);
        compactRange(0, batches, 1);
        setRetentionBytes(10 * BATCH_SIZE, 60_000);
        storage.scheduler.runForMs(120_000);

        IntStream.range(0, 20).forEach(_ -> storage.appendBatch(log, BATCH_SIZE));
        log.appendEpochMarker(log.getEndEpoch() + 1);
        storage.appendCommittedBatches(log, 1, BATCH_SIZE);
        storage.scheduler.runForMs(FLUSH_WAIT_MS);

        assertThat(log.getStartOffset()).isZero();
    }

    /** The tail still has the original batch, which starts below the compacted range. */
    @Test
    void compactedRangeThatStartsInsideABatchLeavesNoStaleRange() {
        new TestBatch(log.getEndEpoch(), 0, 10, BATCH_SIZE, 0, -1, -1).appendTo(log);
        List<TestBatch> batches = storage.appendCommittedBatches(log, 5, BATCH_SIZE);
        storage.scheduler.runForMs(FLUSH_WAIT_MS);
        log.advanceStartOffset(5, () -> {});
        compactRange(5, batches, 15);

        log.getRanges().setPeerPurgeOffset(15);

        assertThat(log.getRanges().findStaleRange(0)).isNull();
        assertThat(log.createSnapshot().start().offset()).isEqualTo(5);
    }

    @Test
    void tinySegmentsGrowWithTheBacklog() {
        log.setConfig(new LogConfig(UNLIMITED, UNLIMITED, 1, Long.MAX_VALUE));
        for (int index = 0; index < 200; index++) {
            storage.appendBatch(log, 100);
        }
        log.advanceCommittedOffset(200);
        storage.scheduler.runForMs(FLUSH_WAIT_MS);

        List<HeldRange> ranges = log.getRanges().listHeldRanges();
        assertThat(ranges).hasSizeLessThan(100);
        assertThat(ranges.getLast().range()).isEqualTo(new OffsetRange(199, 200));
    }

    private void setRetentionBytes(long retentionBytes, long minCompactionLagMs) {
        log.setConfig(new LogConfig(UNLIMITED, retentionBytes, 1 << 20, Long.MAX_VALUE, minCompactionLagMs));
    }

    private void restartStorage() {
        storage.scheduler.runForMs(100);
        storage.restartAfterPowerLoss();
        log = storage.findLog(0);
    }

    /** Replaces the offsets from {@code startOffset} to the end of {@code retained}. */
    private void compactRange(long startOffset, List<TestBatch> retained, long cleanOffset) {
        ByteBuf data = Unpooled.buffer();
        int removedCount = (int) (retained.getFirst().baseOffset() - startOffset);
        if (removedCount > 0) {
            RecordBatches.writeEmptyBatch(data, 1, startOffset, removedCount);
        }
        RangeWriter writer =
                log.getRanges().createWriter(startOffset, retained.getLast().getEndOffset(), WorkClass.COMPACTION);
        writer.appendData(data.writeBytes(TestBatch.encodeBatches(retained)), () -> {});
        commitRange(writer, cleanOffset);
    }

    private void commitRange(RangeWriter writer, long cleanOffset) {
        CompletableFuture<Boolean> replaced = new CompletableFuture<>();
        writer.commitRange(
                new WriteTimes(
                        ClusterTime.UNKNOWN_MS, new CompactionState(cleanOffset, 0, CompactionState.NO_TOMBSTONES)),
                replaced::complete);
        assertThat(storage.scheduler.runUntilComplete(replaced)).isTrue();
    }

    private static void assertFound(BatchLookup lookup, TestBatch expected) {
        assertThat(lookup)
                .isInstanceOfSatisfying(
                        BatchLookup.Found.class,
                        found -> assertThat(found.batch()).isEqualTo(expected.toBytes()));
    }
}
