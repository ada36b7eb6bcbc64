package io.runflat.controller.partition;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Selects the log that keeps the acknowledged records, which is normally the highest one.
 *
 * <p>Controllers that continued from an old disk may have elected an outdated replica, whose epoch then outranks
 * acknowledged records. So a log search prefers a lower log if the higher one adds only epoch markers to their common
 * prefix. The loser keeps its position until it follows the winner, so later elections repeat that comparison.
 */
final class LogSelection {
    /** In descending order. */
    private final List<Candidate> candidates;

    private @Nullable Candidate winner;

    LogSelection(List<Candidate> candidates) {
        this.candidates = candidates.stream().sorted(Candidate.ORDER.reversed()).toList();
        for (Candidate candidate : this.candidates) {
            if (winner == null || replacesLog(candidate, winner)) {
                winner = candidate;
            }
        }
    }

    /** Requires at least one candidate. */
    Candidate getWinner() {
        return Objects.requireNonNull(winner);
    }

    /**
     * Returns the logs that no other log continues, one of each set of equal logs, or nothing if the winner needs no
     * operator's choice. Epochs do not order logs from before a log search, because lost metadata may have assigned
     * them, so such a winner must provably continue every other log.
     */
    List<Candidate> findDivergentLogs() {
        if (candidates.isEmpty() || !getWinner().precedesLogSearch()) {
            return List.of();
        }
        List<Candidate> divergentLogs = candidates.stream()
                .filter(candidate -> candidates.stream().noneMatch(other -> isCoveredBy(candidate, other)))
                .toList();
        return divergentLogs.equals(List.of(getWinner())) ? List.of() : divergentLogs;
    }

    /** Of equal logs, the highest covers the others. */
    private boolean isCoveredBy(Candidate log, Candidate other) {
        return log.isPrefixOf(other)
                && (other.position().offset() > log.position().offset()
                        || candidates.indexOf(other) < candidates.indexOf(log));
    }

    private static boolean replacesLog(Candidate lower, Candidate higher) {
        return higher.precedesLogSearch()
                && higher.isPrefixOf(lower)
                && lower.position().offset() > higher.position().offset();
    }
}
