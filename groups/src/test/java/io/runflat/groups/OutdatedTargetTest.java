package io.runflat.groups;

import static io.runflat.groups.GroupCluster.AUDIT;
import static io.runflat.groups.GroupCluster.ORDERS;
import static io.runflat.groups.TestConsumer.convergeMembers;
import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.common.PartitionId;
import io.runflat.common.TopicId;
import io.runflat.groups.model.ConsumerHeartbeat;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The assignor's thread computes these targets, so a heartbeat finds the one that an earlier heartbeat started. */
class OutdatedTargetTest {
    private final GroupCluster cluster = new GroupCluster(1);
    private final TestConsumer member = createConsumer("member", "host", "orders");

    @BeforeEach
    void runCoordinators() {
        cluster.runForMs(10);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void successorWithAnotherPatternGetsOnlyItsOwnTopics(boolean hasMoved) {
        convergeMembers(member);
        member.leaveGroup(ConsumerHeartbeat.STATIC_LEAVE_EPOCH);
        if (hasMoved) {
            cluster.moveCoordinator(1);
        }

        assertGetsOnly(createConsumer("successor", "host", "audit"), AUDIT, 2);
    }

    @Test
    void successorWithOtherNamesGetsOnlyItsOwnTopics() {
        TopicId large = cluster.createTopic("large", 1_100);
        convergeMembers(member);
        member.leaveGroup(ConsumerHeartbeat.STATIC_LEAVE_EPOCH);
        TestConsumer successor = new TestConsumer(cluster, "successor", "host");
        successor.topicNames = List.of("large");

        assertGetsOnly(successor, large, 1_100);
    }

    @Test
    void memberThatJoinsAgainWithAnotherPatternGetsOnlyItsOwnTopics() {
        convergeMembers(member, createConsumer("other", null, "none"));
        member.leaveGroup(ConsumerHeartbeat.LEAVE_EPOCH);
        member.pattern = "audit";

        assertGetsOnly(member, AUDIT, 2);
    }

    @Test
    void memberThatChangesItsPatternGainsNothingOfItsFormerTarget() {
        member.sendHeartbeat();
        cluster.runForMs(10);
        member.pattern = "audit";

        assertGetsOnly(member, AUDIT, 2);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void successorWithTheSamePatternKeepsItsPartitions(boolean hasMoved) {
        TestConsumer other = createConsumer("other", null, "orders");
        convergeMembers(member, other);
        Set<PartitionId> partitions = member.ownedPartitions;
        int otherEpoch = other.epoch;
        member.leaveGroup(ConsumerHeartbeat.STATIC_LEAVE_EPOCH);
        if (hasMoved) {
            cluster.moveCoordinator(1);
        }
        TestConsumer successor = createConsumer("successor", "host", "orders");

        convergeMembers(successor, other);

        assertThat(successor.ownedPartitions).hasSize(1).isEqualTo(partitions);
        assertThat(other.epoch).isEqualTo(otherEpoch);
    }

    @Test
    void topicThatWasDeletedAfterTheComputationIsNotAssigned() {
        member.pattern = "orders|audit";
        member.sendHeartbeat();
        cluster.runForMs(10);
        cluster.deleteTopic("audit");

        assertGetsOnly(member, ORDERS, 2);
    }

    /** librdkafka reports nothing while its resolvable partitions stay the same. */
    @Test
    void deletedTopicThatTheMemberNeverReportedNeedsNoRevocation() {
        member.pattern = "scans-.*";
        cluster.createTopic("scans-test", 1);
        member.sendHeartbeat();
        cluster.runForMs(10);
        assertThat(member.sendHeartbeat().assignment()).hasSize(1);
        cluster.deleteTopic("scans-test");
        TopicId next = cluster.createTopic("scans-2", 1);

        for (int count = 0; count < 3; count++) {
            member.ownedPartitions = null;
            member.sendHeartbeat();
            cluster.runForMs(10);
        }

        assertThat(member.ownedPartitions).containsExactly(new PartitionId(next, 0));
    }

    @Test
    void patternSurvivesTheRenumberingOfTopics() {
        convergeMembers(member);
        for (int index = 0; index < 1_100; index++) {
            cluster.createTopic("a-" + index, 1);
        }
        TopicId last = cluster.createTopic("last", 3);
        member.pattern = "last";
        convergeMembers(member);
        for (int index = 0; index < 1_100; index++) {
            cluster.deleteTopic("a-" + index);
        }

        assertGetsOnly(member, last, 3);
    }

    private void assertGetsOnly(TestConsumer consumer, TopicId topicId, int partitionCount) {
        for (int count = 0; count < 4; count++) {
            consumer.sendHeartbeat();
            assertThat(consumer.ownedPartitions).allMatch(id -> id.topicId().equals(topicId));
            cluster.runForMs(10);
        }
        assertThat(consumer.ownedPartitions).hasSize(partitionCount);
    }

    private TestConsumer createConsumer(String memberId, String instanceId, String pattern) {
        TestConsumer consumer = new TestConsumer(cluster, memberId, instanceId);
        consumer.topicNames = List.of();
        consumer.pattern = pattern;
        return consumer;
    }
}
