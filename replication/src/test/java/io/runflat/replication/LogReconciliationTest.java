package io.runflat.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.runflat.common.CodeProbes;
import io.runflat.common.LogPosition;
import io.runflat.common.RecordBatches;
import io.runflat.common.TopicId;
import io.runflat.metadata.PartitionInfo;
import io.runflat.storage.LogConfig;
import io.runflat.storage.PartitionLog;
import io.runflat.storage.StorageConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class LogReconciliationTest {
    private final TestCluster cluster = new TestCluster();
    private final TestBroker first = cluster.getBroker(1);
    private final TestBroker second = cluster.getBroker(2);
    private final TestBroker third = cluster.getBroker(3);

    @Test
    void restartedFollowerKeepsRecordsAboveItsStaleHighWatermark() {
        third.setDiskStalled(true);
        cluster.commitValues(7);
        first.crash();
        second.crash();
        second.start();
        cluster.electLeader(PartitionInfo.NO_BROKER, List.of());
        cluster.waitUntil(() -> cluster.positionReports.stream().anyMatch(report -> report.brokerId() == 2));

        assertThat(cluster.positionReports)
                .filteredOn(report -> report.brokerId() == 2)
                .flatExtracting(report -> report.replies())
                .allMatch(reply -> reply.leaderEpoch() == 1 && reply.position().equals(new LogPosition(0, 1)));
    }

    @Test
    void recoveryElectionGetsTheCopyInTheRecordedDirectory() {
        cluster.commitValues(7);
        third.crash();
        third.hasSecondDirectory = true;
        third.start();
        PartitionLog otherCopy = third.secondDirectory.getLogStore(0).createLog(TestCluster.PARTITION_ID);
        otherCopy.appendEpochMarker(1);

        cluster.electLeader(PartitionInfo.NO_BROKER, List.of());

        cluster.waitUntil(() -> cluster.positionReports.stream().anyMatch(report -> report.brokerId() == 3));
        assertThat(cluster.positionReports)
                .filteredOn(report -> report.brokerId() == 3)
                .flatExtracting(report -> report.replies())
                .allMatch(reply -> reply.directoryId().equals(third.directory.getId()));
    }

    @Test
    void truncatesEpochThatTheLeaderNeverSaw() {
        cluster.commitValues(1);
        cluster.isolate(1);
        cluster.isolate(2);
        first.append(100);
        first.append(101);
        cluster.electLeader(2, List.of(1, 2, 3));
        second.append(200);
        cluster.scheduler.runForMs(20);
        cluster.electLeader(1, List.of(1, 2, 3));
        cluster.network.unblockAllLinks();

        cluster.commitValues(2);
        cluster.waitForCatchUp(2);
        assertThat(second.readCommitted()).containsExactly(1L, 100L, 101L, 2L);
    }

    @Test
    void convergesAfterElectionsWithoutWrites() {
        cluster.commitValues(1);
        cluster.isolate(1);
        cluster.isolate(2);
        for (int election = 0; election < 6; election++) {
            cluster.electLeader(2 - election % 2, List.of(1, 2, 3));
        }
        cluster.network.unblockAllLinks();

        cluster.commitValues(2);
        cluster.waitForCatchUp(2);
        assertThat(second.readCommitted()).containsExactly(1L, 2L);
        assertThat(second.getLog().getEpochHistory().findNextEpochMarker(0)).isEqualTo(new LogPosition(2, 1));
    }

    @Test
    void divergedFollowerAtHighOffsetIsNotProgress() {
        cluster.isolate(1);
        LongStream.range(100, 105).forEach(first::append);
        cluster.scheduler.runForMs(20);
        first.setDiskStalled(true);
        third.setDiskStalled(true);
        cluster.electLeader(2, List.of(1, 2, 3));
        TestBroker.AppendResult result = second.append(7);
        cluster.network.unblockAllLinks();
        cluster.scheduler.runForMs(1_000);
        assertThat(result.isDone()).isFalse();

        first.setDiskStalled(false);
        cluster.waitForCatchUp(1);
        assertThat(first.readCommitted()).containsExactly(7L);
    }

    @Test
    void ignoresDataFromOldLeaderThatArrivesAfterElection() {
        cluster.network.blockLink(first.endpoint, third.endpoint);
        cluster.network.blockLink(first.endpoint, second.endpoint);
        first.append(100);
        cluster.scheduler.runForMs(20);
        cluster.electLeader(2, List.of(2, 3), 2, 3);
        cluster.network.unblockAllLinks();

        cluster.commitValues(7);
        cluster.waitForCatchUp(3);
        assertThat(third.readCommitted()).containsExactly(7L);
    }

    @Test
    void wipedFollowerCatchesUpFromLeadersDisk() {
        long[] values = LongStream.range(0, 15_000).toArray();
        cluster.commitValues(values);
        restartWiped(third);
        cluster.waitForCatchUp(3);
        assertThat(third.readCommitted())
                .isEqualTo(LongStream.of(values).boxed().toList());
    }

    @Test
    void followerBehindLogStartInstallsProducerHistoryAndCanLead() {
        assertThat(cluster.waitForResult(first.append(1, 42, 0, 0)).baseOffset).isZero();
        cluster.commitValues(LongStream.range(1, 1_000).toArray());
        List<PartitionError> results = new ArrayList<>();
        first.execute(() -> first.getPartition().advanceLogStartOffset(990, 5_000, results::add));
        cluster.waitUntil(() -> !results.isEmpty());
        assertThat(results).containsExactly(PartitionError.NONE);
        assertThat(second.getPartition().getLogStartOffset()).isEqualTo(990);

        restartWiped(third);
        cluster.waitForCatchUp(3);
        cluster.electLeader(3, List.of(1, 2, 3));
        assertThat(third.readCommitted())
                .isEqualTo(LongStream.range(990, 1_000).boxed().toList());
        assertThat(cluster.waitForResult(third.append(1, 42, 0, 0)).baseOffset).isZero();
        assertThat(cluster.waitForResult(third.append(2, 42, 0, 1)).baseOffset).isEqualTo(1_000);
    }

    @Test
    void historyOfManyPiecesReachesAWipedFollower() {
        int producerCount = 10_000;
        for (TestBroker broker : List.of(first, second, third)) {
            broker.crash();
            broker.storageConfig = broker.storageConfig.withMaxProducerCount(100L * producerCount);
            broker.start();
        }
        cluster.electLeader(1, List.of(1, 2, 3));
        for (int producerId = 0; producerId < producerCount; producerId++) {
            assertThat(cluster.waitForResult(first.append(producerId, producerId, 0, 0)).baseOffset)
                    .isEqualTo(producerId);
        }
        first.execute(() -> first.getPartition().advanceLogStartOffset(producerCount - 1, 5_000, _ -> {}));
        cluster.waitUntil(() -> first.getLog().getStartOffset() > 0);
        assertThat(first.getLog().createSnapshot().getPieceCount()).isGreaterThan(2);

        restartWiped(third);
        cluster.waitForCatchUp(3);

        for (int producerId = 0; producerId < producerCount; producerId++) {
            assertThat(third.getLog().getProducerHistory().classifyBatch(producerId, (short) 0, 0, 1))
                    .isEqualTo(producerId);
        }
    }

    @Test
    void logStartFromRetentionOfIdleLeaderSurvivesAnElection() {
        cluster.commitValues(1, 2, 3);
        cluster.scheduler.runForMs(1_000);
        first.renewsLease = true;
        first.execute(() -> first.getLog().setConfig(new LogConfig(1, LogConfig.UNLIMITED, 1 << 20, 1)));
        cluster.waitUntil(() -> first.getLog().getStartOffset() == 3);
        cluster.scheduler.runForMs(20);

        cluster.electLeader(2, List.of(1, 2, 3));
        assertThat(second.getPartition().getLogStartOffset()).isEqualTo(3);
    }

    @Test
    void catchUpCompletesTheSmallestBacklogFirst() {
        // With the backlog in the leader's memory, the follower's credit limits the rate.
        for (TestBroker broker : List.of(first, third)) {
            broker.crash();
            broker.storageConfig = broker.storageConfig.withMemoryBudget(64 << 20);
            broker.start();
        }
        cluster.partitionCount = 2;
        cluster.electLeader(1, List.of(1, 2));
        cluster.scheduler.runForMs(1_000);
        third.crash();
        cluster.scheduler.runForMs(1_000);
        cluster.publishImage(1, 2);
        cluster.commitValues(LongStream.range(0, 15_000).toArray());
        first.selectPartition(1);
        cluster.commitValues(LongStream.range(0, 12_000).toArray());

        third.start();
        third.selectPartition(1);
        cluster.sendImage();
        cluster.waitUntil(() -> third.getLog().getEndOffset() == 12_000);
        third.selectPartition(0);
        assertThat(third.getLog().getEndOffset()).isLessThan(6_000);
    }

    @Test
    void deletionWaitsUntilTheIsrHasMadeTheLogEndDurable() {
        cluster.commitValues(1, 2);
        List<PartitionError> results = new ArrayList<>();
        first.execute(() -> first.getPartition().advanceLogStartOffset(1, 5_000, results::add));
        cluster.waitUntil(() -> results.size() == 1);
        third.setDiskStalled(true);
        cluster.commitValues(3);

        first.execute(() -> first.getPartition().advanceLogStartOffset(1, 5_000, results::add));
        cluster.scheduler.runForMs(100);
        assertThat(results).containsExactly(PartitionError.NONE);

        third.setDiskStalled(false);
        cluster.waitUntil(() -> results.size() == 2);
        assertThat(results).containsOnly(PartitionError.NONE);
    }

    @Test
    void logStartDoesNotPassHighWatermark() {
        cluster.commitValues(1);
        cluster.isolate(1);
        first.append(2);
        List<PartitionError> results = new ArrayList<>();
        first.execute(() -> first.getPartition().advanceLogStartOffset(2, 5_000, results::add));
        cluster.waitUntil(() -> !results.isEmpty());
        assertThat(results).containsExactly(PartitionError.OFFSET_OUT_OF_RANGE);
    }

    @Test
    void keepsCommittedDataThatTheLeaderLacksUnlessElectionWasForced() {
        cluster.commitValues(1, 2);
        cluster.waitForCatchUp(2);
        third.crash();
        third.fileSystem.wipeDisk();
        third.start();
        cluster.electLeader(3, List.of(3));
        cluster.scheduler.runForMs(1_000);
        assertThat(second.readCommitted()).containsExactly(1L, 2L);

        cluster.forcedElectionEpoch = cluster.leaderEpoch + 1;
        cluster.electLeader(3, List.of(3));
        cluster.waitForCatchUp(2);
        assertThat(second.readCommitted()).isEmpty();
    }

    @Test
    void repairsCorruptSegmentFromPeer() throws IOException {
        long[] values = LongStream.range(0, 15_000).toArray();
        cluster.commitValues(values);
        Path segment = first.fileSystem.listFiles().stream()
                .filter(file -> file.toString().endsWith(".log"))
                .findFirst()
                .orElseThrow();
        first.fileSystem.corruptByte(segment, 10_000);
        long repairCount = getRepairCount();
        assertThat(first.readCommitted())
                .isEqualTo(LongStream.of(values).boxed().toList());
        assertThat(getRepairCount()).isGreaterThan(repairCount);
    }

    @Test
    void removesLogOfTopicThatWasDeletedWhileBrokerWasDown() {
        cluster.commitValues(1);
        cluster.waitUntil(() -> third.getLog().getDurableOffset() == 1);
        third.crash();
        third.start();
        assertThat(third.getLog()).isNotNull();
        cluster.topicDeleted = true;
        cluster.publishImage();
        assertThat(third.getLog()).isNull();
        assertThat(first.getPartition()).isNull();
    }

    @Test
    void startsEmptyLogForTopicThatWasRecreatedWhileBrokerWasDown() {
        cluster.commitValues(1, 2);
        TestBroker broker = cluster.getBroker(3);
        cluster.waitUntil(() -> broker.getLog().getDurableOffset() == 2);
        broker.crash();
        broker.start();
        cluster.topicId = new TopicId(2, 2);
        cluster.electLeader(1, List.of(1, 2));

        assertThat(broker.directory.getLogStore(0).getLogs()).singleElement().satisfies(log -> {
            assertThat(log.getPartitionId().topicId()).isEqualTo(cluster.topicId);
            assertThat(log.getEndOffset()).isZero();
        });
    }

    private static long getRepairCount() {
        return CodeProbes.getCounts().getOrDefault("replication.range_repaired", 0L);
    }

    private void restartWiped(TestBroker broker) {
        broker.crash();
        broker.fileSystem.wipeDisk();
        broker.start();
        cluster.commitIsr(1, 2);
    }

    @Test
    void followerWhoseMemoryIsFullOfUncommittedDataStillSubscribes() {
        TestBroker follower = cluster.getBroker(3);
        cluster.commitValues(0);
        cluster.waitForCatchUp(3);
        ByteBuf batch = Unpooled.buffer();
        follower.getLog()
                .read(
                        0,
                        1,
                        TestBroker.BATCH_SIZE,
                        true,
                        (source, index, length, _) -> batch.writeBytes(source, index, length));
        cluster.electLeader(PartitionInfo.NO_BROKER, List.of(1, 2));
        for (long size = 0; size < StorageConfig.createTiny().memory().budgetBytes(); size += TestBroker.BATCH_SIZE) {
            RecordBatches.setPosition(batch, 0, 0, follower.getLog().getEndOffset());
            follower.getLog().appendBatch(batch, 0, TestBroker.BATCH_SIZE);
        }

        cluster.electLeader(1, List.of(1, 2));
        cluster.commitValues(1);
        cluster.waitForCatchUp(3);

        assertThat(follower.readCommitted()).containsExactly(0L, 1L);
    }
}
