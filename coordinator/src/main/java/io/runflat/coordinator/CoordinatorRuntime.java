package io.runflat.coordinator;

import io.runflat.common.CodeProbes;
import io.runflat.common.EventLoop;
import io.runflat.common.ScheduledTask;
import io.runflat.coordinator.LogReplayer.Progress;
import io.runflat.metadata.BrokerSetting;
import io.runflat.replication.Partition;
import io.runflat.replication.PartitionError;
import io.runflat.replication.Shard;
import io.runflat.storage.OffsetRange;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Follows one local replica of the offsets topic, and serves requests while that replica leads. Owned by the shard's
 * event loop.
 *
 * <p>A request is served only if the leader's epoch marker is committed and every entry below the high watermark is
 * applied, so it sees every write that any coordinator has acknowledged up to this epoch. A read of the store needs no
 * marker if the whole log is committed, because an elected leader has every acknowledged entry.
 *
 * @param <C> a change of the store
 * @param <S> the store, which every replica has
 * @param <L> the leader's other state
 */
public final class CoordinatorRuntime<C, S extends StateMachine<C>, L extends Leadership> {
    /** The part of a coordinator that knows its state. */
    public interface Service<S, L> {
        S createStore();

        /** Runs once per leader epoch, when the store is complete. */
        L startLeadership();

        /**
         * {@code isComplete} is false while entries remain, so that the store may be smaller than it was or will be.
         */
        void onStoreResized(S store, boolean isComplete);

        /** Returns whether a follower must discard its store, which it then loads at its election. */
        boolean isMemoryExceeded();

        /** The replica is deleted, or its directory has failed. */
        void onClosed();
    }

    private record Term<C, L>(int leaderEpoch, L leadership, LogTrimmer<C> trimmer) {}

    private record LoadWaiter(long deadlineMs, Runnable task) {}

    private static final Logger LOG = LoggerFactory.getLogger(CoordinatorRuntime.class);
    private static final long READ_RETRY_DELAY_MS = 1_000;
    private static final long RELOAD_INTERVAL_MS = 60_000;
    private static final long MAX_LOAD_WAIT_MS = 1_000;
    private static final long LOAD_POLL_INTERVAL_MS = 2;

    private final CoordinatorConfig config;
    private final Shard shard;
    private final BooleanSupplier hasLease;
    private final EventLoop loop;
    private final Partition partition;
    private final EntryFormat<C> format;
    private final Service<S, L> service;
    private final LogReplayer<C, S> replayer;
    private final LogWriter<C> writer;
    private final LeadershipBarrier barrier;
    private final ConfirmedResponses replies;
    private final Queue<LoadWaiter> loadWaiters = new ArrayDeque<>();
    private @Nullable Term<C, L> term;

    /** Not null while a follower has discarded its store. */
    private @Nullable ScheduledTask reloadTask;

    private boolean refreshScheduled;
    private int lossReportedEpoch = -1;
    private int replayedForcedElectionEpoch = -1;

    /** Calls only {@link Service#createStore} before {@link #start}. */
    public CoordinatorRuntime(
            CoordinatorConfig config,
            Shard shard,
            BooleanSupplier hasLease,
            Partition partition,
            EntryFormat<C> format,
            Service<S, L> service) {
        this.config = config;
        this.shard = shard;
        this.hasLease = hasLease;
        this.loop = shard.getLoop();
        this.partition = partition;
        this.format = format;
        this.service = service;
        this.replayer = new LogReplayer<>(partition, format, service::createStore);
        this.writer = new LogWriter<>(partition, loop, format, config.commitTimeoutMs());
        this.barrier = new LeadershipBarrier(partition, loop, config.commitTimeoutMs());
        this.replies = new ConfirmedResponses(partition, loop, barrier);
    }

    public void start() {
        partition.addListener(() -> {
            refreshState();
            if (partition.isClosed()) {
                service.onClosed();
            }
        });
        scheduleRefresh(0);
    }

    public LogReplayer<C, S> getReplayer() {
        return replayer;
    }

    public LogWriter<C> getWriter() {
        return writer;
    }

    /** For monitoring only, because this replica may have been replaced. */
    public boolean hasLeadership() {
        return term != null;
    }

    /** Runs {@code request} inline if this replica coordinates. See {@link ConfirmedResponses} for its response. */
    public <T> void respondToRequest(
            long arrivalNanos,
            BiConsumer<L, Consumer<T>> request,
            Function<CoordinatorError, T> createFailure,
            Consumer<T> callback) {
        runAsLeader(
                leader -> replies.runRequest(
                        arrivalNanos, reply -> request.accept(leader, reply), createFailure, callback),
                error -> callback.accept(createFailure.apply(error)));
    }

    /** Replays the log, and returns {@link CoordinatorError#NONE} if this replica can then write. */
    public CoordinatorError checkCoordinator() {
        return refreshState() && term != null ? CoordinatorError.NONE : getRejectionError();
    }

    /** Runs {@code task} inline, unless this replica is about to coordinate. It then waits for that, for up to 1 s. */
    public void runAfterLoad(Runnable task) {
        if (checkCoordinator() != CoordinatorError.COORDINATOR_LOAD_IN_PROGRESS) {
            task.run();
            return;
        }
        loadWaiters.add(new LoadWaiter(loop.getClock().getMonotonicMs() + MAX_LOAD_WAIT_MS, task));
        if (loadWaiters.size() == 1) {
            loop.scheduleMs(LOAD_POLL_INTERVAL_MS, this::runLoadWaiters);
        }
    }

    private void runLoadWaiters() {
        boolean isLoading = checkCoordinator() == CoordinatorError.COORDINATOR_LOAD_IN_PROGRESS;
        long nowMs = loop.getClock().getMonotonicMs();
        while (!loadWaiters.isEmpty() && (!isLoading || loadWaiters.element().deadlineMs() <= nowMs)) {
            loop.execute(loadWaiters.remove().task());
        }
        if (!loadWaiters.isEmpty()) {
            loop.scheduleMs(LOAD_POLL_INTERVAL_MS, this::runLoadWaiters);
        }
    }

    /** Runs exactly one of the two arguments, inline, and without a confirmation of the leadership. */
    public void runAsLeader(Consumer<L> request, Consumer<CoordinatorError> onRejected) {
        boolean caughtUp = refreshState();
        if (term != null && caughtUp) {
            request.accept(term.leadership());
        } else {
            onRejected.accept(getRejectionError());
        }
    }

    /**
     * Runs exactly one of the two arguments. The store reflects every write that started before this call and succeeds.
     */
    public void readStore(Consumer<S> read, Consumer<CoordinatorError> onFailed) {
        long arrivalNanos = loop.getClock().getMonotonicNanos();
        Runnable confirmAndRead = () -> barrier.awaitLeadership(arrivalNanos, error -> {
            if (error == CoordinatorError.NONE) {
                serveRead(() -> read.accept(replayer.getStore()), onFailed);
            } else {
                onFailed.accept(error);
            }
        });
        serveRead(() -> writer.runAfterWrites(confirmAndRead), onFailed);
    }

    /** Like {@link #runAsLeader}, for a request that only reads the store. */
    private void serveRead(Runnable read, Consumer<CoordinatorError> onRejected) {
        if (refreshState()
                && (term != null || (isLeader() && partition.getHighWatermark() == partition.getLogEndOffset()))) {
            read.run();
        } else {
            onRejected.accept(getRejectionError());
        }
    }

    private CoordinatorError getRejectionError() {
        if (isLeader()) {
            return partition.isLeadershipConfirmed()
                    ? CoordinatorError.COORDINATOR_LOAD_IN_PROGRESS
                    : CoordinatorError.COORDINATOR_NOT_AVAILABLE;
        }
        return !partition.isClosed() && partition.isLeadershipExpected() && hasLease.getAsBoolean()
                ? CoordinatorError.COORDINATOR_LOAD_IN_PROGRESS
                : CoordinatorError.NOT_COORDINATOR;
    }

    private boolean isLeader() {
        return !partition.isClosed() && partition.checkLeader(Partition.ANY_EPOCH) == PartitionError.NONE;
    }

    /** Follows the replica's role and log. Returns whether every committed entry is applied. */
    private boolean refreshState() {
        boolean eligible = isLeader() && partition.isEpochMarkerCommitted();
        if (term != null
                && (!eligible || term.leaderEpoch() != partition.getInfo().leaderEpoch())) {
            LOG.debug(
                    "Stopped coordinating offsets topic partition {}",
                    partition.getId().index());
            term.leadership().close();
            term.trimmer().close();
            term = null;
        }
        if (partition.isClosed() || !replayLog(eligible)) {
            return false;
        }
        if (eligible) {
            if (term == null) {
                term = startTerm();
            }
            term.trimmer().trimIfDue();
        }
        return true;
    }

    private boolean replayLog(boolean leading) {
        if (reloadTask != null && !isLeader()) {
            return false;
        }
        cancelReload();
        int forcedElectionEpoch = partition.getInfo().forcedElectionEpoch();
        if (isLeader() && forcedElectionEpoch != replayedForcedElectionEpoch) {
            // A forced election may have removed entries that this replica applied earlier.
            replayedForcedElectionEpoch = forcedElectionEpoch;
            replayer.restartReplay();
        }
        Progress progress = replayer.replayStep();
        service.onStoreResized(replayer.getGrowingStore(), progress == Progress.CAUGHT_UP);
        if (!isLeader() && service.isMemoryExceeded()) {
            discardStore();
            return false;
        }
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

    private void discardStore() {
        CodeProbes.recordHit("coordinator.store_discarded");
        LOG.warn(
                "The coordinators exceed group.memory.bytes or transaction.memory.bytes, so this follower of offsets topic partition {} discards its state, and loads it in {} ms or at its election",
                partition.getId().index(),
                RELOAD_INTERVAL_MS);
        replayer.restartReplay();
        service.onStoreResized(replayer.getStore(), /* isComplete= */ false);
        reloadTask = loop.scheduleMs(RELOAD_INTERVAL_MS, () -> {
            reloadTask = null;
            refreshState();
        });
    }

    private void cancelReload() {
        if (reloadTask != null) {
            reloadTask.cancel();
            reloadTask = null;
        }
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
        CodeProbes.recordHit("coordinator.snapshot_lost");
        LOG.error(
                "Offsets topic partition {} has no complete snapshot after a forced election or a lost range; offsets committed below log start offset {} are lost",
                partition.getId().index(),
                partition.getLogStartOffset());
        replayer.restartWithoutSnapshot();
        scheduleRefresh(0);
    }

    private Term<C, L> startTerm() {
        int leaderEpoch = partition.getInfo().leaderEpoch();
        LOG.debug(
                "Coordinating offsets topic partition {} in leader epoch {}",
                partition.getId().index(),
                leaderEpoch);
        return new Term<>(
                leaderEpoch,
                service.startLeadership(),
                new LogTrimmer<>(partition, loop, config, replayer, writer, format, this::refreshState));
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
