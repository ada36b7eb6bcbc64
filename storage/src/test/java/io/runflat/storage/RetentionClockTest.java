package io.runflat.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Retention by time with wrong wall clocks, restarts, and changes of the cluster time. */
final class RetentionClockTest {
    private static final long RETENTION_MS = 100_000;
    private static final long YEAR_MS = 365 * 86_400_000L;

    /** Covers the idle flush and a retention check. */
    private static final long TOLERANCE_MS = 7_000;

    private final SimulatedStorage storage = new SimulatedStorage(5).startDirectory();
    private PartitionLog log = storage.createLog(0);
    private long checkpointDurationMs;

    @BeforeEach
    void limitRetention() {
        setRetentionMs(RETENTION_MS);
    }

    @ParameterizedTest
    @ValueSource(longs = {Long.MIN_VALUE, -1, 0, 1_700_000_000, 1_700_000_000_000_000L, Long.MAX_VALUE})
    void implausibleTimestampExpiresByWriteTime(long timestampMs) {
        commitBatch(timestampMs);
        assertExpiresAfter(RETENTION_MS);
    }

    @Test
    void oldTimestampAfterACurrentOneStaysForTheRetentionTime() {
        commitBatch(storage.process.getWallClockMs());
        storage.scheduler.runForMs(RETENTION_MS * 9 / 10);
        commitBatch(storage.process.getWallClockMs() - RETENTION_MS * 9 / 10);
        assertExpiresAfter(RETENTION_MS);
    }

    @ParameterizedTest
    @ValueSource(longs = {RETENTION_MS, YEAR_MS})
    void forwardJumpDeletesNothingEarly(long jumpMs) {
        commitBatch(storage.process.getWallClockMs());
        storage.scheduler.runForMs(RETENTION_MS / 2);
        storage.process.shiftWallClock(jumpMs);
        assertExpiresAfter(RETENTION_MS / 2);
    }

    @ParameterizedTest
    @ValueSource(longs = {YEAR_MS, -YEAR_MS})
    void batchWrittenBeforeAClockCorrectionExpiresOnTime(long errorMs) {
        long timestampMs = storage.process.getWallClockMs();
        storage.process.shiftWallClock(errorMs);
        commitBatch(timestampMs);
        storage.scheduler.runForMs(RETENTION_MS / 2);
        storage.process.shiftWallClock(-errorMs);
        assertExpiresAfter(RETENTION_MS / 2);
    }

    @ParameterizedTest
    @CsvSource({"0, 1", "1, 1", "-1, 0", "-1, 1"})
    void wrongClockAcrossARestartDeletesNothingEarly(int errorYearsBefore, int errorYearsAfter) {
        storage.process.shiftWallClock(errorYearsBefore * YEAR_MS);
        storage.appendCommittedBatches(log, 1, 5_000);
        storage.scheduler.runForMs(TOLERANCE_MS);
        // A checkpoint must list the segment, or recovery rebuilds it from the WAL.
        storage.appendCommittedBatches(storage.createLog(1), 200, 2_000);
        storage.closeDirectory();
        storage.wallClockErrorMs = errorYearsAfter * YEAR_MS;
        log = storage.startDirectory().findLog(0);
        storage.getStore(1).deleteLog(storage.findLog(1));
        setRetentionMs(RETENTION_MS);

        storage.scheduler.runForMs(RETENTION_MS - 2 * TOLERANCE_MS);
        assertThat(log.getStartOffset()).isZero();
        storage.scheduler.runForMs(3 * TOLERANCE_MS);
        assertThat(log.getStartOffset()).isEqualTo(1);
    }

    @Test
    void oldTimestampSurvivesAfterAJump() {
        storage.process.shiftWallClock(YEAR_MS);
        commitBatch(0);
        assertExpiresAfter(RETENTION_MS);
    }

    @Test
    void retentionFollowsALastingJump() {
        storage.process.shiftWallClock(YEAR_MS);
        commitBatch(storage.process.getWallClockMs());
        assertExpiresAfter(RETENTION_MS);
    }

    @Test
    void zeroRetentionDeletesAFutureTimestamp() {
        setRetentionMs(0);
        commitBatch(Long.MAX_VALUE);
        storage.scheduler.runForMs(2_000);
        assertThat(log.getStartOffset()).isEqualTo(1);
    }

    /** The wall clock has another error in each period. The step of the last one is during the downtime. */
    @ParameterizedTest
    @CsvSource({"0, 0, 1", "0, -1, 0", "-1, -1, 0", "-1, 0, 0", "0, 1, 1", "1, 0, 0", "0, 1, 2", "0, -1, 1", "1, 1, -1"
    })
    void clockStepsAroundARestartChangeNothing(int errorYearsAtWrite, int errorYearsLater, int errorYearsAtRestart) {
        storage.process.shiftWallClock(errorYearsAtWrite * YEAR_MS);
        commitBatch(0);
        storage.scheduler.runForMs(TOLERANCE_MS);
        storage.process.shiftWallClock((errorYearsLater - errorYearsAtWrite) * YEAR_MS);
        storage.scheduler.runForMs(RETENTION_MS / 4);
        forceCheckpoint();
        storage.wallClockErrorMs = errorYearsAtRestart * YEAR_MS;

        assertExpiresAfterRestart(RETENTION_MS * 3 / 4 - TOLERANCE_MS);
    }

    @Test
    void forwardStepWhileAllNodesAreDownDeletesNothingEarly() {
        commitStoredBatch(RETENTION_MS / 2);
        storage.losePower();
        storage.scheduler.runForMs(10 * RETENTION_MS);
        storage.controllerClocks.omitDuration(10 * RETENTION_MS);
        storage.wallClockErrorMs = YEAR_MS;

        assertExpiresAfterRestart(RETENTION_MS / 2);
    }

    @Test
    void downtimeOfTheBrokerCounts() {
        commitStoredBatch(RETENTION_MS / 4);
        storage.losePower();
        storage.scheduler.runForMs(RETENTION_MS / 2);

        assertExpiresAfterRestart(RETENTION_MS / 4);
    }

    @Test
    void localAgeSufficesWithoutAClusterTime() {
        storage.waitUntilDurable(log);
        storage.controllerClocks.setReachable(false);
        restartStorage();
        commitBatch(0);

        assertExpiresAfter(RETENTION_MS);
    }

    @Test
    void storedWriteTimeImpliesNoAgeWithoutAClusterTime() {
        commitStoredBatch(RETENTION_MS / 2);
        storage.controllerClocks.setReachable(false);

        restartStorage();

        assertExpiresAfter(RETENTION_MS);
    }

    /** The second restart shows that the write time was replaced, and does not merely yield to the local age. */
    @Test
    void retentionRestartsOnceOnANewTimeline() {
        commitStoredBatch(RETENTION_MS * 3 / 4);
        storage.controllerClocks.startTimeline();
        restartStorage();
        storage.scheduler.runForMs(RETENTION_MS / 2);
        forceCheckpoint();

        assertExpiresAfterRestart(RETENTION_MS / 2);
    }

    /** Releases up to 0.3.0 stored wall-clock times, and raised or lowered them after steps. */
    @ParameterizedTest
    @ValueSource(longs = {-YEAR_MS, -RETENTION_MS, 0, 3_600_000, YEAR_MS})
    void wallClockWriteTimeRestartsTheRetention(long errorMs) {
        TestBatch batch = commitBatch(0);
        storage.scheduler.runForMs(TOLERANCE_MS);
        storage.controllerClocks.setReachable(false);
        restartStorage();
        long writeTimeMs = storage.process.getWallClockMs() + errorMs;
        storage.scheduler.runForMs(TOLERANCE_MS);
        replaceBatch(batch, writeTimeMs);
        forceCheckpoint();
        assertThat(log.getRanges().listHeldRanges().getFirst().times().writeTimeMs())
                .isEqualTo(writeTimeMs);

        storage.controllerClocks.setReachable(true);
        restartStorage();
        storage.scheduler.runForMs(RETENTION_MS / 2);
        forceCheckpoint();

        assertExpiresAfterRestart(RETENTION_MS / 2);
    }

    /** The monotonic clock omits a suspension of the machine, so the last reading is then a year behind. */
    @Test
    void writeTimeIsNotExtrapolatedFromAnEarlierReading() {
        storage.scheduler.runForMs(1_000);
        storage.controllerClocks.setReachable(false);
        storage.controllerClocks.omitDuration(-YEAR_MS);
        commitBatch(0);
        storage.scheduler.runForMs(RETENTION_MS / 2);
        storage.controllerClocks.setReachable(true);

        assertExpiresAfter(RETENTION_MS / 2);
    }

    @Test
    void writeDuringAnOutageOfTheControllersCountsFromItsCommit() {
        storage.controllerClocks.setReachable(false);
        storage.scheduler.runForMs(10 * RETENTION_MS);
        commitBatch(0);
        storage.scheduler.runForMs(RETENTION_MS / 2);
        storage.controllerClocks.omitDuration(10 * RETENTION_MS + RETENTION_MS / 2);
        storage.controllerClocks.setReachable(true);
        storage.scheduler.runForMs(TOLERANCE_MS);
        forceCheckpoint();

        assertExpiresAfterRestart(RETENTION_MS / 2 - TOLERANCE_MS);
    }

    /** The first segment has the write time of a peer that has only recently derived it. */
    @Test
    void segmentExpiresWithItsSuccessorDespiteALaterWriteTime() {
        TestBatch first = commitBatch(0);
        storage.scheduler.runForMs(TOLERANCE_MS);
        forceCheckpoint();
        restartStorage();
        commitBatch(0);
        storage.scheduler.runForMs(RETENTION_MS / 2);
        forceCheckpoint();
        long startMs = storage.scheduler.getNowMs();
        restartStorage();
        replaceBatch(first, storage.clusterClock.estimateWriteTimeMs());

        storage.scheduler.runForMs(RETENTION_MS / 2 + TOLERANCE_MS - (storage.scheduler.getNowMs() - startMs));

        assertThat(log.getStartOffset()).isEqualTo(2);
    }

    /** Commits a batch, and stores its write time {@code ageMs} later. */
    private void commitStoredBatch(long ageMs) {
        commitBatch(0);
        storage.scheduler.runForMs(ageMs);
        forceCheckpoint();
    }

    /** Acts as a peer whose copy has {@code writeTimeMs}. */
    private void replaceBatch(TestBatch batch, long writeTimeMs) {
        CompletableFuture<Boolean> replaced = new CompletableFuture<>();
        RangeWriter writer = log.getRanges().createWriter(batch.baseOffset(), batch.getEndOffset(), WorkClass.BACKFILL);
        writer.appendData(TestBatch.encodeBatches(List.of(batch)), () -> {});
        writer.commitRange(new WriteTimes(writeTimeMs, CompactionState.NOT_COMPACTED), replaced::complete);
        assertThat(storage.scheduler.runUntilComplete(replaced)).isTrue();
    }

    /** A checkpoint must list the segment, or recovery rebuilds it from the WAL with a new write time. */
    private void forceCheckpoint() {
        long startMs = storage.scheduler.getNowMs();
        PartitionLog other = storage.createLog(1);
        storage.appendCommittedBatches(other, 200, 2_000);
        storage.getStore(1).deleteLog(other);
        storage.scheduler.runForMs(100);
        checkpointDurationMs = storage.scheduler.getNowMs() - startMs;
    }

    private void restartStorage() {
        storage.restartAfterPowerLoss();
        log = storage.findLog(0);
        setRetentionMs(RETENTION_MS);
    }

    private void assertExpiresAfterRestart(long durationMs) {
        long startMs = storage.scheduler.getNowMs();
        restartStorage();
        assertExpiresAfter(durationMs - checkpointDurationMs - (storage.scheduler.getNowMs() - startMs));
    }

    private void setRetentionMs(long retentionMs) {
        log.setConfig(new LogConfig(retentionMs, LogConfig.UNLIMITED, 10_000, Long.MAX_VALUE));
    }

    private TestBatch commitBatch(long timestampMs) {
        TestBatch batch = TestBatch.createNext(log, 100, timestampMs);
        batch.appendTo(log);
        log.advanceCommittedOffset(log.getEndOffset());
        return batch;
    }

    private void assertExpiresAfter(long durationMs) {
        storage.scheduler.runForMs(durationMs - 1);
        assertThat(log.getStartOffset()).isZero();
        storage.scheduler.runForMs(TOLERANCE_MS);
        assertThat(log.getStartOffset()).isEqualTo(log.getEndOffset());
        assertThat(storage.listFiles(".log")).isEmpty();
    }
}
