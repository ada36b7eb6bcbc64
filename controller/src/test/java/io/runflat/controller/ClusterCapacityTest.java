package io.runflat.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.common.PartitionId;
import io.runflat.common.TopicId;
import io.runflat.control.log.CommittedMetadata;
import io.runflat.control.log.MetadataLog.Position;
import io.runflat.control.protocol.AlterReassignmentsRequest;
import io.runflat.control.protocol.AlterTopicConfigsRequest;
import io.runflat.control.protocol.AlterTopicConfigsRequest.Change;
import io.runflat.control.protocol.AlterTopicConfigsRequest.Operation;
import io.runflat.control.protocol.ControllerError;
import io.runflat.control.protocol.CreatePartitionsRequest;
import io.runflat.control.protocol.CreateTopicsRequest;
import io.runflat.control.protocol.CreateTopicsRequest.Topic;
import io.runflat.control.protocol.DeleteTopicsRequest;
import io.runflat.control.protocol.Outcome;
import io.runflat.controller.partition.SubstituteConfig;
import io.runflat.metadata.Substitute;
import io.runflat.metadata.TopicDefaults;
import io.runflat.metadata.TopicSetting;
import io.runflat.testkit.SimulatedProcess;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ClusterCapacityTest {
    private static final int MAX_REPLICA_COUNT = 100;
    private static final String LIST_SETTING = TopicSetting.LEADER_THROTTLED_REPLICAS.getName();

    private TestCluster cluster = new TestCluster(3);

    @Test
    void limitsTheReplicasOfEachBrokerByItsHeapAndAllowsDeletion() {
        startSmallBroker();
        PartitionId elsewhere = cluster.createPartition("elsewhere", 1);
        CreateTopicsRequest.Result full = createTopic("full", MAX_REPLICA_COUNT, 4);
        assertThat(full.outcome()).isEqualTo(Outcome.SUCCESS);
        var move = new AlterReassignmentsRequest(
                List.of(new AlterReassignmentsRequest.Reassignment(elsewhere, List.of(4))), true);
        var extension = new CreatePartitionsRequest(
                List.of(new CreatePartitionsRequest.Topic(full.topic().topicId(), MAX_REPLICA_COUNT + 1, List.of())),
                false);

        assertThat(List.of(
                        createTopic("more", 1, 4).outcome(),
                        cluster.send(move).outcomes().getFirst(),
                        cluster.send(extension).outcomes().getFirst()))
                .allMatch(outcome -> outcome.error() == ControllerError.POLICY_VIOLATION)
                .allMatch(outcome -> outcome.message().contains("replicas to broker 4"));

        cluster.send(new DeleteTopicsRequest(List.of(full.topic().topicId())));
        assertThat(cluster.send(move).outcomes()).containsExactly(Outcome.SUCCESS);
    }

    @Test
    void rejectsMorePartitionsThanAllBrokersHold() {
        assertThat(createTopic("huge", 100_000, 3).outcome().message()).contains("the brokers have capacity for");
        assertThat(cluster.getImage().topics()).isEmpty();
    }

    @Test
    void limitsAListSettingAndTheSettingsOfAllTopics() {
        startSmallBroker();
        List<TopicId> topicIds = IntStream.range(0, 4)
                .mapToObj(index -> cluster.createPartition("topic" + index, 1).topicId())
                .toList();
        TopicId first = topicIds.getFirst();

        assertThat(appendItems(List.of(first, first), 1))
                .containsExactly(ControllerError.NONE, ControllerError.INVALID_REQUEST);
        assertThat(appendItems(List.of(first), 2)).containsExactly(ControllerError.INVALID_CONFIG);
        assertThat(appendItems(topicIds.subList(1, 4), 1))
                .containsExactly(ControllerError.NONE, ControllerError.NONE, ControllerError.POLICY_VIOLATION);
        var removal = new AlterTopicConfigsRequest.Topic(first, List.of(), true);
        assertThat(cluster.send(new AlterTopicConfigsRequest(List.of(removal), false))
                        .outcomes())
                .containsExactly(Outcome.SUCCESS);
        assertThat(appendItems(topicIds.subList(3, 4), 1)).containsExactly(ControllerError.NONE);
    }

    @Test
    void respondsToARequestThatOccupiesTheControllerForSeconds() {
        SimulatedProcess controller = cluster.controllerProcesses.get(TestCluster.FIRST_CONTROLLER);
        controller.pause();
        var response = cluster.sendAsync(TestCluster.createTopicRequest("slow", 1));
        cluster.scheduler.runForMs(8_000);
        controller.resume();

        assertThat(cluster.scheduler
                        .runUntilComplete(response)
                        .results()
                        .getFirst()
                        .outcome())
                .isEqualTo(Outcome.SUCCESS);
    }

    /** A deletion frees capacity at once, so only this wait bounds the records that are not committed. */
    @Test
    void adminRequestsWaitWhileALargeBatchCannotBeAppended() {
        cluster = new TestCluster(3, new SubstituteConfig(false, 0, 0), _ -> null, c -> c.brokerHeapBytes = 8L << 30);
        cluster.log.setCommitsStalled(true);
        var first = cluster.sendAsync(createRequest("appended", 100_000, 3));
        var second = cluster.sendAsync(createRequest("batched", 10_000, 3));
        var third = cluster.sendAsync(createRequest("queued", 1, 3));
        cluster.scheduler.runForMs(500);

        cluster.log.setCommitsStalled(false);
        cluster.waitUntil(() -> first.isDone() && second.isDone() && third.isDone(), 5_000);

        CommittedMetadata replayed = new CommittedMetadata();
        List<Integer> countsByEntry = new ArrayList<>();
        for (TestLog.Entry entry : cluster.log.committed) {
            replayed.applyEntry(new Position(entry.term(), countsByEntry.size()), entry.bytes());
            countsByEntry.add(replayed.getState().getTopics().size());
        }
        assertThat(countsByEntry).containsSubsequence(1, 2, 3);
    }

    @Test
    void brokerAtItsReplicaLimitGetsNoSubstitute() {
        cluster = new TestCluster(3, new SubstituteConfig(true, 10_000, 100_000), _ -> null, _ -> {});
        startSmallBroker();
        PartitionId partitionId = cluster.createPartition("topic", 1, 2, 3);
        createTopic("full", MAX_REPLICA_COUNT, 4);

        cluster.crashBroker(3);
        cluster.scheduler.runForMs(5_000);

        assertThat(cluster.getPartition(partitionId).substitutes()).isEmpty();
    }

    @Test
    void brokerGetsSubstitutesUpToItsReplicaLimit() {
        cluster = new TestCluster(3, new SubstituteConfig(true, 10_000, 100_000), _ -> null, _ -> {});
        startSmallBroker();
        List<PartitionId> partitionIds =
                List.of(cluster.createPartition("first", 1, 2, 3), cluster.createPartition("second", 1, 2, 3));
        createTopic("full", MAX_REPLICA_COUNT - 1, 4);

        cluster.crashBroker(3);
        cluster.scheduler.runForMs(105_000);

        assertThat(partitionIds)
                .flatExtracting(id -> cluster.getPartition(id).substitutes())
                .containsExactly(new Substitute(4, 3, Substitute.Role.PERMANENT));
    }

    /** Its heap allows {@link #MAX_REPLICA_COUNT} replicas and 256,000 bytes of metadata. */
    private void startSmallBroker() {
        cluster.brokerHeapBytes = MAX_REPLICA_COUNT * 20L * 1024;
        cluster.waitUntil(cluster.startBroker(4, cluster.createDirectory()).serving::isDone, 1_000);
        cluster.scheduler.runForMs(500);
    }

    private CreateTopicsRequest.Result createTopic(String name, int partitionCount, int replicationFactor) {
        return cluster.send(createRequest(name, partitionCount, replicationFactor))
                .results()
                .getFirst();
    }

    private static CreateTopicsRequest createRequest(String name, int partitionCount, int replicationFactor) {
        Topic topic = new Topic(name, partitionCount, replicationFactor, List.of(), Map.of());
        return new CreateTopicsRequest(List.of(topic), TopicDefaults.STANDARD, false);
    }

    /** Appends about 20,000 characters to each topic. */
    private List<ControllerError> appendItems(List<TopicId> topicIds, int brokerId) {
        String items = IntStream.range(0, 3_000)
                .mapToObj(index -> index + ":" + brokerId)
                .collect(Collectors.joining(","));
        List<Change> changes = List.of(new Change(LIST_SETTING, Operation.APPEND, items));
        var request = new AlterTopicConfigsRequest(
                topicIds.stream()
                        .map(id -> new AlterTopicConfigsRequest.Topic(id, changes, false))
                        .toList(),
                false);
        return cluster.send(request).outcomes().stream().map(Outcome::error).toList();
    }
}
