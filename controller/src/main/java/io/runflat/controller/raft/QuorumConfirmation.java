package io.runflat.controller.raft;

import io.runflat.common.Clock;
import io.runflat.control.log.MetadataLog;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** When each follower was last known to be in the leader's term. Thread-safe. */
final class QuorumConfirmation {
    private record Confirmation(long term, long sendTimeNanos) {}

    private final Clock clock;
    private final int requiredFollowerCount;
    private final Map<Integer, Confirmation> confirmationsByPeerId = new ConcurrentHashMap<>();

    QuorumConfirmation(Clock clock, int voterCount) {
        this.clock = clock;
        this.requiredFollowerCount = voterCount / 2;
    }

    long getTimeNanos() {
        return clock.getMonotonicNanos();
    }

    /** Both this member and {@code peerId} were in {@code term} at some time after {@code sendTimeNanos}. */
    void recordConfirmation(int peerId, long term, long sendTimeNanos) {
        confirmationsByPeerId.merge(
                peerId,
                new Confirmation(term, sendTimeNanos),
                (known, added) -> added.term() > known.term()
                                || (added.term() == known.term() && added.sendTimeNanos() - known.sendTimeNanos() > 0)
                        ? added
                        : known);
    }

    /** See {@link MetadataLog#getQuorumAgeNanos}. */
    long getAgeNanos(long term) {
        if (requiredFollowerCount == 0) {
            return 0;
        }
        return confirmationsByPeerId.values().stream()
                .filter(confirmation -> confirmation.term() == term)
                .mapToLong(confirmation -> getTimeNanos() - confirmation.sendTimeNanos())
                .sorted()
                .skip(requiredFollowerCount - 1L)
                .findFirst()
                .orElse(Long.MAX_VALUE);
    }
}
