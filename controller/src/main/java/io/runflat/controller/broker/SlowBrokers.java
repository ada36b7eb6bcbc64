package io.runflat.controller.broker;

import io.runflat.common.CodeProbes;
import io.runflat.common.FlappingBackoff;
import io.runflat.control.protocol.HealthReport;
import io.runflat.controller.broker.LinkDelays.Outlier;
import io.runflat.metadata.BrokerInfo;
import io.runflat.metadata.Impairment;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides which outliers are demoted as slow. Each holds one of a few tokens for {@link #TOKEN_PERIOD_MS}, even if it
 * recovers earlier, so no signal can rotate the leaderships through the cluster.
 */
final class SlowBrokers {
    private static final Logger LOG = LoggerFactory.getLogger(SlowBrokers.class);

    /** A delay that all brokers share begins and ends at different times in their reports. */
    private static final long CONFIRMATION_MS = 1_000;

    private static final long HEALTHY_PERIOD_MS = 20_000;
    private static final int MAX_BACKOFF_FACTOR = 32;
    private static final long TOKEN_PERIOD_MS = 600_000;
    private static final int BROKERS_PER_TOKEN = 10;

    /** One needless demotion leaves a token for a fault. */
    private static final int MIN_TOKEN_COUNT = 2;

    /**
     * The tokens beyond {@link #MIN_TOKEN_COUNT} need this late time. A large cluster on shared hosts always has slight
     * outliers, which would take every token, although each of them delays only a small share of all records.
     */
    private static final long SEVERE_LATE_MS = HealthReport.WINDOW_MS / 4;

    private static final class BrokerState {
        private final FlappingBackoff backoff = new FlappingBackoff(MAX_BACKOFF_FACTOR, TOKEN_PERIOD_MS);
        private long epoch = -1;
        private @Nullable Impairment cause;
        private long outlierMs;
        private long healthyMs;
        private long tokenExpiryMs;
    }

    private final Map<Integer, BrokerState> states = new HashMap<>();
    private long timeMs;

    @Nullable
    Impairment getCause(BrokerInfo broker) {
        return getState(broker).cause;
    }

    /** {@code brokers} are the unfenced ones. Returns whether it has demoted one. */
    boolean advanceTime(long elapsedMs, List<BrokerInfo> brokers, LinkDelays delays) {
        timeMs += elapsedMs;
        List<Outlier> candidates = new ArrayList<>();
        for (BrokerInfo broker : brokers) {
            BrokerState state = getState(broker);
            Outlier outlier = delays.findOutlier(broker.id());
            state.outlierMs = outlier == null ? 0 : state.outlierMs + elapsedMs;
            state.healthyMs = outlier == null ? state.healthyMs + elapsedMs : 0;
            if (state.cause != null) {
                state.tokenExpiryMs = Math.max(state.tokenExpiryMs, timeMs + 1);
                if (state.healthyMs >= state.backoff.scalePeriodMs(HEALTHY_PERIOD_MS)) {
                    state.cause = null;
                    state.backoff.recordRecovery(timeMs);
                }
            } else if (outlier != null && state.outlierMs >= CONFIRMATION_MS) {
                candidates.add(outlier);
            }
        }
        candidates.sort(Comparator.comparingInt(Outlier::lateMs).reversed());
        int tokenCount = Math.max(MIN_TOKEN_COUNT, brokers.size() / BROKERS_PER_TOKEN);
        long holderCount = states.values().stream().filter(this::hasToken).count();
        for (Outlier outlier : candidates) {
            BrokerState state = states.computeIfAbsent(outlier.brokerId(), _ -> new BrokerState());
            if (hasToken(state) || holderCount < (outlier.lateMs() >= SEVERE_LATE_MS ? tokenCount : MIN_TOKEN_COUNT)) {
                demoteBroker(state, outlier);
                return true;
            }
            if (state.outlierMs - elapsedMs < CONFIRMATION_MS) {
                LOG.warn(
                        "Broker {} is slow but keeps its leaderships: its links were late for {} ms of the window, and"
                                + " {} others were demoted within {} ms",
                        outlier.brokerId(),
                        outlier.lateMs(),
                        holderCount,
                        TOKEN_PERIOD_MS);
            }
        }
        return false;
    }

    private void demoteBroker(BrokerState state, Outlier outlier) {
        CodeProbes.recordHit("controller.slow_broker_demoted");
        LOG.warn(
                "Broker {} is demoted for {}: its links were late for {} ms of the window, and the others for {} ms",
                outlier.brokerId(),
                outlier.cause(),
                outlier.lateMs(),
                outlier.usualLateMs());
        state.cause = outlier.cause();
        state.tokenExpiryMs = timeMs + TOKEN_PERIOD_MS;
        state.backoff.recordFailure(timeMs);
    }

    private boolean hasToken(BrokerState state) {
        return state.tokenExpiryMs > timeMs;
    }

    /** Takes over the demotion of an earlier controller. A restart ends a demotion, but returns no token. */
    private BrokerState getState(BrokerInfo broker) {
        BrokerState state = states.computeIfAbsent(broker.id(), _ -> new BrokerState());
        if (state.epoch != broker.epoch()) {
            state.epoch = broker.epoch();
            state.cause = broker.isSlow() ? broker.impairment() : null;
            state.outlierMs = 0;
            state.healthyMs = 0;
            state.tokenExpiryMs = broker.isSlow() ? timeMs + TOKEN_PERIOD_MS : state.tokenExpiryMs;
        }
        return state;
    }
}
