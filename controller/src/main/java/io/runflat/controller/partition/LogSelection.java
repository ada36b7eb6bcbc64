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

    /** Starts with the highest log. Each further one replaces its predecessor. */
    private final List<Candidate> selectedLogs = new ArrayList<>();

    LogSelection(List<Candidate> candidates) {
        for (Candidate candidate :
                candidates.stream().sorted(Candidate.ORDER.reversed()).toList()) {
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

    private static boolean replacesLog(Candidate lower, Candidate higher) {
        return higher.precedesLogSearch()
                && higher.isPrefixOf(lower)
                && lower.position().offset() > higher.position().offset();
    }
}
