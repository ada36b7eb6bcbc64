package io.runflat.controller.raft;

import io.runflat.common.Clock;
import io.runflat.control.log.MetadataLog;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/** When each follower was last known to be in the leader's term. Thread-safe. */
final class QuorumConfirmation {
    private record Confirmation(long term, long sendTimeNanos) {}

    private final Clock clock;
    private final int nodeId;
    private final Supplier<VoterConfiguration> configuration;
    private final Map<Integer, Confirmation> confirmationsByPeerId = new ConcurrentHashMap<>();

    QuorumConfirmation(Clock clock, int nodeId, Supplier<VoterConfiguration> configuration) {
        this.clock = clock;
        this.nodeId = nodeId;
        this.configuration = configuration;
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
        return configuration.get().listIdSets().stream()
                .mapToLong(voterIds -> getAgeNanos(term, voterIds))
                .max()
                .orElseThrow();
    }

    private long getAgeNanos(long term, List<Integer> voterIds) {
        int requiredFollowerCount = voterIds.size() / 2 + (voterIds.contains(nodeId) ? 0 : 1);
        if (requiredFollowerCount == 0) {
            return 0;
        }
        return voterIds.stream()
                .map(confirmationsByPeerId::get)
                .filter(confirmation -> confirmation != null && confirmation.term() == term)
                .mapToLong(confirmation -> getTimeNanos() - confirmation.sendTimeNanos())
                .sorted()
                .skip(requiredFollowerCount - 1L)
                .findFirst()
                .orElse(Long.MAX_VALUE);
    }
}
