package io.runflat.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.common.LogPosition;
import io.runflat.common.PartitionId;
import io.runflat.control.protocol.AllocateProducerIdsRequest;
import io.runflat.control.protocol.ElectLeadersRequest;
import io.runflat.control.protocol.ReportPositionsRequest;
import io.runflat.metadata.MetadataRecord.ProducerIdBounds;
import io.runflat.storage.EpochMarker;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * Without a loss of metadata, a forced election chooses the highest position, even if that log missed the previous one.
 */
class RepeatedForcedElectionTest {
    private static final EpochMarker COMMON_MARKER = new EpochMarker(0, 0, 7);

    private final TestCluster cluster = new TestCluster(3);
    private final PartitionId partitionId = cluster.createPartition("topic", 3, 1, 2);

    @Test
    void acknowledgedRecordsWinOverDiscardedOnes() {
        List.of(1, 2, 3).forEach(cluster::crashBroker);
        int epoch = electAndCrashFirstBroker(new LogPosition(0, 100));
        electAndCrashFirstBroker(new LogPosition(epoch, 110));
        restartAndReportLog(2, new LogPosition(epoch, 110), 0, COMMON_MARKER, new EpochMarker(epoch, 100, 8));
        restartAndReportLog(3, new LogPosition(0, 300), 0, COMMON_MARKER);

        forceElection();

        assertThat(cluster.getPartition(partitionId).leader()).isEqualTo(2);
    }

    @Test
    void acknowledgedDeletionWinsOverAnUncommittedSuffix() {
        cluster.crashBroker(3);
        var position = new LogPosition(cluster.getPartition(partitionId).leaderEpoch(), 100);
        List.of(1, 2).forEach(cluster::crashBroker);
        electAndCrashFirstBroker(position);
        restartAndReportLog(2, position, 50, COMMON_MARKER);
        restartAndReportLog(3, new LogPosition(0, 101), 0, COMMON_MARKER);

        forceElection();

        assertThat(cluster.getPartition(partitionId).leader()).isEqualTo(2);
    }

    @Test
    void eachElectionRecordsTheNextProducerId() {
        long firstBoundId = allocateProducerIds();
        List.of(1, 2, 3).forEach(cluster::crashBroker);
        int epoch = electAndCrashFirstBroker(new LogPosition(0, 100));
        restartAndReportLog(2, new LogPosition(epoch, 110), 0, COMMON_MARKER, new EpochMarker(epoch, 100, 8));
        long secondBoundId = allocateProducerIds();
        assertThat(cluster.getImage().producerIdBounds()).isEqualTo(new ProducerIdBounds(firstBoundId, firstBoundId));

        forceElection();

        assertThat(cluster.getImage().producerIdBounds()).isEqualTo(new ProducerIdBounds(secondBoundId, secondBoundId));
    }

    /** Returns the next producer ID. */
    private long allocateProducerIds() {
        AllocateProducerIdsRequest.Response block = cluster.send(
                new AllocateProducerIdsRequest(2, cluster.getBroker(2).getEpoch()));
        return block.firstProducerId() + block.count();
    }

    /** Returns the epoch of the forced election. */
    private int electAndCrashFirstBroker(LogPosition position) {
        restartAndReportLog(1, position, 0);
        forceElection();
        assertThat(cluster.getPartition(partitionId).leader()).isEqualTo(1);
        cluster.crashBroker(1);
        return cluster.getPartition(partitionId).forcedElectionEpoch();
    }

    private void restartAndReportLog(int brokerId, LogPosition position, long logStartOffset, EpochMarker... markers) {
        cluster.restartBroker(brokerId);
        TestBroker broker = cluster.getBroker(brokerId);
        var reply = new ReportPositionsRequest.Reply(
                partitionId,
                cluster.getPartition(partitionId).leaderEpoch(),
                broker.directory.id,
                position,
                logStartOffset,
                null,
                null,
                null,
                null,
                List.of(markers),
                /* wasInIsr= */ null);
        cluster.send(new ReportPositionsRequest(brokerId, broker.getEpoch(), List.of(reply)));
    }

    private void forceElection() {
        var target = new ElectLeadersRequest.Target(
                partitionId, cluster.getPartition(partitionId).leaderEpoch());
        cluster.send(new ElectLeadersRequest(ElectLeadersRequest.Type.FORCED, List.of(target), false));
    }
}
