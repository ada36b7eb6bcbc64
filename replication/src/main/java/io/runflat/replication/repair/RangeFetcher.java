package io.runflat.replication.repair;

import io.runflat.common.CodeProbes;
import io.runflat.replication.state.ReplicaState;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Fetches the corrupt, lost and absent ranges of one replica from its peers, whatever its role. */
public final class RangeFetcher {
    private static final Logger LOG = LoggerFactory.getLogger(RangeFetcher.class);
    static final long REPAIR_TIMEOUT_MS = 2_000;

    /** Many backfills may wait for the background budget of one busy peer. */
    static final long BACKFILL_TIMEOUT_MS = 15_000;

    private final ReaderPlan readerPlan;
    private final FetchSweep repair;
    private final FetchSweep backfill;
    private final FetchSweep readerFetch;
    private final LogStartPoll logStartPoll;

    public RangeFetcher(ReplicaState replica, RangeFetchScheduler scheduler) {
        replica.getLog()
                .getRanges()
                .setAuditor(
                        (range, callback) -> new PeerAudit(replica, scheduler.transport, range.endOffset(), callback)
                                .auditFrom(range.startOffset()));
        this.readerPlan = new ReaderPlan(replica.getLog());
        this.logStartPoll = new LogStartPoll(
                replica, scheduler.logStartPolls, new RangePeers(replica, scheduler.transport, REPAIR_TIMEOUT_MS));
        this.repair = new FetchSweep(
                replica,
                new RepairPlan(replica.getLog()),
                () -> scheduler.repairs,
                scheduler.degradedFetches,
                new RangePeers(replica, scheduler.transport, REPAIR_TIMEOUT_MS),
                sizeBytes -> LOG.warn("Repaired {} with {} bytes from its peers", replica, sizeBytes));
        this.backfill = new FetchSweep(
                replica,
                new BackfillPlan(replica),
                () -> replica.isThrottled() ? scheduler.throttledBackfills : scheduler.backfills,
                scheduler.degradedFetches,
                new RangePeers(replica, scheduler.transport, BACKFILL_TIMEOUT_MS),
                sizeBytes -> LOG.debug("Backfilled {} with {} bytes from its peers", replica, sizeBytes));
        this.readerFetch = new FetchSweep(
                replica,
                readerPlan,
                () -> scheduler.readerFetches,
                scheduler.degradedFetches,
                new RangePeers(replica, scheduler.transport, REPAIR_TIMEOUT_MS),
                _ -> CodeProbes.recordHit("replication.fetched_for_reader"));
    }

    /** Starts at once if the log has a damaged or an absent range. */
    public void requestRepair() {
        repair.requestSweep();
        backfill.requestSweep();
    }

    /** Starts at once if the replica should backfill, which a metadata change may have decided. */
    public void requestBackfill() {
        backfill.requestSweep();
    }

    /** A reader waits at the absent {@code offset}. The log's listener is told when it has arrived. */
    public void fetchForReader(long offset) {
        readerPlan.requestOffset(offset);
        readerFetch.requestSweepIfIdle();
    }

    /** The bytes that backfill has received for a range that is still absent. */
    public long getPendingBackfillBytes() {
        return backfill.getPendingBytes();
    }

    /** A broker was fenced, restarted or changed its health. */
    public void onBrokersChanged() {
        repair.onBrokersChanged();
        backfill.onBrokersChanged();
        readerFetch.onBrokersChanged();
    }

    public void stop() {
        repair.stop();
        backfill.stop();
        readerFetch.stop();
        logStartPoll.stop();
    }
}
