package io.runflat.groups;

import static io.runflat.groups.GroupCluster.GROUP_ID;
import static io.runflat.groups.GroupCluster.ORDERS;
import static io.runflat.groups.GroupCluster.ORDERS_0;
import static io.runflat.groups.GroupCluster.ORDERS_1;
import static io.runflat.groups.GroupCluster.SNAPSHOT_MIN_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.runflat.common.PartitionId;
import io.runflat.common.RecordBatches;
import io.runflat.coordinator.CoordinatorError;
import io.runflat.groups.model.CommitRequest;
import io.runflat.groups.model.CommittedOffset;
import io.runflat.groups.model.ItemErrors;
import io.runflat.groups.model.MemberIdentity;
import io.runflat.replication.PartitionError;
import io.runflat.storage.OffsetRange;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class SnapshotTest {
    private static final int LARGE_OFFSET_COUNT = 400;

    private final GroupCluster cluster = new GroupCluster(1);
    private final FakeLog log = cluster.log;

    @Test
    void boundsLogAndRestoresMembersAndOffsets() {
        TestMember member = new TestMember(cluster);
        TestMember.completeRebalance(member);
        member.commitOffset(ORDERS_1, 7);
        for (int offset = 1; offset <= 1_000; offset++) {
            member.commitOffset(ORDERS_0, offset);
            int retainedBytes = log.batches.stream()
                    .skip(log.startOffset)
                    .mapToInt(ByteBuf::readableBytes)
                    .sum();
            assertThat(retainedBytes).isLessThan(2 * SNAPSHOT_MIN_BYTES);
        }
        moveToNewBroker();
        assertThat(member.sendHeartbeat()).isEqualTo(CoordinatorError.NONE);
        assertThat(cluster.fetchOffsets()).isEqualTo(Map.of(ORDERS_0, 1_000L, ORDERS_1, 7L));
    }

    @Test
    void reloadsFollowerWhenLogStartPassesItsAppliedOffset() {
        cluster.commitOffset(ORDERS_1, 7);
        cluster.runForMs(10);
        log.replicas.get(1).frozen = true;
        assertThat(cluster.deleteGroup()).isEqualTo(CoordinatorError.NONE);
        commitUntilTrimmed();

        log.replicas.get(1).frozen = false;
        cluster.moveCoordinator(1);
        assertThat(cluster.fetchOffsets()).containsOnlyKeys(ORDERS_0);
    }

    @Test
    void preservesWritesThatAreConcurrentWithSnapshot() {
        startLargeSnapshot();
        var commit = cluster.startCommit(new PartitionId(ORDERS, LARGE_OFFSET_COUNT - 1), 2);
        PartitionId deleted = new PartitionId(ORDERS, LARGE_OFFSET_COUNT - 2);
        ItemErrors<PartitionId> deletion = cluster.runCall(callback -> {
            cluster.getLeader().deleteOffsets(GROUP_ID, List.of(deleted), cluster.createOrigin(), callback);
            log.resumeCommits();
        });
        assertThat(deletion.error()).isEqualTo(CoordinatorError.NONE);
        assertThat(cluster.awaitResult(commit).error()).isEqualTo(CoordinatorError.NONE);
        assertThat(log.startOffset).isZero();
        cluster.scheduler.runUntil(() -> log.startOffset > 0, 1_000);

        moveToNewBroker();
        assertThat(cluster.fetchOffsets())
                .hasSize(LARGE_OFFSET_COUNT - 1)
                .containsEntry(new PartitionId(ORDERS, LARGE_OFFSET_COUNT - 1), 2L)
                .doesNotContainKey(deleted);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3})
    void survivesLeaderChangeBetweenChunks(int committedChunkCount) {
        startLargeSnapshot();
        for (int count = 0; count < committedChunkCount; count++) {
            log.commitAll();
            cluster.runForMs(5);
        }
        assertThat(log.startOffset).isZero();
        log.electLeader(1, 0);
        log.resumeCommits();
        cluster.scheduler.runUntil(() -> log.startOffset > 0, 1_000);

        moveToNewBroker();
        assertThat(cluster.fetchOffsets()).hasSize(LARGE_OFFSET_COUNT);
    }

    @Test
    void retriesSnapshotAfterFailedChunk() {
        startLargeSnapshot();
        log.appendError = PartitionError.STORAGE_ERROR;
        log.resumeCommits();
        cluster.runForMs(100);
        assertThat(log.startOffset).isZero();
        log.appendError = PartitionError.NONE;
        cluster.scheduler.runUntil(() -> log.startOffset > 0, 2_000);

        moveToNewBroker();
        assertThat(cluster.fetchOffsets()).hasSize(LARGE_OFFSET_COUNT);
    }

    @Test
    void finishesTrimOfPreviousLeader() {
        log.trimError = PartitionError.NOT_LEADER_OR_FOLLOWER;
        startLargeSnapshot();
        log.resumeCommits();
        cluster.runForMs(100);
        int batchCount = log.batches.size();
        log.trimError = PartitionError.NONE;

        cluster.moveCoordinator(1);
        assertThat(log.startOffset).isEqualTo(1);
        assertThat(log.batches).hasSize(batchCount);
    }

    @Test
    void ignoresSnapshotWithMissingChunk() {
        log.trimError = PartitionError.NOT_LEADER_OR_FOLLOWER;
        startLargeSnapshot();
        log.resumeCommits();
        cluster.runForMs(100);
        ByteBuf repeatedCommit = log.batches.getFirst().copy();
        RecordBatches.setPosition(repeatedCommit, 0, 0, 2);
        log.batches.set(2, repeatedCommit);
        log.trimError = PartitionError.NONE;

        moveToNewBroker();
        cluster.scheduler.runUntil(() -> log.startOffset > 0, 1_000);
        assertThat(log.startOffset).as("offset of a second snapshot").isGreaterThan(1);
    }

    @Test
    void continuesWithRemainingLogWhenForcedElectionLosesSnapshot() {
        cluster.commitOffset(ORDERS_1, 7);
        commitUntilTrimmed();
        log.forceElection(1, log.startOffset);
        cluster.runForMs(10);
        assertThat(cluster.commitOffset(ORDERS_0, 9)).isEqualTo(CoordinatorError.NONE);

        moveToNewBroker();
        assertThat(cluster.fetchOffsets()).isEqualTo(Map.of(ORDERS_0, 9L));
    }

    @Test
    void followerLoadsTheEarlierSnapshotAfterItsLogStartWasLowered() {
        cluster.commitOffset(ORDERS_1, 7);
        commitUntilTrimmed();
        cluster.runForMs(100);
        long winnerStartOffset = log.startOffset;
        long winnerEndOffset = log.highWatermark;
        cluster.commitOffset(ORDERS_1, 8);
        commitUntilTrimmed();
        cluster.runForMs(100);
        assertThat(log.startOffset).isGreaterThan(winnerStartOffset);

        log.startOffset = winnerStartOffset;
        log.forceElection(1, winnerEndOffset);
        cluster.runForMs(10);
        cluster.moveCoordinator(2);

        assertThat(cluster.fetchOffsets()).isEqualTo(Map.of(ORDERS_0, 199L, ORDERS_1, 7L));
    }

    @Test
    void replacesLostRangeWithSnapshotOfLoadedState() {
        loseSecondOfThreeCommits();
        cluster.scheduler.runUntil(() -> log.startOffset > 0, 1_000);

        moveToNewBroker();

        assertThat(cluster.fetchOffsets()).isEqualTo(Map.of(ORDERS_0, 2L, ORDERS_1, 3L));
    }

    @Test
    void skipsLostRangeOnlyWhileTheOperatorAllowsIt() {
        OffsetRange lost = loseSecondOfThreeCommits();
        log.appendError = PartitionError.STORAGE_ERROR;
        int brokerId = cluster.addBroker();
        log.replicas.get(brokerId).lostRange = lost;
        cluster.moveCoordinator(brokerId);
        log.appendError = PartitionError.NONE;
        cluster.runForMs(60_000);
        assertThat(cluster.fetchFromBroker(brokerId).error()).isEqualTo(CoordinatorError.COORDINATOR_LOAD_IN_PROGRESS);

        cluster.defaultBrokerSettings = Map.of("offsets.skip.lost.ranges", "true");
        cluster.scheduler.runUntil(() -> log.startOffset >= lost.endOffset(), 2_000);
        cluster.defaultBrokerSettings = Map.of();
        moveToNewBroker();

        assertThat(cluster.fetchOffsets()).isEqualTo(Map.of(ORDERS_0, 1L, ORDERS_1, 3L));
    }

    @Test
    @ExpectedToFail(value = "lost-range-blocks-all-groups", withExceptions = AssertionError.class)
    void newGroupCommitsDespiteALostRangeOfOtherGroups() {
        OffsetRange lost = loseSecondOfThreeCommits();
        log.appendError = PartitionError.STORAGE_ERROR;
        int brokerId = cluster.addBroker();
        log.replicas.get(brokerId).lostRange = lost;
        cluster.moveCoordinator(brokerId);
        log.appendError = PartitionError.NONE;
        cluster.runForMs(60_000);

        var offsets = new TreeMap<>(Map.of(ORDERS_0, new CommittedOffset(1, -1, "")));
        var commit = cluster.startCommit(new CommitRequest("new-group", MemberIdentity.NONE, -1, -1, offsets));

        assertThat(cluster.awaitResult(commit).error()).isEqualTo(CoordinatorError.NONE);
    }

    private OffsetRange loseSecondOfThreeCommits() {
        cluster.commitOffset(ORDERS_0, 1);
        cluster.commitOffset(ORDERS_0, 2);
        cluster.commitOffset(ORDERS_1, 3);
        cluster.runForMs(10);
        OffsetRange lost = new OffsetRange(1, 2);
        for (FakeReplica replica : log.replicas) {
            replica.lostRange = lost;
            replica.notifyListeners();
        }
        return lost;
    }

    /** Returns with the first of several chunks appended and uncommitted. */
    private void startLargeSnapshot() {
        SortedMap<PartitionId, CommittedOffset> offsets = new TreeMap<>();
        for (int index = 0; index < LARGE_OFFSET_COUNT; index++) {
            offsets.put(new PartitionId(ORDERS, index), new CommittedOffset(1, -1, "m".repeat(4_096)));
        }
        cluster.awaitResult(cluster.startCommit(new CommitRequest(GROUP_ID, MemberIdentity.NONE, -1, -1, offsets)));
        log.suspendCommits();
        cluster.runForMs(10);
        assertThat(log.batches).hasSize(2);
    }

    private void commitUntilTrimmed() {
        for (int offset = 0; offset < 200; offset++) {
            cluster.commitOffset(ORDERS_0, offset);
        }
        assertThat(log.startOffset).isPositive();
    }

    private void moveToNewBroker() {
        cluster.moveCoordinator(cluster.addBroker());
    }
}
