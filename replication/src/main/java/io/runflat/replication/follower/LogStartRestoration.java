package io.runflat.replication.follower;

import io.runflat.common.CodeProbes;
import io.runflat.common.LogPosition;
import io.runflat.common.RecordBatches;
import io.runflat.metadata.BrokerInfo;
import io.runflat.metadata.PartitionInfo;
import io.runflat.replication.state.ReplicaState;
import io.runflat.replication.state.UnreadableRanges;
import io.runflat.storage.LogOutline;
import io.runflat.storage.PartitionLog;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/**
 * Reverts a deletion that a forced election has discarded. The leader cannot adopt it instead, because it may have
 * depended on discarded records, such as a snapshot of the group log.
 */
final class LogStartRestoration {
    enum Result {
        LOWERED,
        /** The leader adopts this log's start if that is higher. */
        UNCHANGED,
        /** The caller must retry after a cold read. */
        READ_PENDING
    }

    /**
     * Where the absent range ends.
     *
     * @param offset a batch boundary also on replicas that have compacted less
     * @param discardsRecords whether there may be records from the current log start to {@code offset}
     */
    private record Boundary(long offset, boolean discardsRecords) {}

    private LogStartRestoration() {}

    /**
     * Lowers the start of the replica's log to that of {@code leaderLog}, if a peer can supply the offsets that become
     * absent.
     */
    static Result lowerStart(ReplicaState replica, LogOutline leaderLog) {
        PartitionLog log = replica.getLog();
        LogPosition leaderEnd = leaderLog.findEndBefore(log.getEndEpoch() + 1);
        boolean isPrefix = leaderEnd.epoch() == log.getEndEpoch() && leaderEnd.offset() >= log.getEndOffset();
        List<BrokerInfo> sources = listSources(replica, leaderLog);
        if (!isPrefix || leaderLog.startOffset() >= log.getStartOffset() || sources.isEmpty()) {
            return Result.UNCHANGED;
        }
        Boundary boundary = findBoundary(log, leaderLog).orElse(null);
        if (boundary == null) {
            return Result.READ_PENDING;
        }
        // This log may have the last good copy of those records, which nobody has deleted.
        if (boundary.discardsRecords()
                && sources.stream().allMatch(peer -> peer.fenced() || peer.hasDamagedReplica(replica.getId()))) {
            return Result.UNCHANGED;
        }
        CodeProbes.recordHit("replication.log_start_lowered");
        log.lowerStartOffset(leaderLog, boundary.offset());
        return Result.LOWERED;
    }

    /**
     * Returns the peers that have all the deleted offsets, even if they are down. A leader that has lowered its own
     * start may not be among them. The election has revoked all directories but the winner's, so an admitted peer has
     * followed it.
     */
    private static List<BrokerInfo> listSources(ReplicaState replica, LogOutline leaderLog) {
        PartitionInfo info = replica.getInfo();
        return info.replicas().stream()
                .filter(brokerId -> brokerId != replica.getShard().getBrokerId())
                .filter(brokerId -> brokerId == info.leader()
                        ? replica.getLog().getStartOffset() <= leaderLog.contiguousEndOffset()
                        : replica.isPeerAdmitted(brokerId) && info.isComplete(brokerId))
                .map(replica.getShard()::findBroker)
                .filter(Objects::nonNull)
                .toList();
    }

    /**
     * Compaction maps no key below the log start, so a compacted batch that spans the start may hold a value whose
     * tombstone is removed. A gap does not show whether one of its former batches spanned the start. So neither of them
     * stays.
     */
    private static Optional<Boundary> findBoundary(PartitionLog log, LogOutline leaderLog) {
        long startOffset = log.getStartOffset();
        if (startOffset == log.getCommittedOffset()) {
            return Optional.of(new Boundary(startOffset, false));
        }
        // The leader may need the rest of a gap for its own absent range.
        long maxGapEndOffset =
                leaderLog.contiguousEndOffset() >= startOffset ? leaderLog.contiguousEndOffset() : Long.MAX_VALUE;
        List<Boundary> boundaries = new ArrayList<>();
        log.read(
                startOffset,
                log.getCommittedOffset(),
                /* maxBytes= */ 1,
                /* allowOversizedBatch= */ true,
                (source, index, _, endOffset) -> {
                    long baseOffset = RecordBatches.getBaseOffset(source, index);
                    if (RecordBatches.isGap(source, index)) {
                        boundaries.add(new Boundary(Math.min(endOffset, maxGapEndOffset), false));
                    } else if (baseOffset < startOffset
                            && startOffset < log.getRanges().getCompactedEndOffset()) {
                        boundaries.add(new Boundary(endOffset, true));
                    } else {
                        boundaries.add(new Boundary(baseOffset, false));
                    }
                });
        return boundaries.stream()
                .findFirst()
                .or(() -> UnreadableRanges.listRanges(log).stream()
                        .filter(range -> range.containsOffset(startOffset))
                        .map(range -> new Boundary(range.startOffset(), false))
                        .findFirst());
    }
}
