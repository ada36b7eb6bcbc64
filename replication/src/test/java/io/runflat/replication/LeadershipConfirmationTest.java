package io.runflat.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.metadata.CommitRule;
import io.runflat.metadata.NetworkMinority;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A leader that may have been replaced must not serve reads: its topic may have been deleted and recreated. */
class LeadershipConfirmationTest {
    private final TestCluster cluster = new TestCluster();
    private final TestBroker leader = cluster.getBroker(1);
    private final TestBroker follower = cluster.getBroker(2);

    @Test
    void replacedLeaderIsNotConfirmedForALaterRequest() {
        cluster.scheduler.runForMs(10);
        long earlierNanos = leader.process.getMonotonicNanos();
        assertThat(confirmLeadershipAfter(earlierNanos)).isFalse();
        assertThat(confirmLeadershipAfter(earlierNanos)).isTrue();

        cluster.isolate(1);
        cluster.electLeader(2, List.of(2, 3), 2, 3);
        cluster.commitValues(1, 2);
        long laterNanos = leader.process.getMonotonicNanos();
        assertThat(isConfirmed()).isTrue();
        assertThat(confirmLeadershipAfter(laterNanos)).isFalse();
        assertThat(confirmLeadershipAfter(laterNanos)).isFalse();
    }

    @Test
    void leaseThatIsShorterThanAnEarlierOneCountsFromItsOwnStart() {
        leader.grantLease(4_000);
        cluster.scheduler.runForMs(10);
        long timeNanos = leader.process.getMonotonicNanos();
        assertThat(leader.hasLeaseFromAfter(timeNanos)).isFalse();

        leader.grantLease(1_000);

        assertThat(leader.hasLeaseFromAfter(timeNanos)).isTrue();
    }

    @Test
    void leaderConfirmsTheLogEndOfAFollowerWithoutALease() {
        cluster.commitValues(1, 2);
        long timeNanos = follower.process.getMonotonicNanos();
        assertThat(isFollowerCurrentAt(timeNanos)).isFalse();
        assertThat(isFollowerCurrentAt(timeNanos)).isTrue();
        assertThat(follower.getPartition().getHighWatermark()).isEqualTo(2);

        assertThat(isFollowerCurrentAt(follower.process.getMonotonicNanos())).isFalse();
    }

    @Test
    void replacedLeaderDoesNotConfirmTheLogEndOfItsFollower() {
        cluster.setCommitRule(CommitRule.ALL_MEMBERS);
        cluster.replicas = List.of(1, 2, 3, 4);
        cluster.commitIsr(1, 2, 3, 4);
        cluster.commitValues(1);
        cluster.electLeader(3, List.of(3, 4), 3, 4);
        cluster.commitValues(2);

        long timeNanos = follower.process.getMonotonicNanos();
        for (int attempt = 0; attempt < 50; attempt++) {
            assertThat(isFollowerCurrentAt(timeNanos)).isFalse();
        }
    }

    @Test
    void confirmationRequestsOfOneMessageShareARoundTrip() {
        int partitionCount = 200;
        cluster.partitionCount = partitionCount;
        cluster.publishImage();
        cluster.scheduler.runForMs(5_000);
        leader.process.setClockReadNanos(1);
        long timeNanos = follower.process.getMonotonicNanos();
        BooleanSupplier areAllCurrent = () -> IntStream.range(0, partitionCount)
                        .filter(index -> follower.getPartition(index).confirmHighWatermarkAt(timeNanos))
                        .count()
                == partitionCount;
        long startEventCount = cluster.scheduler.getEventCount();

        assertThat(pollOnShard(follower, areAllCurrent)).isFalse();
        assertThat(pollOnShard(follower, areAllCurrent)).isTrue();

        assertThat(cluster.scheduler.getEventCount() - startEventCount).isLessThan(partitionCount);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void responsesCompleteTheBarrierBeforeTheNextTick(int brokerId) {
        cluster.commitValues(1);
        for (int attempt = 0; attempt < 10; attempt++) {
            cluster.scheduler.runForMs(40);
            List<Confirmation> results = awaitConfirmation(cluster.getBroker(brokerId));
            cluster.scheduler.runForMs(7);
            assertThat(results).containsExactly(Confirmation.CONFIRMED);
        }
    }

    @Test
    void laterLeaseCompletesTheBarrierOfALeaderWithoutFollowers() {
        cluster.isolate(1);
        cluster.scheduler.runForMs(40);
        List<Confirmation> results = awaitConfirmation(leader);
        cluster.scheduler.runForMs(105);
        assertThat(results).isEmpty();

        leader.grantLease(1_000);
        cluster.scheduler.runForMs(1);

        assertThat(results).containsExactly(Confirmation.CONFIRMED);
    }

    @Test
    void barrierOfAReplacedLeaderTimesOutOrEndsWithItsRole() {
        cluster.isolate(1);
        cluster.electLeader(2, List.of(2, 3), 2, 3);
        cluster.scheduler.runForMs(40);
        List<Confirmation> firstResults = awaitConfirmation(leader);
        cluster.scheduler.runForMs(600);
        List<Confirmation> secondResults = awaitConfirmation(leader);
        cluster.scheduler.runForMs(100);

        cluster.publishImage(1);
        cluster.scheduler.runForMs(1_000);

        assertThat(firstResults).containsExactly(Confirmation.TIMED_OUT);
        assertThat(secondResults).containsExactly(Confirmation.ROLE_CHANGED);
    }

    private static List<Confirmation> awaitConfirmation(TestBroker broker) {
        List<Confirmation> results = new ArrayList<>();
        broker.execute(() ->
                broker.getPartition().awaitHighWatermarkAt(broker.process.getMonotonicNanos(), 500, results::add));
        return results;
    }

    private boolean isFollowerCurrentAt(long timeNanos) {
        return pollOnShard(follower, () -> follower.getPartition().confirmHighWatermarkAt(timeNanos));
    }

    private boolean confirmLeadershipAfter(long timeNanos) {
        return pollOnShard(leader, () -> leader.getPartition().confirmLeadershipAfter(timeNanos));
    }

    private boolean pollOnShard(TestBroker broker, BooleanSupplier condition) {
        AtomicBoolean result = new AtomicBoolean();
        broker.execute(() -> result.set(condition.getAsBoolean()));
        cluster.scheduler.runForMs(20);
        return result.get();
    }

    @Test
    void idleIsrConfirmsTheLeaderWithoutAController() {
        for (int step = 0; step < 500; step++) {
            cluster.scheduler.runForMs(10);
            assertThat(isConfirmed()).isTrue();
        }
    }

    @Test
    void isolatedLeaderIsConfirmedOnlyByALease() {
        cluster.isolate(1);
        cluster.scheduler.runForMs(1_000);
        assertThat(isConfirmed()).isFalse();

        leader.grantLease(1_000);
        assertThat(isConfirmed()).isTrue();
        cluster.scheduler.runForMs(1_000);
        assertThat(isConfirmed()).isFalse();
    }

    @Test
    void stoppingBrokerIsConfirmedByNeitherLeaseNorIsr() {
        leader.grantLease(1_000);
        assertThat(isConfirmed()).isTrue();

        leader.stopReads();

        assertThat(isConfirmed()).isFalse();
    }

    @Test
    void followersConfirmALaterLeadershipWithinARoundTrip() {
        cluster.scheduler.runForMs(100);
        long timeNanos = leader.process.getMonotonicNanos();
        assertThat(leader.getPartition().confirmLeadershipAfter(timeNanos)).isFalse();
        // Less than the time for which a follower delays a report for its disk.
        cluster.scheduler.runForMs(3);
        assertThat(leader.getPartition().confirmLeadershipAfter(timeNanos)).isTrue();
    }

    @Test
    void withoutFollowersOnlyALaterLeaseConfirmsALaterLeadership() {
        leader.grantLease(1_000);
        cluster.isolate(1);
        cluster.scheduler.runForMs(10);
        long timeNanos = leader.process.getMonotonicNanos();
        for (int step = 0; step < 10; step++) {
            assertThat(leader.getPartition().confirmLeadershipAfter(timeNanos)).isFalse();
            cluster.scheduler.runForMs(10);
        }
        assertThat(isConfirmed()).isTrue();

        leader.grantLease(1_000);
        assertThat(leader.getPartition().confirmLeadershipAfter(timeNanos)).isTrue();
    }

    @Test
    void isrDoesNotConfirmABrokerThatKnowsOfItsFencing() {
        leader.setIsolated(true);
        assertThat(isConfirmed()).isFalse();
        TestBroker.AppendResult rejected = leader.append(1);
        cluster.scheduler.runForMs(500);
        assertThat(rejected.error).isEqualTo(PartitionError.NOT_LEADER_OR_FOLLOWER);

        leader.setIsolated(false);
        assertThat(isConfirmed()).isTrue();
        cluster.commitValues(2);
    }

    @Test
    void leaderInAMinorityServesOnlyIfItsIsrIsReachable() {
        leader.setMinority(new NetworkMinority(Set.of(1, 4)));
        assertThat(isConfirmed()).isFalse();
        TestBroker.AppendResult rejected = leader.append(1);
        cluster.scheduler.runForMs(500);
        assertThat(rejected.error).isEqualTo(PartitionError.NOT_LEADER_OR_FOLLOWER);

        leader.setMinority(new NetworkMinority(Set.of(1, 2, 3)));
        assertThat(isConfirmed()).isTrue();
        cluster.commitValues(2);
    }

    @Test
    void oneFollowerThatAppliedTheDeletionEndsTheConfirmation() {
        cluster.setCommitRule(CommitRule.ALL_MEMBERS);
        cluster.topicDeleted = true;
        cluster.publishImage(3);
        assertThat(isConfirmed()).isFalse();
    }

    private boolean isConfirmed() {
        return leader.getPartition().isLeadershipConfirmed();
    }
}
