package io.runflat.control.log;

import io.runflat.control.log.MetadataLog.Position;
import io.runflat.metadata.MetadataRecord.VoterSet;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Describes a prefix of one controller's log, for the comparison with other controllers and with brokers.
 *
 * @param position the end of the prefix
 * @param version the metadata version at {@code position}
 * @param committedVersion the versions up to this one were committed, in {@code commitTerm} or earlier
 * @param brokerIds the registered brokers at {@code position}
 * @param unfencedBrokerIds read only by release 0.3.0
 * @param formerBrokerIds each set of registered brokers that an entry above {@code committedVersion} has replaced; null
 *     from release 0.3.0
 * @param voterSet the last one up to {@code position}; null until the first change of the configured voters
 */
public record LogSummary(
        long formationId,
        Position position,
        long version,
        MetadataHistory history,
        long committedVersion,
        long commitTerm,
        List<Integer> brokerIds,
        List<Integer> unfencedBrokerIds,
        @Nullable List<List<Integer>> formerBrokerIds,
        @Nullable VoterSet voterSet) {

    /**
     * Returns each set of brokers that may have witnessed a version that this log lacks. A later term may have
     * continued from any version above or at {@code committedVersion}.
     */
    public List<List<Integer>> listWitnessSets() {
        return Stream.concat(Stream.ofNullable(formerBrokerIds).flatMap(List::stream), Stream.of(brokerIds))
                .toList();
    }

    /**
     * Returns whether the two logs cannot belong to one Raft history, so that replication between them would overwrite
     * a committed entry or match different entries. Symmetric. A log that is only behind, or has an uncommitted suffix,
     * has no conflict.
     */
    public boolean conflictsWith(LogSummary other) {
        return lacksCommitOf(other) || other.lacksCommitOf(this) || history.hasTermConflict(other.history);
    }

    /**
     * For a log that continues to {@code endPosition} without a metadata entry. As in a recovered log, its commits may
     * be of that term.
     */
    public LogSummary withPosition(Position endPosition) {
        return new LogSummary(
                formationId,
                endPosition,
                version,
                history,
                committedVersion,
                Math.max(commitTerm, endPosition.term()),
                brokerIds,
                unfencedBrokerIds,
                formerBrokerIds,
                voterSet);
    }

    public String describeHistory() {
        return "metadata version " + version + " of formation ID " + Long.toHexString(formationId) + " in term "
                + position.term();
    }

    /** A log contains all that was committed before the term of its last entry, and all commits below its own. */
    private boolean lacksCommitOf(LogSummary other) {
        boolean mustContainCommit = position.term() > other.commitTerm || committedVersion >= other.committedVersion;
        return other.committedVersion > 0
                && mustContainCommit
                && (formationId != other.formationId
                        || !history.containsStamp(other.history.getStamp(other.committedVersion), version));
    }
}
