package io.runflat.controller.balance;

import io.runflat.metadata.BrokerOverrides;
import io.runflat.metadata.MetadataState;
import java.util.HashMap;
import java.util.Map;

/**
 * Limits the rate at which each broker takes part in the start of a move. A handover or a tail join delays its
 * partition for tens of milliseconds, and the whole shard while its code is not compiled. So a series begins slowly,
 * and stays at a rate that delays less than 1% of a broker's records. journal/decisions/balancing.md has the
 * measurements.
 */
final class StartPacer {
    private static final double MIN_GAP_MS = 250;
    /** The first gaps are this many times longer. The factor falls by one after as many starts. */
    private static final int INITIAL_GAP_FACTOR = 4;
    /** The rate is proportional to the brokers' mean replica count above this. */
    private static final int BASE_REPLICA_COUNT = 1_000;

    private static final long SERIES_TIMEOUT_MS = 600_000;

    private static final class Series {
        private double nextStartMs;
        private int startCount;

        Series(long nowMs) {
            this.nextStartMs = (double) nowMs;
        }
    }

    private final Map<Integer, Series> seriesByBroker = new HashMap<>();
    private final long stepMs;
    private long nowMs;
    private double rateFactor = 1;

    /** {@code stepMs} is the time between two calls of {@link #startStep}. */
    StartPacer(long stepMs) {
        this.stepMs = stepMs;
    }

    /** An operator who allows more concurrent moves also gets a higher rate. */
    void startStep(long stepTimeMs, MetadataState state) {
        nowMs = stepTimeMs;
        seriesByBroker.values().removeIf(series -> nowMs - series.nextStartMs > SERIES_TIMEOUT_MS);
        double meanReplicaCount = state.getBrokers().stream()
                .mapToInt(broker -> state.getPartitionIndex().getReplicaCount(broker.id()))
                .average()
                .orElse(0);
        rateFactor = Math.max(1, meanReplicaCount / BASE_REPLICA_COUNT)
                * Math.max(
                        1,
                        (double) state.getBrokerOverrides().getMaxMovesPerBroker()
                                / BrokerOverrides.DEFAULT_MAX_MOVES_PER_BROKER);
    }

    boolean canStart(int brokerId) {
        Series series = seriesByBroker.get(brokerId);
        return series == null || series.nextStartMs <= nowMs;
    }

    void recordStart(int brokerId) {
        Series series = seriesByBroker.computeIfAbsent(brokerId, _ -> new Series(nowMs));
        int gapFactor = Math.max(1, INITIAL_GAP_FACTOR - series.startCount++ / INITIAL_GAP_FACTOR);
        series.nextStartMs =
                Math.max(series.nextStartMs, (double) (nowMs - stepMs)) + gapFactor * MIN_GAP_MS / rateFactor;
    }
}
