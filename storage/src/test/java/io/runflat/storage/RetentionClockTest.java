package io.runflat.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.common.ClusterClock;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Retention by time with wrong clocks of producers, the broker and the controllers. */
final class RetentionClockTest {
    private static final long RETENTION_MS = 100_000;
    private static final long YEAR_MS = 365 * 86_400_000L;

    /** Covers the idle flush and a retention check. */
    private static final long TOLERANCE_MS = 7_000;

    private final SimulatedStorage storage = new SimulatedStorage(5).startDirectory();
    private PartitionLog log = storage.createLog(0);
    private long localErrorMs;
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
    @ValueSource(longs = {YEAR_MS, -YEAR_MS})
    void oneWrongControllerClockChangesNothing(long errorMs) {
        storage.controllerClocks.setErrorsMs(errorMs, 0, 0);
        commitBatch(0);
        storage.scheduler.runForMs(RETENTION_MS / 2);
        storage.controllerClocks.setErrorsMs(-errorMs, 0, 0);
        assertExpiresAfter(RETENTION_MS / 2);
    }

    @Test
    void stepOfAllClocksDeletesNothingEarly() {
        commitBatch(0);
        storage.scheduler.runForMs(RETENTION_MS / 2);
        storage.process.shiftWallClock(YEAR_MS);
        storage.controllerClocks.setErrorsMs(YEAR_MS, YEAR_MS, YEAR_MS);
        assertExpiresAfter(RETENTION_MS / 2);
    }

    @Test
    void nothingExpiresWithoutAQuorumOfClocks() {
        commitBatch(0);
        storage.scheduler.runForMs(TOLERANCE_MS);
        storage.controllerClocks.setErrorsMs(0);
        storage.scheduler.runForMs(3 * RETENTION_MS);
        assertThat(log.getStartOffset()).isZero();
        storage.controllerClocks.setErrorsMs(0, 0);
        assertExpiresAfter(1);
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

    @Test
    void correctedBackwardStepDoesNotLowerAWriteTime() {
        commitBatch(0);
        storage.scheduler.runForMs(TOLERANCE_MS);
        setAllClockErrors(-YEAR_MS);
        storage.scheduler.runForMs(5_000);
        setAllClockErrors(0);
        storage.scheduler.runForMs(5_000);
        forceCheckpoint();

        assertExpiresAfterRestart(RETENTION_MS - TOLERANCE_MS - 10_000);
    }

    @Test
    void batchWrittenDuringABackwardStepKeepsItsRetentionTime() {
        storage.scheduler.runForMs(1_000);
        setAllClockErrors(-YEAR_MS);
        storage.scheduler.runForMs(1_000);
        commitBatch(0);
        storage.scheduler.runForMs(TOLERANCE_MS);
        forceCheckpoint();
        storage.controllerClocks.setErrorsMs(0, 0, 0);

        assertExpiresAfterRestart(RETENTION_MS - TOLERANCE_MS);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void forwardStepOfAllClocksDeletesNothingEarlyAfterARestart(boolean controllersRestart) {
        commitBatch(0);
        storage.scheduler.runForMs(TOLERANCE_MS);
        forceCheckpoint();
        setAllClockErrors(YEAR_MS);
        storage.scheduler.runForMs(5_000);
        storage.wallClockErrorMs = YEAR_MS;
        if (controllersRestart) {
            storage.controllerClocks.restartControllers();
        }

        assertExpiresAfterRestart(RETENTION_MS - TOLERANCE_MS - 5_000);
    }

    @Test
    void forwardStepDuringDowntimeDeletesNothingEarly() {
        commitBatch(0);
        storage.scheduler.runForMs(TOLERANCE_MS);
        forceCheckpoint();
        storage.wallClockErrorMs = YEAR_MS;
        storage.controllerClocks.setErrorsMs(YEAR_MS, YEAR_MS, YEAR_MS);
        restartStorage();
        storage.scheduler.runForMs(TOLERANCE_MS);

        assertThat(log.getStartOffset()).isZero();
    }

    @ParameterizedTest
    @ValueSource(longs = {RETENTION_MS / 2, YEAR_MS})
    void batchFromBeforeAStepDuringDowntimeExpiresOnTime(long stepMs) {
        commitBatch(0);
        storage.scheduler.runForMs(RETENTION_MS / 4);
        forceCheckpoint();
        storage.wallClockErrorMs = stepMs;
        storage.controllerClocks.setErrorsMs(stepMs, stepMs, stepMs);

        assertExpiresAfterRestart(RETENTION_MS * 3 / 4);
    }

    /**
     * The controllers have seen both steps. The broker has restarted between them, so it stamps with the wrong time.
     */
    @ParameterizedTest
    @ValueSource(longs = {0, YEAR_MS})
    void reversalOfABackwardStepDuringDowntimeDeletesNothingEarly(long finalErrorMs) {
        storage.scheduler.runForMs(1_000);
        restartWithAllClockErrors(-YEAR_MS);
        commitBatch(0);
        storage.scheduler.runForMs(TOLERANCE_MS);
        forceCheckpoint();
        restartWithAllClockErrors(finalErrorMs);

        assertThat(log.getStartOffset()).isZero();
    }

    @Test
    void writeFromBeforeABackwardAndALargerForwardStepIsNotDeletedEarly() {
        commitBatch(0);
        storage.scheduler.runForMs(TOLERANCE_MS);
        forceCheckpoint();
        restartWithAllClockErrors(-YEAR_MS);
        restartWithAllClockErrors(YEAR_MS);

        assertThat(log.getStartOffset()).isZero();
    }

    /** The first step raises the write time, and the controllers forget it in their restart. */
    @Test
    void writeTimeThatACorrectedStepRaisedSurvivesALargerStepDuringDowntime() {
        commitBatch(0);
        storage.scheduler.runForMs(TOLERANCE_MS);
        setAllClockErrors(3_600_000);
        storage.scheduler.runForMs(5_000);
        forceCheckpoint();
        storage.controllerClocks.setErrorsMs(0, 0, 0);
        storage.controllerClocks.restartControllers();
        restartWithAllClockErrors(0);

        restartWithAllClockErrors(YEAR_MS);

        assertThat(log.getStartOffset()).isZero();
        storage.scheduler.runForMs(RETENTION_MS);
        assertThat(log.getStartOffset()).isEqualTo(1);
    }

    @Test
    @ExpectedToFail("A forward step of most clocks that no running node has seen expires records early")
    void forwardStepWhileAllNodesAreDownDeletesNothingEarly() {
        commitBatch(0);
        storage.scheduler.runForMs(TOLERANCE_MS);
        forceCheckpoint();
        storage.wallClockErrorMs = YEAR_MS;
        storage.controllerClocks.setErrorsMs(YEAR_MS, YEAR_MS, YEAR_MS);
        storage.controllerClocks.restartControllers();
        restartStorage();
        storage.scheduler.runForMs(TOLERANCE_MS);

        assertThat(log.getStartOffset()).isZero();
    }

    @Test
    void stepOfOneControllerDuringDowntimeDelaysNothing() {
        storage.controllerClocks.setErrorsMs(-RETENTION_MS / 2, 0, 0);
        storage.controllerClocks.restartControllers();
        commitBatch(0);
        storage.scheduler.runForMs(RETENTION_MS * 3 / 4);
        forceCheckpoint();
        storage.controllerClocks.setErrorsMs(0, 0, 0);

        assertExpiresAfterRestart(RETENTION_MS / 4);
    }

    /** So a step survives a rolling restart of all nodes. */
    @Test
    void brokerPassesOnAStepThatItHasOnlyLearned() {
        storage.scheduler.runForMs(1_000);
        long writeTimeMs = storage.clusterClock.getWriteTimeMs();
        storage.wallClockErrorMs = YEAR_MS;
        storage.controllerClocks.setErrorsMs(YEAR_MS, YEAR_MS, YEAR_MS);
        restartStorage();
        ClusterClock restarted = new ClusterClock(storage.process, 3);

        restarted.addSteps("broker-1", storage.clusterClock.listSteps(), storage.process.getMonotonicNanos());
        restarted.addSteps("broker-1", storage.clusterClock.listSteps(), storage.process.getMonotonicNanos());
        assertThat(restarted.isRetainedBeforeStep(writeTimeMs, RETENTION_MS)).isFalse();
        restarted.addSteps("broker-2", storage.clusterClock.listSteps(), storage.process.getMonotonicNanos());
        assertThat(restarted.isRetainedBeforeStep(writeTimeMs, RETENTION_MS)).isTrue();
        storage.scheduler.runForMs(RETENTION_MS);
        assertThat(restarted.isRetainedBeforeStep(writeTimeMs, RETENTION_MS)).isFalse();
    }

    @Test
    void writeTimeIsNotBeforeNowIfOneOfThreeClocksIsBehind() {
        long nowMs = storage.process.getWallClockMs();
        ClusterClock clock = new ClusterClock(storage.process, 3);
        clock.addReading("correct", nowMs, storage.process.getMonotonicNanos());
        clock.addReading("behind", nowMs - YEAR_MS, storage.process.getMonotonicNanos());

        assertThat(clock.getWriteTimeMs()).isBetween(nowMs, nowMs + 1);
    }

    @Test
    void cutoffIsNotRaisedIfOneOfThreeClocksIsAhead() {
        long nowMs = storage.process.getWallClockMs();
        ClusterClock clock = new ClusterClock(storage.process, 3);
        clock.addReading("correct", nowMs, storage.process.getMonotonicNanos());
        clock.addReading("ahead", nowMs + YEAR_MS, storage.process.getMonotonicNanos());

        assertThat(clock.getExpirationCutoffMs(RETENTION_MS)).isEqualTo(nowMs - RETENTION_MS);
    }

    /** Committed offsets depend on this alone, since no step raises their write times. */
    @Test
    void cutoffDoesNotFollowAForwardStepOfAllClocks() {
        storage.scheduler.runForMs(1_000);
        long writeTimeMs = storage.clusterClock.getWriteTimeMs();
        setAllClockErrors(YEAR_MS);
        storage.scheduler.runForMs(RETENTION_MS / 2);

        assertThat(storage.clusterClock.getExpirationCutoffMs(RETENTION_MS)).isLessThan(writeTimeMs);
    }

    @Test
    void futureWriteTimeExpiresByTheMonotonicClock() {
        writeBatchWithFutureWriteTime();

        assertExpiresAfter(RETENTION_MS);
    }

    @Test
    void futureWriteTimeExpiresWithALaterSegmentDespiteRestarts() {
        writeBatchWithFutureWriteTime();
        commitBatch(0);
        storage.scheduler.runForMs(RETENTION_MS / 2);
        forceCheckpoint();

        assertExpiresAfterRestart(RETENTION_MS / 2);
    }

    private void restartWithAllClockErrors(long errorMs) {
        storage.wallClockErrorMs = errorMs;
        storage.controllerClocks.setErrorsMs(errorMs, errorMs, errorMs);
        restartStorage();
        storage.scheduler.runForMs(TOLERANCE_MS);
    }

    private void writeBatchWithFutureWriteTime() {
        setAllClockErrors(YEAR_MS);
        commitBatch(0);
        storage.scheduler.runForMs(TOLERANCE_MS);
        forceCheckpoint();
        storage.controllerClocks.setErrorsMs(0, 0, 0);
        restartStorage();
    }

    /** The local error lasts until the next restart. */
    private void setAllClockErrors(long errorMs) {
        storage.process.shiftWallClock(errorMs - localErrorMs);
        localErrorMs = errorMs;
        storage.controllerClocks.setErrorsMs(errorMs, errorMs, errorMs);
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

    private void commitBatch(long timestampMs) {
        TestBatch.createNext(log, 100, timestampMs).appendTo(log);
        log.advanceCommittedOffset(log.getEndOffset());
    }

    private void assertExpiresAfter(long durationMs) {
        storage.scheduler.runForMs(durationMs - 1);
        assertThat(log.getStartOffset()).isZero();
        storage.scheduler.runForMs(TOLERANCE_MS);
        assertThat(log.getStartOffset()).isEqualTo(log.getEndOffset());
        assertThat(storage.listFiles(".log")).isEmpty();
    }
}
