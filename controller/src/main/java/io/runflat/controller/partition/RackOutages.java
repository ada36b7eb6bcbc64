package io.runflat.controller.partition;

import io.runflat.common.PartitionId;
import io.runflat.metadata.BrokerInfo;
import io.runflat.metadata.MetadataState;
import io.runflat.metadata.Substitute;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Tracks the racks whose brokers are all fenced, until their return has ended. Not in the log: a new active controller
 * starts these timers at zero, which only delays decisions.
 */
final class RackOutages {
    /** A rack whose brokers restart within this time gets no substitutes. */
    private static final long SUBSTITUTION_DELAY_MS = 3_000;

    /** @param changeTimeMs when {@code fencedCount} last changed */
    private record Outage(int brokerCount, long fencedCount, long changeTimeMs) {
        boolean isComplete() {
            return fencedCount == brokerCount;
        }
    }

    private record Assignment(PartitionId partitionId, Substitute substitute) {}

    private final SubstituteConfig config;
    private final MetadataState state;
    private final Map<String, Outage> outagesByRack = new HashMap<>();
    private Map<Assignment, Long> assignmentTimesMs = new HashMap<>();
    private Map<Assignment, Long> previousAssignmentTimesMs = new HashMap<>();
    private long timeMs;

    RackOutages(SubstituteConfig config, MetadataState state) {
        this.config = config;
        this.state = state;
    }

    /** Called before each pass over the partitions. */
    void advanceTime(long elapsedMs) {
        timeMs += elapsedMs;
        previousAssignmentTimesMs = assignmentTimesMs;
        assignmentTimesMs = new HashMap<>();
        Map<String, List<BrokerInfo>> brokersByRack = state.getBrokers().stream()
                .filter(broker -> broker.rack() != null)
                .collect(Collectors.groupingBy(broker -> Objects.requireNonNull(broker.rack())));
        outagesByRack.keySet().retainAll(brokersByRack.keySet());
        brokersByRack.forEach(
                (rack, brokers) -> outagesByRack.compute(rack, (_, outage) -> updateOutage(outage, brokers)));
    }

    private @Nullable Outage updateOutage(@Nullable Outage outage, List<BrokerInfo> brokers) {
        long fencedCount = brokers.stream().filter(BrokerInfo::fenced).count();
        long changeTimeMs = outage != null && outage.fencedCount() == fencedCount ? outage.changeTimeMs() : timeMs;
        Outage updated = new Outage(brokers.size(), fencedCount, changeTimeMs);
        boolean isReturning = outage != null && fencedCount > 0 && timeMs - changeTimeMs < config.returnDelayMs();
        return updated.isComplete() || isReturning ? updated : null;
    }

    /**
     * Returns whether the broker is fenced with the other brokers of its rack, or is expected to return with them: the
     * last one returned less than the return delay ago.
     */
    boolean isInSharedOutage(int brokerId) {
        Outage outage = findOutage(brokerId);
        return outage != null && outage.brokerCount() > 1;
    }

    boolean isSubstitutionDue(int brokerId) {
        Outage outage = findOutage(brokerId);
        return outage != null && outage.isComplete() && timeMs - outage.changeTimeMs() >= SUBSTITUTION_DELAY_MS;
    }

    /** Returns for how long consecutive passes have asked for {@code substitute}. */
    long trackSubstituteAgeMs(PartitionId partitionId, Substitute substitute) {
        Assignment assignment = new Assignment(partitionId, substitute);
        long assignmentTimeMs = previousAssignmentTimesMs.getOrDefault(assignment, timeMs);
        assignmentTimesMs.put(assignment, assignmentTimeMs);
        return timeMs - assignmentTimeMs;
    }

    private @Nullable Outage findOutage(int brokerId) {
        BrokerInfo broker = state.getBroker(brokerId);
        return broker.fenced() ? outagesByRack.get(broker.rack()) : null;
    }
}
