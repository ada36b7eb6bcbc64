package io.runflat.controller.partition;

import io.runflat.metadata.PartitionInfo;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Selects the log that keeps the acknowledged records, which is normally the highest one.
 *
 * <p>Controllers that continued from an old disk may have elected an outdated replica, whose epoch then outranks acknowledged
 * records. So a log search prefers a lower log if the higher one adds only epoch markers or unacknowledged records to their
 * common prefix. The loser keeps its position until it follows the winner, so later elections repeat that comparison.
 */
final class LogSelection {
    /** {@code extension} continues {@code prefix}, but has a lower start offset. */
    record MissedDeletion(Candidate extension, Candidate prefix) {}

    private final PartitionInfo partition;
    private final List<Candidate> candidates;

    /** Starts with the highest log. Each further one replaces its predecessor. */
    private final List<Candidate> selectedLogs = new ArrayList<>();

    /** {@code candidates} are in descending order. */
    LogSelection(PartitionInfo partition, List<Candidate> candidates) {
        this.partition = partition;
        this.candidates = candidates;
        for (Candidate candidate : candidates) {
            if (selectedLogs.isEmpty() || replacesLog(candidate, selectedLogs.getLast())) {
                selectedLogs.add(candidate);
            }
        }
    }

    /** Requires at least one candidate. */
    Candidate getWinner() {
        return selectedLogs.getLast();
    }

    /** Returns the next deletion that the election of the winner would revert, or null. */
    @Nullable
    MissedDeletion findMissedDeletion() {
        for (int index = 1; index < selectedLogs.size(); index++) {
            Candidate prefix = selectedLogs.get(index - 1);
            if (selectedLogs.get(index).logStartOffset() < prefix.logStartOffset()) {
                return new MissedDeletion(selectedLogs.get(index), prefix);
            }
        }
        return candidates.stream()
                .filter(prefix ->
                        prefix.logStartOffset() > getWinner().logStartOffset() && prefix.isPrefixOf(getWinner()))
                .max(Comparator.comparingLong(Candidate::logStartOffset))
                .map(prefix -> new MissedDeletion(getWinner(), prefix))
                .orElse(null);
    }

    private boolean replacesLog(Candidate lower, Candidate higher) {
        boolean hasLostForcedElection = !higher.intact() && higher.position().epoch() < partition.forcedElectionEpoch();
        if (!partition.isSearchingLogs() && !hasLostForcedElection) {
            return false;
        }
        long commonEndOffset = lower.findCommonEndOffset(higher);
        if (higher.isPrefixOf(lower)) {
            return lower.position().offset() > commonEndOffset;
        }
        // A lost disk may have held another copy of the higher log, so only a proven commit outranks it.
        return isKnownCommitted(lower, commonEndOffset)
                && !isKnownCommitted(higher, commonEndOffset)
                && !higher.markers().isEmpty()
                && listCopies(higher, commonEndOffset).size() < partition.recoveryMinInsyncReplicas();
    }

    private boolean isKnownCommitted(Candidate log, long offset) {
        return listCopies(log, offset).stream().anyMatch(copy -> copy.committedOffset() > offset);
    }

    /** Returns the logs that have the record of {@code log} at {@code offset}. */
    private List<Candidate> listCopies(Candidate log, long offset) {
        return candidates.stream()
                .filter(candidate -> candidate.findCommonEndOffset(log) > offset)
                .toList();
    }
}
