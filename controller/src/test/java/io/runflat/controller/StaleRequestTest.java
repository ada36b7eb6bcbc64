package io.runflat.controller;

import static io.runflat.control.protocol.ControllerError.INELIGIBLE_REPLICA;
import static io.runflat.control.protocol.ControllerError.STALE_BROKER_EPOCH;
import static io.runflat.control.protocol.ControllerError.STALE_LEADER_EPOCH;
import static io.runflat.control.protocol.ControllerError.STALE_PARTITION_EPOCH;
import static io.runflat.control.protocol.ControllerError.UNKNOWN_TOPIC_ID;
import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.common.DirectoryHealth;
import io.runflat.common.Endpoint;
import io.runflat.common.LogPosition;
import io.runflat.common.PartitionId;
import io.runflat.control.log.MetadataLog;
import io.runflat.control.protocol.AllocateProducerIdsRequest;
import io.runflat.control.protocol.AlterPartitionsRequest;
import io.runflat.control.protocol.AlterPartitionsRequest.Action;
import io.runflat.control.protocol.AlterReassignmentsRequest;
import io.runflat.control.protocol.AlterTopicConfigsRequest;
import io.runflat.control.protocol.ControllerError;
import io.runflat.control.protocol.ControllerRequest;
import io.runflat.control.protocol.ControllerServices;
import io.runflat.control.protocol.CreatePartitionsRequest;
import io.runflat.control.protocol.DeleteTopicsRequest;
import io.runflat.control.protocol.DirectoryStatus;
import io.runflat.control.protocol.ElectLeadersRequest;
import io.runflat.control.protocol.Heartbeat;
import io.runflat.control.protocol.Outcome;
import io.runflat.control.protocol.RegisterBrokerRequest;
import io.runflat.control.protocol.ReportPositionsRequest;
import io.runflat.metadata.ClusterImage;
import io.runflat.testkit.fuzz.RawPeer;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** P4: a request that was valid when it was created arrives after a newer decision, and changes nothing. */
class StaleRequestTest {
    private final TestCluster cluster = new TestCluster(3);
    private final PartitionId partitionId = cluster.createAllMembersPartition("topic", 1, 2, 3);

    @ParameterizedTest
    @EnumSource
    void rejectsProposalWithStalePartitionEpoch(Action action) {
        AlterPartitionsRequest delayed = cluster.createProposal(partitionId, action, 1, 2);
        cluster.changeIsr(partitionId, 1, 2, 3);
        assertRejected(delayed, STALE_PARTITION_EPOCH);
    }

    @ParameterizedTest
    @EnumSource
    void rejectsProposalWithStaleLeaderEpoch(Action action) {
        AlterPartitionsRequest delayed = cluster.createProposal(partitionId, action, 1, 2);
        cluster.crashBroker(1);
        assertRejected(delayed, STALE_LEADER_EPOCH);
    }

    @ParameterizedTest
    @EnumSource
    void rejectsProposalWithStaleBrokerEpoch(Action action) {
        AlterPartitionsRequest delayed = cluster.createProposal(partitionId, action, 1, 2);
        cluster.restartBroker(1);
        assertRejected(delayed, STALE_BROKER_EPOCH);
    }

    @ParameterizedTest
    @EnumSource
    void rejectsProposalForDeletedTopic(Action action) {
        AlterPartitionsRequest delayed = cluster.createProposal(partitionId, action, 1, 2);
        recreateTopic();
        assertRejected(delayed, UNKNOWN_TOPIC_ID);
    }

    @Test
    void rejectsRetryOfAppliedProposal() {
        cluster.changeIsr(partitionId, 1, 2);
        AlterPartitionsRequest expansion = cluster.createProposal(partitionId, Action.CHANGE_ISR, 1, 2, 3);
        cluster.send(expansion);
        assertRejected(expansion, STALE_PARTITION_EPOCH);
        assertThat(cluster.getPartition(partitionId).isr()).containsExactly(1, 2, 3);
    }

    @Test
    void rejectsAdmissionOfFollowerThatRestartedSinceItCaughtUp() {
        cluster.changeIsr(partitionId, 1, 2);
        AlterPartitionsRequest delayed = cluster.createProposal(partitionId, Action.CHANGE_ISR, 1, 2, 3);
        cluster.restartBroker(3);
        assertRejected(delayed, INELIGIBLE_REPLICA);
    }

    @Test
    void rejectsAdminRequestsForDeletedTopic() {
        recreateTopic();
        AlterTopicConfigsRequest.Change change =
                new AlterTopicConfigsRequest.Change("retention.ms", AlterTopicConfigsRequest.Operation.SET, "1");
        List<ControllerRequest<Outcome.Response>> requests = List.of(
                new DeleteTopicsRequest(List.of(partitionId.topicId())),
                new CreatePartitionsRequest(
                        List.of(new CreatePartitionsRequest.Topic(partitionId.topicId(), 2, List.of())), false),
                new AlterTopicConfigsRequest(
                        List.of(new AlterTopicConfigsRequest.Topic(partitionId.topicId(), List.of(change), false)),
                        false),
                new AlterReassignmentsRequest(
                        List.of(new AlterReassignmentsRequest.Reassignment(partitionId, List.of(3, 2))), true));
        for (ControllerRequest<Outcome.Response> request : requests) {
            assertThat(cluster.sendExpectingNoChange(request).outcomes())
                    .extracting(Outcome::error)
                    .containsExactly(UNKNOWN_TOPIC_ID);
        }
    }

    @ParameterizedTest
    @EnumSource
    void rejectsElectionWithStaleLeaderEpochOrDeletedTopic(ElectLeadersRequest.Type type) {
        ElectLeadersRequest delayed =
                new ElectLeadersRequest(type, List.of(new ElectLeadersRequest.Target(partitionId, 0)), false);
        cluster.restartBroker(1);
        cluster.changeIsr(partitionId, 1, 2, 3);
        assertThat(cluster.sendExpectingNoChange(delayed)
                        .results()
                        .getFirst()
                        .outcome()
                        .error())
                .isEqualTo(STALE_LEADER_EPOCH);
        recreateTopic();
        assertThat(cluster.sendExpectingNoChange(delayed)
                        .results()
                        .getFirst()
                        .outcome()
                        .error())
                .isEqualTo(UNKNOWN_TOPIC_ID);
    }

    @Test
    void ignoresRecoveryReplyWithStaleEpochOrDeletedTopic() {
        PartitionId single = cluster.createAllMembersPartition("single", 1);
        cluster.restartBroker(1);
        ReportPositionsRequest oldIncarnation = cluster.createReply(single, 1, LogPosition.EMPTY);
        cluster.restartBroker(1);
        assertThat(cluster.sendExpectingNoChange(oldIncarnation).error()).isEqualTo(STALE_BROKER_EPOCH);

        List<ReportPositionsRequest.Reply> oldElection =
                cluster.createReply(single, 1, LogPosition.EMPTY).replies();
        cluster.reportPosition(single, 1, 0, 0);
        cluster.restartBroker(1);
        cluster.sendExpectingNoChange(
                new ReportPositionsRequest(1, cluster.getBroker(1).getEpoch(), oldElection));
        assertThat(cluster.getPartition(single).recovering()).isTrue();

        ReportPositionsRequest oldTopic = cluster.createReply(single, 1, LogPosition.EMPTY);
        cluster.send(new DeleteTopicsRequest(List.of(single.topicId())));
        cluster.createAllMembersPartition("single", 1);
        cluster.sendExpectingNoChange(oldTopic);
    }

    @Test
    void rejectsProducerIdsForStaleBrokerEpoch() {
        AllocateProducerIdsRequest delayed =
                new AllocateProducerIdsRequest(1, cluster.getBroker(1).getEpoch());
        cluster.restartBroker(1);
        assertThat(cluster.sendExpectingNoChange(delayed).error()).isEqualTo(STALE_BROKER_EPOCH);
    }

    @Test
    void rejectsDelayedRegistrationOfOlderIncarnation() {
        TestBroker broker = cluster.getBroker(1);
        RegisterBrokerRequest delayed = new RegisterBrokerRequest(
                1,
                42,
                broker.getEpoch(),
                null,
                Map.of(),
                broker.endpoint,
                1,
                List.of(new DirectoryStatus(broker.directory.id, DirectoryHealth.HEALTHY, 0)));
        cluster.restartBroker(1);
        assertThat(cluster.sendExpectingNoChange(delayed).error()).isEqualTo(STALE_BROKER_EPOCH);
        cluster.crashBroker(1);
        assertThat(cluster.sendExpectingNoChange(delayed).error()).isEqualTo(STALE_BROKER_EPOCH);
    }

    @Test
    void ignoresHeartbeatOfOlderIncarnation() {
        TestBroker broker = cluster.getBroker(1);
        List<DirectoryStatus> directories =
                List.of(new DirectoryStatus(broker.directory.id, DirectoryHealth.FAILED, 0));
        Heartbeat delayed = new Heartbeat(
                cluster.getImage().formationId(),
                0,
                new Heartbeat.BrokerStatus(1, broker.getEpoch(), MetadataLog.Position.NONE, 0, true, directories, null),
                0);
        cluster.restartBroker(1);
        ClusterImage imageBefore = cluster.getImage();

        RawPeer peer = new RawPeer(cluster.scheduler, cluster.network, new Endpoint("peer", 1));
        peer.connectIfClosed(TestCluster.VOTERS.get(TestCluster.FIRST_CONTROLLER), ControllerServices.HEARTBEATS);
        peer.sendMessage(ControllerServices.HEARTBEATS, Heartbeat.CODEC.encode(delayed));
        cluster.scheduler.runForMs(50);

        assertThat(peer.findFirstMessage(ControllerServices.HEARTBEATS)).isNotNull();
        assertThat(cluster.getImage()).isEqualTo(imageBefore);
    }

    private void recreateTopic() {
        cluster.send(new DeleteTopicsRequest(List.of(partitionId.topicId())));
        cluster.createAllMembersPartition("topic", 1, 2, 3);
    }

    private void assertRejected(AlterPartitionsRequest request, ControllerError expected) {
        assertThat(cluster.sendExpectingNoChange(request).errors()).containsExactly(expected);
    }
}
