package io.runflat.replication;

import static io.runflat.replication.TestRecordFilter.TOMBSTONE;
import static io.runflat.replication.TestRecordFilter.encodeRecord;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.runflat.common.DirectoryHealth;
import io.runflat.metadata.TopicConfig;
import io.runflat.storage.StorageConfig;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Only compaction can free the space of a topic without {@code retention.bytes}. */
class FullDirectoryCompactionTest {
    private final TestCluster cluster = new TestCluster();
    private final List<TestBroker> replicas =
            cluster.replicas.stream().map(cluster::getBroker).toList();
    private final TestBroker third = cluster.getBroker(3);

    /** With 1,000 keys that are already compacted, the dirty ratio is below its minimum. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1_000})
    void compactionFreesAFullDirectory(int cleanKeyCount) {
        configureTopic(Map.of("cleanup.policy", "compact", "segment.bytes", "4096"));
        setLeaseRenewal(true);
        commitKeys(IntStream.range(0, cleanKeyCount).map(index -> 100 + index));
        setLeaseRenewal(false);
        commitKeys(IntStream.range(0, 400).map(index -> index % 10));

        assertCompactionFreesDirectories(300);
    }

    @Test
    void compactsTheNewestSegment() {
        configureTopic(Map.of("cleanup.policy", "compact"));
        commitKeys(IntStream.range(0, 70).map(index -> index % 2));
        long sizeBytes = replicas.getFirst().getLog().getSizeBytes();
        fillDirectories();

        setLeaseRenewal(true);
        cluster.scheduler.runForMs(30_000);

        assertThat(replicas.getFirst().getLog().getSizeBytes()).isLessThan(sizeBytes / 4);
    }

    @Test
    void compactsALogWhoseSegmentBytesExceedsTheReserve() {
        configureTopic(Map.of("cleanup.policy", "compact", "segment.bytes", "200000"));
        commitHalfSupersededKeys();

        assertCompactionFreesDirectories(600);
    }

    @Test
    void mergesNoSegmentsBeyondWhatTheReserveCanRewrite() {
        configureTopic(Map.of("cleanup.policy", "compact", "segment.bytes", "200000"));
        setLeaseRenewal(true);
        commitHalfSupersededKeys();

        long reserveBytes = replicas.getFirst().storageConfig.segments().reservedDiskBytes();
        assertThat(replicas.getFirst().getLog().getRanges().getCompactedEndOffset())
                .isPositive();
        assertThat(replicas.getFirst().getLog().getRanges().listHeldRanges())
                .allMatch(held -> held.sizeBytes() <= reserveBytes / 4);
    }

    @Test
    void compactsLargeSegmentsFromBeforeTheTopicWasCompacted() {
        assertLargeSegmentsAreCompacted();
    }

    @ParameterizedTest
    @ValueSource(ints = {5_000, 10_000})
    void compactsLargeSegmentsWithMoreKeysThanTheKeyMap(int keyMapBytes) {
        for (TestBroker broker : replicas) {
            broker.keyMapBytes = keyMapBytes;
            broker.crash();
            broker.start();
        }
        cluster.electLeader(1, List.of(1, 2, 3));
        configureTopic(Map.of("segment.bytes", "200000"));
        commitHalfSupersededKeys();
        configureTopic(Map.of("cleanup.policy", "compact", "min.cleanable.dirty.ratio", "0"));

        assertCompactionFreesDirectories(300);
    }

    /** The output of the larger segment exceeds the reserve. */
    @ParameterizedTest
    @ValueSource(ints = {16_000, 400_000})
    void purgesTombstonesOfALogWithoutDirtyRanges(int segmentBytes) {
        assertPurgeFreesDirectories(segmentBytes, key -> key < 300);
    }

    @Test
    @ExpectedToFail(value = "copied-parts-exhaust-reserve", withExceptions = AssertionError.class)
    void purgesTombstonesBeforeALiveSuffixOfSeveralParts() {
        assertPurgeFreesDirectories(400_000, key -> key >= 700);
    }

    private void assertPurgeFreesDirectories(int segmentBytes, IntPredicate isLiveKey) {
        configureTopic(Map.of("segment.bytes", "" + segmentBytes));
        IntStream.range(0, 1_000)
                .forEach(key -> cluster.commitValues(encodeRecord(key, isLiveKey.test(key) ? 0 : TOMBSTONE)));
        cluster.scheduler.runForMs(10_000);
        configureTopic(Map.of(
                "cleanup.policy",
                "compact",
                "segment.ms",
                "500",
                "min.cleanable.dirty.ratio",
                "0",
                "delete.retention.ms",
                "60000"));
        setLeaseRenewal(true);
        cluster.waitUntil(() ->
                replicas.stream().allMatch(broker -> broker.getLog().getRanges().getCleanOffset() == 1_000));
        cluster.scheduler.runForMs(10_000);
        fillDirectories();

        cluster.scheduler.runForMs(180_000);

        assertThat(replicas).map(broker -> broker.directory.getHealth()).containsOnly(DirectoryHealth.HEALTHY);
    }

    /** Compaction of the second segment, which is writable, would free the directory. */
    @Test
    void compactsTheSegmentAfterOneWhoseTruncationIsDenied() {
        configureTopic(Map.of("segment.bytes", "200000"));
        commitHalfSupersededKeys();
        configureTopic(Map.of("cleanup.policy", "compact", "segment.bytes", "200000"));
        third.readOnlyFiles.add(third.fileSystem.listFiles().stream()
                .filter(path -> path.toString().matches(".*/segments/.*-0_0_.*\\.log"))
                .findFirst()
                .orElseThrow());

        assertCompactionFreesDirectories(600);
    }

    private void assertLargeSegmentsAreCompacted() {
        configureTopic(Map.of("segment.bytes", "200000"));
        commitHalfSupersededKeys();
        configureTopic(Map.of("cleanup.policy", "compact", "segment.bytes", "200000"));

        assertCompactionFreesDirectories(600);
    }

    @Test
    void keepsTheLastValuesOfLargeSegmentsAcrossCrashesBetweenTheirParts() {
        configureTopic(Map.of("segment.bytes", "200000"));
        commitHalfSupersededKeys();
        configureTopic(Map.of(
                "cleanup.policy",
                "compact",
                "segment.bytes",
                "200000",
                "segment.ms",
                "5000",
                "min.cleanable.dirty.ratio",
                "0"));
        fillDirectories();
        replicas.forEach(broker -> broker.renewsLease = true);

        for (int crashCount = 0; crashCount < 3; crashCount++) {
            int rangeCount = third.getLog().getRanges().listHeldRanges().size();
            cluster.waitUntil(() -> third.getLog().getRanges().listHeldRanges().size() > rangeCount + 1);
            third.crash();
            third.start();
            cluster.publishImage();
        }
        cluster.scheduler.runForMs(60_000);

        assertThat(third.directory.getHealth()).isEqualTo(DirectoryHealth.HEALTHY);
        assertThat(third.readRecords())
                .isEqualTo(IntStream.range(0, 1_000)
                        .mapToObj(key -> encodeRecord(key, 0))
                        .toList());
    }

    @Test
    void compactsLargeSegmentsWhoseSmallBatchesAreInSharedFiles() {
        restartWithSharingOfAllBatches();

        assertLargeSegmentsAreCompacted();
    }

    /** Other files have taken the copy reserve. */
    @Test
    @ExpectedToFail(value = "full-directory-cannot-rewrite-large-segments", withExceptions = AssertionError.class)
    void compactsLargeSegmentsWhoseBatchesAreInSharedFiles() {
        restartWithSharingOfAllBatches();
        commitLargeBatches();

        assertCompactionFreesDirectories(600);
    }

    @Test
    void compactsLargeSegmentsWhoseBatchesAreInCopyFiles() {
        restartWithSharing(new StorageConfig.Sharing(1, 0.01, 8, 0));
        commitLargeBatches();
        replicas.forEach(broker -> assertThat(broker.fileSystem.listFiles())
                .anyMatch(file -> file.toString().endsWith(".copy")));
        long sizeBytes = replicas.getFirst().getLog().getSizeBytes();
        fillDirectories();

        setLeaseRenewal(true);
        cluster.scheduler.runForMs(30_000);

        assertThat(replicas)
                .allMatch(broker -> broker.getLog().getSizeBytes() < sizeBytes - 600 * TestBroker.BATCH_SIZE);
    }

    private void commitLargeBatches() {
        configureTopic(Map.of("segment.bytes", "200000"));
        TestBroker leader = replicas.getFirst();
        for (int index = 0; index < 100; index++) {
            byte[] filling = new byte[4_096 - TestBroker.BATCH_SIZE];
            new SplittableRandom(index).nextBytes(filling);
            ByteBuf batch = leader.extendBatch(leader.createBatch(encodeRecord(index / 2, 0), -1, -1, -1), filling);
            assertThat(cluster.waitForResult(leader.appendBatch(batch, TestBroker.NO_CONNECTION)).error)
                    .isEqualTo(PartitionError.NONE);
        }
        cluster.scheduler.runForMs(10_000);
        configureTopic(Map.of("cleanup.policy", "compact", "segment.bytes", "200000"));
    }

    @Test
    void removesRecordsThatAreSupersededAfterAnAbsentRange() {
        skipKeysOnThird(IntStream.range(1_000, 1_010), 0);
        commitKeys(IntStream.range(0, 1_000));

        assertCompactionFreesThirdDirectory();
    }

    @Test
    void removesRecordsThatAreSupersededInAnAbsentRange() {
        skipKeysOnThird(IntStream.range(0, 1_000), TOMBSTONE);
        commitKeys(IntStream.range(1_000, 1_010));

        assertCompactionFreesThirdDirectory();
    }

    @Test
    void removesRecordsThatAreSupersededAfterTheFollowerHasLeftTheIsr() {
        commitCleanKeys();
        third.reduceFreeSpaceToReserve();
        cluster.waitUntil(() -> third.directory.getHealth() == DirectoryHealth.FULL);
        third.reportedHealth = DirectoryHealth.FULL;
        cluster.commitIsr(1, 2);

        IntStream.range(0, 1_000).forEach(key -> cluster.commitValues(encodeRecord(key, TOMBSTONE)));

        cluster.scheduler.runUntil(() -> third.directory.getHealth() == DirectoryHealth.HEALTHY, 120_000);
    }

    /** Each skip adds absent offsets that are younger than {@code min.compaction.lag.ms}. */
    @ParameterizedTest
    @ValueSource(ints = {0, 20_000, 70_000})
    void freesAFullFollowerWithAMinimumLagWhileWritesContinue(int minLagMs) {
        commitCleanKeys();
        configureTopic(
                Map.of("cleanup.policy", "compact", "segment.bytes", "4096", "min.compaction.lag.ms", "" + minLagMs));
        setLeaseRenewal(true);
        third.reduceFreeSpaceToReserve();
        cluster.waitUntil(() -> third.directory.getHealth() == DirectoryHealth.FULL);
        third.reportedHealth = DirectoryHealth.FULL;
        cluster.commitIsr(1, 2);
        IntStream.range(0, 1_000).forEach(key -> cluster.commitValues(encodeRecord(key, TOMBSTONE)));

        for (int second = 0; second < 300 && third.directory.getHealth() == DirectoryHealth.FULL; second++) {
            cluster.commitValues(encodeRecord(1_000, second));
            cluster.scheduler.runForMs(1_000);
        }

        assertThat(third.directory.getHealth()).isEqualTo(DirectoryHealth.HEALTHY);
    }

    /** The directory is not full, but within one reserve of it, which pauses the backfill. */
    @Test
    void freesTheSpaceForAPausedBackfill() {
        skipKeysOnThird(IntStream.range(1_000, 1_010), 0);
        commitKeys(IntStream.range(0, 1_000));
        Path path = third.directory.getPath();
        third.fileSystem.setCapacityBytes(third.fileSystem.getTotalBytes(path)
                - third.fileSystem.getUsableBytes(path)
                + 2 * third.storageConfig.segments().reservedDiskBytes());
        cluster.waitUntil(() -> !third.directory.hasSpareSpace());
        assertThat(third.directory.getHealth()).isEqualTo(DirectoryHealth.HEALTHY);
        replicas.forEach(broker -> broker.fenced = false);
        cluster.publishImage();

        cluster.waitUntil(third.getLog().getRanges()::isComplete);
    }

    /** The third broker holds the keys below 1,000 and skips {@code keys}. Its backfill asks no fenced peer. */
    private void skipKeysOnThird(IntStream keys, int value) {
        commitCleanKeys();
        cluster.isolate(3);
        cluster.commitIsr(1, 2);
        keys.forEach(key -> cluster.commitValues(encodeRecord(key, value)));
        third.getLog().skipTo(replicas.getFirst().getLog().createCommittedSnapshot(), 1_000, 0);
        replicas.forEach(broker -> broker.fenced = broker != third);
        cluster.publishImage(3);
        cluster.network.unblockAllLinks();
    }

    private void commitCleanKeys() {
        configureTopic(Map.of(
                "cleanup.policy",
                "compact",
                "segment.bytes",
                "4096",
                "segment.ms",
                "500",
                "min.cleanable.dirty.ratio",
                "0"));
        setLeaseRenewal(true);
        commitKeys(IntStream.range(0, 1_000));
    }

    private void assertCompactionFreesThirdDirectory() {
        cluster.scheduler.runForMs(10_000);
        third.reduceFreeSpaceToReserve();
        cluster.waitUntil(() -> third.directory.getHealth() == DirectoryHealth.FULL);
        replicas.forEach(broker -> broker.fenced = false);
        cluster.publishImage();
        assertThat(third.getLog().getRanges().isComplete()).isFalse();

        // The backfill that follows may need the freed space.
        cluster.waitUntil(() -> third.directory.getHealth() == DirectoryHealth.HEALTHY);
    }

    private void restartWithSharingOfAllBatches() {
        restartWithSharing(new StorageConfig.Sharing(1, 0.01, 8, 1 << 24));
    }

    private void restartWithSharing(StorageConfig.Sharing sharing) {
        for (TestBroker broker : replicas) {
            broker.storageConfig = broker.storageConfig.withSharing(sharing);
            broker.crash();
            broker.start();
        }
        cluster.electLeader(1, List.of(1, 2, 3));
    }

    private void configureTopic(Map<String, String> settings) {
        cluster.topicConfig = TopicConfig.create(settings, Map.of());
        cluster.publishImage();
        setLeaseRenewal(false);
    }

    private void commitHalfSupersededKeys() {
        commitKeys(IntStream.range(0, 2_000).map(index -> index / 2));
    }

    private void fillDirectories() {
        replicas.forEach(TestBroker::reduceFreeSpaceToReserve);
        cluster.waitUntil(
                () -> replicas.stream().allMatch(broker -> broker.directory.getHealth() == DirectoryHealth.FULL));
    }

    private void assertCompactionFreesDirectories(int minRemovedCount) {
        long sizeBytes = replicas.getFirst().getLog().getSizeBytes();
        fillDirectories();

        setLeaseRenewal(true);
        cluster.scheduler.runForMs(30_000);

        assertThat(replicas).map(broker -> broker.directory.getHealth()).containsOnly(DirectoryHealth.HEALTHY);
        assertThat(replicas.getFirst().getLog().getSizeBytes())
                .isLessThan(sizeBytes - (long) minRemovedCount * TestBroker.BATCH_SIZE);
        assertThat(replicas.getFirst().getLog().getStartOffset()).isZero();
    }

    /** Compaction needs a lease. */
    private void setLeaseRenewal(boolean renewsLease) {
        replicas.forEach(broker -> broker.renewsLease = renewsLease);
        cluster.scheduler.runForMs(2_000);
    }

    private void commitKeys(IntStream keys) {
        keys.forEach(key -> cluster.commitValues(encodeRecord(key, 0)));
        cluster.scheduler.runForMs(10_000);
    }
}
