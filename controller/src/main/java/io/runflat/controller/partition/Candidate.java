package io.runflat.controller.partition;

import io.runflat.common.DirectoryId;
import io.runflat.common.LogPosition;
import io.runflat.metadata.ReplicaCondition;
import io.runflat.storage.EpochMarker;
import io.runflat.storage.OffsetRange;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A log that has answered a recovery election.
 *
 * @param markers those of the last epochs that start below the end offset; empty if the response has none
 * @param precedesLogSearch whether the log has not followed the winner of a running or completed log search
 */
record Candidate(
        int brokerId,
        DirectoryId directoryId,
        LogPosition position,
        long logStartOffset,
        boolean complete,
        boolean intact,
        ReplicaCondition condition,
        @Nullable List<OffsetRange> missingRanges,
        long waitedMs,
        List<EpochMarker> markers,
        boolean precedesLogSearch) {
    /**
     * A replica that missed a deletion of records differs only in its log start. On a tie, {@link Collections#max}
     * keeps the first, which is the preferred replica.
     */
    static final Comparator<Candidate> ORDER = Comparator.comparing(Candidate::position)
            .thenComparing(Candidate::intact)
            .thenComparingLong(Candidate::logStartOffset)
            .thenComparing(Candidate::complete)
            .thenComparing(Candidate::condition, Comparator.reverseOrder());

    /** Returns this log after an import of the uploaded records up to {@code end}, whose markers are unknown. */
    Candidate extendTo(LogPosition end) {
        return end.equals(position)
                ? this
                : new Candidate(
                        brokerId,
                        directoryId,
                        end,
                        logStartOffset,
                        complete,
                        intact,
                        condition,
                        missingRanges,
                        waitedMs,
                        List.of(),
                        precedesLogSearch);
    }

    /** Returns whether {@code other} has every record of this log, apart from deletions. */
    boolean isPrefixOf(Candidate other) {
        return brokerId == other.brokerId || findCommonEndOffset(other) == position.offset();
    }

    /** Returns the offset up to which the markers show that both logs have the same records, or 0. */
    long findCommonEndOffset(Candidate other) {
        for (EpochMarker marker : markers.reversed()) {
            if (other.hasEpochMarker(marker)) {
                return Math.min(findEpochEndOffset(marker.epoch()), other.findEpochEndOffset(marker.epoch()));
            }
        }
        return 0;
    }

    private boolean hasEpochMarker(EpochMarker expected) {
        for (EpochMarker marker : markers) {
            if (marker.getPosition().equals(expected.getPosition())) {
                return marker.matchesId(expected.id());
            }
        }
        return false;
    }

    long findEpochEndOffset(int epoch) {
        for (EpochMarker marker : markers) {
            if (marker.epoch() > epoch) {
                return marker.offset();
            }
        }
        return position.offset();
    }
}
