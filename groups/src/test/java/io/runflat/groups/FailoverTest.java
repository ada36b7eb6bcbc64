package io.runflat.groups;

import static io.runflat.groups.GroupCluster.ORDERS_0;
import static io.runflat.groups.GroupCluster.ORDERS_1;
import static io.runflat.groups.TestMember.SESSION_TIMEOUT_MS;
import static io.runflat.groups.TestMember.completeRebalance;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.runflat.common.RecordBatches;
import io.runflat.coordinator.CoordinatorError;
import io.runflat.groups.model.GroupListing;
import io.runflat.groups.model.GroupOffsets;
import io.runflat.groups.model.GroupState;
import io.runflat.replication.PartitionError;
import io.runflat.storage.ReadStatus;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class FailoverTest {
    private final GroupCluster cluster = new GroupCluster(1);
    private final FakeLog log = cluster.log;
    private final TestMember first = new TestMember(cluster);
    private final TestMember second = new TestMember(cluster);

    @Test
    void movesCoordinatorWithoutReadOrRebalance() {
        completeRebalance(first, second);
        first.commitOffset(ORDERS_0, 5);
        cluster.runForMs(SESSION_TIMEOUT_MS - 1_000);
        int readCount = log.replicas.get(1).readCount;

        cluster.moveCoordinator(1);
        assertThat(cluster.describeGroup().state()).isEqualTo(GroupState.STABLE);
        assertThat(log.replicas.get(1).readCount).isEqualTo(readCount);
        cluster.runForMs(SESSION_TIMEOUT_MS - 1_000);
        assertThat(first.sendHeartbeat()).isEqualTo(CoordinatorError.NONE);
        assertThat(second.joinGroup().generation()).isEqualTo(1);
        assertThat(second.syncGroup().assignment()).asString(UTF_8).isEqualTo(second.memberId);
        assertThat(cluster.fetchOffsets()).isEqualTo(Map.of(ORDERS_0, 5L));
        assertThat(cluster.fetchFromBroker(0).error()).isEqualTo(CoordinatorError.NOT_COORDINATOR);
    }

    @Test
    void expiresRestoredMembers() {
        completeRebalance(first);
        cluster.moveCoordinator(1);
        cluster.runForMs(SESSION_TIMEOUT_MS + 10);
        assertThat(cluster.describeGroup().state()).isEqualTo(GroupState.EMPTY);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void failsWaitingJoinInNewLeaderEpoch(int newLeader) {
        completeRebalance(first, second);
        var join = first.startJoin();
        cluster.runForMs(10);
        cluster.moveCoordinator(newLeader);
        assertThat(join.getNow(null).error()).isEqualTo(CoordinatorError.NOT_COORDINATOR);
    }

    @Test
    void rejectsRequestsOnClosedReplica() {
        var join = first.startJoin();
        cluster.runForMs(10);
        log.replicas.getFirst().close();
        assertThat(cluster.awaitResult(join).error()).isEqualTo(CoordinatorError.NOT_COORDINATOR);
        assertThat(cluster.commitOffset(ORDERS_0, 1)).isEqualTo(CoordinatorError.NOT_COORDINATOR);
    }

    @Test
    void servesNothingBeforeMarkerIsCommitted() {
        electLeaderThatMissedTheCommitOf(5);
        assertThat(cluster.fetchFromBroker(1).error()).isEqualTo(CoordinatorError.COORDINATOR_LOAD_IN_PROGRESS);
        GroupListing listing = cluster.listGroups(1);
        assertThat(listing.error()).isEqualTo(CoordinatorError.COORDINATOR_LOAD_IN_PROGRESS);
        log.commitAll();
        log.resumeCommits();
        assertThat(cluster.fetchOffsets()).isEqualTo(Map.of(ORDERS_0, 5L));
    }

    @ParameterizedTest
    @EnumSource(names = {"PENDING", "FAILED"})
    void servesNothingBeforeLogIsApplied(ReadStatus status) {
        log.replicas.get(1).readStatus = status;
        cluster.commitOffset(ORDERS_0, 5);
        cluster.moveCoordinator(1);
        assertThat(cluster.fetchFromBroker(1).error()).isEqualTo(CoordinatorError.COORDINATOR_LOAD_IN_PROGRESS);
        log.replicas.get(1).readStatus = ReadStatus.OK;
        assertThat(cluster.fetchOffsets()).isEqualTo(Map.of(ORDERS_0, 5L));
    }

    @Test
    void stopsAtUndecodableEntry() {
        cluster.commitOffset(ORDERS_0, 5);
        cluster.commitOffset(ORDERS_0, 6);
        int formatVersionIndex = RecordBatches.HEADER_SIZE + 5;
        log.batches.getLast().setByte(formatVersionIndex, 2);
        int brokerId = cluster.addBroker();
        cluster.moveCoordinator(brokerId);
        assertThat(cluster.fetchFromBroker(brokerId).error()).isEqualTo(CoordinatorError.COORDINATOR_LOAD_IN_PROGRESS);
    }

    @Test
    void rejectsFetchOnReplacedLeader() {
        cluster.commitOffset(ORDERS_0, 5);
        log.replicas.getFirst().frozen = true;
        cluster.moveCoordinator(1);
        cluster.commitOffset(ORDERS_0, 6);
        assertThat(cluster.fetchFromBroker(0).error()).isEqualTo(CoordinatorError.COORDINATOR_NOT_AVAILABLE);
    }

    @Test
    void fetchesOffsetsWhileThePartitionRejectsWrites() {
        cluster.commitOffset(ORDERS_0, 5);
        log.appendError = PartitionError.NOT_ENOUGH_REPLICAS;

        assertThat(cluster.commitOffset(ORDERS_0, 6)).isEqualTo(CoordinatorError.COORDINATOR_NOT_AVAILABLE);
        assertThat(cluster.fetchOffsets()).isEqualTo(Map.of(ORDERS_0, 5L));
    }

    /** A client may send the fetch right behind an asynchronous commit. */
    @Test
    void fetchWaitsForAnEarlierCommit() {
        log.suspendCommits();
        var _ = cluster.startCommit(ORDERS_0, 5);
        var fetch = new CompletableFuture<GroupOffsets>();
        cluster.getLeader().fetchOffsets(GroupCluster.GROUP_ID, fetch::complete);
        cluster.runForMs(100);
        assertThat(fetch).isNotDone();

        log.commitAll();
        assertThat(cluster.awaitResult(fetch).offsets()).containsOnlyKeys(ORDERS_0);
    }

    @Test
    void appliesCommitThatSucceedsAfterItsTimeout() {
        log.suspendCommits();
        var commit = cluster.startCommit(ORDERS_0, 5);
        cluster.runForMs(100);
        assertThat(commit).isNotDone();
        log.completeAppends(PartitionError.REQUEST_TIMED_OUT);
        assertThat(cluster.awaitResult(commit).error()).isEqualTo(CoordinatorError.COORDINATOR_NOT_AVAILABLE);

        log.commitAll();
        assertThat(cluster.fetchOffsets()).isEqualTo(Map.of(ORDERS_0, 5L));
    }

    @Test
    void discardsTruncatedCommit() {
        cluster.commitOffset(ORDERS_0, 5);
        log.suspendCommits();
        var commit = cluster.startCommit(ORDERS_0, 6);
        cluster.runForMs(10);
        log.resumeCommits();
        cluster.moveCoordinator(1);
        assertThat(cluster.awaitResult(commit).error()).isEqualTo(CoordinatorError.NOT_COORDINATOR);
        cluster.moveCoordinator(0);
        assertThat(cluster.fetchOffsets()).isEqualTo(Map.of(ORDERS_0, 5L));
    }

    @Test
    void ignoresChangeThatIsAppendedInLaterEpoch() {
        cluster.commitOffset(ORDERS_0, 5);
        ByteBuf delayed = log.batches.getLast().copy();
        cluster.moveCoordinator(1);
        cluster.commitOffset(ORDERS_0, 6);
        cluster.moveCoordinator(0);
        log.appendBatch(delayed, (_, _, _) -> {});
        assertThat(cluster.fetchOffsets()).isEqualTo(Map.of(ORDERS_0, 6L));
    }

    @Test
    void retriesWriteOfEmptyGroup() {
        completeRebalance(first);
        log.appendError = PartitionError.NOT_ENOUGH_REPLICAS;
        first.leaveGroup();
        cluster.runForMs(100);
        log.appendError = PartitionError.NONE;
        cluster.runForMs(2_000);
        cluster.moveCoordinator(1);
        assertThat(cluster.describeGroup().state()).isEqualTo(GroupState.EMPTY);
    }

    @Test
    void discardsAppliedEntriesThatForcedElectionRemoved() {
        cluster.commitOffset(ORDERS_0, 5);
        cluster.commitOffset(ORDERS_0, 6);
        cluster.runForMs(10);
        log.replicas.get(2).frozen = true;
        log.forceElection(1, 1);
        cluster.runForMs(10);
        cluster.commitOffset(ORDERS_1, 7);

        log.replicas.get(2).frozen = false;
        cluster.moveCoordinator(2);
        assertThat(cluster.fetchOffsets()).isEqualTo(Map.of(ORDERS_0, 5L, ORDERS_1, 7L));
    }

    /** The new leader has applied its whole log, but cannot commit its marker. */
    @Test
    void fetchesOffsetsAfterAnElectionWhileThePartitionRejectsWrites() {
        cluster.commitOffset(ORDERS_0, 5);
        cluster.runForMs(10);
        log.appendError = PartitionError.NOT_ENOUGH_REPLICAS;
        cluster.suspendCoordinator(1);
        cluster.runForMs(10_000);

        assertThat(cluster.fetchOffsets()).isEqualTo(Map.of(ORDERS_0, 5L));
    }

    @Test
    void replacedLeaderWithoutACommittedMarkerRejectsAFetch() {
        cluster.commitOffset(ORDERS_0, 5);
        cluster.suspendCoordinator(1);
        log.replicas.get(1).frozen = true;
        log.resumeCommits();
        cluster.moveCoordinator(2);
        cluster.commitOffset(ORDERS_0, 6);

        assertThat(cluster.fetchFromBroker(1).error()).isEqualTo(CoordinatorError.COORDINATOR_NOT_AVAILABLE);
    }

    @Test
    @ExpectedToFail(value = "no-offset-fetch-with-an-uncommitted-log-end", withExceptions = AssertionError.class)
    void fetchesOffsetsAboveTheKnownHighWatermarkWhileThePartitionRejectsWrites() {
        electLeaderThatMissedTheCommitOf(5);
        cluster.runForMs(10_000);

        assertThat(cluster.fetchOffsets()).isEqualTo(Map.of(ORDERS_0, 5L));
    }

    /** Broker 1 has the acknowledged entry above its high watermark, and its marker does not commit. */
    private void electLeaderThatMissedTheCommitOf(long offset) {
        log.replicas.get(1).frozen = true;
        cluster.commitOffset(ORDERS_0, offset);
        log.replicas.get(1).frozen = false;
        log.highWatermark--;
        log.suspendCommits();
        log.electLeader(1, 1);
    }
}
