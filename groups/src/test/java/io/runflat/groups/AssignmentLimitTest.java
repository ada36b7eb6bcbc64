package io.runflat.groups;

import static io.runflat.groups.GroupCluster.MEMORY_BYTES;
import static io.runflat.groups.TestConsumer.convergeMembers;
import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.coordinator.CoordinatorError;
import io.runflat.groups.model.ConsumerHeartbeat;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The memory and the CPU time that assignments of the consumer protocol may take. */
class AssignmentLimitTest {
    private final GroupCluster cluster = new GroupCluster(1);
    private final TestConsumer first = new TestConsumer(cluster, "first");
    private final TestConsumer second = new TestConsumer(cluster, "second");

    @BeforeEach
    void runCoordinators() {
        cluster.runForMs(10);
    }

    @Test
    void newTopicGivesGroupsOnlyThePartitionsThatFit() {
        List<TestConsumer> consumers = createGroups(20, "large");
        cluster.createTopic("large", 6_000);

        List<CoordinatorError> errors = new ArrayList<>();
        for (int round = 0; round < 2; round++) {
            consumers.stream()
                    .map(consumer -> consumer.startHeartbeat(consumer.epoch))
                    .toList()
                    .forEach(heartbeat ->
                            errors.add(cluster.awaitResult(heartbeat).error()));
            cluster.runForMs(100);
            assertThat(cluster.getLeader().getMemoryBytes()).isLessThanOrEqualTo(MEMORY_BYTES / 4 * 3);
        }

        assertThat(errors).containsOnly(CoordinatorError.NONE, CoordinatorError.GROUP_MAX_SIZE_REACHED);
        assertThat(cluster.getBroker(1).getMemoryBytes()).isGreaterThan(MEMORY_BYTES / 4);
    }

    @Test
    void groupKeepsRebalancingWhileANewTopicDoesNotFit() {
        first.topicNames = List.of("large", "orders");
        second.topicNames = first.topicNames;
        convergeMembers(first, second);
        cluster.createTopic("large", 50_000);
        convergeMembers(first, second);

        second.leaveGroup(ConsumerHeartbeat.LEAVE_EPOCH);
        runHeartbeats(first);

        assertThat(first.ownedPartitions).containsExactly(GroupCluster.ORDERS_0, GroupCluster.ORDERS_1);
    }

    @Test
    void waitingTopicIsAssignedOnceMemoryIsFree() {
        TestConsumer other = createGroups(1, "large").getFirst();
        first.topicNames = List.of("orders");
        convergeMembers(first);
        cluster.createTopic("large", 25_000);
        runHeartbeats(other);
        first.topicNames = List.of("large", "orders");
        runHeartbeats(first);
        assertThat(first.ownedPartitions).hasSize(2);

        other.leaveGroup(ConsumerHeartbeat.LEAVE_EPOCH);
        cluster.runForMs(1_000);
        runHeartbeats(first);

        assertThat(first.ownedPartitions).hasSize(25_002);
    }

    @Test
    void computationRunsInSlicesAndEndsWithItsGroup() {
        cluster.createTopic("large", 25_000);
        cluster.assignorDelayMs = 100;
        first.topicNames = List.of("large");
        first.sendHeartbeat();
        cluster.runForMs(150);
        assertThat(first.sendHeartbeat().assignment()).isEmpty();
        cluster.runForMs(1_000);
        assertThat(first.sendHeartbeat().assignment()).hasSize(25_000);
        first.leaveGroup(ConsumerHeartbeat.LEAVE_EPOCH);
        cluster.runForMs(10);
        cluster.assignorSliceCount = 0;

        first.sendHeartbeat();
        first.leaveGroup(ConsumerHeartbeat.LEAVE_EPOCH);
        cluster.runForMs(1_000);

        assertThat(cluster.assignorSliceCount).isOne();
        assertThat(cluster.getLeader().getMemoryBytes())
                .isEqualTo(cluster.getBroker(1).getMemoryBytes());
    }

    private void runHeartbeats(TestConsumer consumer) {
        for (int count = 0; count < 4; count++) {
            assertThat(consumer.sendHeartbeat().error()).isEqualTo(CoordinatorError.NONE);
            cluster.runForMs(10);
        }
    }

    private List<TestConsumer> createGroups(int count, String topicName) {
        return IntStream.range(0, count)
                .mapToObj(index -> {
                    TestConsumer consumer = new TestConsumer(cluster, "member");
                    consumer.groupId = "group-" + index;
                    consumer.topicNames = List.of(topicName);
                    consumer.sendHeartbeat();
                    return consumer;
                })
                .toList();
    }
}
