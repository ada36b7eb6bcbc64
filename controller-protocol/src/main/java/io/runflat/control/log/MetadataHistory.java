package io.runflat.control.log;

import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Identifies which leader produced each metadata version. Immutable.
 *
 * @param branches the latest {@link #MAX_BRANCH_COUNT} terms that have an entry, oldest first
 * @param acceptedLossVersion an operator has accepted that versions up to this one may be missing, or 0
 */
public record MetadataHistory(List<Branch> branches, long acceptedLossVersion) {
    public static final MetadataHistory EMPTY = new MetadataHistory(List.of(), 0);

    static final int MAX_BRANCH_COUNT = 1_024;

    /** The entries of one term. {@code id} is random, since restored controllers also repeat terms. */
    public record Branch(long term, long startVersion, int id) {}

    /** Returns the history after an entry of {@code term} has produced {@code stamp}. */
    MetadataHistory addEntry(long term, VersionStamp stamp) {
        if (stamp.branchId() == VersionStamp.NO_BRANCH_ID
                || (!branches.isEmpty() && branches.getLast().term() == term)) {
            return this;
        }
        return new MetadataHistory(
                Stream.concat(branches.stream(), Stream.of(new Branch(term, stamp.version(), stamp.branchId())))
                        .skip(Math.max(0, branches.size() + 1 - MAX_BRANCH_COUNT))
                        .toList(),
                acceptedLossVersion);
    }

    /** {@code version} must not be above the last version of this history. */
    public VersionStamp getStamp(long version) {
        for (Branch branch : branches.reversed()) {
            if (branch.startVersion() <= version) {
                return new VersionStamp(version, branch.id());
            }
        }
        return new VersionStamp(version, VersionStamp.NO_BRANCH_ID);
    }

    /**
     * Returns whether this history, which ends at {@code lastVersion}, continues from {@code stamp}. That is assumed
     * for a version whose loss was accepted or whose branch is no longer retained.
     */
    public boolean containsStamp(VersionStamp stamp, long lastVersion) {
        boolean isPruned = branches.size() == MAX_BRANCH_COUNT
                && stamp.version() < branches.getFirst().startVersion();
        return stamp.version() <= lastVersion
                && (isPruned
                        || stamp.version() <= acceptedLossVersion
                        || getStamp(stamp.version()).equals(stamp));
    }

    /**
     * Returns whether {@link #containsStamp} rests on a branch ID or on an accepted loss, even after the next term has
     * displaced the oldest branch.
     */
    public boolean canVerify(VersionStamp stamp) {
        return branches.size() < MAX_BRANCH_COUNT
                || stamp.version() >= branches.get(1).startVersion()
                || stamp.version() <= acceptedLossVersion;
    }

    /** Returns whether two leaders have used one term. Raft would then match entries that have different contents. */
    boolean hasTermConflict(MetadataHistory other) {
        Map<Long, Integer> idsByTerm =
                branches.stream().collect(Collectors.toMap(Branch::term, Branch::id, (first, _) -> first));
        return other.branches.stream()
                .anyMatch(branch -> idsByTerm.getOrDefault(branch.term(), branch.id()) != branch.id());
    }
}
