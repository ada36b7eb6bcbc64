package io.runflat.groups;

import static io.runflat.groups.GroupCluster.MEMORY_BYTES;
import static io.runflat.groups.GroupCluster.ORDERS_0;
import static io.runflat.groups.GroupCluster.ORDERS_1;
import static io.runflat.groups.TestMember.completeRebalance;
import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.common.PartitionId;
import io.runflat.coordinator.CoordinatorError;
import io.runflat.groups.model.CommitRequest;
import io.runflat.groups.model.CommittedOffset;
import io.runflat.groups.model.ItemErrors;
import io.runflat.groups.model.MemberIdentity;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class MemoryLimitTest {
    private static final String LARGE_METADATA = "m".repeat(4_000);

    private final GroupCluster cluster = new GroupCluster(1);
    private final TestMember member = new TestMember(cluster);

    @Test
    void rejectsNewGroupsButLetsExistingOnesGrow() {
        completeRebalance(member);
        List<CoordinatorError> errors = commitLargeOffsets(1_000, true);

        assertThat(errors).containsOnly(CoordinatorError.NONE, CoordinatorError.MESSAGE_TOO_LARGE);
        assertMemoryIsBetween(MEMORY_BYTES / 10 * 7, MEMORY_BYTES / 4 * 3);
        assertThat(member.commitOffset(ORDERS_0, 1)).isEqualTo(CoordinatorError.NONE);
        completeRebalance(new TestMember(cluster), member);
    }

    @Test
    void rejectsJoinOfNewGroupUntilAnotherIsDeleted() {
        commitLargeOffsets(1_000, false);
        assertThat(member.joinGroup().error()).isEqualTo(CoordinatorError.GROUP_MAX_SIZE_REACHED);

        CoordinatorError deletion = cluster.runCall(
                callback -> cluster.getLeader().deleteGroup("other-0", cluster.createOrigin(), callback));
        assertThat(deletion).isEqualTo(CoordinatorError.NONE);
        completeRebalance(member);
    }

    @Test
    void servesExistingStateAtTheLimitAlsoAfterFailover() {
        member.sessionTimeoutMs = 60_000;
        completeRebalance(member);
        member.commitOffset(ORDERS_0, 1);

        commitLargeOffsets(1_100, false);
        int index = 2_000;
        while (cluster.awaitResult(startCommit("other-0", index, "")).error() == CoordinatorError.NONE) {
            index++;
        }
        assertMemoryIsBetween(MEMORY_BYTES / 100 * 99, MEMORY_BYTES);

        cluster.moveCoordinator(1);
        assertThat(new TestMember(cluster).joinGroup().error()).isEqualTo(CoordinatorError.GROUP_MAX_SIZE_REACHED);
        assertThat(member.commitOffset(ORDERS_1, 1)).isEqualTo(CoordinatorError.MESSAGE_TOO_LARGE);
        assertThat(member.commitOffset(ORDERS_0, 2)).isEqualTo(CoordinatorError.NONE);
        completeRebalance(member);
        assertThat(cluster.fetchOffsets()).isEqualTo(Map.of(ORDERS_0, 2L));
    }

    @Test
    void acceptsUpdatesAtTheLimitBesideANewPartitionAndWithLongerMetadata() {
        cluster.commitOffset(ORDERS_0, 1);
        commitLargeOffsets(1_100, false);
        int index = 2_000;
        while (cluster.awaitResult(startCommit("other-0", index, "")).error() == CoordinatorError.NONE) {
            index++;
        }
        var offset = new CommittedOffset(2, -1, LARGE_METADATA);
        var request = new CommitRequest(
                GroupCluster.GROUP_ID,
                MemberIdentity.NONE,
                -1,
                -1,
                new TreeMap<>(Map.of(ORDERS_0, offset, ORDERS_1, offset)));

        var errors = cluster.awaitResult(cluster.startCommit(request));

        assertThat(errors.getError(ORDERS_0)).isEqualTo(CoordinatorError.NONE);
        assertThat(errors.getError(ORDERS_1)).isEqualTo(CoordinatorError.MESSAGE_TOO_LARGE);
        assertThat(cluster.fetchOffsets()).isEqualTo(Map.of(ORDERS_0, 2L));
    }

    @Test
    void rejectsAssignmentWhoseStoredCopyDoesNotFit() {
        completeRebalance(member);
        commitLargeOffsets(1_000, true);
        member.metadata = new byte[MEMORY_BYTES / 5];

        assertThat(member.joinGroup().error()).isEqualTo(CoordinatorError.NONE);
        assertThat(member.syncGroup().error()).isEqualTo(CoordinatorError.MESSAGE_TOO_LARGE);
    }

    @Test
    void countsPendingMemberIdsUntilTheyExpire() {
        member.memberIdRequired = true;
        assertThat(member.joinGroup().error()).isEqualTo(CoordinatorError.MEMBER_ID_REQUIRED);
        long firstBytes = cluster.getLeader().getMemoryBytes();
        member.memberId = "";
        member.joinGroup();
        assertThat(cluster.getLeader().getMemoryBytes()).isGreaterThan(firstBytes);

        cluster.runForMs(TestMember.SESSION_TIMEOUT_MS + 1);
        assertMemoryIsBetween(0, 0);
    }

    @Test
    void releasesEverythingOnceGroupsHaveExpired() {
        completeRebalance(member, new TestMember(cluster, "instance"));
        member.commitOffset(ORDERS_0, 1);
        commitLargeOffsets(10, true);
        cluster.moveCoordinator(1);
        assertMemoryIsBetween(80_000, 200_000);

        cluster.runForMs(2 * GroupCluster.RETENTION_MS);
        assertMemoryIsBetween(0, 0);
    }

    @Test
    void countsCommitsThatAreInFlight() {
        cluster.commitOffset(ORDERS_0, 1);
        cluster.log.suspendCommits();
        var commits = IntStream.range(0, 2_000)
                .mapToObj(index -> startCommit("other-" + index, 0, LARGE_METADATA))
                .toList();

        assertThat(cluster.awaitResult(commits.getLast()).error()).isEqualTo(CoordinatorError.MESSAGE_TOO_LARGE);
        assertThat(commits.getFirst()).isNotDone();
    }

    @Test
    void followerStaysWithinItsOwnLimit() {
        commitLargeOffsets(500, true);

        int followerId = cluster.addBroker(MEMORY_BYTES / 4);
        cluster.runForMs(1_000);

        assertThat(cluster.getBroker(followerId).getMemoryBytes()).isLessThanOrEqualTo(MEMORY_BYTES / 4);
    }

    @Test
    void followerThatHasDiscardedItsStateLoadsItAtItsElection() {
        commitLargeOffsets(500, true);
        int followerId = cluster.addBroker(MEMORY_BYTES / 4);
        cluster.runForMs(1_000);
        cluster.commitOffset(ORDERS_0, 7);

        cluster.moveCoordinator(followerId);

        assertThat(cluster.fetchOffsets()).isEqualTo(Map.of(ORDERS_0, 7L));
        assertThat(cluster.listGroups(followerId).groups()).hasSize(501);
    }

    @Test
    void followerLoadsItsStateAgainOnceThatFits() {
        commitLargeOffsets(500, false);
        int followerId = cluster.addBroker(MEMORY_BYTES / 4);
        cluster.runForMs(1_000);
        cluster.<CoordinatorError>runCall(
                callback -> cluster.getLeader().deleteGroup("other-0", cluster.createOrigin(), callback));
        // Twice the last snapshot in new entries starts the next one, which lacks the deleted group.
        for (int count = 0; count < 1_500; count++) {
            cluster.awaitResult(startCommit("small", 0, LARGE_METADATA));
        }

        cluster.runForMs(60_000);

        assertThat(cluster.getBroker(followerId).getMemoryBytes())
                .isPositive()
                .isEqualTo(cluster.getBroker(1).getMemoryBytes());
    }

    @Test
    void groupWithOnlyOffsetsGetsAConsumerAboveThreeQuarters() {
        cluster.commitOffset(ORDERS_0, 1);
        commitLargeOffsets(820, false);
        assertMemoryIsBetween(MEMORY_BYTES / 4 * 3, MEMORY_BYTES / 10 * 9);

        assertThat(new TestConsumer(cluster, "consumer").sendHeartbeat().assignment())
                .hasSize(2);
    }

    /** Commits one large offset to each of {@code count} groups, or as many to one group. */
    private List<CoordinatorError> commitLargeOffsets(int count, boolean usesDistinctGroups) {
        return IntStream.range(0, count)
                .mapToObj(index -> startCommit("other-" + (usesDistinctGroups ? index : 0), index, LARGE_METADATA))
                .map(commit -> cluster.awaitResult(commit).error())
                .toList();
    }

    private CompletableFuture<ItemErrors<PartitionId>> startCommit(String groupId, int index, String metadata) {
        Map<PartitionId, CommittedOffset> offsets =
                Map.of(new PartitionId(GroupCluster.ORDERS, index), new CommittedOffset(1, -1, metadata));
        return cluster.startCommit(new CommitRequest(groupId, MemberIdentity.NONE, -1, -1, new TreeMap<>(offsets)));
    }

    private void assertMemoryIsBetween(long minBytes, long maxBytes) {
        cluster.runForMs(100);
        for (int brokerId = 0; brokerId < 3; brokerId++) {
            assertThat(cluster.getBroker(brokerId).getMemoryBytes()).isBetween(minBytes, maxBytes);
        }
    }
}
