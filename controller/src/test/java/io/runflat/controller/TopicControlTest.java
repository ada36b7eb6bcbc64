package io.runflat.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.common.PartitionId;
import io.runflat.common.TopicId;
import io.runflat.control.protocol.AlterTopicConfigsRequest;
import io.runflat.control.protocol.AlterTopicConfigsRequest.Change;
import io.runflat.control.protocol.AlterTopicConfigsRequest.Operation;
import io.runflat.control.protocol.ControllerError;
import io.runflat.control.protocol.CreatePartitionsRequest;
import io.runflat.control.protocol.CreateTopicsRequest;
import io.runflat.control.protocol.CreateTopicsRequest.Topic;
import io.runflat.control.protocol.DeleteTopicsRequest;
import io.runflat.control.protocol.Outcome;
import io.runflat.metadata.PartitionInfo;
import io.runflat.metadata.TopicDefaults;
import io.runflat.metadata.TopicInfo;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class TopicControlTest {
    private final TestCluster cluster = new TestCluster(3);

    @Test
    void createsTopicWithBrokerDefaultsAndRespondsAfterEveryBrokerAppliedIt() {
        cluster.getBroker(3).applyDelayMs = 700;
        createTopic(new TopicDefaults(6, 3, Map.of("retention.ms", "1000")), Map.of());

        TopicInfo topic =
                cluster.getBroker(3).lifecycle.getImage().topicsByName().get("topic");
        assertThat(topic.config().retentionMs()).isEqualTo(1_000);
        assertThat(topic.partitions()).extracting(PartitionInfo::leader).containsExactlyInAnyOrder(1, 1, 2, 2, 3, 3);
        assertThat(topic.partitions())
                .allMatch(partition -> partition.isr().size() == 3 && partition.minInsyncReplicas() == 2);
    }

    @Test
    void streamsLargeEntryAndSnapshotInFragmentsAcrossConnectionReset() {
        TestBroker interrupted = cluster.getBroker(3);
        interrupted.process.pause();
        Topic topic = new Topic("topic", 10_000, 3, List.of(), Map.of());
        var response = cluster.sendAsync(new CreateTopicsRequest(List.of(topic), TopicDefaults.STANDARD, false));
        cluster.scheduler.runForMs(100);
        interrupted.process.resume();
        cluster.scheduler.scheduleNanos(200_000, () -> cluster.network.resetConnections(interrupted.endpoint, 1));
        cluster.waitUntil(response::isDone, 1_000);
        assertThat(interrupted.lifecycle.getImage()).isEqualTo(cluster.getImage());

        cluster.restartBroker(1);
        assertThat(cluster.getBroker(1).lifecycle.getImage().topics())
                .isEqualTo(cluster.getImage().topics());
    }

    @Test
    void rejectsEachInvalidTopicWithItsOwnError() {
        cluster.createPartition("existing", 1);
        List<Topic> topics = List.of(
                new Topic("existing", 1, 1, List.of(), Map.of()),
                new Topic("a/b", 1, 1, List.of(), Map.of()),
                new Topic("a", 0, 1, List.of(), Map.of()),
                new Topic("a", Integer.MAX_VALUE, 1, List.of(), Map.of()),
                new Topic("a", 1, 4, List.of(), Map.of()),
                new Topic("a", 1, 1, List.of(List.of(1)), Map.of()),
                new Topic("a", -1, -1, List.of(List.of(1, 1)), Map.of()),
                new Topic("a", -1, -1, List.of(List.of(1, 2), List.of(1, 9)), Map.of()),
                new Topic("a", -1, -1, List.of(List.of(1, 2), List.of(1)), Map.of()),
                new Topic("a", 1, 1, List.of(), Map.of("cleanup.policy", "archive")));
        assertThat(cluster.sendExpectingNoChange(new CreateTopicsRequest(topics, TopicDefaults.STANDARD, false))
                        .results())
                .extracting(result -> result.outcome().error())
                .containsExactly(
                        ControllerError.TOPIC_ALREADY_EXISTS,
                        ControllerError.INVALID_TOPIC_EXCEPTION,
                        ControllerError.INVALID_PARTITIONS,
                        ControllerError.POLICY_VIOLATION,
                        ControllerError.INVALID_REPLICATION_FACTOR,
                        ControllerError.INVALID_REQUEST,
                        ControllerError.INVALID_REPLICA_ASSIGNMENT,
                        ControllerError.INVALID_REPLICA_ASSIGNMENT,
                        ControllerError.INVALID_REPLICA_ASSIGNMENT,
                        ControllerError.INVALID_CONFIG);
    }

    @Test
    void rejectsValidTopicAsUnavailableWhileAllBrokersAreFenced() {
        List.of(1, 2, 3).forEach(cluster::crashBroker);
        List<Topic> topics = List.of(
                new Topic("placed", 1, 3, List.of(), Map.of()),
                new Topic("assigned", -1, -1, List.of(List.of(1, 2)), Map.of()));
        assertThat(cluster.sendExpectingNoChange(new CreateTopicsRequest(topics, TopicDefaults.STANDARD, false))
                        .results())
                .extracting(result -> result.outcome().error())
                .containsExactly(ControllerError.BROKER_NOT_AVAILABLE, ControllerError.BROKER_NOT_AVAILABLE);
    }

    @Test
    void writesNothingForValidateOnly() {
        CreateTopicsRequest request = new CreateTopicsRequest(
                List.of(new Topic("a", -1, -1, List.of(), Map.of())), TopicDefaults.STANDARD, true);
        assertThat(cluster.sendExpectingNoChange(request)
                        .results()
                        .getFirst()
                        .topic()
                        .replicationFactor())
                .isEqualTo(3);
    }

    @Test
    void placesReplicaOnFencedBrokerOutsideTheIsr() {
        cluster.crashBroker(1);
        PartitionInfo partition =
                cluster.getPartition(new PartitionId(createTopic(TopicDefaults.STANDARD, Map.of()), 0));
        assertThat(partition.replicas()).containsExactlyInAnyOrder(1, 2, 3);
        assertThat(partition.isr()).containsExactlyInAnyOrder(2, 3);
    }

    @Test
    void startsRecreatedTopicAboveEveryLeaderEpochOfItsName() {
        PartitionId first = cluster.createPartition("topic", 1, 2, 3);
        cluster.restartBroker(1);
        cluster.restartBroker(2);
        int lastEpoch = cluster.getPartition(first).leaderEpoch();
        cluster.send(new DeleteTopicsRequest(List.of(first.topicId())));
        PartitionId second = cluster.createPartition("topic", 1, 2, 3);

        assertThat(second).isNotEqualTo(first);
        assertThat(cluster.getPartition(second).leaderEpoch()).isGreaterThan(lastEpoch);
    }

    @Test
    void respondsToDeletionWithoutUnresponsiveBrokerOnlyAfterFencingIt() {
        PartitionId partitionId = cluster.createPartition("topic", 1, 2, 3);
        TestBroker unresponsive = cluster.getBroker(3);
        unresponsive.process.pause();
        CompletableFuture<Outcome.Response> response =
                cluster.sendAsync(new DeleteTopicsRequest(List.of(partitionId.topicId())));
        cluster.waitUntil(response::isDone, 2_000);
        assertThat(cluster.isFenced(3)).isTrue();

        unresponsive.applyDelayMs = 500;
        unresponsive.process.resume();
        cluster.waitUntil(() -> !cluster.isFenced(3), 3_000);
        assertThat(unresponsive.lifecycle.getImage().topics()).isEmpty();
    }

    @Test
    void addsPartitionsOnTheBrokersThatLeadFewest() {
        TopicId topicId = cluster.createPartition("topic", 1, 2).topicId();
        assertThat(createPartitions(topicId, 1)).isEqualTo(ControllerError.INVALID_PARTITIONS);
        assertThat(createPartitions(topicId, 3)).isEqualTo(ControllerError.NONE);
        assertThat(cluster.getImage().topics().get(topicId).partitions())
                .allMatch(partition -> partition.replicas().size() == 2)
                .extracting(PartitionInfo::leader)
                .containsExactlyInAnyOrder(1, 2, 3);
    }

    @Test
    void revertsDeletedOverrideToBrokerDefault() {
        TopicId topicId =
                createTopic(new TopicDefaults(1, 3, Map.of("retention.ms", "1000")), Map.of("retention.ms", "5"));
        cluster.send(createAlteration(topicId, new Change("retention.ms", Operation.DELETE, null)));
        assertThat(cluster.getImage().topics().get(topicId).config().retentionMs())
                .isEqualTo(1_000);
    }

    @Test
    void appliesNoChangeOfAlterationThatHasInvalidOne() {
        AlterTopicConfigsRequest request = createAlteration(
                cluster.createPartition("topic", 1).topicId(),
                new Change("retention.ms", Operation.SET, "5"),
                new Change("cleanup.policy", Operation.APPEND, "archive"));
        assertThat(cluster.sendExpectingNoChange(request).outcomes().getFirst().message())
                .contains("cleanup.policy=delete,archive");
    }

    @Test
    void protectsOffsetsTopic() {
        TopicId topicId =
                cluster.createPartition(TopicInfo.OFFSETS_TOPIC_NAME, 1).topicId();
        assertThat(createPartitions(topicId, 2)).isEqualTo(ControllerError.INVALID_REQUEST);
        assertThat(cluster.sendExpectingNoChange(new DeleteTopicsRequest(List.of(topicId)))
                        .outcomes())
                .noneMatch(Outcome::isSuccess);
        assertThat(cluster.sendExpectingNoChange(
                                createAlteration(topicId, new Change("retention.ms", Operation.SET, "5")))
                        .outcomes())
                .noneMatch(Outcome::isSuccess);
    }

    private TopicId createTopic(TopicDefaults defaults, Map<String, String> settings) {
        Topic topic = new Topic("topic", -1, -1, List.of(), settings);
        return cluster.send(new CreateTopicsRequest(List.of(topic), defaults, false))
                .results()
                .getFirst()
                .topic()
                .topicId();
    }

    private ControllerError createPartitions(TopicId topicId, int partitionCount) {
        CreatePartitionsRequest.Topic topic = new CreatePartitionsRequest.Topic(topicId, partitionCount, List.of());
        return cluster.send(new CreatePartitionsRequest(List.of(topic), false))
                .outcomes()
                .getFirst()
                .error();
    }

    static AlterTopicConfigsRequest createAlteration(TopicId topicId, Change... changes) {
        return new AlterTopicConfigsRequest(
                List.of(new AlterTopicConfigsRequest.Topic(topicId, List.of(changes), false)), false);
    }
}
