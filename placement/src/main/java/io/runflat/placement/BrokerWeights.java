package io.runflat.placement;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/**
 * Lowers the share of a broker whose shards wait much longer than the others' although it has no more load, as on a
 * slower or shared machine. The weight falls in steps, each after the previous one has taken effect, and rises only
 * after a long time without such delays.
 */
final class BrokerWeights {
    private static final double STEP_FACTOR = 0.85;
    /** Leader changes alone reach the lowest weight. */
    private static final int MAX_STEP_COUNT = 2;

    private static final int SLOW_REPORT_COUNT = 6;
    private static final int RECOVERED_REPORT_COUNT = 180;
    /** A slow broker has twice the median delay plus this. */
    private static final long MIN_EXCESS_DELAY_MICROS = 1_000;

    private static final class BrokerState {
        private final long epoch;
        private long delayMicros;
        private int slowReportCount;
        private int recoveredReportCount;
        private int stepCount;

        BrokerState(long epoch) {
            this.epoch = epoch;
        }
    }

    private final Map<Integer, BrokerState> states = new HashMap<>();

    void addReport(int brokerId, long brokerEpoch, long delayMicros) {
        BrokerState state = states.compute(
                brokerId,
                (_, previous) ->
                        previous != null && previous.epoch == brokerEpoch ? previous : new BrokerState(brokerEpoch));
        state.delayMicros = delayMicros;
        long[] delays = states.values().stream()
                .mapToLong(other -> other.delayMicros)
                .sorted()
                .toArray();
        long medianMicros = delays[(delays.length - 1) / 2];
        long excessMicros = delayMicros - medianMicros;
        long limitMicros = medianMicros + MIN_EXCESS_DELAY_MICROS;
        state.slowReportCount = excessMicros > limitMicros ? state.slowReportCount + 1 : 0;
        state.recoveredReportCount = excessMicros < limitMicros / 4 ? state.recoveredReportCount + 1 : 0;
    }

    double getWeight(int brokerId) {
        BrokerState state = states.get(brokerId);
        return state == null ? 1 : StrictMath.pow(STEP_FACTOR, state.stepCount);
    }

    /** @param hasFairLoad whether the broker is busy, but no more than its present weight allows */
    void updateWeight(int brokerId, boolean hasFairLoad) {
        BrokerState state = states.get(brokerId);
        if (state == null) {
            return;
        }
        if (!hasFairLoad) {
            state.slowReportCount = 0;
        }
        if (state.slowReportCount >= SLOW_REPORT_COUNT && state.stepCount < MAX_STEP_COUNT) {
            state.stepCount++;
            state.slowReportCount = 0;
        } else if (state.recoveredReportCount >= RECOVERED_REPORT_COUNT && state.stepCount > 0) {
            state.stepCount--;
            state.recoveredReportCount = 0;
        }
    }

    void retainBrokers(Set<Integer> brokerIds) {
        states.keySet().retainAll(brokerIds);
    }
}
