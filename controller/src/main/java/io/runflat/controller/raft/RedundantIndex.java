package io.runflat.controller.raft;

import io.runflat.control.log.MetadataLog.Position;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/** Derives {@link RatisMetadataLog#getRedundantIndex} from the followers' match indexes. Thread-safe. */
final class RedundantIndex {
    private record Match(long term, long index) {}

    private final int nodeId;
    private final Supplier<VoterConfiguration> configuration;
    private final Runnable changeListener;
    private final Map<Integer, Match> matchesByPeerId = new ConcurrentHashMap<>();

    RedundantIndex(int nodeId, Supplier<VoterConfiguration> configuration, Runnable changeListener) {
        this.nodeId = nodeId;
        this.configuration = configuration;
        this.changeListener = changeListener;
    }

    /**
     * Counts a follower only once it has an entry of the leader's {@code term}. Until then, an old disk with an
     * uncommitted entry of a term in between would have the higher position. Ignores an appender of an earlier term
     * that is still running.
     */
    void recordMatch(int peerId, long term, Position lastEntry) {
        Match match = new Match(term, lastEntry.term() == term ? lastEntry.index() : Position.NONE.index());
        if (!match.equals(matchesByPeerId.get(peerId))) {
            matchesByPeerId.merge(peerId, match, (known, added) -> added.term() >= known.term() ? added : known);
            changeListener.run();
        }
    }

    /** See {@link RatisMetadataLog#listFollowersAt}. */
    List<Integer> listFollowersAt(long term, long index) {
        return matchesByPeerId.entrySet().stream()
                .filter(entry ->
                        entry.getValue().term() == term && entry.getValue().index() >= index)
                .map(Map.Entry::getKey)
                .toList();
    }

    long getIndex(long term) {
        return configuration.get().listIdSets().stream()
                .mapToLong(voterIds -> getIndex(term, voterIds))
                .min()
                .orElseThrow();
    }

    private long getIndex(long term, List<Integer> voterIds) {
        int requiredFollowerCount =
                Math.min(voterIds.size(), (voterIds.size() + 3) / 2) - (voterIds.contains(nodeId) ? 1 : 0);
        if (requiredFollowerCount == 0) {
            return Long.MAX_VALUE;
        }
        return voterIds.stream()
                .map(matchesByPeerId::get)
                .filter(match -> match != null && match.term() == term)
                .map(Match::index)
                .sorted(Comparator.reverseOrder())
                .skip(requiredFollowerCount - 1L)
                .findFirst()
                .orElse(Position.NONE.index());
    }
}
