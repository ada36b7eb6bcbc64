package io.runflat.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.runflat.common.LogPosition;
import io.runflat.common.MalformedDataException;
import io.runflat.common.RecordBatches;
import io.runflat.common.file.FileSystem;
import io.runflat.storage.history.EpochTable;
import io.runflat.storage.history.ProducerTable;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A source log with 300 batches in several segments and two epochs, and a target log with the first 10 of them. */
final class LogRangesTest {
    private static final int BATCH_SIZE = 333;

    private final SimulatedStorage storage = new SimulatedStorage(3).startDirectory();
    private final PartitionLog source = storage.createLog(0);
    private final PartitionLog target = storage.createLog(1);
    private final List<TestBatch> batches = new ArrayList<>();

    @BeforeEach
    void writeLogs() {
        source.setConfig(new LogConfig(LogConfig.UNLIMITED, LogConfig.UNLIMITED, 20_000, Long.MAX_VALUE));
        batches.addAll(storage.appendCommittedBatches(source, 100, BATCH_SIZE));
        source.appendEpochMarker(2);
        batches.addAll(storage.appendCommittedBatches(source, 200, BATCH_SIZE));
        batches.subList(0, 10).forEach(batch -> batch.appendTo(target));
        storage.waitUntilDurable(target);
    }

    @Test
    void skipKeepsTheOldBatchesAndTheStartOffset() {
        target.skipTo(source.createCommittedSnapshot(), 5_000, 0);
        assertThat(target.getDurableOffset()).isEqualTo(10);
        List<TestBatch> later = storage.appendCommittedBatches(target, 50, BATCH_SIZE);
        storage.restartAfterPowerLoss();

        PartitionLog log = storage.findLog(1);
        assertThat(log.getStartOffset()).isZero();
        assertThat(storage.readToEnd(log, 0)).isEqualTo(TestBatch.encodeBatches(batches.subList(0, 10)));
        assertThat(storage.readOnce(log, 10, 1_000, Unpooled.buffer())).isEqualTo(ReadStatus.ABSENT);
        assertThat(log.getRanges().listAbsentRanges())
                .containsExactly(new AbsentRange(new OffsetRange(10, 300), 5_000));
        assertThat(log.getRanges().getContiguousDurableOffset()).isEqualTo(10);
        assertThat(log.getEpochHistory().findEpochOfOffset(100)).isEqualTo(2);
        storage.assertLogEndsWith(log, later);
    }

    /** Its later batches may be in a skipped range, so such a row could let their retries be appended. */
    @Test
    void checkpointedBatchGivesAnExpiredProducerNoRow() {
        PartitionLog log = storage.createLog(2);
        storage.appendCommittedBatches(log, 1, 100);
        new TestBatch(1, 1, 1, 100, 0, 7, 0).appendTo(log);
        storage.appendCommittedBatches(log, 1, 100);
        ProducerTables.evictProducers(
                (ProducerTable) log.getProducerHistory(), Long.MAX_VALUE, log.getCommittedOffset());
        // Enough for a checkpoint, and too little for a flush of the idle log.
        storage.appendCommittedBatches(source, 300, BATCH_SIZE);
        storage.restartAfterPowerLoss();

        assertThat(storage.findLog(2).getProducerHistory().mayHaveEvictedBatches(7))
                .isTrue();
        assertThat(storage.findLog(2).getProducerHistory().containsProducer(7)).isFalse();
    }

    @Test
    void skipRejectsALogThatHasDiverged() {
        storage.appendCommittedBatches(target, 100, BATCH_SIZE);

        assertThatThrownBy(() -> target.skipTo(source.createCommittedSnapshot(), 0, 0))
                .isInstanceOf(MalformedDataException.class);
        assertThat(target.getEndPosition()).isEqualTo(new LogPosition(1, 110));
    }

    @Test
    void skipAdoptsTheDeletionOfEpochsThatTheSourceHasDropped() {
        for (int index = 0; index < EpochTable.RETAINED_DELETED_EPOCH_COUNT; index++) {
            source.appendEpochMarker(source.getEndEpoch() + 1);
        }
        storage.appendCommittedBatches(source, 10, BATCH_SIZE);
        source.advanceStartOffset(source.getCommittedOffset(), () -> {});
        target.skipTo(source.createCommittedSnapshot(), 0, 0);

        assertThat(target.getStartOffset()).isEqualTo(100);
        assertThat(target.createSnapshot().start()).isEqualTo(new LogPosition(2, 100));
    }

    @Test
    void deletionOfAnAbsentRangeCountsAsContiguousOnlyOnceItIsDurable() {
        target.skipTo(source.createCommittedSnapshot(), 0, 0);
        storage.waitUntilDurable(target);
        storage.walLoop.setStalled(true);

        target.advanceStartOffset(300, () -> {});
        storage.scheduler.runForMs(10);
        assertThat(target.getRanges().getContiguousDurableOffset()).isEqualTo(10);

        storage.walLoop.setStalled(false);
        storage.scheduler.runUntil(() -> target.getRanges().getContiguousDurableOffset() == 300, 1_000);
    }

    @Test
    void replacementCountsAsContiguousOnlyOnceItIsDurable() {
        target.skipTo(source.createCommittedSnapshot(), 0, 0);
        storage.waitUntilDurable(target);
        storage.walLoop.setStalled(true);
        RangeWriter writer = target.getRanges().createWriter(10, 300, WorkClass.BACKFILL);
        writer.appendData(TestBatch.encodeBatches(batches.subList(10, 300)), () -> {});
        writer.commitRange(null, _ -> {});
        storage.scheduler.runUntil(target.getRanges()::isComplete, 1_000);
        assertThat(target.getRanges().getContiguousDurableOffset()).isEqualTo(10);

        storage.walLoop.setStalled(false);
        storage.scheduler.runUntil(() -> target.getRanges().getContiguousDurableOffset() == 300, 1_000);
        storage.restartAfterPowerLoss();
        storage.assertLogEndsWith(storage.findLog(1), batches);
    }

    @Test
    void copyConsumesSpareSpaceForItsPadding() {
        target.skipTo(source.createCommittedSnapshot(), 0, 0);
        storage.scheduler.runForMs(10_000);
        RangeWriter writer = target.getRanges().createWriter(10, 300, WorkClass.BACKFILL);

        for (TestBatch batch : batches.subList(10, 20)) {
            long previousSpareBytes = storage.directory.getSpareBytes();
            CompletableFuture<Boolean> written = new CompletableFuture<>();
            writer.appendData(TestBatch.encodeBatches(List.of(batch)), () -> written.complete(true));
            storage.scheduler.runUntilComplete(written);

            assertThat(previousSpareBytes - storage.directory.getSpareBytes())
                    .isGreaterThanOrEqualTo(FileSystem.BLOCK_SIZE);
        }
        writer.abortRange();
    }

    @Test
    void replacedSuffixIsTruncatedOnlyOnceItsReplacementIsDurable() {
        storage.scheduler.runForMs(10_000);
        storage.closeDirectory();
        storage.startDirectory();
        LogRanges ranges = storage.findLog(0).getRanges();
        int endOffset = (int) ranges.listHeldRanges().getFirst().range().endOffset();
        storage.walLoop.setStalled(true);
        RangeWriter writer = ranges.createWriter(10, endOffset, WorkClass.COMPACTION);
        writer.appendData(TestBatch.encodeBatches(batches.subList(10, endOffset)), () -> {});
        writer.commitRange(null, _ -> {});
        storage.scheduler.runUntil(ranges::hasUndurableReplacement, 1_000);
        long usableBytes = storage.fileSystem.getUsableBytes(SimulatedStorage.PATH);

        storage.scheduler.runForMs(500);
        assertThat(storage.fileSystem.getUsableBytes(SimulatedStorage.PATH)).isEqualTo(usableBytes);

        storage.walLoop.setStalled(false);
        storage.scheduler.runForMs(500);
        assertThat(storage.fileSystem.getUsableBytes(SimulatedStorage.PATH)).isGreaterThan(usableBytes);
        storage.restartAfterPowerLoss();
        storage.assertLogEndsWith(storage.findLog(0), batches);
    }

    @Test
    void startRepeatsATruncationAfterAPowerLoss() {
        storage.scheduler.runForMs(10_000);
        storage.closeDirectory();
        storage.startDirectory();
        PartitionLog log = storage.findLog(0);
        int endOffset =
                (int) log.getRanges().listHeldRanges().getFirst().range().endOffset();
        replaceBatches(log, batches.subList(10, endOffset));
        storage.scheduler.runUntil(() -> !log.getRanges().hasUndurableReplacement(), 1_000);

        storage.losePower();
        long usableBytes = storage.fileSystem.getUsableBytes(SimulatedStorage.PATH);
        storage.startDirectory();
        storage.scheduler.runForMs(500);

        assertThat(storage.fileSystem.getUsableBytes(SimulatedStorage.PATH)).isGreaterThan(usableBytes);
        storage.assertLogEndsWith(storage.findLog(0), batches);
    }

    @Test
    void truncationKeepsBatchesThatAreFlushedBeforeTheSecondReplacementIsDurable() {
        PartitionLog log = storage.createLog(2);
        List<TestBatch> expected = storage.appendCommittedBatches(log, 15, BATCH_SIZE);
        int flushedOffset =
                (int) log.getRanges().listHeldRanges().getLast().range().endOffset();
        List<TestBatch> replaced = List.copyOf(expected.subList(flushedOffset, 15));
        replaceBatches(log, replaced);
        // A flush extends the first segment with the replaced offsets.
        storage.scheduler.runForMs(10_000);
        for (int index = 0; index < 30; index++) {
            expected.add(storage.appendBatch(log, BATCH_SIZE));
        }
        storage.waitUntilDurable(log);

        storage.walLoop.setStalled(true);
        replaceBatches(log, replaced);
        log.advanceCommittedOffset(log.getEndOffset());
        storage.scheduler.runUntil(() -> log.getRanges().listHeldRanges().size() == 3, 1_000);
        storage.walLoop.setStalled(false);
        storage.scheduler.runForMs(500);

        long endOffset = log.getRanges().listHeldRanges().getLast().range().endOffset();
        CompletableFuture<RangeData> result = new CompletableFuture<>();
        log.getRanges()
                .readRange(
                        endOffset - 1, endOffset, RangeEncoding.BATCHES, WorkClass.NEEDED_COMPACTION, result::complete);
        assertThat(storage.scheduler.runUntilComplete(result)).isInstanceOf(RangeData.Records.class);
        assertThat(log.getDamage().findCorruptRange(0)).isNull();
    }

    @Test
    void truncatableBytesCoverAPrefixWhoseBatchesExceedTheMeanSize() {
        PartitionLog log = storage.createLog(2);
        storage.appendCommittedBatches(log, 10, 900);
        List<TestBatch> suffix = storage.appendCommittedBatches(log, 100, 100);
        storage.scheduler.runForMs(10_000);

        replaceBatches(log, suffix);

        assertThat(log.getRanges().getTruncatableBytes(new OffsetRange(0, 10))).isGreaterThanOrEqualTo(9_000);
    }

    private void replaceBatches(PartitionLog log, List<TestBatch> replaced) {
        RangeWriter writer = log.getRanges()
                .createWriter(
                        replaced.getFirst().baseOffset(),
                        replaced.getLast().getEndOffset(),
                        WorkClass.NEEDED_COMPACTION);
        writer.appendData(TestBatch.encodeBatches(replaced), () -> {});
        writer.commitRange(null, _ -> {});
        storage.scheduler.runUntil(log.getRanges()::hasUndurableReplacement, 1_000);
    }

    @Test
    void absentBytesDoNotCountForRetention() {
        target.skipTo(source.createCommittedSnapshot(), 1 << 20, 0);
        storage.appendCommittedBatches(target, 100, BATCH_SIZE);
        target.setConfig(new LogConfig(LogConfig.UNLIMITED, 100 * BATCH_SIZE + 1, 1 << 20, Long.MAX_VALUE));
        storage.scheduler.runForMs(10_000);
        assertThat(target.getStartOffset()).isZero();

        storage.appendCommittedBatches(target, 1, BATCH_SIZE);
        storage.scheduler.runForMs(1_000);
        assertThat(target.getStartOffset()).isEqualTo(300);
    }

    @Test
    void absentRangeExpiresByTheTimeOfItsSkip() {
        storage.scheduler.runForMs(30_000);
        target.skipTo(source.createCommittedSnapshot(), 0, 0);
        target.setConfig(new LogConfig(20_000, LogConfig.UNLIMITED, 1 << 20, Long.MAX_VALUE));
        storage.scheduler.runForMs(20_000);
        assertThat(target.getStartOffset()).isZero();

        storage.scheduler.runForMs(2_000);
        assertThat(target.getStartOffset()).isEqualTo(300);
    }

    @Test
    void retentionDeletesALostRange() {
        target.appendLostRange(new LostRange(new OffsetRange(10, 20), 0, new byte[0]));
        target.setConfig(new LogConfig(1, LogConfig.UNLIMITED, 1 << 20, Long.MAX_VALUE));

        storage.scheduler.runUntil(() -> target.getStartOffset() == 20, 10_000);
    }

    @Test
    void replacingWholeSegmentsDeletesTheirFiles() {
        List<Path> oldFiles = storage.listFiles(".log");
        OffsetRange range = source.getRanges().listHeldRanges().get(1).range();
        ByteBuf data = TestBatch.encodeBatches(batches.subList(0, (int) range.endOffset()));

        assertThat(storage.replaceRange(source, 0, range.endOffset(), data)).isTrue();
        storage.scheduler.runForMs(100);
        assertThat(storage.listFiles(".log")).hasSize(oldFiles.size() - 1);
        storage.assertLogEndsWith(source, batches);
    }

    @Test
    void gapIsSplitAtTheOffsetsOfAReaderOrAWriter() {
        ByteBuf gap = Unpooled.buffer();
        RecordBatches.writeEmptyBatch(gap, 1, 20, 60);
        storage.replaceRange(source, 20, 70, gap);
        storage.replaceRange(source, 40, 50, TestBatch.encodeBatches(batches.subList(40, 50)));
        storage.restartAfterPowerLoss();

        ByteBuf expected = Unpooled.buffer();
        RecordBatches.writeEmptyBatch(expected, 1, 30, 10);
        expected.writeBytes(TestBatch.encodeBatches(batches.subList(40, 50)));
        RecordBatches.writeEmptyBatch(expected, 1, 50, 20);
        expected.writeBytes(TestBatch.encodeBatches(batches.subList(70, 300)));
        assertThat(storage.readToEnd(storage.findLog(0), 30)).isEqualTo(expected);
    }

    @Test
    void writerOfADeletedLogLeavesNoFile() {
        RangeWriter writer = source.getRanges().createWriter(0, 100, WorkClass.BACKFILL);
        writer.appendData(TestBatch.encodeBatches(batches.subList(0, 100)), () -> {});
        storage.scheduler.runForMs(100);
        storage.getStore(0).deleteLog(source);
        CompletableFuture<Boolean> replaced = new CompletableFuture<>();
        writer.commitRange(null, replaced::complete);

        assertThat(storage.scheduler.runUntilComplete(replaced)).isFalse();
        storage.scheduler.runForMs(100);
        assertThat(storage.listFiles(".log")).isEmpty();
    }
}
