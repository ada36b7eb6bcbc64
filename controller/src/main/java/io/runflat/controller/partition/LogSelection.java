package io.runflat.controller.partition;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Selects the log that keeps the acknowledged records, which is normally the highest one.
 *
 * <p>Controllers that continued from an old disk may have elected an outdated replica, whose epoch then outranks
 * acknowledged records. So a log search prefers a lower log if the higher one adds only epoch markers to their common
 * prefix. The loser keeps its position until it follows the winner, so later elections repeat that comparison.
 */
final class LogSelection {
    /** {@code extension} continues {@code prefix}, but has a lower start offset. */
    record MissedDeletion(Candidate extension, Candidate prefix) {}

    /** In descending order. */
    private final List<Candidate> candidates;

    /** Starts with the highest log. Each further one replaces its predecessor. */
    private final List<Candidate> selectedLogs = new ArrayList<>();

    LogSelection(List<Candidate> candidates) {
        this.candidates = candidates.stream().sorted(Candidate.ORDER.reversed()).toList();
        for (Candidate candidate : this.candidates) {
            if (selectedLogs.isEmpty() || replacesLog(candidate, selectedLogs.getLast())) {
                selectedLogs.add(candidate);
            }
        }
    }

    /** Requires at least one candidate. */
    Candidate getWinner() {
        return selectedLogs.getLast();
    }

    /** Returns the next deletion of a higher log that the election of the winner would revert, or null. */
    @Nullable
    MissedDeletion findMissedDeletion() {
        for (int index = 1; index < selectedLogs.size(); index++) {
            Candidate prefix = selectedLogs.get(index - 1);
            if (selectedLogs.get(index).logStartOffset() < prefix.logStartOffset()) {
                return new MissedDeletion(selectedLogs.get(index), prefix);
            }
        }
        return null;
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
