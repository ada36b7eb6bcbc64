package io.runflat.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.common.DirectoryHealth;
import io.runflat.common.DirectoryId;
import io.runflat.common.Endpoint;
import io.runflat.common.LogPosition;
import io.runflat.common.PartitionId;
import io.runflat.common.TopicId;
import io.runflat.control.log.MetadataLog;
import io.runflat.control.protocol.AllocateProducerIdsRequest;
import io.runflat.control.protocol.AlterPartitionsRequest.Action;
import io.runflat.control.protocol.AlterReassignmentsRequest;
import io.runflat.control.protocol.AlterTopicConfigsRequest;
import io.runflat.control.protocol.ClientMessage;
import io.runflat.control.protocol.ControllerError;
import io.runflat.control.protocol.ControllerRequest;
import io.runflat.control.protocol.ControllerServices;
import io.runflat.control.protocol.CreatePartitionsRequest;
import io.runflat.control.protocol.CreateTopicsRequest;
import io.runflat.control.protocol.DeleteTopicsRequest;
import io.runflat.control.protocol.DescribeQuorumRequest;
import io.runflat.control.protocol.DirectoryStatus;
import io.runflat.control.protocol.ElectLeadersRequest;
import io.runflat.control.protocol.HealthReport;
import io.runflat.control.protocol.Heartbeat;
import io.runflat.control.protocol.RegisterBrokerRequest;
import io.runflat.metadata.TopicDefaults;
import io.runflat.testkit.fuzz.FuzzMessage;
import io.runflat.testkit.fuzz.FuzzTest;
import io.runflat.testkit.fuzz.RawPeer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** A peer sends arbitrary requests and heartbeats to the active controller, which must continue to serve. */
class ControllerFuzzTest extends FuzzTest {
    private static final List<String> SERVICES = List.of(ControllerServices.REQUESTS, ControllerServices.HEARTBEATS);
    private static final Endpoint PEER_ENDPOINT = new Endpoint("peer", 1);

    /** One partition lacks an ISR member, one is in a recovery election, and one in a quorum election. */
    private static final class Fixture {
        final TestCluster cluster = new TestCluster(3);
        final PartitionId online = cluster.createAllMembersPartition("online", 3, 1, 2);
        final PartitionId recovering = cluster.createAllMembersPartition("recovering", 3);
        final PartitionId electing = cluster.createPartition("electing", 3, 1, 2);

        Fixture() {
            cluster.restartBroker(3);
        }
    }

    @Override
    protected List<byte[]> createSeeds() {
        Fixture fixture = new Fixture();
        long formationId = fixture.cluster.getImage().formationId();
        List<byte[]> seeds = new ArrayList<>();
        for (ControllerRequest<?> request : createRequests(fixture)) {
            seeds.add(FuzzMessage.encodeInput(encodeMessage(new ClientMessage.Request(
                    1,
                    formationId,
                    fixture.cluster.getImage().version(),
                    request,
                    new ClientMessage.RequestAge(0, 0, 1, 0L, null)))));
        }
        seeds.add(FuzzMessage.encodeInput(
                encodeMessage(new ClientMessage.Subscription(formationId, 2)),
                encodeMessage(new ClientMessage.FragmentAcknowledgement()),
                encodeMessage(new ClientMessage.Ping())));
        seeds.add(FuzzMessage.encodeInput(
                encodeReply(fixture, 1, new LogPosition(0, 5)), encodeReply(fixture, 2, new LogPosition(0, 6))));
        TestBroker broker = fixture.cluster.getBroker(1);
        List<DirectoryStatus> directories = List.of(new DirectoryStatus(broker.directory.id, DirectoryHealth.FULL, 5));
        var status = new Heartbeat.BrokerStatus(
                1,
                broker.getEpoch(),
                MetadataLog.Position.NONE,
                1,
                false,
                directories,
                new HealthReport(
                        0,
                        0,
                        List.of(new HealthReport.Peer(2, true, new HealthReport.LateTime(500, 400, 40))),
                        null,
                        null));
        seeds.add(FuzzMessage.encodeInput(
                new FuzzMessage(1, Heartbeat.CODEC.encode(new Heartbeat(formationId, 1, status, 0)))));
        return seeds;
    }

    private static FuzzMessage encodeReply(Fixture fixture, int brokerId, LogPosition position) {
        TestCluster cluster = fixture.cluster;
        return encodeMessage(new ClientMessage.Request(
                brokerId,
                cluster.getImage().formationId(),
                cluster.getImage().version(),
                cluster.createReply(fixture.electing, brokerId, position),
                null));
    }

    private static FuzzMessage encodeMessage(ClientMessage message) {
        return new FuzzMessage(0, ClientMessage.CODEC.encode(message));
    }

    private static List<ControllerRequest<?>> createRequests(Fixture fixture) {
        TestCluster cluster = fixture.cluster;
        TopicId topicId = fixture.online.topicId();
        var directory = new DirectoryStatus(new DirectoryId(4), DirectoryHealth.HEALTHY, 0);
        var placedTopic = new CreateTopicsRequest.Topic("placed", 2, 2, List.of(), Map.of("retention.ms", "9"));
        var change =
                new AlterTopicConfigsRequest.Change("min.insync.replicas", AlterTopicConfigsRequest.Operation.SET, "1");
        var targets = List.of(
                new ElectLeadersRequest.Target(fixture.online, 1),
                new ElectLeadersRequest.Target(fixture.recovering, 1));
        return List.of(
                new RegisterBrokerRequest(
                        4, 1, -1, "rack", Map.of("CLIENT", PEER_ENDPOINT), PEER_ENDPOINT, 1, List.of(directory)),
                cluster.createProposal(fixture.online, Action.CHANGE_ISR, 1, 2, 3),
                cluster.createReply(fixture.recovering, 3, new LogPosition(0, 5)),
                cluster.createReply(fixture.electing, 1, new LogPosition(0, 5)),
                new AllocateProducerIdsRequest(1, cluster.getBroker(1).getEpoch()),
                TestCluster.createTopicRequest("assigned", 1, 2),
                new CreateTopicsRequest(List.of(placedTopic), TopicDefaults.STANDARD, false),
                new CreatePartitionsRequest(List.of(new CreatePartitionsRequest.Topic(topicId, 2, List.of())), false),
                new CreatePartitionsRequest(
                        List.of(new CreatePartitionsRequest.Topic(topicId, 2, List.of(List.of(1, 2, 3)))), false),
                new DeleteTopicsRequest(List.of(topicId)),
                new AlterTopicConfigsRequest(
                        List.of(new AlterTopicConfigsRequest.Topic(topicId, List.of(change), false)), false),
                new AlterReassignmentsRequest(
                        List.of(new AlterReassignmentsRequest.Reassignment(fixture.online, List.of(2, 1))), true),
                new ElectLeadersRequest(ElectLeadersRequest.Type.PREFERRED, targets, false),
                new ElectLeadersRequest(ElectLeadersRequest.Type.FORCED, targets, false),
                new DescribeQuorumRequest());
    }

    @Override
    protected void runInput(byte[] input) {
        TestCluster cluster = new Fixture().cluster;
        RawPeer peer = new RawPeer(cluster.scheduler, cluster.network, PEER_ENDPOINT);
        for (FuzzMessage message : FuzzMessage.decodeInput(input)) {
            peer.connectIfClosed(TestCluster.VOTERS.get(TestCluster.FIRST_CONTROLLER), message.selectFrom(SERVICES));
            peer.sendMessage(message.selectFrom(SERVICES), message.payload());
            cluster.scheduler.runForMs(60);
        }

        AllocateProducerIdsRequest request =
                new AllocateProducerIdsRequest(1, cluster.getBroker(1).getEpoch());
        assertThat(cluster.send(request).error()).isEqualTo(ControllerError.NONE);
        assertThat(cluster.controllerErrors).isEmpty();
    }
}
