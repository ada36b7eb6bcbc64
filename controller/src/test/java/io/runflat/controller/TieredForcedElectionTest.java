package io.runflat.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.common.LogPosition;
import io.runflat.common.PartitionId;
import io.runflat.control.protocol.ControllerError;
import io.runflat.control.protocol.ElectLeadersRequest;
import io.runflat.control.protocol.ReportPositionsRequest;
import io.runflat.control.protocol.ReportRemoteStoreRequest;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A forced election forks after the uploaded records that continue its winner's log. */
class TieredForcedElectionTest {
    private static final LogPosition UPLOADED_END = new LogPosition(1, 100);

    private final TestCluster cluster = new TestCluster(3);
    private PartitionId partitionId;

    @BeforeEach
    void stopAllReplicas() {
        cluster.send(new ReportRemoteStoreRequest(1, List.of()));
        partitionId = cluster.createPartition("topic", Map.of("remote.storage.enable", "true"), 1, 2, 3);
        List.of(1, 2, 3).forEach(cluster::crashBroker);
    }

    @Test
    void forksAfterTheUploadedRecords() {
        restartAndReportLog(1, LogPosition.EMPTY, UPLOADED_END);

        assertThat(forceElection(null).outcome().message()).contains("uploaded records");

        assertThat(getForkBase()).isEqualTo(UPLOADED_END);
    }

    @Test
    void prefersTheUploadsToALogThatTheyDoNotContinue() {
        restartAndReportLog(1, new LogPosition(0, 300), new LogPosition(0, 300));
        restartAndReportLog(2, LogPosition.EMPTY, UPLOADED_END);

        assertThat(forceElection(null).leader()).isEqualTo(2);
        assertThat(getForkBase()).isEqualTo(UPLOADED_END);
    }

    @Test
    void electsWithoutAListingOnlyTheOperatorsChoice() {
        restartAndReportLog(1, LogPosition.EMPTY, null);

        assertThat(forceElection(null).outcome().error()).isEqualTo(ControllerError.BROKER_NOT_AVAILABLE);
        assertThat(forceElection(1).outcome().message()).contains("are discarded");
        assertThat(getForkBase()).isEqualTo(LogPosition.EMPTY);
    }

    private LogPosition getForkBase() {
        return cluster.getPartition(partitionId)
                .deletedPrefixes()
                .forks()
                .getLast()
                .base();
    }

    private void restartAndReportLog(int brokerId, LogPosition position, LogPosition uploadedEnd) {
        cluster.restartBroker(brokerId);
        TestBroker broker = cluster.getBroker(brokerId);
        var reply = new ReportPositionsRequest.Reply(
                partitionId,
                cluster.getPartition(partitionId).leaderEpoch(),
                broker.directory.id,
                position,
                0L,
                null,
                null,
                null,
                null,
                null,
                null,
                uploadedEnd);
        cluster.send(new ReportPositionsRequest(brokerId, broker.getEpoch(), List.of(reply)));
    }

    private ElectLeadersRequest.Result forceElection(Integer brokerId) {
        var target = new ElectLeadersRequest.Target(
                partitionId, cluster.getPartition(partitionId).leaderEpoch(), brokerId);
        return cluster.send(new ElectLeadersRequest(ElectLeadersRequest.Type.FORCED, List.of(target), false))
                .results()
                .getFirst();
    }
}
