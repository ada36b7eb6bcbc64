package io.runflat.replication.repair;

import io.runflat.replication.state.ReplicaState;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Fetches the corrupt, lost and absent ranges of one replica from its peers, whatever its role. */
public final class RangeRepairer {
    private static final Logger LOG = LoggerFactory.getLogger(RangeRepairer.class);
    private static final long REPAIR_TIMEOUT_MS = 2_000;

    /** Many backfills may wait for the background budget of one busy peer. */
    private static final long BACKFILL_TIMEOUT_MS = 15_000;

    private final BackfillPlan backfillPlan;
    private final FetchSweep repair;
    private final FetchSweep backfill;

    public RangeRepairer(ReplicaState replica, RepairScheduler scheduler) {
        this.backfillPlan = new BackfillPlan(replica.getLog());
        this.repair = new FetchSweep(
                replica,
                new RepairPlan(replica.getLog()),
                scheduler.repairs,
                new RepairPeers(replica, scheduler.transport, REPAIR_TIMEOUT_MS),
                sizeBytes -> LOG.warn("Repaired {} with {} bytes from its peers", replica, sizeBytes));
        this.backfill = new FetchSweep(
                replica,
                backfillPlan,
                scheduler.backfills,
                new RepairPeers(replica, scheduler.transport, BACKFILL_TIMEOUT_MS),
                sizeBytes -> LOG.debug("Backfilled {} with {} bytes from its peers", replica, sizeBytes));
    }

    /** Starts at once if the log has a damaged or an absent range. */
    public void requestRepair() {
        repair.requestSweep();
        backfill.requestSweep();
    }

    /** Backfill is enabled at first. Disabling it lets the running fetch finish. */
    public void setBackfillEnabled(boolean enabled) {
        backfillPlan.setEnabled(enabled);
        backfill.requestSweep();
    }

    /** A reader waits at the absent {@code offset}, so the next fetch copies the segment that contains it. */
    public void prioritizeOffset(long offset) {
        backfillPlan.prioritizeOffset(offset);
        backfill.expediteFetch();
    }

    /** The bytes that backfill has received since this replica was opened. */
    public long getBackfilledBytes() {
        return backfill.getCopiedBytes();
    }

    public void stop() {
        repair.stop();
        backfill.stop();
    }
}
