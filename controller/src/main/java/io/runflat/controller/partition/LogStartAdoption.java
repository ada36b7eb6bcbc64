package io.runflat.controller.partition;

import io.runflat.storage.EpochMarker;
import java.util.List;

/**
 * Compares the log starts of a forced election's candidates, since the metadata lacks the deletions of retention and of
 * lost entries.
 *
 * <p>In the offsets topic, a trim can depend on a snapshot that the election discards. A replica with a higher log
 * start than the winner's therefore quarantines its log and copies the leader's, as does one whose last epoch predates
 * release 0.3.0.
 */
final class LogStartAdoption {
    private LogStartAdoption() {}

    /** Limits each candidate's log start to the records that it shares with {@code winner}. */
    static long findHighestStartOffset(List<Candidate> candidates, Candidate winner) {
        return candidates.stream()
                .mapToLong(candidate -> Math.min(candidate.logStartOffset(), findCommonEndOffset(candidate, winner)))
                .reduce(0, Math::max);
    }

    /** A marker without an ID proves nothing, since two metadata histories may have assigned its epoch. */
    private static long findCommonEndOffset(Candidate candidate, Candidate winner) {
        return candidate.markers().stream()
                .filter(marker -> marker.id() != EpochMarker.UNKNOWN_ID
                        && winner.markers().contains(marker))
                .mapToLong(marker -> Math.min(
                        candidate.findEpochEndOffset(marker.epoch()), winner.findEpochEndOffset(marker.epoch())))
                .max()
                .orElse(0);
    }
}
