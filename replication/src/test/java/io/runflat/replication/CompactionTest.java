package io.runflat.replication;

import static io.runflat.replication.TestRecordFilter.TOMBSTONE;
import static io.runflat.replication.TestRecordFilter.encodeRecord;
import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.common.DirectoryHealth;
import io.runflat.common.LogPosition;
import io.runflat.metadata.CommitRule;
import io.runflat.metadata.PartitionInfo;
import io.runflat.metadata.Substitute;
import io.runflat.metadata.TopicConfig;
import io.runflat.storage.CompactionState;
import io.runflat.storage.HeldRange;
import io.runflat.storage.OffsetRange;
import io.runflat.storage.ReadStatus;
import io.runflat.testkit.file.DiskSnapshot;
import io.runflat.testkit.store.SimulatedObjectStore;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class CompactionTest {
    private static final int KEY_COUNT = 10;
    private static final int DELETED_KEY = 100;
    private static final long OLD_VALUE = encodeRecord(DELETED_KEY, 1);
    private static final long DELETION = encodeRecord(DELETED_KEY, TOMBSTONE);

    private final TestCluster cluster = new TestCluster();
    private final TestBroker first = cluster.getBroker(1);
    private final TestBroker second = cluster.getBroker(2);
    private final TestBroker third = cluster.getBroker(3);
    private final Map<String, String> settings = new HashMap<>(Map.of(
            "cleanup.policy", "compact",
            "segment.bytes", "4096",
            "segment.ms", "500",
            "min.cleanable.dirty.ratio", "0",
            "delete.retention.ms", "2000"));

    @Test
    void keepsTheLastRecordOfEachKeyDespiteRetention() {
        configureTopic("retention.ms", "1");
        cluster.commitValues(OLD_VALUE);
        commitRounds(5);
        cluster.scheduler.runForMs(10_000);

        for (TestBroker broker : List.of(first, second, third)) {
            assertThat(broker.readRecords())
                    .startsWith(OLD_VALUE)
                    .hasSize(1 + KEY_COUNT)
                    .endsWith(encodeRecord(9, 4));
        }
    }

    @Test
    void memberWhoseBacklogIsCompactedLeavesAnIsrOfTheMinimumSizeToSkip() {
        configureTopic("retention.ms", "-1");
        cluster.isolate(3);
        commitRounds(5);
        cluster.waitUntil(() -> first.getLog().getRanges().getCompactedEndOffset() > 0);
        second.crash();
        cluster.commitRule = CommitRule.LEAVING_QUORUM;
        cluster.commitIsr(1, 3);
        cluster.network.unblockAllLinks();

        cluster.waitUntil(() -> cluster.proposals.getLast().isr().equals(List.of(1)));
        cluster.commitIsr(1);
        cluster.waitUntil(() -> cluster.proposals.getLast().isr().equals(List.of(1, 3)));
        cluster.commitIsr(1, 3);
        cluster.commitValues(OLD_VALUE);
    }

    @Test
    void compactAndDeleteAlsoAppliesRetention() {
        settings.put("retention.ms", "15000");
        configureTopic("cleanup.policy", "compact,delete");
        commitRounds(5);
        cluster.scheduler.runForMs(10_000);
        assertThat(first.readRecords()).hasSize(KEY_COUNT);

        cluster.scheduler.runForMs(10_000);
        assertThat(first.readRecords()).isEmpty();
    }

    @Test
    void waitsForTheMinimumLag() {
        configureTopic("min.compaction.lag.ms", "20000");
        commitRounds(5);
        cluster.scheduler.runForMs(19_000);
        assertThat(first.readRecords()).hasSize(5 * KEY_COUNT);

        cluster.scheduler.runForMs(6_000);
        assertThat(first.readRecords()).hasSize(KEY_COUNT);
    }

    @Test
    void waitsForTheDirtyRatioUntilTheMaximumLag() {
        configureTopic("min.cleanable.dirty.ratio", "0.5");
        commitRounds(1);
        cluster.scheduler.runForMs(10_000);
        cluster.commitValues(encodeRecord(0, 1));
        cluster.scheduler.runForMs(10_000);
        assertThat(first.readRecords()).hasSize(KEY_COUNT + 1);

        configureTopic("max.compaction.lag.ms", "10000");
        cluster.scheduler.runForMs(3_000);
        assertThat(first.readRecords()).hasSize(KEY_COUNT);
    }

    @Test
    void keepsATombstoneForItsRetentionTimeAndAsTheLastRecord() {
        configureTopic("delete.retention.ms", "20000");
        cluster.commitValues(OLD_VALUE, DELETION, encodeRecord(0, TOMBSTONE));
        cluster.scheduler.runForMs(20_000);
        assertThat(first.readRecords()).containsExactly(DELETION, encodeRecord(0, TOMBSTONE));

        cluster.scheduler.runForMs(15_000);
        assertThat(first.readRecords()).containsExactly(encodeRecord(0, TOMBSTONE));
    }

    @Test
    void keepsATombstoneUntilAnAbsentReplicaHasAppliedIt() {
        deleteKeyWithoutThird();
        assertThat(first.readRecords()).contains(DELETION).doesNotContain(OLD_VALUE);

        third.start();
        cluster.publishImage();
        cluster.scheduler.runForMs(60_000);
        for (TestBroker broker : List.of(first, second, third)) {
            assertThat(broker.readRecords()).hasSize(KEY_COUNT).doesNotContain(DELETION, OLD_VALUE);
        }
    }

    @Test
    void backfilledTombstoneStaysAfterTheReturningReplicaHasRemovedTheValue() {
        configureTopic("delete.retention.ms", "15000");
        deleteKeyWithoutThird();
        third.renewsLease = false;
        third.start();
        cluster.publishImage();
        cluster.waitForCatchUp(3);
        cluster.waitUntil(third.getLog().getRanges()::isComplete);
        cluster.scheduler.runForMs(20_000);
        assertThat(third.readRecords()).contains(OLD_VALUE);
        third.renewsLease = true;

        assertTombstoneStaysFor(15_000, List.of(first, second, third));
    }

    @Test
    void tombstoneStaysAfterTheLastReplicaWithTheValueIsRemoved() {
        keepValueOnlyOnThird();
        cluster.replicas = List.of(1, 2);
        cluster.commitIsr(1, 2);

        assertTombstoneStaysFor(15_000, List.of(first, second));
    }

    @Test
    void tombstoneStaysAfterTheLastReplicaWithTheValueIsWiped() {
        keepValueOnlyOnThird();
        third.crash();
        third.fileSystem.wipeDisk();
        third.renewsLease = true;
        third.start();
        cluster.commitIsr(1, 2);

        assertTombstoneStaysFor(15_000, List.of(first, second));
    }

    private void keepValueOnlyOnThird() {
        configureTopic("delete.retention.ms", "15000");
        third.renewsLease = false;
        cluster.commitValues(OLD_VALUE, DELETION);
        commitRounds(1);
        cluster.scheduler.runForMs(30_000);
        assertThat(third.readRecords()).contains(OLD_VALUE);
    }

    private void assertTombstoneStaysFor(long durationMs, List<TestBroker> brokers) {
        cluster.scheduler.runForMs(durationMs);
        brokers.forEach(broker -> assertThat(broker.readRecords()).contains(DELETION));
        cluster.scheduler.runForMs(60_000);
        brokers.forEach(broker -> assertThat(broker.readRecords()).doesNotContain(DELETION, OLD_VALUE));
    }

    @Test
    void compactsBothSidesOfAnAbsentRangeWithoutPurging() {
        configureTopic("cleanup.policy", "compact");
        cluster.commitValues(OLD_VALUE);
        cluster.waitForCatchUp(3);
        cluster.isolate(3);
        cluster.commitIsr(1, 2);
        cluster.commitValues(DELETION);
        third.getLog().skipTo(first.getLog().createCommittedSnapshot(), 1, 0);
        // A temporary substitute does not backfill.
        cluster.replicas = List.of(1, 2, 4, 3);
        cluster.substitutes = List.of(new Substitute(3, 4, Substitute.Role.TEMPORARY));
        cluster.publishImage();
        cluster.network.unblockAllLinks();
        commitRounds(3);
        cluster.scheduler.runForMs(30_000);

        assertThat(third.getLog().getRanges().listHeldRanges())
                .map(held -> held.times().compaction().cleanOffset())
                .containsOnly(1L, 2L + 3 * KEY_COUNT);
        assertThat(first.readRecords()).contains(DELETION);
    }

    /** The smaller key map is full several times within the absent range. */
    @ParameterizedTest
    @ValueSource(ints = {1 << 10, 1 << 20})
    void fullReplicaAppliesTheKeysOfAnAbsentRangeAtItsEnd(int keyMapBytes) {
        configureTopic("cleanup.policy", "compact");
        cluster.commitValues(OLD_VALUE, encodeRecord(DELETED_KEY + 1, 1));
        commitRounds(1);
        cluster.scheduler.runForMs(10_000);
        third.crash();
        cluster.commitIsr(1, 2);
        IntStream.range(1_000, 1_200).forEach(key -> cluster.commitValues(encodeRecord(key, 0)));
        cluster.commitValues(DELETION);
        commitRounds(1);
        third.keyMapBytes = keyMapBytes;
        startFullThirdWithAbsentRange();

        cluster.network.unblockAllLinks();
        cluster.scheduler.runForMs(60_000);

        assertThat(third.getLog().getRanges().isComplete()).isFalse();
        assertThat(third.getLog().getRanges().getCleanOffset())
                .isEqualTo(first.getLog().getEndOffset());
        assertThat(first.readRecords()).contains(DELETION);
        completeThird();
        assertThat(third.readRecords())
                .contains(encodeRecord(DELETED_KEY + 1, 1))
                .doesNotContain(OLD_VALUE)
                .isEqualTo(first.readRecords());
    }

    @Test
    void fullReplicaAppliesNoKeysOfAnAbsentRangeWithinTheMinimumLag() {
        settings.put("min.compaction.lag.ms", "100000");
        deleteKeyWithoutThird();
        startFullThirdWithAbsentRange();
        long absentOffset =
                third.getLog().getRanges().listAbsentRanges().getFirst().range().startOffset();

        cluster.network.unblockAllLinks();
        cluster.scheduler.runForMs(75_000);
        assertThat(third.getLog().getRanges().getCleanOffset()).isEqualTo(absentOffset);

        cluster.scheduler.runForMs(40_000);
        assertThat(third.getLog().getRanges().getCleanOffset())
                .isEqualTo(first.getLog().getEndOffset());
    }

    /** Without the leader, only the copy's own purge offset shows that it lacks the tombstone. */
    @Test
    void fullReplicaMapsNoAbsentRangeThatLacksATombstone() {
        purgeTombstoneWithoutThird();
        startFullThirdWithAbsentRange();
        cluster.replicas = List.of(1, 2, 3);
        cluster.publishImage();

        cluster.network.unblockAllLinks();
        cluster.network.blockLink(third.endpoint, first.endpoint);
        cluster.network.blockLink(first.endpoint, third.endpoint);
        cluster.scheduler.runForMs(120_000);

        assertThat(third.directory.getHealth()).isEqualTo(DirectoryHealth.FULL);
        assertThat(third.getLog().getRanges().findStaleRange(0)).isNull();
        completeThird();
        assertThat(third.readRecords()).doesNotContain(OLD_VALUE).isEqualTo(first.readRecords());
    }

    /** Leaves the third broker isolated. */
    private void startFullThirdWithAbsentRange() {
        cluster.isolate(3);
        third.start();
        List<Integer> replicas = cluster.replicas;
        cluster.replicas = List.of(1, 2, 3);
        cluster.publishImage(3);
        cluster.replicas = replicas;
        third.getLog().skipTo(first.getLog().createCommittedSnapshot(), 1, 0);
        cluster.scheduler.runForMs(5_000);
        third.reduceFreeSpaceToReserve();
        cluster.waitUntil(() -> third.directory.getHealth() == DirectoryHealth.FULL);
    }

    private void completeThird() {
        third.fileSystem.setCapacityBytes(1L << 30);
        cluster.network.unblockAllLinks();
        // The skip has bypassed the follower, so only a metadata change starts the backfill.
        cluster.publishImage();
        cluster.waitUntil(third.getLog().getRanges()::isComplete);
        cluster.scheduler.runForMs(120_000);
    }

    @Test
    void replicaThatReturnsAfterThePurgeReplacesItsStaleRanges() {
        purgeTombstoneWithoutThird();
        cluster.replicas = List.of(1, 2, 3);
        third.start();
        cluster.publishImage();
        cluster.waitForCatchUp(3);
        assertThat(third.readRecords()).isEqualTo(first.readRecords());
    }

    @Test
    void replicaThatReturnsAfterTheEvictionOfAPurgedRangeServesNoDeletedValue() {
        SimulatedObjectStore store = evictPurgedRangeWithoutThird();

        restartThirdWithOldDisk(store);

        assertThat(third.readRecords()).doesNotContain(OLD_VALUE);
    }

    @Test
    void oldDiskServesNoDeletedValueAlthoughItsLeaderNeverHeldThePurgedRange() {
        SimulatedObjectStore store = evictPurgedRangeWithoutThird();
        cluster.commitIsr(1);
        second.crash();
        second.fileSystem.wipeDisk();
        second.start();
        cluster.publishImage();
        cluster.waitForCatchUp(2);
        cluster.waitUntil(() -> second.getLog().getRemoteHead() != null);
        cluster.scheduler.runForMs(1_000);
        // Only its hole can keep the purge offset that it has received.
        second.crash();
        second.start();
        cluster.electLeader(2, List.of(1, 2));
        assertThat(second.getLog().getRanges().listHeldRanges()).isEmpty();
        cluster.unadmittedReplicas = List.of(3);

        restartThirdWithOldDisk(store);

        assertThat(third.readRecords()).doesNotContain(OLD_VALUE);
        third.crash();
        third.fileSystem.losePower();
        cluster.isolate(3);
        cluster.unadmittedReplicas = List.of();
        third.start();
        cluster.publishImage();
        assertThat(third.readRecords()).doesNotContain(OLD_VALUE);
    }

    @Test
    @ExpectedToFail(value = "old-disk-serves-deleted-key-after-eviction", withExceptions = AssertionError.class)
    void oldDiskServesNoDeletedValueAlthoughItsLeaderHasImportedThePurgedRange() {
        SimulatedObjectStore store = evictPurgedRangeWithoutThird();
        LogPosition uploadedEnd = first.getLog().getEndPosition();
        for (TestBroker broker : List.of(first, second)) {
            broker.crash();
            broker.fileSystem.wipeDisk();
            broker.start();
        }
        cluster.electLeader(PartitionInfo.NO_BROKER, List.of());
        cluster.scheduler.runForMs(5_000);
        cluster.forcedElectionEpoch = cluster.leaderEpoch + 1;
        cluster.deletedPrefixes = cluster.deletedPrefixes.withFork(cluster.forcedElectionEpoch, uploadedEnd);
        cluster.electLeader(1, List.of(1));
        cluster.scheduler.runForMs(5_000);
        cluster.commitIsr(1, 2);
        cluster.unadmittedReplicas = List.of(3);

        restartThirdWithOldDisk(store);

        assertThat(third.readRecords()).doesNotContain(OLD_VALUE);
    }

    private SimulatedObjectStore evictPurgedRangeWithoutThird() {
        purgeTombstoneWithoutThird();
        SimulatedObjectStore store = new SimulatedObjectStore(cluster.scheduler);
        for (TestBroker broker : List.of(first, second)) {
            broker.renewsLease = true;
            broker.connectObjectStore(store);
        }
        configureTopic("cleanup.policy", "delete");
        configureTopic("remote.storage.enable", "true");
        configureTopic("local.retention.ms", "1000");
        cluster.scheduler.runUntil(
                () -> first.getLog().getSizeBytes() == 0 && second.getLog().getSizeBytes() == 0, 60_000);
        configureTopic("local.retention.ms", "3600000");
        return store;
    }

    private void restartThirdWithOldDisk(SimulatedObjectStore store) {
        cluster.replicas = List.of(1, 2, 3);
        third.renewsLease = true;
        third.start();
        third.connectObjectStore(store);
        cluster.publishImage();
        cluster.waitForCatchUp(3);
        cluster.scheduler.runForMs(20_000);
    }

    @Test
    void rejectsAPurgedCopyAfterAStaleRange() {
        purgeTombstoneWithoutThird();
        cluster.isolate(3);
        third.start();
        HeldRange purged = first.getLog().getRanges().listHeldRanges().getLast();
        long endOffset = third.getLog().getEndOffset();

        assertThat(third.getLog()
                        .getRanges()
                        .admitRange(
                                new OffsetRange(endOffset, purged.range().endOffset()),
                                new CompactionState(
                                        purged.range().endOffset(), endOffset + 1, CompactionState.NO_TOMBSTONES)))
                .isFalse();
    }

    @Test
    void restoredReplicaServesNoValueWhoseTombstoneIsRemoved() {
        configureTopic("min.compaction.lag.ms", "5000");
        cluster.commitValues(OLD_VALUE, DELETION);
        commitRounds(1);
        cluster.scheduler.runForMs(2_000);
        third.crash();
        cluster.isr = List.of(1, 2);
        cluster.replicas = List.of(1, 2);
        cluster.publishImage(1, 2);
        cluster.scheduler.runForMs(30_000);
        assertThat(first.readRecords()).doesNotContain(DELETION);

        cluster.replicas = List.of(1, 2, 3);
        third.start();
        cluster.sendImage();
        cluster.waitUntil(() -> third.getLog().getRanges().findStaleRange(0) != null);
        cluster.isolate(3);
        cluster.scheduler.runForMs(100);
        assertThat(third.getPartition().read(0, 1 << 20, true, (_, _, _, _) -> {}))
                .isEqualTo(ReadStatus.PENDING);
        cluster.scheduler.runForMs(100);
        assertThat(third.getPartition().read(0, 1 << 20, true, (_, _, _, _) -> {}))
                .isEqualTo(ReadStatus.PENDING);

        cluster.network.unblockAllLinks();
        cluster.waitForCatchUp(3);
        assertThat(third.readRecords()).isEqualTo(first.readRecords());
    }

    /** Only the second broker has a lease for a purge, so no leader could mark the restored range as stale. */
    @Test
    void tombstoneStaysWhileAnUnrecognizedRollbackCanRestoreTheValue() {
        keepValueOnlyOnThird();
        DiskSnapshot oldDisk = third.fileSystem.takeSnapshot();
        compactThirdWithoutWitness();
        first.renewsLease = false;
        cluster.scheduler.runForMs(60_000);

        third.crash();
        third.fileSystem.restoreSnapshot(oldDisk);
        third.renewsLease = false;
        first.crash();
        first.start();
        third.start();
        cluster.electLeader(1, List.of(1, 2, 3));
        cluster.waitForCatchUp(3);

        assertThat(third.readRecords()).contains(OLD_VALUE);
        List.of(first, second, third)
                .forEach(broker -> assertThat(broker.readRecords()).contains(DELETION));
    }

    @Test
    void tombstoneIsRemovedOnceTheWitnessCoversThePass() {
        keepValueOnlyOnThird();
        compactThirdWithoutWitness();
        cluster.scheduler.runForMs(60_000);
        assertThat(first.readRecords()).contains(DELETION);

        third.witnessSequence = third.directory.getDurableSequence();
        cluster.publishImage();
        cluster.scheduler.runForMs(35_000);
        List.of(first, second, third)
                .forEach(broker -> assertThat(broker.readRecords()).doesNotContain(DELETION));
    }

    private void compactThirdWithoutWitness() {
        third.witnessSequence = third.directory.getDurableSequence();
        cluster.publishImage();
        third.renewsLease = true;
        cluster.scheduler.runForMs(5_000);
        assertThat(third.readRecords()).doesNotContain(OLD_VALUE);
    }

    @Test
    void oldLogIsAdmittedOnlyOnceItIsAsCleanAsTheLeaders() {
        configureTopic("delete.retention.ms", "3600000");
        deleteKeyWithoutThird();
        cluster.unadmittedReplicas = List.of(3);
        cluster.proposals.clear();
        // A repair asks no fenced peer.
        first.fenced = true;
        second.fenced = true;
        third.start();
        cluster.publishImage();
        cluster.scheduler.runForMs(8_000);
        assertThat(cluster.proposals).noneMatch(proposal -> proposal.isr().contains(3));

        first.fenced = false;
        second.fenced = false;
        cluster.publishImage();
        assertThat(cluster.waitForProposal().isr()).contains(3);

        assertThat(third.getLog()
                        .getRanges()
                        .listHeldRanges()
                        .getFirst()
                        .times()
                        .compaction()
                        .cleanOffset())
                .isEqualTo(first.getLog().getRanges().getCleanOffset());
    }

    @Test
    void backfillTakesNoDeletedValueFromAnOldDisk() {
        configureTopic("delete.retention.ms", "3600000");
        deleteKeyWithoutThird();
        second.crash();
        second.fileSystem.wipeDisk();
        cluster.network.blockLink(third.endpoint, first.endpoint);
        // The leader still streams, but a backfill asks no fenced peer.
        first.fenced = true;
        cluster.unadmittedReplicas = List.of(3);
        third.start();
        second.start();
        cluster.commitIsr(1);
        cluster.scheduler.runForMs(3_000);
        assertThat(second.getLog().getRanges().listAbsentRanges())
                .map(absent -> absent.range().startOffset())
                .containsExactly(0L);

        first.fenced = false;
        cluster.publishImage();
        cluster.waitUntil(second.getLog().getRanges()::isComplete);
        assertThat(second.readRecords()).contains(DELETION).doesNotContain(OLD_VALUE);
    }

    @Test
    void rejectsAnUncompactedCopyBeforeAPurgedRange() {
        purgeTombstoneWithoutThird();

        assertThat(first.getLog().getRanges().admitRange(new OffsetRange(0, 1), CompactionState.NOT_COMPACTED))
                .isFalse();
    }

    @Test
    void recognizesTheRetryOfARemovedBatchAfterAnElection() {
        configureTopic("message.timestamp.type", "LogAppendTime");
        third.crash();
        cluster.commitIsr(1, 2);
        cluster.waitForResult(first.append(encodeRecord(0, 7), 42, 0, 0));
        commitRounds(2);
        cluster.scheduler.runForMs(10_000);
        third.start();
        cluster.publishImage();
        cluster.waitForCatchUp(3);
        cluster.waitUntil(third.getLog().getRanges()::isComplete);
        cluster.electLeader(3, List.of(1, 2, 3));

        TestBroker.AppendResult retry = cluster.waitForResult(third.append(encodeRecord(0, 7), 42, 0, 0));
        assertThat(retry.error).isEqualTo(PartitionError.NONE);
        assertThat(retry.baseOffset).isZero();
    }

    private void deleteKeyWithoutThird() {
        configureTopic("cleanup.policy", "compact");
        cluster.commitValues(OLD_VALUE);
        commitRounds(3);
        cluster.scheduler.runForMs(10_000);
        third.crash();
        cluster.commitIsr(1, 2);
        cluster.commitValues(DELETION);
        commitRounds(3);
        cluster.scheduler.runForMs(20_000);
    }

    private void purgeTombstoneWithoutThird() {
        deleteKeyWithoutThird();
        cluster.replicas = List.of(1, 2);
        cluster.publishImage(1, 2);
        cluster.scheduler.runForMs(40_000);
        assertThat(first.readRecords()).doesNotContain(DELETION, OLD_VALUE);
    }

    private void configureTopic(String settingName, String value) {
        List.of(1, 2, 3, 4).forEach(id -> cluster.getBroker(id).renewsLease = true);
        settings.put(settingName, value);
        cluster.topicConfig = TopicConfig.create(settings, Map.of());
        cluster.publishImage();
    }

    private void commitRounds(int roundCount) {
        cluster.commitValues(IntStream.range(0, roundCount * KEY_COUNT)
                .mapToLong(index -> encodeRecord(index % KEY_COUNT, index / KEY_COUNT))
                .toArray());
    }
}
