package io.runflat.replication.repair;

import io.runflat.replication.protocol.RangeRequest;
import io.runflat.replication.state.ReplicaState;
import io.runflat.storage.AbsentRange;
import io.runflat.storage.DataDirectory;
import io.runflat.storage.OffsetRange;
import io.runflat.storage.PartitionLog;
import org.jspecify.annotations.Nullable;

/**
 * Fetches from the absent offset at which a reader last waited. Other readers ask again when that range arrives. The
 * first fetch is small, so the wait is short. Later ones grow within the spare space, so a long replay does not leave
 * many small segments.
 */
final class ReaderPlan implements FetchPlan {
    private static final long NO_OFFSET = -1;
    private static final long MIN_FETCH_BYTES = 4 << 20;
    private static final long MAX_FETCH_BYTES = 128 << 20;

    private final PartitionLog log;
    private final DataDirectory directory;
    private long requestedOffset = NO_OFFSET;
    private long fetchBytes = MIN_FETCH_BYTES;
    private boolean hasFailed;

    ReaderPlan(ReplicaState replica) {
        this.log = replica.getLog();
        this.directory = replica.getDirectory();
    }

    void requestOffset(long offset) {
        requestedOffset = offset;
    }

    @Override
    public RangeRequest.Purpose getPurpose() {
        return RangeRequest.Purpose.READER;
    }

    @Override
    public boolean hasRanges() {
        return findRequestedRange() != null;
    }

    @Override
    public void startSweep() {
        hasFailed = false;
    }

    @Override
    public RangeFetch.@Nullable Target chooseTarget() {
        OffsetRange range = hasFailed ? null : findRequestedRange();
        long maxBytes = Math.clamp(directory.getSpareBytes(), MIN_FETCH_BYTES, fetchBytes);
        return range == null ? null : new RangeFetch.Target(range, RangeRequest.NO_ANCHOR, maxBytes);
    }

    @Override
    public void recordResult(RangeFetch.Result result) {
        hasFailed = result.copiedBytes() == 0;
        fetchBytes = Math.clamp(2 * result.copiedBytes(), MIN_FETCH_BYTES, MAX_FETCH_BYTES);
    }

    private @Nullable OffsetRange findRequestedRange() {
        return log.getRanges().listAbsentRanges().stream()
                .map(AbsentRange::range)
                .filter(range -> range.containsOffset(requestedOffset))
                .map(range -> new OffsetRange(requestedOffset, range.endOffset()))
                .findFirst()
                .orElse(null);
    }
}
