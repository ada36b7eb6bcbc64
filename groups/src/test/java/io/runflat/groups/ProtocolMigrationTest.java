package io.runflat.groups;

import static io.runflat.coordinator.CoordinatorError.NONE;
import static io.runflat.coordinator.CoordinatorError.REBALANCE_IN_PROGRESS;
import static io.runflat.groups.GroupCluster.GROUP_ID;
import static io.runflat.groups.GroupCluster.ORDERS_0;
import static io.runflat.groups.GroupCluster.ORDERS_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.runflat.common.PartitionId;
import io.runflat.common.TopicId;
import io.runflat.coordinator.CoordinatorError;
import io.runflat.groups.model.ConsumerHeartbeat;
import io.runflat.groups.model.ConsumerProtocol;
import io.runflat.groups.model.GroupState;
import io.runflat.groups.model.SyncRequest;
import io.runflat.groups.model.SyncResult;
import io.runflat.metadata.ClusterImage;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A static, cooperative member of the classic protocol owns both partitions when a member of the other one joins. */
class ProtocolMigrationTest {
    private final GroupCluster cluster = new GroupCluster(1);
    private final TestMember classic = new TestMember(cluster, "host");
    private final TestConsumer consumer = new TestConsumer(cluster, "consumer");

    @BeforeEach
    void runCoordinators() {
        cluster.runForMs(10);
    }

    @Test
    void upgradeMovesAPartitionOnlyAfterTheClassicMemberHasGivenItUp() {
        formClassicGroup(encodeAssignment(ORDERS_0, ORDERS_1));

        assertThat(consumer.sendHeartbeat().assignment()).isEmpty();
        cluster.moveCoordinator(1);
        assertThat(classic.sendHeartbeat()).isEqualTo(REBALANCE_IN_PROGRESS);
        assertThat(commitOffset(ORDERS_1)).isEqualTo(NONE);
        assertThat(rejoinMember(ORDERS_0, ORDERS_1)).containsExactly(ORDERS_0);
        assertThat(consumer.sendHeartbeat().assignment()).isEmpty();

        assertThat(rejoinMember(ORDERS_0)).containsExactly(ORDERS_0);

        assertThat(consumer.sendHeartbeat().assignment()).containsExactly(ORDERS_1);
        assertThat(classic.sendHeartbeat()).isEqualTo(NONE);
    }

    @Test
    void partitionThatACooperativeMemberIsRevokingStaysOwned() {
        classic.metadata = encodeSubscription(ORDERS_0, ORDERS_1);
        formClassicGroup(encodeAssignment(ORDERS_0));

        TestConsumer.convergeMembers(consumer);
        assertThat(consumer.ownedPartitions).isEmpty();

        rejoinMember(ORDERS_0);
        assertThat(consumer.sendHeartbeat().assignment()).containsExactly(ORDERS_1);
    }

    @Test
    void uncommittedUpgradeLeavesTheClassicGroup() {
        formClassicGroup(encodeAssignment(ORDERS_0, ORDERS_1));
        cluster.log.suspendCommits();
        var join = consumer.startHeartbeat(0);
        cluster.runForMs(10);

        cluster.log.electLeader(1, 0);
        cluster.log.resumeCommits();
        cluster.runForMs(10);

        assertThat(join.join().error()).isEqualTo(CoordinatorError.NOT_COORDINATOR);
        assertThat(classic.sendHeartbeat()).isEqualTo(NONE);
        assertThat(cluster.describeGroup().state()).isEqualTo(GroupState.STABLE);
    }

    @Test
    void upgradeWaitsForARebalanceAndRejectsUserData() {
        classic.joinGroup();
        assertThat(consumer.sendHeartbeat().error()).isEqualTo(CoordinatorError.COORDINATOR_LOAD_IN_PROGRESS);

        syncMember(ByteBufUtil.getBytes(
                Unpooled.buffer().writeShort(0).writeInt(0).writeInt(1).writeByte(7)));

        assertThat(consumer.sendHeartbeat().error()).isEqualTo(CoordinatorError.GROUP_ID_NOT_FOUND);
        assertThat(classic.sendHeartbeat()).isEqualTo(NONE);
    }

    @Test
    void staticMemberKeepsItsPartitionsWhenItRestartsWithTheOtherProtocol() {
        formClassicGroup(encodeAssignment(ORDERS_0, ORDERS_1));

        assertThat(new TestConsumer(cluster, "successor", "host")
                        .sendHeartbeat()
                        .assignment())
                .hasSize(2);

        assertThat(classic.sendHeartbeat()).isEqualTo(CoordinatorError.FENCED_INSTANCE_ID);
    }

    @Test
    void upgradeOmitsPartitionsThatDoNotExist() {
        classic.metadata = encodeSubscription(listPartitions(GroupCluster.ORDERS, 10_000));
        formClassicGroup(encodeAssignment(ORDERS_0));

        assertThat(consumer.sendHeartbeat().error()).isEqualTo(NONE);

        assertThat(cluster.getBroker(1).getMemoryBytes()).isLessThan(100_000);
    }

    @Test
    void upgradeThatExceedsTheMemoryWritesNothing() {
        classic.metadata = encodeSubscription(listPartitions(cluster.createTopic("large", 50_000), 50_000));
        formClassicGroup(encodeAssignment(ORDERS_0));
        assertUpgradeIsRejected();
    }

    @Test
    void upgradeOfAFullGroupWritesNothing() {
        TestMember[] members = {classic, new TestMember(cluster), new TestMember(cluster)};
        Stream.of(members).map(TestMember::startJoin).toList().forEach(cluster::awaitResult);
        assertThat(classic.lastJoin.members()).hasSize(GroupCluster.MAX_GROUP_SIZE);
        Stream.of(members)
                .filter(member -> member.memberId.equals(member.lastJoin.leaderId()))
                .forEach(leader -> cluster.<SyncResult>runCall(callback -> cluster.getLeader()
                        .syncGroup(
                                new SyncRequest(
                                        GROUP_ID, leader.getIdentity(), leader.generation, null, null, Map.of()),
                                () -> {},
                                callback)));
        assertUpgradeIsRejected();
    }

    @Test
    void subscriptionWithTooManyNamesIsNotParsed() {
        ByteBuf subscription = Unpooled.buffer().writeShort(0).writeInt(10_001);
        IntStream.rangeClosed(0, 10_000)
                .forEach(index -> subscription.writeShort(Integer.BYTES).writeInt(index));
        classic.metadata = ByteBufUtil.getBytes(subscription);
        assertThat(ConsumerProtocol.findTopicList(classic.metadata)).isNull();
        consumer.sendHeartbeat();

        assertThat(classic.joinGroup().error()).isEqualTo(CoordinatorError.INCONSISTENT_GROUP_PROTOCOL);
    }

    /** librdkafka sends such a commit after its own session timeout. */
    @Test
    void commitWithAnInstanceIdAndNoMemberIdIsNotFencedInAMixedGroup() {
        formMixedGroup();
        classic.memberId = "";

        assertThat(commitOffset(ORDERS_0)).isEqualTo(CoordinatorError.UNKNOWN_MEMBER_ID);
    }

    @Test
    void downgradeKeepsCommitsValidAndElectsALeader() {
        formMixedGroup();
        consumer.leaveGroup(ConsumerHeartbeat.LEAVE_EPOCH);
        assertThat(classic.sendHeartbeat()).isEqualTo(REBALANCE_IN_PROGRESS);
        classic.joinGroup();

        assertThat(cluster.describeGroup().state()).isEqualTo(GroupState.PREPARING_REBALANCE);
        assertThat(commitOffset(ORDERS_0)).isEqualTo(NONE);
        formClassicGroup(encodeAssignment(ORDERS_0, ORDERS_1));

        assertThat(classic.lastJoin.leaderId()).isEqualTo(classic.memberId);
        cluster.moveCoordinator(1);
        assertThat(cluster.describeGroup().state()).isEqualTo(GroupState.STABLE);
    }

    @Test
    void staticMemberThatRestartsDuringADowngradeIsNotFencedByTheNextCoordinator() {
        formMixedGroup();
        consumer.leaveGroup(ConsumerHeartbeat.LEAVE_EPOCH);
        classic.joinGroup();
        TestMember successor = new TestMember(cluster, "host");
        assertThat(successor.joinGroup().error()).isEqualTo(NONE);

        cluster.moveCoordinator(1);

        assertThat(successor.joinGroup().error()).isEqualTo(NONE);
    }

    @Test
    void removedMemberThatStillOwnsPartitionsMustLoseThemFirst() {
        consumer.sendHeartbeat();
        TestMember removed = new TestMember(cluster);
        removed.memberId = "removed";
        removed.metadata = encodeSubscription(ORDERS_0);

        assertThat(removed.joinGroup().error()).isEqualTo(CoordinatorError.UNKNOWN_MEMBER_ID);
    }

    @Test
    void parsersAcceptOrRejectAnyBytes() {
        SplittableRandom random = new SplittableRandom(1);
        int rejectedCount = 0;
        for (int count = 0; count < 20_000; count++) {
            byte[] valid = random.nextBoolean() ? encodeSubscription(ORDERS_0, ORDERS_1) : encodeAssignment(ORDERS_1);
            byte[] input = Arrays.copyOf(valid, valid.length - random.nextInt(3));
            input[random.nextInt(input.length)] = (byte) random.nextInt();
            Optional.ofNullable(ConsumerProtocol.findTopicList(input)).ifPresent(ConsumerProtocol::parseTopicList);
            ConsumerProtocol.parseAssignment(input, getImage());
            rejectedCount += ConsumerProtocol.parseSubscription(input, getImage()) == null ? 1 : 0;
        }
        assertThat(rejectedCount).isBetween(1, 19_999);
    }

    private void formClassicGroup(byte[] assignment) {
        assertThat(classic.joinGroup().error()).isEqualTo(NONE);
        syncMember(assignment);
    }

    private void formMixedGroup() {
        formClassicGroup(encodeAssignment(ORDERS_0, ORDERS_1));
        consumer.sendHeartbeat();
        rejoinMember();
        assertThat(consumer.sendHeartbeat().assignment()).hasSize(1);
    }

    private void assertUpgradeIsRejected() {
        int batchCount = cluster.log.batches.size();

        assertThat(consumer.sendHeartbeat().error()).isEqualTo(CoordinatorError.GROUP_MAX_SIZE_REACHED);

        assertThat(cluster.describeGroup().state()).isEqualTo(GroupState.STABLE);
        assertThat(cluster.log.batches).hasSize(batchCount);
    }

    private static PartitionId[] listPartitions(TopicId topicId, int count) {
        return IntStream.range(0, count)
                .mapToObj(index -> new PartitionId(topicId, index))
                .toArray(PartitionId[]::new);
    }

    private Set<PartitionId> rejoinMember(PartitionId... ownedPartitions) {
        classic.metadata = encodeSubscription(ownedPartitions);
        assertThat(classic.joinGroup().error()).isEqualTo(NONE);
        return ConsumerProtocol.parseAssignment(syncMember(new byte[0]), getImage());
    }

    private byte[] syncMember(byte[] assignment) {
        SyncRequest request = new SyncRequest(
                GROUP_ID, classic.getIdentity(), classic.generation, null, null, Map.of(classic.memberId, assignment));
        SyncResult result = cluster.runCall(callback -> cluster.getLeader().syncGroup(request, () -> {}, callback));
        assertThat(result.error()).isEqualTo(NONE);
        return result.assignment();
    }

    private CoordinatorError commitOffset(PartitionId partitionId) {
        return cluster.awaitResult(cluster.startCommit(
                        GroupCluster.createCommit(classic.getIdentity(), classic.generation, partitionId, 1)))
                .getError(partitionId);
    }

    /** Version 1 appends the user data and the owned partitions, whose encoding is that of an assignment. */
    private byte[] encodeSubscription(PartitionId... ownedPartitions) {
        byte[] assignment = encodeAssignment(ownedPartitions);
        return ByteBufUtil.getBytes(Unpooled.buffer()
                .writeBytes(TestMember.encodeSubscription("orders"))
                .setShort(0, 1)
                .writeInt(-1)
                .writeBytes(assignment, Short.BYTES, assignment.length - Short.BYTES - Integer.BYTES));
    }

    private byte[] encodeAssignment(PartitionId... partitionIds) {
        return ConsumerProtocol.encodeAssignment(new TreeSet<>(List.of(partitionIds)), getImage());
    }

    private ClusterImage getImage() {
        return cluster.getShards(0).getImage();
    }
}
