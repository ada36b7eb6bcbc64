package io.runflat.replication;

import static io.runflat.replication.TestRecordFilter.encodeRecord;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.runflat.common.DirectoryHealth;
import io.runflat.common.DirectoryId;
import io.runflat.common.RecordBatches;
import io.runflat.metadata.BrokerInfo;
import io.runflat.metadata.TopicConfig;
import io.runflat.storage.StorageConfig;
import io.runflat.storage.WorkClass;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Which replica decides on a deletion, and under which settings. */
class RetentionTest {
    private static final Path DATA_PATH = Path.of("/data");

    private final TestCluster cluster = new TestCluster();
    private final TestBroker first = cluster.getBroker(1);
    private final TestBroker second = cluster.getBroker(2);
    private final TestBroker third = cluster.getBroker(3);
    private final List<TestBroker> replicas = List.of(first, second, third);

    @BeforeEach
    void renewLeases() {
        replicas.forEach(broker -> broker.renewsLease = true);
    }

    @Test
    void followerWithOutdatedSettingsDeletesNothing() {
        configureTopic(Map.of("retention.ms", "10000"));
        cluster.commitValues(1, 2, 3);
        configureTopic(Map.of("retention.ms", "-1"), 1, 3);
        cluster.scheduler.runForMs(20_000);

        cluster.electLeader(2, List.of(1, 2, 3));
        cluster.scheduler.runForMs(2_000);
        assertStartOffsets(0);
    }

    @Test
    void leaderWithoutALeaseDeletesNothing() {
        configureTopic(Map.of("retention.ms", "10000"));
        cluster.commitValues(1, 2, 3);
        first.renewsLease = false;
        cluster.scheduler.runForMs(20_000);
        assertStartOffsets(0);

        first.renewsLease = true;
        cluster.scheduler.runForMs(2_000);
        assertStartOffsets(3);
    }

    @Test
    void expiredRecordsStayReadableWhileTooFewReplicasCanCommitTheirDeletion() {
        expireRecordsWithoutFollowers();
        assertThat(first.getLog().getStartOffset()).isZero();

        second.fenced = false;
        third.fenced = false;
        cluster.network.unblockAllLinks();
        cluster.publishImage();
        cluster.waitUntil(() -> first.getPartition().getCommittedLogStartOffset() == 3);
    }

    @Test
    void fullDirectoryDeletesExpiredRecordsWithoutACommit() {
        expireRecordsWithoutFollowers();
        first.reportedHealth = DirectoryHealth.FULL;
        cluster.publishImage(1);
        cluster.scheduler.runForMs(2_000);
        assertThat(first.getLog().getStartOffset()).isEqualTo(3);
    }

    @Test
    void expiredRecordsStayReadableDespiteAFullDirectoryWithoutTheirReplica() {
        first.otherReportedDirectories =
                List.of(new BrokerInfo.Directory(new DirectoryId(99), DirectoryHealth.FULL, 0, null));
        expireRecordsWithoutFollowers();
        assertThat(first.getLog().getStartOffset()).isZero();
    }

    private void expireRecordsWithoutFollowers() {
        configureTopic(Map.of("retention.ms", "10000"));
        cluster.commitValues(1, 2, 3);
        cluster.isolate(2);
        cluster.isolate(3);
        second.fenced = true;
        third.fenced = true;
        cluster.publishImage(1);
        cluster.scheduler.runForMs(20_000);
    }

    @Test
    void leaseFromBeforeTheExpiryConfirmsNoDeletion() {
        configureTopic(Map.of("retention.ms", "10000"));
        cluster.commitValues(1, 2, 3);
        first.renewsLease = false;
        first.grantLease(30_000);
        cluster.scheduler.runForMs(20_000);
        assertStartOffsets(0);

        configureTopic(Map.of("retention.ms", "-1"));
        first.grantLease(30_000);
        cluster.scheduler.runForMs(2_000);
        assertStartOffsets(0);
    }

    @Test
    void replicaWithOutdatedSettingsCompactsNothing() {
        configureTopic(Map.of("cleanup.policy", "compact", "segment.ms", "500"));
        second.renewsLease = false;
        second.grantLease(30_000);
        configureTopic(Map.of(), 1, 3);
        cluster.commitValues(encodeRecord(0, 1), encodeRecord(0, 2));
        cluster.scheduler.runForMs(20_000);
        configureTopic(Map.of());
        second.grantLease(30_000);
        cluster.scheduler.runForMs(2_000);

        assertThat(second.getLog().getRanges().getCompactedEndOffset()).isZero();
    }

    @Test
    void retentionBytesLimitsACompactedTopicWhateverItsDirtyRatio() {
        configureTopic(Map.of(
                "cleanup.policy", "compact,delete",
                "segment.bytes", "4096",
                "retention.bytes", "20000",
                "min.cleanable.dirty.ratio", "0.99"));
        for (int round = 0; round < 20; round++) {
            cluster.commitValues(IntStream.range(20 * round, 20 * round + 20)
                    .mapToLong(key -> encodeRecord(key, 0))
                    .toArray());
            cluster.scheduler.runForMs(2_000);
        }

        assertThat(first.getLog().getSizeBytes()).isBetween(20_000L, 25_000L + 2 * 4_096);
    }

    @Test
    void laggingLogIsDeletedBySizeWhileTheBackgroundBudgetIsExhausted() {
        writeWithoutCompaction(IntStream.range(0, 400));
        writeForSeconds(1);
        // The deficit of this request delays all later background work.
        first.execute(
                () -> first.directory.getLogStore(0).requestBudget(WorkClass.REPLAY, Long.MAX_VALUE / 4, () -> {}));
        renewLeases();
        writeForSeconds(4);

        // retention.bytes holds 100 of the 400 keys.
        assertThat(first.getLog().getStartOffset()).isBetween(260L, 305L);
    }

    @Test
    @ExpectedToFail(value = "compacted-log-outgrows-retention-bytes", withExceptions = AssertionError.class)
    void logThatOutrunsCompactionStaysNearRetentionBytes() {
        configureCompactedTopic();
        replicas.forEach(broker -> broker.compactionLoop.setLatencyNanos(5_000_000_000L, 5_000_000_000L));
        for (int key = 0; key < 600; key++) {
            // The leader may delay or reject the batch.
            cluster.waitForResult(first.append(encodeRecord(key, 0)));
            cluster.scheduler.runForMs(100);
        }

        assertThat(first.getLog().getSizeBytes()).isLessThanOrEqualTo(25_000L + 2 * 4_096);
    }

    @Test
    void passThatEndsInsideARangeDoesNotSuspendSizeRetention() {
        for (TestBroker broker : replicas) {
            // The map takes 192 keys, so the second pass ends 16 records before the end of the log.
            broker.keyMapBytes = 5_000;
            broker.storageConfig = withReserve(broker.storageConfig, 4 * 45_000);
            broker.renewsLease = false;
            broker.crash();
            broker.start();
        }
        cluster.electLeader(1, List.of(1, 2, 3));
        configureTopic(Map.of(
                "cleanup.policy", "compact,delete",
                "segment.bytes", "45000",
                "segment.ms", "30000",
                "retention.bytes", "20000"));
        cluster.scheduler.runForMs(2_000);
        cluster.commitValues(
                IntStream.range(0, 400).mapToLong(key -> encodeRecord(key, 0)).toArray());
        cluster.scheduler.runForMs(40_000);
        renewLeases();
        cluster.scheduler.runForMs(60_000);

        assertThat(first.getLog().getStartOffset()).isBetween(1L, 300L);
    }

    @Test
    void backlogThatCompactsBelowRetentionBytesIsNotDeleted() {
        compactBacklogWithTombstones(1 << 20);
        assertStartOffsets(0);
    }

    @Test
    void backlogThatCompactsBelowRetentionBytesInSeveralPassesIsNotDeleted() {
        // The map takes 192 keys, so the first pass reaches no tombstone.
        compactBacklogWithTombstones(5_000);
        assertStartOffsets(0);
    }

    /** The 96 live batches have 19,200 bytes, and a gap batch follows each of 94. */
    @Test
    void gapBatchesDoNotCountForRetentionBytes() {
        compactKeys(IntStream.range(0, 190).map(index -> index % 2 == 0 ? index : -1));
        assertStartOffsets(0);
    }

    @Test
    void gapBatchesDoNotCountForRetentionBytesAfterARestart() {
        compactKeys(IntStream.range(0, 190).map(index -> index % 2 == 0 ? index : -1));
        first.crash();
        first.start();
        cluster.electLeader(1, List.of(1, 2, 3));
        cluster.scheduler.runForMs(20_000);
        assertStartOffsets(0);

        first.crash();
        first.start();
        cluster.electLeader(1, List.of(1, 2, 3));
        configureTopic(Map.of("cleanup.policy", "compact,delete", "segment.bytes", "4096", "retention.bytes", "10000"));
        cluster.scheduler.runForMs(20_000);
        // The last 50 live batches start at offset 92.
        assertThat(first.getLog().getStartOffset()).isBetween(60L, 92L);
    }

    @Test
    void liveBatchesJustBelowRetentionBytesAreKept() {
        compactKeys(IntStream.range(0, 190).map(index -> index < 95 ? index : -1));
        assertStartOffsets(0);
    }

    private void compactKeys(IntStream keys) {
        writeWithoutCompaction(keys);
        renewLeases();
        cluster.scheduler.runForMs(60_000);
    }

    @Test
    void restartBetweenThePassesOfABacklogDeletesNothing() {
        writeBacklogWithTombstones(5_000);
        renewLeases();
        cluster.waitUntil(() -> first.getLog().getRanges().getCleanOffset() > 0);
        first.crash();
        first.start();
        first.compactionLoop.setLatencyNanos(200_000_000L, 200_000_000L);
        cluster.electLeader(1, List.of(1, 2, 3));
        cluster.scheduler.runForMs(120_000);

        assertStartOffsets(0);
        assertThat(first.getLog().getSizeBytes()).isLessThan(20_000);
    }

    /**
     * The key map takes 192 keys, and the second broker is elected with the tombstones in its tail or newest segment.
     */
    @ParameterizedTest
    @ValueSource(ints = {0, 15_000})
    void electionBetweenThePassesOfABacklogAppliesKeysUpToTheLogEnd(int minLagMs) {
        setKeyMapBytes(5_000);
        writeWithoutCompaction(IntStream.range(-1, 220));
        configureTopic(Map.of(
                "cleanup.policy", "compact,delete",
                "min.compaction.lag.ms", String.valueOf(minLagMs),
                "retention.bytes", "20000"));
        cluster.scheduler.runForMs(20_000);
        second.renewsLease = true;
        cluster.waitUntil(() -> second.getLog().getRanges().getCleanOffset() >= 192);
        second.renewsLease = false;
        writeTombstones();
        cluster.electLeader(2, List.of(1, 2, 3));
        renewLeases();
        cluster.scheduler.runForMs(60_000);

        assertStartOffsets(0);
        assertThat(second.getLog().getSizeBytes()).isLessThan(20_000);
    }

    @Test
    void batchThatFullFollowersCannotStoreDoesNotSuspendSizeRetention() {
        writeWithoutCompaction(IntStream.range(0, 400));
        for (TestBroker follower : List.of(second, third)) {
            follower.fileSystem.setFull(true);
            follower.setDiskStalled(true);
            follower.reportedHealth = DirectoryHealth.FULL;
        }
        first.append(encodeRecord(400, 0));
        cluster.scheduler.runForMs(100);
        configureTopic(Map.of("cleanup.policy", "compact,delete", "segment.bytes", "4096", "retention.bytes", "19000"));
        renewLeases();
        cluster.scheduler.runForMs(20_000);

        assertThat(first.getLog().getEndOffset()).isGreaterThan(first.getLog().getCommittedOffset());
        assertThat(first.getLog().getStartOffset()).isBetween(240L, 305L);
    }

    @Test
    void newLeaderAppliesTheTombstonesThatItReceivedAsAFollower() {
        writeWithoutCompaction(IntStream.range(-1, 220));
        second.renewsLease = true;
        cluster.scheduler.runForMs(10_000);
        second.renewsLease = false;
        cluster.scheduler.runForMs(2_000);
        writeTombstones();
        second.compactionLoop.setLatencyNanos(200_000_000L, 200_000_000L);
        cluster.electLeader(2, List.of(1, 2, 3));
        renewLeases();
        cluster.scheduler.runForMs(60_000);

        assertStartOffsets(0);
        assertThat(second.getLog().getSizeBytes()).isLessThan(20_000);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 100_000})
    void unflushedRecordsAtAnElectionDoNotSuspendSizeRetention(int minLagMs) {
        writeWithoutCompaction(IntStream.range(0, 400));
        configureTopic(Map.of(
                "cleanup.policy", "compact,delete",
                "segment.bytes", "4096",
                "min.compaction.lag.ms", String.valueOf(minLagMs),
                "retention.bytes", "20000"));
        cluster.scheduler.runForMs(minLagMs);
        cluster.commitValues(encodeRecord(400, 0));
        cluster.electLeader(2, List.of(1, 2, 3));
        renewLeases();
        cluster.scheduler.runForMs(20_000);

        assertThat(second.getLog().getStartOffset()).isBetween(240L, 301L);
    }

    @Test
    void newLeaderWithAFullDirectoryAppliesUnflushedTombstones() {
        electSecondWithUnflushedTombstones(second::reduceFreeSpaceToReserve);
        assertStartOffsets(0);
    }

    @Test
    void unflushedTombstonesCountForRetentionBytesWhileWritesFail() {
        electSecondWithUnflushedTombstones(() -> second.fileSystem.setFull(true));
        assertStartOffsets(0);
    }

    @Test
    void unflushedRecordsDoNotSuspendSizeRetentionWhileWritesFail() {
        writeWithoutCompaction(IntStream.range(0, 400));
        cluster.commitValues(encodeRecord(400, 0));
        cluster.electLeader(2, List.of(1, 2, 3));
        replicas.forEach(broker -> broker.fileSystem.setFull(true));
        resumeCompactionWhenFull();

        assertThat(second.getLog().getStartOffset()).isBetween(280L, 301L);
    }

    /** A new leader cannot tell whether its predecessor has acknowledged them. */
    @Test
    void uncommittedTombstonesCountForRetentionBytesWhileFollowersAreFull() {
        compactValuesOnSecond(0);
        for (TestBroker broker : List.of(first, third)) {
            broker.setDiskStalled(true);
        }
        appendTombstones(20);
        first.reportedHealth = DirectoryHealth.FULL;
        third.reportedHealth = DirectoryHealth.FULL;
        cluster.electLeader(2, List.of(1, 2, 3), 2);
        second.renewsLease = true;
        cluster.scheduler.runForMs(10_000);
        assertThat(second.getLog().getCommittedOffset()).isEqualTo(103);
        assertThat(second.getLog().getEndOffset()).isEqualTo(123);

        replicas.forEach(broker -> broker.setDiskStalled(false));
        cluster.publishImage();
        cluster.scheduler.runForMs(20_000);
        assertStartOffsets(0);
    }

    private void electSecondWithUnflushedTombstones(Runnable fillDirectory) {
        compactValuesOnSecond(0);
        appendTombstones(20);
        cluster.electLeader(2, List.of(1, 2, 3));
        fillDirectory.run();
        cluster.scheduler.runForMs(10_000);
        renewLeases();
        cluster.scheduler.runForMs(60_000);
    }

    @Test
    void newLeaderAppliesTombstonesThatAreOlderThanTheMinimumLag() {
        compactValuesOnSecond(15_000);
        appendTombstones(20);
        cluster.scheduler.runForMs(60_000);

        assertElectionOfSecondDeletesNothing();
    }

    @Test
    void newLeaderAppliesReplayedTombstonesThatAreOlderThanTheMinimumLag() {
        compactValuesOnSecond(15_000);
        appendTombstones(20);
        second.crash();
        cluster.scheduler.runForMs(60_000);
        second.start();

        assertElectionOfSecondDeletesNothing();
    }

    @Test
    void newLeaderAppliesReplayedTombstonesThatWereFlushedBeforeItsReplicaOpened() {
        compactValuesOnSecond(15_000);
        appendTombstones(20);
        cluster.commitValues(IntStream.range(0, 40)
                .mapToLong(value -> encodeRecord(101, value))
                .toArray());
        cluster.scheduler.runForMs(100);
        second.crash();
        cluster.scheduler.runForMs(60_000);
        second.start();
        cluster.scheduler.runForMs(2_000);

        assertElectionOfSecondDeletesNothing();
    }

    @Test
    void newLeaderAppliesCopiedTombstonesThatAreOlderThanTheMinimumLag() {
        copyTombstonesToSecond();

        assertElectionOfSecondDeletesNothing();
    }

    @Test
    void newLeaderAppliesCopiedTombstonesThatPrecedeALiveAppend() {
        copyTombstonesToSecond();
        cluster.commitValues(encodeRecord(200, 0));

        assertElectionOfSecondDeletesNothing();
    }

    @Test
    void newLeaderAppliesTombstonesThatItCopiedBeforeARestart() {
        copyTombstonesToSecond();
        cluster.scheduler.runForMs(8_000);
        second.crash();
        second.start();

        assertElectionOfSecondDeletesNothing();
    }

    @Test
    void newLeaderWithAFullDirectoryAppliesCopiedTombstones() {
        copyTombstonesToSecond();
        second.reduceFreeSpaceToReserve();
        cluster.waitUntil(() -> second.directory.getHealth() == DirectoryHealth.FULL);

        assertElectionOfSecondDeletesNothing();
    }

    /**
     * The maps take 192 and 24 keys. 70 tombstones of 69 bytes and 75 values of 200 bytes fit into
     * {@code retention.bytes}.
     */
    @ParameterizedTest
    @ValueSource(ints = {5_000, 700})
    void newLeaderDeletesByTheSizeAfterTombstonesWithinTheMinimumLag(int keyMapBytes) {
        setKeyMapBytes(keyMapBytes);
        writeWithoutCompaction(IntStream.range(0, 400).map(index -> 399 - index));
        configureTopic(Map.of(
                "cleanup.policy", "compact,delete",
                "segment.bytes", "4096",
                "min.compaction.lag.ms", "100000",
                "retention.bytes", "20000"));
        cluster.scheduler.runForMs(110_000);
        appendTombstones(70);
        cluster.electLeader(2, List.of(1, 2, 3));
        renewLeases();
        cluster.scheduler.runForMs(60_000);

        // The live values end at offset 330, and a segment has 20 offsets.
        assertThat(second.getLog().getStartOffset()).isBetween(235L, 254L);
    }

    @Test
    void deletionsByTimeDoNotAbortTheMeasurementOfANewLeader() {
        writeWithoutCompaction(IntStream.of(-1));
        for (int round = 0; round < 40; round++) {
            cluster.commitValues(IntStream.range(20 * round, 20 * round + 20)
                    .mapToLong(key -> encodeRecord(key, 0))
                    .toArray());
            cluster.scheduler.runForMs(2_000);
        }
        configureTopic(Map.of(
                "cleanup.policy", "compact,delete",
                "segment.bytes", "4096",
                "min.compaction.lag.ms", "200000",
                "retention.ms", "80000",
                "retention.bytes", "20000"));
        second.compactionLoop.setLatencyNanos(300_000_000L, 300_000_000L);
        cluster.electLeader(2, List.of(1, 2, 3));
        renewLeases();
        cluster.scheduler.runForMs(40_000);

        // retention.ms has expired the first 400 offsets.
        assertThat(second.getLog().getStartOffset()).isBetween(680L, 701L);
    }

    @Test
    void measurementThatEndedAtACorruptRangeIsRepeatedAfterItsRepair() throws IOException {
        writeWithoutCompaction(IntStream.range(0, 400));
        configureTopic(Map.of(
                "cleanup.policy", "compact,delete",
                "segment.bytes", "4096",
                "min.compaction.lag.ms", "1000000",
                "retention.bytes", "20000"));
        cluster.scheduler.runForMs(1_000_000);
        cluster.commitValues(encodeRecord(400, 0));
        for (TestBroker broker : replicas) {
            broker.crash();
            broker.start();
        }
        cluster.electLeader(2, List.of(1, 2, 3));
        second.compactionLoop.setLatencyNanos(1_000_000_000L, 1_000_000_000L);
        second.renewsLease = true;
        cluster.scheduler.runForMs(10_000);
        second.compactionLoop.setLatencyNanos(1_000, 1_000);
        String infix = "_" + second.getLog().getRanges().findRangeStart(360) + "_";
        second.fileSystem.corruptByte(
                second.fileSystem.listFiles().stream()
                        .filter(file -> file.toString().endsWith(".log")
                                && file.toString().contains(infix))
                        .findFirst()
                        .orElseThrow(),
                500);
        cluster.waitUntil(() -> second.getLog().getDamage().findCorruptRange(0) != null);
        cluster.isolate(2);
        cluster.scheduler.runForMs(20_000);
        assertThat(second.getLog().getDamage().findCorruptRange(0)).isNotNull();

        cluster.network.unblockAllLinks();
        cluster.scheduler.runForMs(60_000);

        assertThat(second.getLog().getStartOffset()).isBetween(240L, 301L);
    }

    @Test
    void replayedRecordsDoNotDelaySizeRetention() {
        electSecondWithReplayedRecord();

        assertThat(second.getLog().getStartOffset()).isBetween(240L, 301L);
    }

    @Test
    void replayedRecordsDoNotDelaySizeRetentionOnAFullDirectory() {
        electSecondWithReplayedRecord();
        second.fileSystem.setFull(true);
        second.reduceFreeSpaceToReserve();
        cluster.scheduler.runForMs(20_000);

        assertThat(second.getLog().getStartOffset()).isBetween(240L, 301L);
    }

    @Test
    void repeatedReplaysWithinTheMinimumLagDoNotSuspendSizeRetention() {
        electSecondWithReplayedRecord();
        for (int key = 401; key < 404; key++) {
            cluster.electLeader(1, List.of(1, 2, 3));
            cluster.scheduler.runForMs(100);
            replayRecordAndElectSecond(key);
        }

        assertThat(second.getLog().getStartOffset()).isBetween(240L, 304L);
    }

    /**
     * Leaves 80,000 bytes of live records under a limit of 20,000, 20 s after a replay and with a minimum lag of 100 s.
     */
    private void electSecondWithReplayedRecord() {
        writeWithoutCompaction(IntStream.range(0, 400));
        configureTopic(Map.of(
                "cleanup.policy", "compact,delete",
                "segment.bytes", "4096",
                "segment.ms", "5000",
                "min.compaction.lag.ms", "100000",
                "retention.bytes", "20000"));
        cluster.scheduler.runForMs(100_000);
        replayRecordAndElectSecond(400);
    }

    /** Only the second broker renews its lease, so no other broker deletes. */
    private void replayRecordAndElectSecond(int key) {
        cluster.commitValues(encodeRecord(key, 0));
        second.crash();
        second.start();
        cluster.electLeader(2, List.of(1, 2, 3));
        second.renewsLease = true;
        cluster.scheduler.runForMs(20_000);
    }

    private void copyTombstonesToSecond() {
        compactValuesOnSecond(15_000);
        cluster.isolate(2);
        cluster.commitIsr(1, 3);
        appendTombstones(20);
        cluster.scheduler.runForMs(60_000);
        cluster.network.unblockAllLinks();
        cluster.waitForCatchUp(2);
    }

    private void assertElectionOfSecondDeletesNothing() {
        cluster.electLeader(2, List.of(1, 2, 3));
        renewLeases();
        cluster.scheduler.runForMs(60_000);

        assertStartOffsets(0);
        assertThat(second.getLog().getSizeBytes()).isLessThan(20_000);
    }

    /**
     * The first segment has one live key, and 20,400 bytes follow it. Tombstones for 20 keys reduce the log to about
     * 18,000 bytes.
     */
    private void compactValuesOnSecond(int minLagMs) {
        writeWithoutCompaction(IntStream.of(-1));
        configureTopic(Map.of(
                "cleanup.policy", "compact,delete",
                "segment.bytes", "4096",
                "segment.ms", "5000",
                "min.compaction.lag.ms", String.valueOf(minLagMs),
                "retention.bytes", "20000"));
        cluster.scheduler.runForMs(2_000);
        cluster.commitValues(
                IntStream.range(0, 102).mapToLong(key -> encodeRecord(key, 0)).toArray());
        cluster.scheduler.runForMs(30_000);
        second.renewsLease = true;
        cluster.waitUntil(() -> second.getLog().getRanges().getCleanOffset() == 103);
        second.renewsLease = false;
        cluster.scheduler.runForMs(10_000);
    }

    @Test
    void loweredRetentionBytesCountsEarlierTombstones() {
        Map<String, String> settings = new HashMap<>(Map.of(
                "cleanup.policy", "compact,delete",
                "segment.bytes", "4096",
                "segment.ms", "5000"));
        writeWithoutCompaction(IntStream.range(-1, 220));
        configureTopic(settings);
        cluster.scheduler.runForMs(10_000);
        renewLeases();
        cluster.scheduler.runForMs(10_000);
        writeTombstones();
        assertThat(first.getLog().getRanges().getCleanOffset()).isEqualTo(221);

        first.compactionLoop.setLatencyNanos(200_000_000L, 200_000_000L);
        settings.put("retention.bytes", "20000");
        configureTopic(settings);
        cluster.scheduler.runForMs(60_000);

        assertStartOffsets(0);
        assertThat(first.getLog().getSizeBytes()).isLessThan(20_000);
    }

    /** The maps take 192 and 24 keys, and {@code retention.bytes} holds 100. */
    @ParameterizedTest
    @ValueSource(ints = {5_000, 700})
    void backlogOfSeveralKeyMapsIsDeletedBySizeWithoutARewrite(int keyMapBytes) {
        setKeyMapBytes(keyMapBytes);
        writeWithoutCompaction(IntStream.range(0, 800).map(index -> index < 600 ? index : 550 + index % 50));
        replicas.forEach(broker -> broker.fileSystem.setFull(true));
        resumeCompactionWhenFull();
        cluster.scheduler.runForMs(600_000);

        // The last values of the newest 100 keys start at offset 500, and a segment has 20 offsets.
        assertThat(first.getLog().getStartOffset()).isBetween(460L, 500L);
    }

    @ParameterizedTest
    @ValueSource(ints = {5_000, 700})
    void writesThatFillEveryKeyMapDoNotSuspendSizeRetention(int keyMapBytes) {
        setKeyMapBytes(keyMapBytes);
        configureCompactedTopic();
        for (int round = 0; round < 30; round++) {
            IntStream.range(300 * round, 300 * round + 300).forEach(key -> first.append(encodeRecord(key, 0)));
            cluster.scheduler.runForMs(1_000);
        }

        assertThat(first.getLog().getCommittedOffset()).isEqualTo(9_000);
        assertThat(first.getLog().getStartOffset()).isBetween(3_000L, 8_900L);
    }

    private void compactBacklogWithTombstones(int keyMapBytes) {
        writeBacklogWithTombstones(keyMapBytes);
        renewLeases();
        cluster.scheduler.runForMs(60_000);
    }

    private void setKeyMapBytes(int keyMapBytes) {
        for (TestBroker broker : replicas) {
            broker.keyMapBytes = keyMapBytes;
            broker.crash();
            broker.start();
        }
        cluster.electLeader(1, List.of(1, 2, 3));
    }

    /** Writes 44,200 bytes of values, and then 15,180 bytes of tombstones for all keys but the first. */
    private void writeBacklogWithTombstones(int keyMapBytes) {
        setKeyMapBytes(keyMapBytes);
        writeWithoutCompaction(IntStream.range(-1, 220));
        configureTopic(Map.of(
                "cleanup.policy", "compact,delete",
                "segment.bytes", "4096",
                "segment.ms", "5000",
                "retention.bytes", "20000"));
        writeTombstones();
    }

    private void writeTombstones() {
        appendTombstones(220);
        assertThat(first.getLog().getCommittedOffset()).isEqualTo(441);
        cluster.scheduler.runForMs(10_000);
    }

    private void appendTombstones(int keyCount) {
        int sizeBytes = RecordBatches.HEADER_SIZE + Long.BYTES;
        for (int key = 0; key < keyCount; key++) {
            ByteBuf batch = first.createBatch(encodeRecord(key, TestRecordFilter.TOMBSTONE), -1, -1, -1)
                    .copy(0, sizeBytes);
            batch.setInt(Long.BYTES, sizeBytes - Long.BYTES - Integer.BYTES);
            RecordBatches.setAttributesAndMaxTimestamp(batch, 0, (short) 0, RecordBatches.getMaxTimestamp(batch, 0));
            first.execute(() -> first.getPartition().append(batch, 0, sizeBytes, 30_000, (_, _, _) -> {}));
            cluster.scheduler.runForMs(10);
        }
    }

    private static StorageConfig withReserve(StorageConfig config, long reservedDiskBytes) {
        StorageConfig.Segments segments = config.segments();
        return new StorageConfig(
                config.memory(),
                config.wal(),
                new StorageConfig.Segments(
                        segments.ioBytes(),
                        segments.flushRunBytes(),
                        segments.relogLimitBytes(),
                        segments.maxFileSyncCount(),
                        segments.indexIntervalBytes(),
                        reservedDiskBytes),
                config.sharing(),
                config.timing(),
                config.scrub());
    }

    /** The budget applies only beside live traffic. */
    private void writeForSeconds(int durationSeconds) {
        for (int count = 0; count < 50 * durationSeconds; count++) {
            cluster.commitValues(encodeRecord(-1, count));
            cluster.scheduler.runForMs(20);
        }
    }

    @Test
    void fullDirectoryDeletesByTheSizeThatCompactionWouldLeave() {
        writeWithoutCompaction(IntStream.range(0, 400));
        replicas.forEach(broker -> broker.fileSystem.setFull(true));
        resumeCompactionWhenFull();

        assertThat(first.getLog().getSizeBytes()).isBetween(20_000L, 20_000L + 2 * 4_096);
    }

    @Test
    void fullDirectoryKeepsALatestValueThatCompactionWouldLeave() {
        writeWithoutCompaction(IntStream.range(0, 400).map(index -> index == 0 ? -1 : index % 10));
        replicas.forEach(broker -> broker.fileSystem.setFull(true));
        resumeCompactionWhenFull();

        assertStartOffsets(0);
    }

    @Test
    void fullDirectoryIsCompactedWithinItsReserve() {
        writeWithoutCompaction(IntStream.range(0, 400).map(index -> index == 0 ? -1 : index % 10));
        long freeBytes = first.storageConfig.segments().reservedDiskBytes() * 9 / 10;
        replicas.forEach(broker -> broker.fileSystem.setCapacityBytes(
                broker.fileSystem.getTotalBytes(DATA_PATH) - broker.fileSystem.getUsableBytes(DATA_PATH) + freeBytes));
        resumeCompactionWhenFull();

        assertThat(replicas).map(broker -> broker.directory.getHealth()).containsOnly(DirectoryHealth.HEALTHY);
        assertThat(first.getLog().getSizeBytes()).isLessThan(20_000);
        assertStartOffsets(0);
    }

    private void configureCompactedTopic() {
        configureTopic(Map.of(
                "cleanup.policy", "compact,delete",
                "segment.bytes", "4096",
                "retention.bytes", "20000"));
    }

    private void writeWithoutCompaction(IntStream keys) {
        configureCompactedTopic();
        replicas.forEach(broker -> broker.renewsLease = false);
        cluster.scheduler.runForMs(2_000);
        cluster.commitValues(keys.mapToLong(key -> encodeRecord(key, 0)).toArray());
        cluster.scheduler.runForMs(10_000);
    }

    private void resumeCompactionWhenFull() {
        cluster.waitUntil(
                () -> replicas.stream().allMatch(broker -> broker.directory.getHealth() == DirectoryHealth.FULL));
        renewLeases();
        cluster.scheduler.runForMs(30_000);
    }

    @Test
    void fullFollowerOutsideTheIsrAdoptsTheLogStart() {
        configureTopic(Map.of("segment.bytes", "4096"));
        cluster.commitValues(LongStream.range(0, 100).toArray());
        cluster.waitForCatchUp(3);
        third.fileSystem.setFull(true);
        while (third.directory.getHealth() != DirectoryHealth.FULL) {
            cluster.commitValues(0);
        }
        cluster.electLeader(1, List.of(1, 2));
        cluster.commitValues(0);

        first.execute(() -> first.getPartition().advanceLogStartOffset(80, 5_000, _ -> {}));
        cluster.scheduler.runForMs(5_000);

        assertStartOffsets(80);
    }

    /** The leader has no space for its backfill, and holds less than {@code retention.bytes}. */
    @Test
    @ExpectedToFail(value = "incomplete-leader-expires-nothing", withExceptions = AssertionError.class)
    void leaderThatLacksOlderRangesDeletesByTheSizeOfItsFullFollowers() {
        configureTopic(Map.of("segment.bytes", "4096"));
        cluster.isolate(3);
        cluster.commitIsr(1, 2);
        cluster.commitValues(LongStream.range(0, 400).toArray());
        cluster.scheduler.runForMs(10_000);
        third.getLog().skipTo(first.getLog().createCommittedSnapshot(), 1, 0);
        third.setFreeSpace(190);
        cluster.scheduler.runForMs(1_000);
        cluster.network.unblockAllLinks();
        cluster.waitForCatchUp(3);
        cluster.incompleteReplicas = List.of(3);
        cluster.electLeader(3, List.of(1, 2, 3));
        cluster.waitUntil(third.getPartition()::isEpochMarkerCommitted);
        for (TestBroker follower : List.of(first, second)) {
            follower.reduceFreeSpaceToReserve();
            cluster.waitUntil(() -> follower.directory.getHealth() == DirectoryHealth.FULL);
            follower.reportedHealth = DirectoryHealth.FULL;
        }

        configureTopic(Map.of("segment.bytes", "4096", "retention.bytes", "20000"));
        cluster.scheduler.runForMs(60_000);

        assertThat(first.getLog().getSizeBytes()).isLessThanOrEqualTo(20_000 + 2 * 4_096);
    }

    @Test
    void backfillAdoptsNoLogStartFromBeforeAForcedElection() {
        cluster.commitValues(1, 2, 3);
        List.of(2, 3).forEach(cluster::waitForCatchUp);
        // The third broker receives no further image, and so keeps the discarded history.
        third.execute(() -> third.getLog().advanceStartOffset(3, () -> {}));
        second.crash();
        second.fileSystem.wipeDisk();
        second.start();
        // The leader still streams, but a backfill asks no fenced peer.
        first.fenced = true;
        first.maxCatchUpBytes = 1;
        first.crash();
        first.start();
        cluster.forcedElectionEpoch = cluster.leaderEpoch + 1;
        cluster.minInsyncReplicas = 1;
        cluster.recoveryMinInsyncReplicas = 1;
        cluster.electLeader(1, List.of(1), 1);
        cluster.waitUntil(first.getPartition()::isEpochMarkerCommitted);
        cluster.publishImage(1, 2);
        cluster.scheduler.runForMs(5_000);

        assertThat(second.getLog().getRanges().isComplete()).isFalse();
        assertThat(second.getLog().getStartOffset()).isZero();
    }

    private void configureTopic(Map<String, String> settings, int... brokerIds) {
        cluster.topicConfig = TopicConfig.create(settings, Map.of());
        cluster.publishImage(brokerIds);
    }

    private void assertStartOffsets(long expectedOffset) {
        assertThat(replicas).map(broker -> broker.getLog().getStartOffset()).containsOnly(expectedOffset);
    }
}
