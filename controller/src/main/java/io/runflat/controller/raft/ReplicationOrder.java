package io.runflat.controller.raft;

import io.runflat.control.log.MetadataLog.Position;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;

/**
 * Orders the replication after a joint configuration, so that the leader's crash leaves an electable voter. Ratis votes
 * only for a member of the voter's newest set, and a server outside its own newest set stops voting. One instance
 * serves one term. Thread-safe.
 *
 * <pre>
 * follower   gets the joint entry                        gets a later entry
 * joining    first                                       after a staying follower, until all have the joint entry
 * staying    after the joining one, unless that fails    at once
 * leaving    only if the staying ones cannot commit it   after a staying follower
 * </pre>
 */
final class ReplicationOrder {
    private static final long NO_LIMIT = Long.MAX_VALUE;

    private final int leaderId;
    private final long term;
    private final Map<Integer, Long> matchIndexes = new HashMap<>();
    private final Map<Integer, Runnable> blockedFollowers = new HashMap<>();
    private VoterConfiguration joint = new VoterConfiguration(List.of(), List.of());
    private long jointIndex = Position.NONE.index();

    ReplicationOrder(int leaderId, long term) {
        this.leaderId = leaderId;
        this.term = term;
    }

    long getTerm() {
        return term;
    }

    /** {@code matchIndex} is negative after a failure. */
    synchronized void recordMatch(int peerId, long matchIndex) {
        if (!Objects.equals(matchIndexes.put(peerId, matchIndex), matchIndex)) {
            blockedFollowers.values().forEach(Runnable::run);
            blockedFollowers.clear();
        }
    }

    /**
     * Returns the prefix that {@code peerId} may get. If it is shorter, {@code onProgress} runs when that may have
     * changed.
     */
    synchronized List<LogEntryProto> limitEntries(int peerId, List<LogEntryProto> entries, Runnable onProgress) {
        for (LogEntryProto entry : entries) {
            if (entry.getTerm() == term
                    && entry.getIndex() > jointIndex
                    && entry.getConfigurationEntry().getOldPeersCount() > 0) {
                joint = VoterConfiguration.fromProto(entry.getConfigurationEntry());
                jointIndex = entry.getIndex();
            }
        }
        long limit = joint.isJoint() ? computeLimit(peerId) : NO_LIMIT;
        List<LogEntryProto> allowed =
                entries.stream().takeWhile(entry -> entry.getIndex() <= limit).toList();
        if (allowed.size() < entries.size()) {
            blockedFollowers.put(peerId, onProgress);
        }
        return allowed;
    }

    private long computeLimit(int peerId) {
        List<Long> stayingIndexes = joint.newIds().stream()
                .filter(id -> id != leaderId && joint.oldIds().contains(id))
                .map(this::getMatchIndex)
                .toList();
        long highestIndex = Collections.max(stayingIndexes);
        boolean isOld = joint.oldIds().contains(peerId);
        boolean isNew = joint.newIds().contains(peerId);
        if (isNew && !isOld) {
            return Collections.min(stayingIndexes) >= jointIndex ? NO_LIMIT : Math.max(jointIndex, highestIndex);
        }
        if (isOld && !isNew) {
            long responsiveCount =
                    1 + stayingIndexes.stream().filter(index -> index >= 0).count();
            return 2 * responsiveCount > joint.oldIds().size()
                    ? jointIndex - 1
                    : Math.max(jointIndex - 1, highestIndex);
        }
        boolean awaitsJoiningVoter = highestIndex < jointIndex
                && joint.newIds().stream()
                        .filter(id -> !joint.oldIds().contains(id))
                        .map(this::getMatchIndex)
                        .anyMatch(index -> index >= 0 && index < jointIndex);
        return awaitsJoiningVoter ? jointIndex - 1 : NO_LIMIT;
    }

    private long getMatchIndex(int peerId) {
        return matchIndexes.getOrDefault(peerId, Position.NONE.index());
    }
}
