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
 * Decides which outliers are demoted as slow: the slowest ones, up to a limit that bounds the leaderships of the
 * others.
 *
 * <p>Load can cause a delay too, which then follows the leaderships. So a broker that becomes an outlier just after it
 * has received some from a slow broker is a <em>secondary</em> outlier. Each slow broker causes at most one secondary
 * demotion in {@link #SECONDARY_INTERVAL_MS}, and that one causes none.
 */
final class SlowBrokers {
    private static final Logger LOG = LoggerFactory.getLogger(SlowBrokers.class);

    /** A delay that all brokers share begins and ends at different times in their reports. */
    private static final long CONFIRMATION_MS = 1_000;

    private static final long HEALTHY_PERIOD_MS = 20_000;
    private static final int MAX_BACKOFF_FACTOR = 32;
    private static final long FLAPPING_WINDOW_MS = 600_000;
    private static final long SECONDARY_INTERVAL_MS = 600_000;
    private static final int BROKERS_PER_DEMOTION = 10;

    /** One needless demotion leaves room for a fault. */
    private static final int MIN_DEMOTION_LIMIT = 2;
    /**
     * Demotions beyond {@link #MIN_DEMOTION_LIMIT} need this delay ratio: a mean round trip of 20 ms. A large cluster
     * always has slight outliers, each of which delays few records, whereas its demotion loads its peers.
     */
    private static final double SEVERE_DELAY_RATIO = 1;

    /** At the limit, an outlier replaces a demoted broker if its delay ratio is this many times as high. */
    private static final int REPLACEMENT_FACTOR = 2;

    /** Of a demoted broker's delay ratio. Its delay may have ended only because it has no leaderships. */
    private static final long HALF_LIFE_MS = 3_000;

    /** Covers the return of the leaderships to a restored broker, and the end of their receivers' late time. */
    private static final long RETURN_TIMEOUT_MS = 6_000;

    private static final class BrokerState {
        private final int brokerId;
        private final FlappingBackoff healthyPeriodBackoff =
                new FlappingBackoff(MAX_BACKOFF_FACTOR, FLAPPING_WINDOW_MS);

        /** Grows only if the delay returns with the leaderships, so such brokers do not replace each other in turn. */
        private final FlappingBackoff halfLifeBackoff = new FlappingBackoff(MAX_BACKOFF_FACTOR, HealthReport.WINDOW_MS);

        private long epoch = -1;
        private @Nullable Impairment cause;
        private long lastDemotedTimeMs;
        private long outlierMs;
        private long healthyMs;
        private int initialDelayMs;

        /**
         * The delay of its links, as in {@link LinkDelays}, per elapsed time. While it is demoted, the decaying maximum
         * of that.
         */
        private double delayRatio;

        /** The slow broker whose leaderships explain a delay of this one until {@link #sourceExpiryMs}. */
        private @Nullable BrokerState source;

        private long sourceExpiryMs;
        private long nextSecondaryTimeMs;

        BrokerState(int brokerId) {
            this.brokerId = brokerId;
        }
    }

    private record Candidate(BrokerState state, Outlier outlier) {}

    private final Map<Integer, BrokerState> states = new HashMap<>();
    private long timeMs;

    @Nullable
    Impairment getCause(BrokerInfo broker) {
        return getState(broker).cause;
    }

    void recordHandover(BrokerInfo slowBroker, BrokerInfo receiver) {
        BrokerState state = getState(receiver);
        if (state.outlierMs == 0) {
            state.source = getState(slowBroker);
            state.sourceExpiryMs = timeMs + HealthReport.WINDOW_MS;
        }
    }

    /** {@code brokers} are the unfenced ones. Returns whether it has demoted one. */
    boolean advanceTime(long elapsedMs, List<BrokerInfo> brokers, LinkDelays delays) {
        timeMs += elapsedMs;
        List<Candidate> candidates = new ArrayList<>();
        List<BrokerState> demoted = new ArrayList<>();
        for (BrokerInfo broker : brokers) {
            BrokerState state = getState(broker);
            Outlier outlier = delays.findOutlier(broker.id());
            updateState(state, outlier, elapsedMs);
            if (state.cause != null) {
                demoted.add(state);
            } else if (outlier != null && state.outlierMs >= CONFIRMATION_MS) {
                candidates.add(new Candidate(state, outlier));
            }
        }
        int severeLimit = Math.max(MIN_DEMOTION_LIMIT, brokers.size() / BROKERS_PER_DEMOTION);
        demoted.sort(Comparator.comparingDouble(state -> state.delayRatio));
        candidates.sort(Comparator.comparingDouble(candidate -> -candidate.state().delayRatio));
        for (Candidate candidate : candidates) {
            BrokerState state = candidate.state();
            boolean isAtLimit =
                    demoted.size() >= (state.delayRatio >= SEVERE_DELAY_RATIO ? severeLimit : MIN_DEMOTION_LIMIT);
            if (state.source != null && timeMs < state.source.nextSecondaryTimeMs) {
                logRefusal(
                        candidate, elapsedMs, "the delay followed the leaderships of broker " + state.source.brokerId);
            } else if (isAtLimit && state.delayRatio <= REPLACEMENT_FACTOR * demoted.getFirst().delayRatio) {
                logRefusal(candidate, elapsedMs, demoted.size() + " demoted brokers are about as slow or slower");
            } else {
                if (isAtLimit) {
                    restoreBroker(demoted.getFirst());
                }
                demoteBroker(state, candidate.outlier());
                return true;
            }
        }
        return false;
    }

    private void updateState(BrokerState state, @Nullable Outlier outlier, long elapsedMs) {
        if (outlier != null && state.outlierMs == 0) {
            state.initialDelayMs = outlier.delayMs();
        }
        state.outlierMs = outlier == null ? 0 : state.outlierMs + elapsedMs;
        state.healthyMs = outlier == null ? state.healthyMs + elapsedMs : 0;
        double delayRatio = outlier == null ? 0 : computeDelayRatio(state, outlier);
        if (state.cause == null) {
            state.delayRatio = delayRatio;
        } else {
            double decay = Math.pow(0.5, (double) elapsedMs / state.halfLifeBackoff.scalePeriodMs(HALF_LIFE_MS));
            state.delayRatio = Math.max(delayRatio, decay * state.delayRatio);
            state.lastDemotedTimeMs = timeMs;
            if (state.healthyMs >= state.healthyPeriodBackoff.scalePeriodMs(HEALTHY_PERIOD_MS)) {
                restoreBroker(state);
            }
        }
        if (state.source != null
                && (timeMs >= state.sourceExpiryMs || timeMs >= state.source.lastDemotedTimeMs + RETURN_TIMEOUT_MS)) {
            state.source = null;
        } else if (outlier != null) {
            state.sourceExpiryMs = timeMs + HealthReport.WINDOW_MS;
        }
    }

    /** A new delay has not filled the window, so its rate of growth is the better estimate. */
    private static double computeDelayRatio(BrokerState state, Outlier outlier) {
        return Math.max(
                (double) (outlier.delayMs() - state.initialDelayMs) / Math.max(state.outlierMs, CONFIRMATION_MS),
                (double) outlier.delayMs() / HealthReport.WINDOW_MS);
    }

    private static void logRefusal(Candidate candidate, long elapsedMs, String reason) {
        if (candidate.state().outlierMs - elapsedMs < CONFIRMATION_MS) {
            LOG.warn(
                    "Broker {} is slow but keeps its leaderships: its links had a delay of {} ms in the window, and {}",
                    candidate.outlier().brokerId(),
                    candidate.outlier().delayMs(),
                    reason);
        }
    }

    private void demoteBroker(BrokerState state, Outlier outlier) {
        CodeProbes.recordHit("controller.slow_broker_demoted");
        LOG.warn(
                "Broker {} is demoted for {}: its links had a delay of {} ms in the window, and the others {} ms",
                outlier.brokerId(),
                outlier.cause(),
                outlier.delayMs(),
                outlier.usualDelayMs());
        state.cause = outlier.cause();
        state.lastDemotedTimeMs = timeMs;
        state.healthyPeriodBackoff.recordFailure(timeMs);
        state.halfLifeBackoff.recordFailure(timeMs);
        if (state.source != null) {
            state.nextSecondaryTimeMs = timeMs + SECONDARY_INTERVAL_MS;
            state.source.nextSecondaryTimeMs = state.nextSecondaryTimeMs;
        }
    }

    private void restoreBroker(BrokerState state) {
        state.cause = null;
        state.healthyPeriodBackoff.recordRecovery(timeMs);
        state.halfLifeBackoff.recordRecovery(timeMs);
    }

    /** Takes over the demotion of an earlier controller. A restart ends a demotion. */
    private BrokerState getState(BrokerInfo broker) {
        BrokerState state = states.computeIfAbsent(broker.id(), BrokerState::new);
        if (state.epoch != broker.epoch()) {
            state.epoch = broker.epoch();
            state.cause = broker.isSlow() ? broker.impairment() : null;
            state.outlierMs = 0;
            state.healthyMs = 0;
        }
        return state;
    }
}
