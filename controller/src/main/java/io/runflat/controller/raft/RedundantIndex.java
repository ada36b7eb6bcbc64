package io.runflat.controller.raft;

import io.runflat.control.log.MetadataLog.Position;
import java.util.Comparator;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Derives {@link RatisMetadataLog#getRedundantIndex} from the followers' match indexes. Thread-safe. */
final class RedundantIndex {
    private record Match(long term, long index) {}

    private final int requiredFollowerCount;
    private final Runnable changeListener;
    private final Map<Integer, Match> matchesByPeerId = new ConcurrentHashMap<>();

    RedundantIndex(int voterCount, Runnable changeListener) {
        this.requiredFollowerCount = Math.min(voterCount - 1, voterCount / 2 + 1);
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

    long getIndex(long term) {
        if (requiredFollowerCount == 0) {
            return Long.MAX_VALUE;
        }
        return matchesByPeerId.values().stream()
                .filter(match -> match.term() == term)
                .map(Match::index)
                .sorted(Comparator.reverseOrder())
                .skip(requiredFollowerCount - 1L)
                .findFirst()
                .orElse(Position.NONE.index());
    }
}
