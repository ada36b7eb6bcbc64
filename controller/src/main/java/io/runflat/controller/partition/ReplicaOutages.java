package io.runflat.controller.partition;

import io.runflat.common.DirectoryId;
import io.runflat.common.FlappingBackoff;
import io.runflat.metadata.BrokerInfo;
import io.runflat.metadata.MetadataState;
import io.runflat.metadata.ReplicaCondition;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Measures for how long the replicas in a directory have needed substitutes, and for how long they have been healthy
 * again. Not in the log: a new active controller starts these timers at zero, which only delays decisions.
 */
final class ReplicaOutages {
    /** A failure within this time after the replicas took their slots back is flapping. */
    private static final long FLAPPING_WINDOW_MS = 60_000;

    private static final int MAX_BACKOFF_FACTOR = 16;

    /** Until its return, a healthy replica is out of sync and its partition has one complete copy less. */
    private static final int MAX_RETURN_DELAY_FACTOR = 2;
    /** A new process is unlikely to have its predecessor's fault. */
    private static final int RESTART_DELAY_DIVISOR = 10;

    /** The JVM would link the generated methods during the first fencing, which takes milliseconds. */
    private record Location(int brokerId, DirectoryId directoryId) {
        @Override
        public boolean equals(@Nullable Object other) {
            return other instanceof Location location
                    && brokerId == location.brokerId
                    && directoryId.equals(location.directoryId);
        }

        @Override
        public int hashCode() {
            return 31 * brokerId + directoryId.hashCode();
        }
    }

    final class Outage {
        private final FlappingBackoff backoff = new FlappingBackoff(MAX_BACKOFF_FACTOR, FLAPPING_WINDOW_MS);
        private ReplicaCondition condition;
        /** Whether the last fault was a degraded directory or a demotion, whose healthy period already doubles. */
        private boolean hasOwnBackoff;

        private long startEpoch;
        private long currentEpoch;
        private long durationMs;
        private long recoveredMs;
        private long unusedMs;

        private Outage(ReplicaCondition condition, long brokerEpoch) {
            this.condition = condition;
            this.startEpoch = brokerEpoch;
            this.currentEpoch = brokerEpoch;
        }

        /** Also true for replicas that look healthy and do not rejoin. */
        boolean isPastGracePeriod() {
            return condition.needsSubstitute()
                    ? durationMs >= config.gracePeriodMs()
                    : recoveredMs >= getReturnDelayMs() + config.gracePeriodMs();
        }

        boolean isReturnDue() {
            return condition == ReplicaCondition.HEALTHY && recoveredMs >= getReturnDelayMs();
        }

        /** Returns whether the broker has kept running, and only its directory or its links were at fault. */
        boolean isWithoutDowntime() {
            return hasOwnBackoff && currentEpoch == startEpoch;
        }

        private long getReturnDelayMs() {
            if (isWithoutDowntime()) {
                return config.returnDelayMs();
            }
            long baseMs = config.returnDelayMs() / (currentEpoch == startEpoch ? 1 : RESTART_DELAY_DIVISOR);
            return Math.min(backoff.scalePeriodMs(baseMs), MAX_RETURN_DELAY_FACTOR * config.returnDelayMs());
        }

        private void updateCondition(ReplicaCondition newCondition, long brokerEpoch) {
            if (newCondition.needsSubstitute() && !condition.needsSubstitute()) {
                if (recoveredMs >= getReturnDelayMs()) {
                    durationMs = 0;
                    startEpoch = currentEpoch;
                    backoff.recordRecovery(timeMs - unusedMs);
                    backoff.recordFailure(timeMs);
                }
                recoveredMs = 0;
            }
            if (newCondition.needsSubstitute()) {
                hasOwnBackoff = newCondition.isBetterThan(ReplicaCondition.FULL);
            }
            condition = newCondition;
            currentEpoch = brokerEpoch;
        }
    }

    private final SubstituteConfig config;
    private final MetadataState state;
    private final Map<Location, Outage> outages = new LinkedHashMap<>();
    private long timeMs;

    ReplicaOutages(SubstituteConfig config, MetadataState state) {
        this.config = config;
        this.state = state;
    }

    /** Starts an outage, or records that a replica is still affected by it. */
    void trackOutage(int brokerId, DirectoryId directoryId) {
        BrokerInfo broker = state.getBroker(brokerId);
        Outage outage = outages.computeIfAbsent(
                new Location(brokerId, directoryId),
                _ -> new Outage(ReplicaCondition.evaluateCandidate(broker, directoryId), broker.epoch()));
        outage.unusedMs = 0;
    }

    @Nullable
    Outage findOutage(int brokerId, DirectoryId directoryId) {
        return outages.get(new Location(brokerId, directoryId));
    }

    /** Counts {@code elapsedMs} under the previous conditions, and then reads the current ones. */
    void advanceTime(long elapsedMs) {
        timeMs += elapsedMs;
        outages.entrySet().removeIf(entry -> {
            Outage outage = entry.getValue();
            outage.durationMs += elapsedMs;
            outage.unusedMs += elapsedMs;
            outage.recoveredMs += outage.condition.needsSubstitute() ? 0 : elapsedMs;
            BrokerInfo broker = state.findBroker(entry.getKey().brokerId());
            if (broker == null || outage.unusedMs > FLAPPING_WINDOW_MS) {
                return true;
            }
            outage.updateCondition(
                    ReplicaCondition.evaluateCandidate(broker, entry.getKey().directoryId()), broker.epoch());
            return false;
        });
    }

    /** Counts the brokers with an outage within the grace period whose condition is {@code condition} or worse. */
    long countRecentlyAffectedBrokers(ReplicaCondition condition, IntPredicate isExempt) {
        return outages.entrySet().stream()
                .filter(entry -> {
                    Outage outage = entry.getValue();
                    return outage.unusedMs == 0
                            && outage.condition.needsSubstitute()
                            && !outage.condition.isBetterThan(condition)
                            && !outage.isPastGracePeriod();
                })
                .map(entry -> entry.getKey().brokerId())
                .distinct()
                .filter(brokerId -> !isExempt.test(brokerId))
                .count();
    }
}
