package io.runflat.groups;

import static io.runflat.groups.GroupCluster.AUDIT_0;
import static io.runflat.groups.GroupCluster.CHECK_INTERVAL_MS;
import static io.runflat.groups.GroupCluster.GROUP_ID;
import static io.runflat.groups.GroupCluster.ORDERS_0;
import static io.runflat.groups.GroupCluster.ORDERS_1;
import static io.runflat.groups.GroupCluster.RETENTION_MS;
import static io.runflat.groups.TestMember.completeRebalance;
import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.common.PartitionId;
import io.runflat.coordinator.CoordinatorError;
import io.runflat.groups.model.CommitRequest;
import io.runflat.groups.model.CommittedOffset;
import io.runflat.groups.model.GroupListing;
import io.runflat.groups.model.GroupState;
import io.runflat.groups.model.GroupType;
import io.runflat.groups.model.ItemErrors;
import io.runflat.groups.model.MemberIdentity;
import io.runflat.testkit.ControllerClocks;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OffsetsTest {
    private final GroupCluster cluster = new GroupCluster(1);
    private final TestMember member = new TestMember(cluster);

    @Test
    void createsGroupOnCommitByNonMember() {
        assertThat(cluster.fetchOffsets()).isEmpty();
        assertThat(cluster.commitOffset(ORDERS_0, 5)).isEqualTo(CoordinatorError.NONE);
        assertThat(cluster.fetchOffsets()).isEqualTo(Map.of(ORDERS_0, 5L));
        assertThat(listGroups(0))
                .containsExactly(new GroupListing.Entry(GROUP_ID, "", GroupState.EMPTY, GroupType.CLASSIC));
        assertThat(listGroups(1)).isEmpty();
    }

    @Test
    void rejectsNonMemberWhileGroupHasMembers() {
        completeRebalance(member);
        assertThat(cluster.commitOffset(ORDERS_0, 5)).isEqualTo(CoordinatorError.UNKNOWN_MEMBER_ID);
        member.leaveGroup();
        assertThat(cluster.commitOffset(ORDERS_0, 6)).isEqualTo(CoordinatorError.NONE);
        assertThat(member.commitOffset(ORDERS_0, 7)).isEqualTo(CoordinatorError.UNKNOWN_MEMBER_ID);
        assertThat(cluster.fetchOffsets()).isEqualTo(Map.of(ORDERS_0, 6L));
    }

    @Test
    void checksGenerationAndRebalancePhase() {
        member.generation = 1;
        assertThat(member.commitOffset(ORDERS_0, 1)).isEqualTo(CoordinatorError.ILLEGAL_GENERATION);
        completeRebalance(member);
        var join = new TestMember(cluster).startJoin();
        assertThat(member.commitOffset(ORDERS_0, 2)).isEqualTo(CoordinatorError.NONE);

        member.joinGroup();
        cluster.awaitResult(join);
        assertThat(member.commitOffset(ORDERS_0, 3)).isEqualTo(CoordinatorError.REBALANCE_IN_PROGRESS);
        member.syncGroup();
        member.generation--;
        assertThat(member.commitOffset(ORDERS_0, 4)).isEqualTo(CoordinatorError.ILLEGAL_GENERATION);
        assertThat(cluster.fetchOffsets()).isEqualTo(Map.of(ORDERS_0, 2L));
    }

    @Test
    void renewsSessionOnCommit() {
        completeRebalance(member);
        for (int count = 0; count < 3; count++) {
            cluster.runForMs(TestMember.SESSION_TIMEOUT_MS - 1_000);
            assertThat(member.commitOffset(ORDERS_0, count)).isEqualTo(CoordinatorError.NONE);
        }
    }

    @Test
    void rejectsOnlyPartitionWithOversizedMetadata() {
        CommittedOffset largest = new CommittedOffset(1, 7, "é".repeat(2_048));
        CommittedOffset oversized = new CommittedOffset(1, 7, "é".repeat(2_049));
        ItemErrors<PartitionId> errors = commitOffsets(-1, Map.of(ORDERS_0, largest, ORDERS_1, oversized));
        assertThat(errors)
                .isEqualTo(new ItemErrors<>(
                        CoordinatorError.NONE, Map.of(ORDERS_1, CoordinatorError.OFFSET_METADATA_TOO_LARGE)));
        assertThat(cluster.fetchFromBroker(0).offsets()).isEqualTo(Map.of(ORDERS_0, largest));
    }

    @Test
    void deletesOnlyEmptyGroup() {
        assertThat(cluster.deleteGroup()).isEqualTo(CoordinatorError.GROUP_ID_NOT_FOUND);
        completeRebalance(member);
        member.commitOffset(ORDERS_0, 5);
        assertThat(cluster.deleteGroup()).isEqualTo(CoordinatorError.NON_EMPTY_GROUP);
        member.leaveGroup();
        assertThat(cluster.deleteGroup()).isEqualTo(CoordinatorError.NONE);
        assertThat(cluster.fetchOffsets()).isEmpty();
        assertThat(listGroups(0)).isEmpty();
    }

    @Test
    void deletesOnlyOffsetsOfUnsubscribedTopics() {
        assertThat(deleteOffsets().error()).isEqualTo(CoordinatorError.GROUP_ID_NOT_FOUND);
        completeRebalance(member);
        member.commitOffset(ORDERS_0, 5);
        member.commitOffset(AUDIT_0, 6);
        assertThat(deleteOffsets().rejectedItems())
                .isEqualTo(Map.of(ORDERS_0, CoordinatorError.GROUP_SUBSCRIBED_TO_TOPIC));
        assertThat(cluster.fetchOffsets()).isEqualTo(Map.of(ORDERS_0, 5L));
    }

    @Test
    void protectsAllOffsetsIfSubscriptionIsMalformed() {
        member.metadata = new byte[] {0, 0, 0, 0, 0, 9, -1, -1};
        completeRebalance(member);
        assertThat(deleteOffsets().rejectedItems()).containsOnlyKeys(ORDERS_0, AUDIT_0);
    }

    @Test
    void rejectsOffsetDeletionForActiveGroupOfOtherProtocolType() {
        member.protocolType = "connect";
        completeRebalance(member);
        assertThat(deleteOffsets().error()).isEqualTo(CoordinatorError.NON_EMPTY_GROUP);
    }

    @Test
    void expiresOffsetsOfNonMembersByCommitTime() {
        cluster.commitOffset(ORDERS_0, 5);
        cluster.runForMs(RETENTION_MS / 2);
        cluster.commitOffset(ORDERS_1, 6);
        cluster.runForMs(RETENTION_MS / 2 + 2 * CHECK_INTERVAL_MS);
        assertThat(cluster.fetchOffsets()).containsOnlyKeys(ORDERS_1);
        cluster.runForMs(RETENTION_MS / 2);
        assertThat(listGroups(0)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void forwardClockJumpExpiresNoOffsetEarly(int coordinatorId) {
        cluster.commitOffset(ORDERS_0, 5);
        cluster.processes.get(coordinatorId).shiftWallClock(1_000 * RETENTION_MS);
        cluster.moveCoordinator(coordinatorId);
        cluster.runForMs(RETENTION_MS - CHECK_INTERVAL_MS);
        assertThat(cluster.fetchOffsets()).containsOnlyKeys(ORDERS_0);
        cluster.runForMs(3 * CHECK_INTERVAL_MS);
        assertThat(cluster.fetchOffsets()).isEmpty();
    }

    @Test
    void forwardStepBeforeTheStartOfTheCoordinatorExpiresNoOffsetEarly() {
        cluster.commitOffset(ORDERS_0, 5);
        int brokerId = cluster.addBroker(GroupCluster.MEMORY_BYTES);
        cluster.processes.forEach(process -> process.shiftWallClock(1_000 * RETENTION_MS));
        cluster.moveCoordinator(brokerId);
        cluster.runForMs(RETENTION_MS - CHECK_INTERVAL_MS);
        assertThat(cluster.fetchOffsets()).containsOnlyKeys(ORDERS_0);
        cluster.runForMs(3 * CHECK_INTERVAL_MS);
        assertThat(cluster.fetchOffsets()).isEmpty();
    }

    /** Each later coordinator continues from the replaced time. */
    @ParameterizedTest
    @ValueSource(longs = {-1_000 * RETENTION_MS, 0, 1_000 * RETENTION_MS})
    void wallClockCommitTimeRestartsTheRetentionOnce(long errorMs) {
        ControllerClocks controllerClocks = new ControllerClocks();
        controllerClocks.setReachable(false);
        int brokerId = cluster.addBroker(GroupCluster.MEMORY_BYTES, controllerClocks);
        cluster.processes.get(brokerId).shiftWallClock(errorMs);
        cluster.moveCoordinator(brokerId);
        cluster.commitOffset(ORDERS_0, 5);
        cluster.runForMs(2 * RETENTION_MS);

        controllerClocks.setReachable(true);
        cluster.runForMs(RETENTION_MS / 2);
        cluster.moveCoordinator(0);
        cluster.runForMs(RETENTION_MS / 2 - CHECK_INTERVAL_MS);
        assertThat(cluster.fetchOffsets()).containsOnlyKeys(ORDERS_0);
        cluster.runForMs(4 * CHECK_INTERVAL_MS);
        assertThat(cluster.fetchOffsets()).isEmpty();
    }

    /** The group has given up the topic on the previous timeline. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void newTimelineRestartsTheRetentionOfAnUnsubscribedOffset(boolean groupBecomesEmpty) {
        ControllerClocks controllerClocks = new ControllerClocks();
        cluster.moveCoordinator(cluster.addBroker(GroupCluster.MEMORY_BYTES, controllerClocks));
        TestMember auditMember = new TestMember(cluster);
        auditMember.metadata = TestMember.encodeSubscription("audit");
        completeRebalance(member, auditMember);
        auditMember.commitOffset(AUDIT_0, 6);
        auditMember.leaveGroup();
        if (groupBecomesEmpty) {
            member.leaveGroup();
        } else {
            completeRebalance(member);
        }
        LongConsumer runForMs = groupBecomesEmpty ? cluster::runForMs : member::sendHeartbeatsForMs;
        runForMs.accept(RETENTION_MS / 2);

        controllerClocks.startTimeline();
        runForMs.accept(RETENTION_MS - CHECK_INTERVAL_MS);
        assertThat(cluster.fetchOffsets()).containsOnlyKeys(AUDIT_0);
        runForMs.accept(4 * CHECK_INTERVAL_MS);
        assertThat(cluster.fetchOffsets()).isEmpty();
    }

    @Test
    void commitUnderAClockThatIsBehindStaysForTheRetentionTime() {
        cluster.processes.get(0).shiftWallClock(-1_000 * RETENTION_MS);
        cluster.commitOffset(ORDERS_0, 5);
        cluster.moveCoordinator(1);
        cluster.runForMs(RETENTION_MS - CHECK_INTERVAL_MS);
        assertThat(cluster.fetchOffsets()).containsOnlyKeys(ORDERS_0);
        cluster.runForMs(3 * CHECK_INTERVAL_MS);
        assertThat(cluster.fetchOffsets()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void retainsAnOldOffsetForTheRetentionTimeAfterItsLastSubscriberLeaves(boolean groupBecomesEmpty) {
        TestMember auditMember = new TestMember(cluster);
        auditMember.metadata = TestMember.encodeSubscription("audit");
        completeRebalance(member, auditMember);
        auditMember.commitOffset(AUDIT_0, 6);
        for (long elapsedMs = 0; elapsedMs < 2 * RETENTION_MS; elapsedMs += 1_000) {
            auditMember.sendHeartbeat();
            member.sendHeartbeatsForMs(1_000);
        }

        auditMember.leaveGroup();
        if (groupBecomesEmpty) {
            member.leaveGroup();
            member.memberId = "";
        }
        completeRebalance(member);
        cluster.moveCoordinator(1);
        member.sendHeartbeatsForMs(RETENTION_MS - 2 * CHECK_INTERVAL_MS);
        assertThat(cluster.fetchOffsets()).containsOnlyKeys(AUDIT_0);

        // A rebalance that gives up no topic does not start the retention again.
        completeRebalance(member);
        member.sendHeartbeatsForMs(4 * CHECK_INTERVAL_MS);
        assertThat(cluster.fetchOffsets()).isEmpty();
    }

    @Test
    void retainsSubscribedOffsetsUntilGroupHasBeenEmptyForRetentionTime() {
        completeRebalance(member);
        member.commitOffset(ORDERS_0, 5);
        member.commitOffset(AUDIT_0, 6);
        member.sendHeartbeatsForMs(2 * RETENTION_MS);
        assertThat(cluster.fetchOffsets()).containsOnlyKeys(ORDERS_0);

        member.leaveGroup();
        cluster.runForMs(RETENTION_MS - 1_000);
        cluster.moveCoordinator(1);
        assertThat(cluster.fetchOffsets()).containsOnlyKeys(ORDERS_0);
        cluster.runForMs(CHECK_INTERVAL_MS + 1_000);
        assertThat(listGroups(1)).isEmpty();
    }

    @Test
    void appliesRetentionTimeOfRequest() {
        commitOffsets(1_000, Map.of(ORDERS_0, new CommittedOffset(1, -1, "")));
        cluster.runForMs(CHECK_INTERVAL_MS + 100);
        assertThat(cluster.fetchOffsets()).isEmpty();
    }

    @Test
    void retainsOffsetWhoseCommitIsInFlightDuringExpiration() {
        cluster.commitOffset(ORDERS_0, 5);
        cluster.log.suspendCommits();
        cluster.runForMs(RETENTION_MS - 1_000);
        var commit = cluster.startCommit(ORDERS_0, 6);
        cluster.runForMs(2 * CHECK_INTERVAL_MS);
        assertThat(cluster.log.batches).as("two commits and an expiration").hasSizeGreaterThan(2);

        cluster.log.resumeCommits();
        assertThat(cluster.awaitResult(commit).error()).isEqualTo(CoordinatorError.NONE);
        assertThat(cluster.fetchOffsets()).isEqualTo(Map.of(ORDERS_0, 6L));
    }

    @Test
    void removesOffsetsOfDeletedTopic() {
        completeRebalance(member);
        member.commitOffset(ORDERS_0, 5);
        cluster.recreateTopic("orders");
        member.sendHeartbeatsForMs(CHECK_INTERVAL_MS + 1_000);
        assertThat(cluster.fetchOffsets()).isEmpty();
    }

    private ItemErrors<PartitionId> commitOffsets(long retentionMs, Map<PartitionId, CommittedOffset> offsets) {
        return cluster.awaitResult(cluster.startCommit(
                new CommitRequest(GROUP_ID, MemberIdentity.NONE, -1, retentionMs, new TreeMap<>(offsets))));
    }

    private ItemErrors<PartitionId> deleteOffsets() {
        return cluster.runCall(callback -> cluster.getLeader()
                .deleteOffsets(GROUP_ID, List.of(ORDERS_0, AUDIT_0), cluster.createOrigin(), callback));
    }

    private List<GroupListing.Entry> listGroups(int brokerId) {
        GroupListing listing = cluster.listGroups(brokerId);
        assertThat(listing.error()).isEqualTo(CoordinatorError.NONE);
        return listing.groups();
    }
}
