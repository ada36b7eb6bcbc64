package io.runflat.replication.repair;

import io.runflat.replication.protocol.RangeRequest;
import io.runflat.replication.state.ReplicaState;
import io.runflat.replication.state.ShardContext;
import io.runflat.storage.AbsentRange;
import io.runflat.storage.OffsetRange;
import io.runflat.storage.PartitionLog;
import io.runflat.storage.RemoteLogStore;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Visits the absent ranges of a log newest first, so that retention removes the other end. A peer chooses the start of
 * each window, which is one of its segments. Within a window, fetches ascend.
 */
final class BackfillPlan implements FetchPlan {
    /** How long a follower of a tiered partition leaves a new absent range to its leader's next upload. */
    private static final long UPLOAD_TIMEOUT_MS = 10_000;

    private final ReplicaState replica;
    private final PartitionLog log;

    /** The sweep has visited the offsets above the window. Those from {@link #nextOffset} to its end remain. */
    private OffsetRange window = new OffsetRange(Long.MAX_VALUE, Long.MAX_VALUE);

    private long nextOffset = Long.MAX_VALUE;
    private RangeFetch.@Nullable Target target;

    /** The end of the newest range that has waited for an upload. */
    private long awaitedOffset;

    private long uploadDeadlineMs;

    BackfillPlan(ReplicaState replica) {
        this.replica = replica;
        this.log = replica.getLog();
    }

    @Override
    public RangeRequest.Purpose getPurpose() {
        return replica.isThrottled() ? RangeRequest.Purpose.THROTTLED : RangeRequest.Purpose.BACKGROUND;
    }

    @Override
    public boolean hasRanges() {
        return !log.getRanges().isComplete() && replica.shouldBackfill();
    }

    /** Backfill leaves the last free space to the producers. During a bypass, it would follow each dropped chunk. */
    @Override
    public boolean isPaused() {
        return !replica.shouldBackfill()
                || !replica.getDirectory().hasSpareSpace()
                || log.getBypass().isActive();
    }

    @Override
    public void startSweep() {
        window = new OffsetRange(Long.MAX_VALUE, Long.MAX_VALUE);
        nextOffset = Long.MAX_VALUE;
    }

    @Override
    public RangeFetch.@Nullable Target chooseTarget() {
        target = isPaused() || isAwaitingUpload() ? null : chooseNextTarget();
        return target;
    }

    /** A leader does not wait, since consumers read from it. */
    private boolean isAwaitingUpload() {
        RemoteLogStore store = replica.findRemoteStore();
        ShardContext shard = replica.getShard();
        if (store == null || !store.isAvailable() || replica.getInfo().leader() == shard.getBrokerId()) {
            return false;
        }
        List<OffsetRange> ranges = listAbsentRanges(awaitedOffset, Long.MAX_VALUE);
        if (!ranges.isEmpty()) {
            awaitedOffset = ranges.getLast().endOffset();
            uploadDeadlineMs = shard.getTimeMs() + UPLOAD_TIMEOUT_MS;
        }
        return shard.getTimeMs() < uploadDeadlineMs;
    }

    @Override
    public void recordResult(RangeFetch.Result result) {
        if (target == null) {
            return;
        }
        if (target.anchorOffset() != RangeRequest.NO_ANCHOR) {
            window =
                    new OffsetRange(result.range().startOffset(), target.range().endOffset());
        }
        nextOffset = result.range().endOffset();
    }

    private RangeFetch.@Nullable Target chooseNextTarget() {
        List<OffsetRange> inWindow = listAbsentRanges(nextOffset, window.endOffset());
        if (!inWindow.isEmpty()) {
            return new RangeFetch.Target(inWindow.getFirst(), RangeRequest.NO_ANCHOR);
        }
        List<OffsetRange> older = listAbsentRanges(0, window.startOffset());
        return older.isEmpty()
                ? null
                : new RangeFetch.Target(older.getLast(), older.getLast().endOffset() - 1);
    }

    /** Returns the absent offsets between the two, in order. */
    private List<OffsetRange> listAbsentRanges(long startOffset, long endOffset) {
        return log.getRanges().listAbsentRanges().stream()
                .map(AbsentRange::range)
                .map(range -> new OffsetRange(
                        Math.max(startOffset, range.startOffset()), Math.min(endOffset, range.endOffset())))
                .filter(range -> range.startOffset() < range.endOffset())
                .toList();
    }
}
