package io.runflat.replication.repair;

import io.runflat.common.CodeProbes;
import io.runflat.replication.state.ReplicaState;
import io.runflat.storage.LogRanges;
import io.runflat.storage.OffsetRange;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Fetches the corrupt, lost and absent ranges of one replica from its peers, whatever its role. */
public final class RangeFetcher {
    private static final Logger LOG = LoggerFactory.getLogger(RangeFetcher.class);
    static final long REPAIR_TIMEOUT_MS = 2_000;

    /** Many backfills may wait for the background budget of one busy peer. */
    static final long BACKFILL_TIMEOUT_MS = 15_000;

    public static final long LOG_START_POLL_INTERVAL_MS = 2_000;

    private final ReplicaState replica;
    private final RangeFetchScheduler scheduler;
    /** Null until the log lacks a range, which most logs never do. */
    private @Nullable Sweeps sweeps;

    private @Nullable LogStartPoll logStartPoll;
    private long reportedConflictOffset = -1;
    private boolean stopped;

    private final class Sweeps {
        private final ReaderPlan readerPlan = new ReaderPlan(replica);
        private final FetchSweep repair = new FetchSweep(
                replica,
                new RepairPlan(replica.getLog()),
                () -> scheduler.repairs,
                scheduler.degradedFetches,
                new RangePeers(replica, scheduler.transport, REPAIR_TIMEOUT_MS),
                sizeBytes -> LOG.warn("Repaired {} with {} bytes from its peers", replica, sizeBytes));
        private final FetchSweep backfill = new FetchSweep(
                replica,
                new BackfillPlan(replica),
                () -> replica.isThrottled() ? scheduler.throttledBackfills : scheduler.backfills,
                scheduler.degradedFetches,
                new RangePeers(replica, scheduler.transport, BACKFILL_TIMEOUT_MS),
                sizeBytes -> LOG.debug("Backfilled {} with {} bytes from its peers", replica, sizeBytes));
        private final FetchSweep readerFetch = new FetchSweep(
                replica,
                readerPlan,
                () -> scheduler.readerFetches,
                scheduler.degradedFetches,
                new RangePeers(replica, scheduler.transport, REPAIR_TIMEOUT_MS),
                _ -> CodeProbes.recordHit("replication.fetched_for_reader"));
        private final List<FetchSweep> all = List.of(repair, backfill, readerFetch);
    }

    public RangeFetcher(ReplicaState replica, RangeFetchScheduler scheduler) {
        this.replica = replica;
        this.scheduler = scheduler;
        LogRanges ranges = replica.getLog().getRanges();
        ranges.setAuditor((range, callback) -> startAudit(
                range, PeerAudit.Scope.REWRITE, endOffset -> callback.accept(endOffset >= range.endOffset())));
        ranges.setReadAuditor((range, callback) -> startAudit(range, PeerAudit.Scope.READ, callback));
    }

    private void startAudit(OffsetRange range, PeerAudit.Scope scope, LongConsumer callback) {
        new PeerAudit(replica, scheduler.transport, range.endOffset(), scope, this::reportConflict, callback)
                .auditFrom(range.startOffset());
    }

    private void reportConflict(long offset) {
        if (offset != reportedConflictOffset) {
            reportedConflictOffset = offset;
            LOG.error(
                    "The replicas of {} have different batches at offset {}, and no two agree. Consumers get a retriable error"
                            + " there, until another replica responds, they seek past it or the records are deleted",
                    replica,
                    offset);
        }
    }

    /** Starts at once if the log has a damaged or an absent range. */
    public void requestRepair() {
        if (!stopped && RepairPlan.findDamagedRange(replica.getLog(), 0) != null) {
            getSweeps().repair.requestSweep();
        }
        requestBackfill();
    }

    /** Starts at once if the replica should backfill, which a metadata change may have decided. */
    public void requestBackfill() {
        if (!stopped && !replica.isComplete()) {
            scheduler.incompleteReplicas.add(this);
            getSweeps().backfill.requestSweep();
        }
    }

    /** A reader waits at the absent {@code offset}. The log's listener is told when it has arrived. */
    public void fetchForReader(long offset) {
        if (!stopped) {
            getSweeps().readerPlan.requestOffset(offset);
            getSweeps().readerFetch.requestSweepIfIdle();
        }
    }

    /**
     * Called every {@link #LOG_START_POLL_INTERVAL_MS} while a directory has no spare space; see {@link LogStartPoll}.
     */
    public void pollLogStart() {
        if (replica.getSpace().needsPolling()) {
            if (logStartPoll == null) {
                logStartPoll = new LogStartPoll(
                        replica,
                        scheduler.logStartPolls,
                        new RangePeers(replica, scheduler.transport, REPAIR_TIMEOUT_MS));
            }
            logStartPoll.startPoll();
        }
    }

    ReplicaState getReplica() {
        return replica;
    }

    /** Excludes the bytes that backfill has received for a range that is still absent. */
    long getRemainingBackfillBytes() {
        return Math.max(
                0,
                replica.getLog().getRanges().getAbsentBytes()
                        - getSweeps().backfill.getPendingBytes());
    }

    /** A broker was fenced, restarted or changed its health. */
    public void onBrokersChanged() {
        if (sweeps != null) {
            sweeps.all.forEach(FetchSweep::onBrokersChanged);
        }
    }

    public void stop() {
        stopped = true;
        scheduler.incompleteReplicas.remove(this);
        if (sweeps != null) {
            sweeps.all.forEach(FetchSweep::stop);
        }
        if (logStartPoll != null) {
            logStartPoll.stop();
        }
    }

    private Sweeps getSweeps() {
        if (sweeps == null) {
            sweeps = new Sweeps();
        }
        return sweeps;
    }
}
