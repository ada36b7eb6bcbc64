package io.runflat.groups;

import static io.runflat.groups.GroupCluster.ORDERS_0;
import static io.runflat.groups.GroupCluster.ORDERS_1;
import static io.runflat.groups.TestConsumer.convergeMembers;
import static io.runflat.groups.TestMember.SESSION_TIMEOUT_MS;
import static io.runflat.groups.TestMember.completeRebalance;
import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.coordinator.CoordinatorError;
import io.runflat.groups.model.JoinResult;
import io.runflat.replication.PartitionError;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The coordinator moves more often than once per session timeout. */
class MovingCoordinatorTest {
    private static final int CONSUMER_SESSION_TIMEOUT_MS = 45_000;
    private static final int LEADERSHIP_MS = 4_500;

    private final GroupCluster cluster = new GroupCluster(1);
    private final TestMember first = new TestMember(cluster);
    private final TestMember second = new TestMember(cluster);
    private int moveCount;

    @Test
    void classicRebalanceEndsWithoutAnAbandonedMember() {
        completeRebalance(first, second);
        assertThat(joinAfterMove()).isNotDone();
        assertThat(joinAfterMove()).isNotDone();

        JoinResult result = joinAfterMove().getNow(null);

        assertThat(result).isNotNull();
        assertThat(result.generation()).isEqualTo(2);
        assertThat(result.members()).hasSize(1);
    }

    @Test
    void consumerGetsThePartitionsOfAnAbandonedMember() {
        TestConsumer survivor = new TestConsumer(cluster, "survivor");
        cluster.runForMs(10);
        convergeMembers(survivor, new TestConsumer(cluster, "abandoned"));
        for (int index = 0; index < 4; index++) {
            assertThat(survivor.ownedPartitions).hasSize(1);
            moveCoordinator();
            survivor.sendHeartbeat();
            cluster.runForMs(CONSUMER_SESSION_TIMEOUT_MS / 4 + 1_000);
        }
        convergeMembers(survivor);

        assertThat(survivor.ownedPartitions).containsExactlyInAnyOrder(ORDERS_0, ORDERS_1);
    }

    @Test
    void abandonedMemberExpiresAlthoughEveryLeadershipIsShort() {
        TestConsumer survivor = new TestConsumer(cluster, "survivor");
        cluster.runForMs(10);
        convergeMembers(survivor, new TestConsumer(cluster, "abandoned"));
        for (int index = 0; index < 20; index++) {
            moveCoordinator();
            cluster.runForMs(1_500);
            assertThat(survivor.sendHeartbeat().error()).isEqualTo(CoordinatorError.NONE);
            cluster.runForMs(2_000);
        }

        assertThat(survivor.ownedPartitions).containsExactlyInAnyOrder(ORDERS_0, ORDERS_1);
    }

    @Test
    void snapshotKeepsTheSilence() {
        storeSilenceOfFirstMember();
        long endOffset = cluster.log.highWatermark;
        for (int offset = 0; cluster.log.startOffset < endOffset; offset++) {
            assertThat(second.commitOffset(ORDERS_0, offset)).isEqualTo(CoordinatorError.NONE);
        }
        cluster.moveCoordinator(cluster.addBroker());
        cluster.runForMs(SESSION_TIMEOUT_MS / 2);

        assertThat(first.sendHeartbeat()).isEqualTo(CoordinatorError.UNKNOWN_MEMBER_ID);
    }

    @Test
    void heartbeatRestoresTheWholeSessionOnTheNextCoordinator() {
        storeSilenceOfFirstMember();
        assertThat(first.sendHeartbeat()).isEqualTo(CoordinatorError.NONE);
        moveCoordinator();
        cluster.runForMs(SESSION_TIMEOUT_MS - 500);

        assertThat(first.sendHeartbeat()).isEqualTo(CoordinatorError.NONE);
    }

    @Test
    void commitRestoresTheWholeSessionOnTheNextCoordinator() {
        storeSilenceOfFirstMember();
        assertThat(first.commitOffset(ORDERS_0, 1)).isEqualTo(CoordinatorError.NONE);
        moveCoordinator();
        cluster.runForMs(SESSION_TIMEOUT_MS - 500);

        assertThat(first.sendHeartbeat()).isEqualTo(CoordinatorError.NONE);
    }

    @Test
    void heartbeatFailsUntilTheStoredSilenceIsCleared() {
        storeSilenceOfFirstMember();
        cluster.log.appendError = PartitionError.NOT_ENOUGH_REPLICAS;
        assertThat(first.sendHeartbeat()).isEqualTo(CoordinatorError.COORDINATOR_NOT_AVAILABLE);
        assertThat(first.sendHeartbeat()).isEqualTo(CoordinatorError.COORDINATOR_NOT_AVAILABLE);
        assertThat(second.sendHeartbeat()).isEqualTo(CoordinatorError.NONE);

        cluster.log.appendError = PartitionError.NONE;
        assertThat(first.sendHeartbeat()).isEqualTo(CoordinatorError.NONE);
    }

    @Test
    void timeWithoutACoordinatorDoesNotCount() {
        storeSilenceOfFirstMember();
        cluster.suspendCoordinator(0);
        cluster.runForMs(2 * SESSION_TIMEOUT_MS);
        cluster.resumeCommits();
        cluster.runForMs(1_000);

        assertThat(first.sendHeartbeat()).isEqualTo(CoordinatorError.NONE);
    }

    @Test
    void healthyMembersCauseNoWrite() {
        completeRebalance(first);
        moveCoordinator();
        long endOffset = cluster.log.highWatermark;

        assertThat(first.sendHeartbeatsForMs(2 * SESSION_TIMEOUT_MS)).isEqualTo(CoordinatorError.NONE);
        assertThat(cluster.log.highWatermark).isEqualTo(endOffset);
    }

    /** Leaves 3 s of the session of {@code first}. */
    private void storeSilenceOfFirstMember() {
        completeRebalance(first, second);
        moveCoordinator();
        second.sendHeartbeat();
        cluster.runForMs(SESSION_TIMEOUT_MS - 2_500);
    }

    private CompletableFuture<JoinResult> joinAfterMove() {
        moveCoordinator();
        CompletableFuture<JoinResult> join = first.startJoin();
        cluster.runForMs(LEADERSHIP_MS);
        return join;
    }

    private void moveCoordinator() {
        cluster.moveCoordinator(++moveCount % 2);
    }
}
