package io.runflat.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.runflat.common.LogPosition;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A source log with 300 batches in several segments and two epochs, and a target log with the first 10 of them. */
final class RemoteRangesTest {
    private static final int BATCH_SIZE = 333;
    private static final long UNLIMITED = LogConfig.UNLIMITED;
    private static final LogConfig CONFIG = new LogConfig(UNLIMITED, UNLIMITED, 10_000, 1_000);
    private static final long MARKER_ID = EpochMarker.createId(2);
    private static final long SETTLE_MS = 5_000;

    private final SimulatedStorage storage = new SimulatedStorage(3).startDirectory();
    private final PartitionLog source = storage.createLog(0);
    private final PartitionLog target = storage.createLog(1);
    private final List<TestBatch> batches = new ArrayList<>();

    @BeforeEach
    void writeLogs() {
        source.setConfig(CONFIG);
        batches.addAll(storage.appendCommittedBatches(source, 100, BATCH_SIZE));
        source.appendEpochMarker(2, MARKER_ID);
        batches.addAll(storage.appendCommittedBatches(source, 200, BATCH_SIZE));
        batches.subList(0, 10).forEach(batch -> batch.appendTo(target));
        storage.scheduler.runForMs(SETTLE_MS);
    }

    @Test
    void evictsOnlyWholeSegmentsBelowTheHead() {
        evictBelow(source, 250);
        assertThat(storage.listFiles(".log")).hasSameSizeAs(source.getRanges().listHeldRanges());
        storage.restartAfterPowerLoss();

        PartitionLog log = storage.findLog(0);
        OffsetRange remote = log.getRanges().findRemoteRange(0);
        assertThat(remote.startOffset()).isZero();
        assertThat(remote.endOffset()).isBetween(220L, 250L);
        assertThat(log.getRemoteHead()).isEqualTo(createHead(log, 250, 0));
        assertThat(log.getRanges().isComplete()).isTrue();
        assertThat(log.getRanges().getContiguousDurableOffset()).isEqualTo(300);
        assertThat(log.getRanges().findRangeStart(remote.endOffset() - 1))
                .as("the start of the only hole")
                .isZero();
        storage.assertLogEndsWith(log, batches.subList((int) remote.endOffset(), 300));
    }

    @Test
    void evictedStaleRangeIsNotServedFromTheTailOrAfterAReplay() {
        PartitionLog initialLog = storage.createLog(2);
        PartitionLog log = initialLog;
        List<TestBatch> appended = new ArrayList<>(storage.appendCommittedBatches(log, 6, BATCH_SIZE));
        adoptHead(log, 3, 0);
        assertThat(log.getRanges().listHeldRanges()).isEmpty();

        log.getRanges().setPeerPurgeOffset(1);
        storage.scheduler.runUntil(() -> initialLog.getRanges().findRemoteRange(0) != null, SETTLE_MS);

        assertThat(log.getRanges().hasUndurableReplacement()).isTrue();
        assertThat(log.getRanges().findStaleRange(0)).isNull();
        for (int round = 0; round < 3; round++) {
            assertThat(storage.readOnce(log, 0, 1, Unpooled.buffer())).isEqualTo(ReadStatus.ABSENT);
            assertThat(log.getRanges().findRemoteRange(0)).isEqualTo(new OffsetRange(0, 3));
            storage.assertLogEndsWith(log, appended.subList(3, appended.size()));
            // The second round also flushes the batches around the hole.
            appended.addAll(storage.appendCommittedBatches(log, 1 + 200 * round, BATCH_SIZE));
            storage.waitUntilDurable(log);
            storage.restartAfterPowerLoss();
            log = storage.findLog(2);
        }
    }

    @Test
    void evictsNoSegmentAboveTheStaleRange() {
        adoptHead(source, 250, 0);

        source.getRanges().setPeerPurgeOffset(40);
        storage.scheduler.runForMs(SETTLE_MS);

        assertThat(source.getRanges().findStaleRange(0)).isNull();
        assertThat(source.getRanges().findRemoteRange(0).endOffset()).isBetween(40L, 70L);
    }

    @Test
    void keepsTheSegmentsWithinLocalRetention() {
        source.getRanges().getRemote().setLocalRetention(UNLIMITED, 40_000);
        adoptHead(source, 300, 0);
        storage.scheduler.runForMs(SETTLE_MS);
        assertThat(source.getSizeBytes()).isBetween(40_000L, 50_000L);

        source.getRanges().getRemote().setLocalRetention(60_000, UNLIMITED);
        storage.scheduler.runForMs(30_000);
        assertThat(source.getSizeBytes()).isBetween(40_000L, 50_000L);
        storage.scheduler.runForMs(30_000);
        assertThat(source.getSizeBytes()).isZero();
    }

    @Test
    void fullDiskEvictsUploadedSegmentsAndNoOthers() {
        source.getRanges().getRemote().setLocalRetention(UNLIMITED, UNLIMITED);
        adoptHead(source, 140, 0);
        storage.scheduler.runForMs(SETTLE_MS);
        assertThat(source.getRanges().findRemoteRange(0)).isNull();

        storage.fileSystem.setFull(true);
        storage.scheduler.runForMs(SETTLE_MS);
        assertThat(source.getRanges().findRemoteRange(0).endOffset()).isEqualTo(120);
        storage.assertLogEndsWith(source, batches.subList(120, 300));
    }

    @Test
    void evictionWaitsUntilTheHeadIsDurable() {
        storage.walLoop.setStalled(true);
        evictBelow(source, 300);
        assertThat(source.getRanges().findRemoteRange(0)).isNull();

        storage.walLoop.setStalled(false);
        storage.scheduler.runForMs(SETTLE_MS);
        assertThat(source.getRanges().findRemoteRange(0)).isEqualTo(new OffsetRange(0, 300));
    }

    @Test
    void skippedOffsetsCountAsContiguousOnlyOnceTheHeadIsDurable() {
        target.skipTo(source.createCommittedSnapshot(), 0, 0);
        storage.waitUntilDurable(target);
        storage.walLoop.setStalled(true);
        adoptHead(target, 200, 0);
        storage.scheduler.runForMs(10);

        assertThat(target.getRanges().listAbsentRanges())
                .extracting(AbsentRange::range)
                .containsExactly(new OffsetRange(200, 300));
        assertThat(target.getRanges().getContiguousDurableOffset()).isEqualTo(10);
        storage.walLoop.setStalled(false);
        storage.scheduler.runUntil(() -> target.getRanges().getContiguousDurableOffset() == 200, 1_000);
    }

    @Test
    void headBringsItsLogStart() {
        target.skipTo(source.createCommittedSnapshot(), 0, 0);
        adoptHead(target, 300, 120);
        storage.scheduler.runForMs(100);
        storage.restartAfterPowerLoss();

        assertThat(storage.findLog(1).getStartOffset()).isEqualTo(120);
    }

    @Test
    void rejectsAHeadOfAnotherHistory() {
        RemoteRanges remote = source.getRanges().getRemote();

        assertThat(remote.adoptHead(createHead(200, new EpochMarker(1, 0, EpochMarker.UNKNOWN_ID), 0)))
                .isFalse();
        assertThat(remote.adoptHead(createHead(200, new EpochMarker(2, 100, EpochMarker.createId(3)), 0)))
                .isFalse();
        assertThat(source.getRemoteHead()).isNull();
    }

    @Test
    void rejectsAHeadAboveTheCommittedOffset() {
        storage.appendBatch(source, BATCH_SIZE);

        assertThat(source.getRanges().getRemote().adoptHead(createHead(source, 301, 0)))
                .isFalse();
    }

    @Test
    void rejectsAHeadThatCoversLess() {
        evictBelow(source, 250);
        RemoteRanges remote = source.getRanges().getRemote();

        assertThat(remote.adoptHead(createHead(source, 200, 0))).isFalse();
        assertThat(remote.adoptHead(withLostRange(createHead(source, 300, 0), 20, 30)))
                .isFalse();
        assertThat(source.getRanges().isComplete()).isTrue();
    }

    /** The head's entry must follow the batches that it covers, or their skip. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void headOfABypassIsDurableOnlyWithTheOffsetsThatItCovers(boolean allowsDrops) {
        source.getBypass().startBypass();
        storage.appendBatch(source, BATCH_SIZE);
        source.advanceCommittedOffset(301);
        if (allowsDrops) {
            source.getBypass().allowDrops();
        }
        adoptHead(source, 301, 120);
        RemoteHead head = source.getRemoteHead();
        storage.appendBatch(source, BATCH_SIZE);
        storage.scheduler.runForMs(100);
        assertThat(source.getBypass().isActive()).isTrue();
        storage.restartAfterPowerLoss();

        PartitionLog log = storage.findLog(0);
        assertThat(log.getRemoteHead()).isEqualTo(head);
        assertThat(log.getStartOffset()).isEqualTo(120);
        assertThat(log.getCommittedOffset()).isEqualTo(301);
        assertThat(log.getRanges().isComplete()).isTrue();
    }

    @Test
    void rollbackLowersTheHead() {
        evictBelow(source, 300);
        source.rollBackTo(new LogPosition(1, 50));
        source.appendEpochMarker(3);
        List<TestBatch> later = storage.appendCommittedBatches(source, 100, BATCH_SIZE);
        storage.scheduler.runForMs(SETTLE_MS);
        storage.restartAfterPowerLoss();

        PartitionLog log = storage.findLog(0);
        assertThat(log.getRemoteHead().getEndPosition()).isEqualTo(new LogPosition(1, 50));
        assertThat(log.getRanges().findRemoteRange(0)).isEqualTo(new OffsetRange(0, 50));
        storage.assertLogEndsWith(log, later);
    }

    @Test
    void resetDropsTheHead() {
        evictBelow(source, 300);
        source.resetTo(LogSnapshot.createEmpty(LogPosition.EMPTY));
        source.appendEpochMarker(3);
        List<TestBatch> later = storage.appendCommittedBatches(source, 100, BATCH_SIZE);
        storage.scheduler.runForMs(SETTLE_MS);
        storage.restartAfterPowerLoss();

        assertThat(storage.findLog(0).getRemoteHead()).isNull();
        storage.assertLogEndsWith(storage.findLog(0), later);
    }

    @Test
    void remoteOffsetsAreNeverMissingOrLost() {
        target.skipTo(source.createCommittedSnapshot(), 0, 0);
        assertThat(target.getDamage().markLost(new OffsetRange(20, 30))).isTrue();
        adoptHead(target, 200, 0);

        assertThat(target.getDamage().findLostRange(0)).isNull();
        assertThat(target.getDamage().markLost(new OffsetRange(20, 30))).isFalse();
        assertThat(readRange(target, 20)).isEqualTo(new RangeData.Remote(200));
        assertThat(readRange(target, 200)).isEqualTo(new RangeData.Missing(300));
    }

    @Test
    void lostRangeOfTheHeadIsNeitherEvictedNorRemote() {
        RemoteHead head = withLostRange(createHead(source, 300, 0), 150, 155);
        target.skipTo(source.createCommittedSnapshot(), 0, 0);
        for (PartitionLog log : List.of(source, target)) {
            log.getRanges().getRemote().setLocalRetention(0, 0);
            assertThat(log.getRanges().getRemote().adoptHead(head)).isTrue();
        }
        storage.scheduler.runForMs(SETTLE_MS);

        assertThat(source.getRanges().listHeldRanges())
                .singleElement()
                .matches(held -> held.range().containsOffset(150));
        assertThat(target.getRanges().listAbsentRanges())
                .extracting(AbsentRange::range)
                .containsExactly(new OffsetRange(150, 155));
        assertThat(readRange(target, 150)).isEqualTo(new RangeData.Missing(155));
    }

    @Test
    void corruptSegmentBelowTheHeadIsEvicted() throws IOException {
        storage.closeDirectory();
        storage.fileSystem.corruptByte(storage.listFiles(".log").getFirst(), 100);
        storage.startDirectory();
        PartitionLog log = storage.findLog(0);
        log.getRanges().getRemote().setLocalRetention(UNLIMITED, UNLIMITED);
        assertThat(storage.readOnce(log, 0, 1_000, Unpooled.buffer())).isEqualTo(ReadStatus.FAILED);
        log.advanceCommittedOffset(300);
        adoptHead(log, 300, 0);
        storage.scheduler.runForMs(SETTLE_MS);

        assertThat(log.getDamage().findCorruptRange(0)).isNull();
        assertThat(log.getRanges().findRemoteRange(0).endOffset()).isBetween(1L, 31L);
    }

    /** Replay meets evictions of segments that no checkpoint has listed, or has listed shorter. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
    void powerLossLeavesEachOffsetHeldOrCovered(long seed) {
        RandomGenerator random = new SplittableRandom(seed);
        for (int round = 0; round < 12; round++) {
            PartitionLog log = storage.findLog(0);
            log.setConfig(CONFIG);
            log.getRanges().getRemote().setLocalRetention(UNLIMITED, random.nextInt(20_000));
            for (int step = random.nextInt(6); step >= 0; step--) {
                batches.addAll(storage.appendCommittedBatches(log, random.nextInt(1, 120), BATCH_SIZE));
                log.getRanges().getRemote().adoptHead(createHead(log, log.getEndOffset() - random.nextInt(40), 0));
                storage.scheduler.runForMs(random.nextInt(400));
            }
            storage.waitUntilDurable(log);
            storage.restartAfterPowerLoss();
            checkHeldOrCovered(storage.findLog(0));
        }
        assertThat(storage.findLog(0).getRanges().findRemoteRange(0).endOffset())
                .isGreaterThan(300);
    }

    private void checkHeldOrCovered(PartitionLog log) {
        assertThat(log.getRanges().isComplete()).isTrue();
        for (TestBatch batch : batches) {
            OffsetRange remote = log.getRanges().findRemoteRange(batch.baseOffset());
            if (remote != null && remote.containsOffset(batch.baseOffset())) {
                assertThat(batch.getEndOffset())
                        .isLessThanOrEqualTo(log.getRemoteHead().getEndOffset());
            } else {
                ByteBuf output = Unpooled.buffer();
                assertThat(storage.readOnce(log, batch.baseOffset(), 1, output)).isEqualTo(ReadStatus.OK);
                assertThat(output).isEqualTo(Unpooled.wrappedBuffer(batch.toBytes()));
            }
        }
    }

    @Test
    void headSurvivesItsCodec() {
        RemoteHead head = withLostRange(createHead(source, 300, 7), 20, 30);
        ByteBuf encoded = head.writeTo(Unpooled.buffer());

        assertThat(encoded.readableBytes()).isEqualTo(head.getSizeBytes());
        assertThat(RemoteHead.readFrom(encoded)).isEqualTo(head);
    }

    private void evictBelow(PartitionLog log, long endOffset) {
        log.getRanges().getRemote().setLocalRetention(0, 0);
        adoptHead(log, endOffset, 0);
        storage.scheduler.runForMs(2_000);
    }

    private RangeData readRange(PartitionLog log, long offset) {
        CompletableFuture<RangeData> result = new CompletableFuture<>();
        log.getRanges().readRange(offset, 300, RangeEncoding.STORED, WorkClass.BACKFILL, result::complete);
        return storage.scheduler.runUntilComplete(result);
    }

    private static void adoptHead(PartitionLog log, long endOffset, long logStartOffset) {
        assertThat(log.getRanges().getRemote().adoptHead(createHead(log, endOffset, logStartOffset)))
                .isTrue();
    }

    private static RemoteHead createHead(PartitionLog log, long endOffset, long logStartOffset) {
        return createHead(
                endOffset, log.listEpochMarkers(new OffsetRange(0, endOffset)).getLast(), logStartOffset);
    }

    private static RemoteHead createHead(long endOffset, EpochMarker marker, long logStartOffset) {
        ObjectKey key = new ObjectKey(endOffset, marker.epoch(), logStartOffset, marker.epoch(), 1);
        return new RemoteHead(new ManifestEntry(key, 0, 1, 0, endOffset, 0, 0, 0), marker, logStartOffset);
    }

    private static RemoteHead withLostRange(RemoteHead head, long startOffset, long endOffset) {
        return new RemoteHead(
                head.entry(),
                head.lastMarker(),
                head.logStartOffset(),
                head.firstBatchOffset(),
                List.of(new OffsetRange(startOffset, endOffset)));
    }
}
