package io.runflat.control.log;

import io.runflat.metadata.ClusterVersion;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A consensus-replicated log of opaque entries. Every call and callback happens on the controller's event loop. */
public interface MetadataLog {
    int NO_LEADER = -1;

    /** The Raft term and index of an entry. Indexes increase but may have gaps. */
    record Position(long term, long index) {
        public static final Position NONE = new Position(0, -1);
    }

    /**
     * The latest metadata that a broker has applied, now or before its restart.
     *
     * @param formationId 0 for a broker with empty directories
     * @param position of the last entry that this process has received, or {@link Position#NONE}
     * @param stamps those of the process and of each directory
     */
    record BrokerReport(int brokerId, long formationId, long version, Position position, List<VersionStamp> stamps) {}

    interface Listener {
        /** Delivers each committed entry once, in order, on every member. */
        void onCommit(Position position, byte[] entry);

        /** Replaces the state with a result of {@link #createSnapshot} that includes {@code position}. */
        void onSnapshot(Position position, byte[] snapshot);

        /** Encodes the state after the last delivered entry. */
        byte[] createSnapshot();

        /** Names this member as the leader only after every entry of earlier terms was delivered. */
        void onLeaderChange(long term, int leaderNodeId);

        /** Reports that {@link #getRedundantIndex} may have risen. */
        default void onRedundancyChange() {}
    }

    void start(Listener listener);

    /**
     * Proposes {@code entry} as the leader of {@code term}. Entries of one term commit in call order, and one is lost
     * only if that leadership ends. An entry may still commit in a later term, so it must identify the state that it
     * was computed from.
     */
    void append(long term, byte[] entry);

    /**
     * A starting member whose peers cannot account for all committed entries waits for such reports, and supports no
     * candidate below them.
     */
    void addBrokerReport(BrokerReport report);

    /**
     * Reports the committed metadata after each change. The member exchanges nothing with a peer whose log conflicts
     * with it.
     */
    default void publishSummary(LogSummary summary) {}

    /**
     * On the leader of {@code term}, returns how long ago it was last certain that no later term had a leader, or
     * {@link Long#MAX_VALUE} if it never was.
     */
    long getQuorumAgeNanos(long term);

    /**
     * On the leader of {@code term}, returns the index up to which the committed entries are on the disks of one member
     * more than a majority, or of all members. Every majority then has them, even if one disk is an old copy.
     */
    long getRedundantIndex(long term);

    /** Returns the highest cluster version that every member is known to support. */
    default int getSupportedClusterVersion() {
        return ClusterVersion.LATEST;
    }

    /**
     * On the leader, the last index that each member is known to hold, by node ID. It is -1 before a member has
     * answered.
     */
    default Map<Integer, Long> getMatchIndexes() {
        return Map.of();
    }

    /**
     * On the leader of {@code term}, returns the followers whose disks have the entry at {@code index} and an entry of
     * that term.
     */
    default List<Integer> listFollowersAt(long term, long index) {
        return List.of();
    }

    /** On the leader, returns the voter IDs in the configuration file of itself or of a reachable follower. */
    default List<Integer> getConfiguredVoterIds(int nodeId) {
        return List.of();
    }

    /**
     * On the leader, returns the committed voter IDs, or null while a call of {@link #changeVoters} may take effect.
     */
    default @Nullable Set<Integer> findStableVoterIds() {
        return null;
    }

    /**
     * As the leader of {@code term}, starts one attempt to replace {@code currentIds} with {@code targetIds}. If this
     * member is not in {@code targetIds}, it transfers the leadership instead.
     */
    default void changeVoters(long term, Set<Integer> currentIds, Set<Integer> targetIds) {
        throw new UnsupportedOperationException("This metadata log has a static voter set");
    }

    void close();
}
