package io.runflat.groups;

import static io.runflat.coordinator.CoordinatorError.COORDINATOR_NOT_AVAILABLE;
import static io.runflat.coordinator.CoordinatorError.NONE;
import static io.runflat.groups.GroupCluster.GROUP_ID;
import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.control.protocol.ArrivalInterval;
import io.runflat.control.protocol.RequestOrigin;
import io.runflat.groups.model.ConsumerHeartbeat;
import io.runflat.groups.model.GroupState;
import io.runflat.groups.model.ItemErrors;
import io.runflat.groups.model.MemberIdentity;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Broker 0 accepts a second connection at the start, whose request arrives after those of the first. */
class DelayedMembershipTest {
    private static final long DELAYED_CONNECTION_ID = 2;

    private final GroupCluster cluster = new GroupCluster(1);
    private final TestConsumer first = new TestConsumer(cluster, "first");
    private final TestConsumer second = new TestConsumer(cluster, "second");
    private long acceptNanos;

    @BeforeEach
    void acceptConnection() {
        cluster.runForMs(10);
        acceptNanos = getNowNanos();
        cluster.runForMs(1_000);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void joinOfADeadProcessDoesNotFenceItsSuccessor(boolean hasMoved) {
        if (hasMoved) {
            cluster.moveCoordinator(1);
        }
        TestMember successor = new TestMember(cluster, "host");
        TestMember.completeRebalance(successor);
        cluster.moveCoordinator(0);

        var join = new TestMember(cluster, "host").startJoin(createDelayedOrigin(/* closeDelayMs= */ 1));

        assertThat(cluster.awaitResult(join).error()).isEqualTo(COORDINATOR_NOT_AVAILABLE);
        assertThat(successor.sendHeartbeat()).isEqualTo(NONE);
    }

    @Test
    void joinOfALiveProcessOnAnOldConnectionReplacesItsPredecessor() {
        TestMember.completeRebalance(new TestMember(cluster, "host"));
        cluster.runForMs(10);

        var join = new TestMember(cluster, "host").startJoin(createDelayedOrigin(/* closeDelayMs= */ 60_000));

        assertThat(cluster.awaitResult(join).error()).isEqualTo(NONE);
    }

    @Test
    void joinOnAClosedConnectionAddsNoMember() {
        var join = new TestMember(cluster).startJoin(createDelayedOrigin(/* closeDelayMs= */ 0));

        assertThat(cluster.awaitResult(join).error()).isEqualTo(COORDINATOR_NOT_AVAILABLE);
        assertThat(cluster.describeGroup().members()).isEmpty();
    }

    @Test
    void abandonedRejoinStartsNoRebalance() {
        TestMember member = new TestMember(cluster);
        TestMember.completeRebalance(member);
        TestMember.completeRebalance(member);

        cluster.awaitResult(member.startJoin(createDelayedOrigin(/* closeDelayMs= */ 1)));

        assertThat(cluster.describeGroup().state()).isEqualTo(GroupState.STABLE);
    }

    @Test
    void abandonedRemovalOfAnInstanceKeepsItsSuccessor() {
        TestMember successor = new TestMember(cluster, "host");
        TestMember.completeRebalance(successor);

        cluster.<ItemErrors<MemberIdentity>>runCall(callback -> cluster.getLeader()
                .leaveGroup(
                        GROUP_ID,
                        List.of(new MemberIdentity("", "host")),
                        createDelayedOrigin(/* closeDelayMs= */ 1),
                        callback));

        assertThat(successor.sendHeartbeat()).isEqualTo(NONE);
    }

    /** Epoch 1 is the member's current one. */
    @ParameterizedTest
    @ValueSource(ints = {ConsumerHeartbeat.LEAVE_EPOCH, ConsumerHeartbeat.JOIN_EPOCH, 1})
    void abandonedHeartbeatFreesNoPartition(int epoch) {
        TestConsumer.convergeMembers(first);
        second.sendHeartbeat();
        cluster.awaitResult(first.startHeartbeat(first.epoch));
        assertThat(first.epoch).isOne();
        first.ownedPartitions = Set.of();

        cluster.awaitResult(first.startHeartbeat(epoch, createDelayedOrigin(/* closeDelayMs= */ 1)));

        assertThat(second.sendHeartbeat().assignment()).isEmpty();
    }

    /** The other members' requests evict their own changes from the history. */
    @Test
    void leaveOnAClosedConnectionFollowsThatConnectionsHeartbeats() {
        for (int index = 0; index < 4_000; index++) {
            cluster.awaitResult(new TestConsumer(cluster, "unknown-" + index).startHeartbeat(1));
        }
        cluster.awaitResult(
                first.startHeartbeat(ConsumerHeartbeat.JOIN_EPOCH, createDelayedOrigin(/* closeDelayMs= */ 60_000)));

        cluster.awaitResult(
                first.startHeartbeat(ConsumerHeartbeat.LEAVE_EPOCH, createDelayedOrigin(/* closeDelayMs= */ 0)));

        assertThat(second.sendHeartbeat().assignment()).hasSize(2);
    }

    /** TCP delivers the close of a client one round trip after its retransmitted request. */
    private RequestOrigin createDelayedOrigin(long closeDelayMs) {
        long nowNanos = getNowNanos();
        long closeNanos = nowNanos + closeDelayMs * 1_000_000;
        return new RequestOrigin(
                nowNanos,
                ArrivalInterval.createExact(nowNanos),
                nowNanos - acceptNanos,
                acceptNanos,
                DELAYED_CONNECTION_ID,
                () -> getNowNanos() < closeNanos,
                () -> true);
    }

    private long getNowNanos() {
        return cluster.processes.getFirst().getMonotonicNanos();
    }
}
