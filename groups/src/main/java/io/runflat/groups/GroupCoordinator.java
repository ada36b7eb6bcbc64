package io.runflat.groups;

import io.runflat.common.ClusterClock;
import io.runflat.common.CodeProbes;
import io.runflat.common.EventLoop;
import io.runflat.groups.log.GroupLogReplayer;
import io.runflat.groups.log.GroupLogReplayer.Progress;
import io.runflat.groups.log.LogEntry.StoredOffset;
import io.runflat.groups.log.LogTrimmer;
import io.runflat.groups.log.LogWriter;
import io.runflat.groups.log.ReadQueue;
import io.runflat.groups.log.StoredGroup;
import io.runflat.groups.model.GroupConfig;
import io.runflat.groups.model.GroupError;
import io.runflat.groups.model.GroupMemory;
import io.runflat.groups.model.GroupOffsets;
import io.runflat.groups.model.GroupPosition;
import io.runflat.metadata.BrokerSetting;
import io.runflat.replication.Partition;
import io.runflat.replication.PartitionError;
import io.runflat.replication.Shard;
import io.runflat.storage.OffsetRange;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Follows one local replica of the offsets topic, and serves its groups while that replica leads. Owned by the shard's
 * event loop.
 *
 * <p>A request is served only if the leader's epoch marker is committed and every entry below the high watermark is
 * applied, so it sees every write that any coordinator has acknowledged up to this epoch. An offset fetch needs no
 * marker if the whole log is committed, because an elected leader has every acknowledged entry.
 */
final class GroupCoordinator {
    private static final Logger LOG = LoggerFactory.getLogger(GroupCoordinator.class);
    private static final long READ_RETRY_DELAY_MS = 1_000;

    private final GroupConfig config;
    private final GroupMemory memory;
    private final Shard shard;
    private final BooleanSupplier hasLease;
    private final EventLoop loop;
    private final Partition partition;
    private final RandomGenerator random;
    private final GroupLogReplayer replayer;
    private final LogWriter writer;
    private final ReadQueue reads;
    private final ConfirmedResponses replies;
    private final LateCommitFilter lateCommits;
    private final ClusterClock clock;
    private final GroupMemory.Reservation storeMemory;
    private @Nullable Leadership leadership;

    private boolean refreshScheduled;
    private int lossReportedEpoch = -1;
    private int replayedForcedElectionEpoch = -1;

    GroupCoordinator(
            GroupConfig config,
            GroupMemory memory,
            Shard shard,
            BooleanSupplier hasLease,
            Partition partition,
            ClusterClock clock,
            RandomGenerator random) {
        this.config = config;
        this.memory = memory;
        this.shard = shard;
        this.hasLease = hasLease;
        this.loop = shard.getLoop();
        this.partition = partition;
        this.random = random;
        this.clock = clock;
        this.storeMemory = memory.reserveBytes(0);
        this.replayer = new GroupLogReplayer(partition);
        this.writer = new LogWriter(partition, loop, config.commitTimeoutMs());
        this.reads = new ReadQueue(partition, loop, writer, config.commitTimeoutMs());
        this.lateCommits = new LateCommitFilter(loop, replayer, this::checkCoordinator, config.commitTimeoutMs());
        replayer.setOffsetChangeListener(lateCommits::recordReplay);
        writer.setChangeListener(lateCommits::recordAppend);
        // With a queue of their own, heartbeats do not wait behind a read that waits for a write.
        this.replies = new ConfirmedResponses(
                partition, loop, new ReadQueue(partition, loop, writer, config.commitTimeoutMs()));
    }

    /** {@code onClosed} runs once the replica is deleted or its directory has failed. */
    void start(Runnable onClosed) {
        partition.addListener(() -> {
            refreshState();
            if (partition.isClosed()) {
                storeMemory.releaseBytes();
                onClosed.run();
            }
        });
        scheduleRefresh(0);
    }

    /** Runs {@code request} inline if this replica coordinates. See {@link ConfirmedResponses} for its response. */
    <T> void respondToRequest(
            long arrivalNanos,
            BiConsumer<Leadership, Consumer<T>> request,
            Function<GroupError, T> createFailure,
            Consumer<T> callback) {
        serveRequest(
                leader -> replies.runRequest(
                        arrivalNanos, reply -> request.accept(leader, reply), createFailure, callback),
                error -> callback.accept(createFailure.apply(error)));
    }

    /** Like {@link #respondToRequest}, once {@link LateCommitFilter} has admitted {@code write}. */
    <T> void respondToWrite(
            LateCommitFilter.Write write,
            BiConsumer<Leadership, Consumer<T>> request,
            Function<GroupError, T> createFailure,
            Consumer<T> callback) {
        lateCommits.submitWrite(
                write,
                () -> respondToRequest(loop.getClock().getMonotonicNanos(), request, createFailure, callback),
                error -> callback.accept(createFailure.apply(error)));
    }

    private GroupError checkCoordinator() {
        return refreshState() && leadership != null ? GroupError.NONE : getRejectionError();
    }

    /**
     * Runs exactly one of the two arguments, inline. A heartbeat succeeds during loading, so that needs evidence too.
     */
    private void serveRequest(Consumer<Leadership> request, Consumer<GroupError> onRejected) {
        boolean caughtUp = refreshState();
        if (leadership != null && caughtUp) {
            request.accept(leadership);
        } else {
            onRejected.accept(getRejectionError());
        }
    }

    /** Like {@link #serveRequest}, for a request that only reads the store. */
    private void serveRead(Runnable read, Consumer<GroupError> onRejected) {
        if (refreshState()
                && (leadership != null
                        || (isLeader() && partition.getHighWatermark() == partition.getLogEndOffset()))) {
            read.run();
        } else {
            onRejected.accept(getRejectionError());
        }
    }

    private GroupError getRejectionError() {
        if (isLeader()) {
            return partition.isLeadershipConfirmed()
                    ? GroupError.COORDINATOR_LOAD_IN_PROGRESS
                    : GroupError.COORDINATOR_NOT_AVAILABLE;
        }
        return !partition.isClosed() && partition.isLeadershipExpected() && hasLease.getAsBoolean()
                ? GroupError.COORDINATOR_LOAD_IN_PROGRESS
                : GroupError.NOT_COORDINATOR;
    }

    void fetchOffsets(String groupId, Consumer<GroupOffsets> callback) {
        Consumer<GroupError> onFailed = error -> callback.accept(GroupOffsets.createFailure(error));
        serveRead(
                () -> reads.addRead(error -> {
                    if (error == GroupError.NONE) {
                        serveRead(() -> callback.accept(replayer.getStore().getOffsets(groupId)), onFailed);
                    } else {
                        onFailed.accept(error);
                    }
                }),
                onFailed);
    }

    /** Appends committed offsets to {@code positions}, up to the size {@code maxCount}, if this replica coordinates. */
    void collectPositions(List<GroupPosition> positions, int maxCount) {
        if (leadership == null) {
            return;
        }
        for (StoredGroup group : replayer.getStore().getGroups()) {
            for (StoredOffset offset : group.getOffsets()) {
                if (positions.size() >= maxCount) {
                    return;
                }
                long position = Boolean.TRUE.equals(offset.value().isFromPredecessor())
                        ? 0
                        : offset.value().offset();
                positions.add(new GroupPosition(group.getId(), offset.partitionId(), position));
            }
        }
    }

    private boolean isLeader() {
        return !partition.isClosed() && partition.checkLeader(Partition.ANY_EPOCH) == PartitionError.NONE;
    }

    /** Follows the replica's role and log. Returns whether every committed entry is applied. */
    private boolean refreshState() {
        boolean eligible = isLeader() && partition.isEpochMarkerCommitted();
        if (leadership != null
                && (!eligible || leadership.leaderEpoch() != partition.getInfo().leaderEpoch())) {
            LOG.debug(
                    "Stopped coordinating offsets topic partition {}",
                    partition.getId().index());
            leadership.close();
            leadership = null;
        }
        if (partition.isClosed() || !replayLog(eligible)) {
            return false;
        }
        if (eligible) {
            if (leadership == null) {
                leadership = startLeadership();
            }
            leadership.trimmer().trimIfDue();
        }
        return true;
    }

    private boolean replayLog(boolean leading) {
        int forcedElectionEpoch = partition.getInfo().forcedElectionEpoch();
        if (isLeader() && forcedElectionEpoch != replayedForcedElectionEpoch) {
            // A forced election may have removed entries that this replica applied earlier.
            replayedForcedElectionEpoch = forcedElectionEpoch;
            replayer.restartReplay();
        }
        Progress progress = replayer.replayStep();
        storeMemory.setBytes(replayer.getStore().getHeapBytes());
        switch (progress) {
            case CAUGHT_UP, READ_PENDING -> {}
            case MORE_AVAILABLE -> scheduleRefresh(0);
            case FAILED -> scheduleRefresh(READ_RETRY_DELAY_MS);
            case RANGE_LOST -> handleLostRange(leading);
            case SNAPSHOT_MISSING -> {
                if (leading) {
                    recoverFromLostSnapshot();
                }
            }
        }
        return progress == Progress.CAUGHT_UP;
    }

    /** A follower waits until its leader has replaced the range with a snapshot. */
    private void handleLostRange(boolean leading) {
        if (leading && shard.getImage().overrides().skipsLostOffsetsRanges()) {
            OffsetRange range = replayer.skipLostRange();
            LOG.warn(
                    "Skipped the lost {} of offsets topic partition {}; its groups may have outdated or no offsets",
                    range,
                    partition.getId().index());
            scheduleRefresh(0);
            return;
        }
        if (leading && lossReportedEpoch != partition.getInfo().leaderEpoch()) {
            lossReportedEpoch = partition.getInfo().leaderEpoch();
            LOG.error(
                    "Offsets topic partition {} has a lost range, so its groups have no coordinator. Restore the segment, or set {}=true to continue without the commits in that range",
                    partition.getId().index(),
                    BrokerSetting.OFFSETS_SKIP_LOST_RANGES.getName());
        }
        scheduleRefresh(READ_RETRY_DELAY_MS);
    }

    private void recoverFromLostSnapshot() {
        CodeProbes.recordHit("groups.snapshot_lost");
        LOG.error(
                "Offsets topic partition {} has no complete snapshot after a forced election or a lost range; offsets committed below log start offset {} are lost",
                partition.getId().index(),
                partition.getLogStartOffset());
        replayer.restartWithoutSnapshot();
        scheduleRefresh(0);
    }

    private Leadership startLeadership() {
        int leaderEpoch = partition.getInfo().leaderEpoch();
        LOG.debug(
                "Coordinating offsets topic partition {} in leader epoch {}",
                partition.getId().index(),
                leaderEpoch);
        LiveGroups groups = new LiveGroups(config, memory, loop, clock, random, replayer, writer);
        return new Leadership(
                leaderEpoch,
                groups,
                new OffsetManager(config, memory, shard, clock, replayer, writer, groups),
                new LogTrimmer(partition, loop, config, replayer, writer, this::refreshState),
                loop.schedulePeriodic(
                        config.retentionCheckIntervalMs(),
                        () -> serveRequest(leader -> leader.offsets().expireOffsets(), _ -> {})));
    }

    private void scheduleRefresh(long delayMs) {
        if (!refreshScheduled) {
            refreshScheduled = true;
            loop.scheduleMs(delayMs, () -> {
                refreshScheduled = false;
                refreshState();
            });
        }
    }
}
