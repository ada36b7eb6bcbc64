package io.runflat.replication.repair;

import org.jspecify.annotations.Nullable;

/** Chooses the ranges of a {@link FetchSweep}. Each sweep ends, whether or not its fetches succeed. */
interface FetchPlan extends RangeFetch.Policy {
    boolean hasRanges();

    void startSweep();

    /** Returns null at the end of the sweep. */
    RangeFetch.@Nullable Target chooseTarget();

    void recordResult(RangeFetch.Result result);
}
