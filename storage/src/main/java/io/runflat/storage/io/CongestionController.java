package io.runflat.storage.io;

import io.runflat.common.CodeProbes;
import io.runflat.storage.BackgroundLimit.Reason;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/**
 * Finds the rate of background work at which live traffic is not delayed, on a volume and cores of unknown speed.
 * Guarded by its {@link BackgroundBudget}.
 *
 * <p>The one signal is the delay of live traffic. Its excess over a target accumulates, so a volume that pauses at its
 * cap and a core that is a little too busy both cause a reduction. The limit then follows a cubic curve, as in TCP
 * CUBIC: it returns quickly to just below the rate that was too high, and probes beyond it slowly. See
 * journal/decisions/background-budget.md.
 */
final class CongestionController {
    static final double MIN_RATE = 8e6;
    /** Work that starts after an idle period gets this rate, and then a multiple of what it uses. */
    private static final double INITIAL_RATE = 48e6;

    private static final double LIMIT_PER_USED_RATE = 2.5;

    /** A record waits for an event loop about this many times for each wait for a WAL or a follower. */
    private static final int LOOP_WAITS_PER_COMMIT = 4;
    /** Bounds the effect of one pause or stall. The bound rises with the baseline, so it always exceeds the target. */
    private static final double MAX_DELAY_MS = 10;

    /** An append that has waited this long shows a stall, which says nothing about the baseline. */
    private static final long STALL_NANOS = 250_000_000;
    /**
     * The delay that background work may add: the higher of the two. A busy machine's delay varies by a third without
     * it.
     */
    private static final double ADDED_DELAY_MS = 0.8;

    private static final double ADDED_DELAY_PER_BASELINE = 0.5;
    /**
     * At this delay a commit takes about 36 ms, which uses up the latency goal. The share of the baseline applies only
     * below it, because an overloaded broker would otherwise allow the most.
     */
    private static final double MAX_TARGET_DELAY_MS = 9;
    /**
     * A reduction follows this long at twice the allowed added delay, or on a quiet machine one disk pause of about 45
     * ms.
     */
    private static final double MAX_EXCESS_SECONDS = 0.25;

    private static final double DELAY_TIME_CONSTANT_SECONDS = 1;
    private static final double MIN_REDUCTION_INTERVAL_SECONDS = 0.25;
    /** Another reduction within this time means that the last was far too small. */
    private static final double REPEATED_REDUCTION_SECONDS = 0.75;

    private static final double REPEATED_REDUCTION_FACTOR = 0.8;
    private static final double REDUCED_SHARE = 0.78;
    private static final double PLATEAU_SHARE = 0.89;
    /**
     * Overshooting a volume's cap pauses it, so that plateau is long. Overshooting a core's or a link's costs little.
     */
    private static final double MAX_PLATEAU_SECONDS = 8;

    private static final double MIN_PLATEAU_SECONDS = 1.5;
    /** Far below this rate, a slow write is more likely noise or a stall than a cap, and the plateau is shorter. */
    private static final double RATE_OF_MAX_PLATEAU = 64e6;

    /** A longer wait for the WAL looks like the pause of a volume at its cap. Shorter ones grow with the load. */
    private static final long PAUSE_NANOS = 30_000_000;

    /** Longer than the bursts that a capped volume admits. */
    private static final double SUSTAINED_RATE_SECONDS = 2;

    private static final double RECOVERY_DOUBLING_SECONDS = 0.5;

    /** While the work adds less than this share of the allowed delay, the curve advances at a multiple of its speed. */
    private static final double LOW_DELAY_SHARE = 0.33;

    private static final double LOW_DELAY_SPEED = 3;

    /** One part of the delay. It only names the reason for a reduction. */
    private static final class DelayPart {
        final Reason reason;
        double uncongestedMs;
        double excessMs;

        DelayPart(Reason reason) {
            this.reason = reason;
        }

        void recordDelay(double delayMs, double gain, boolean isCongested) {
            excessMs = isCongested ? excessMs + delayMs - uncongestedMs : 0;
            uncongestedMs += isCongested ? 0 : gain * (delayMs - uncongestedMs);
        }
    }

    private final RateMeter usedRate;
    private final RateMeter sustainedRate;
    private double averageDelayMs;
    /** The average delay while there is next to no background work. */
    private double baselineDelayMs;

    private double excessSeconds;
    private final List<DelayPart> parts = List.of(
            new DelayPart(Reason.EVENT_LOOP_DELAY), new DelayPart(Reason.DISK_DELAY), new DelayPart(Reason.PEER_DELAY));

    private double congestedRate = Double.POSITIVE_INFINITY;
    /** The sustained rate before the latest series of reductions, whose cause may have been a burst of live traffic. */
    private double recoveryRate;

    /** Whether the WAL has paused since the excess was last 0. */
    private boolean hasPaused;

    /** Whether the last reduction may have found a volume's cap. */
    private boolean isCapped;

    /** By how much the curve is ahead of the time since the last reduction. */
    private double skippedSeconds;

    private long reductionNanos;
    private Reason reductionReason = Reason.DEMAND;

    CongestionController(long nowNanos) {
        this.usedRate = new RateMeter(nowNanos);
        this.sustainedRate = new RateMeter(SUSTAINED_RATE_SECONDS, nowNanos);
        this.reductionNanos = nowNanos;
    }

    void recordWork(long cost, long nowNanos) {
        usedRate.addAmount(cost, nowNanos);
        sustainedRate.addAmount(cost, nowNanos);
    }

    /** Returns whether so little background work runs that it cannot be the cause of a delay. */
    boolean isIdle(long nowNanos) {
        return usedRate.getRate(nowNanos) < MIN_RATE / 2;
    }

    boolean isAtMinimum(long nowNanos) {
        return usedRate.getRate(nowNanos) < 1.5 * MIN_RATE;
    }

    /** @param weightSeconds the time that the sample stands for */
    void recordDelay(long loopDelayNanos, long walWaitNanos, long peerDelayNanos, double weightSeconds, long nowNanos) {
        double loopDelayMs = loopDelayNanos / 1e6;
        double walDelayMs = walWaitNanos / 1e6 / LOOP_WAITS_PER_COMMIT;
        double peerDelayMs = peerDelayNanos / 1e6 / LOOP_WAITS_PER_COMMIT;
        double maxDelayMs = baselineDelayMs + Math.max(MAX_DELAY_MS, baselineDelayMs);
        double delayMs = Math.clamp(loopDelayMs + walDelayMs + peerDelayMs, 0, maxDelayMs);
        double gain = walWaitNanos > STALL_NANOS ? 0 : Math.min(1, weightSeconds / DELAY_TIME_CONSTANT_SECONDS);
        averageDelayMs += gain * (delayMs - averageDelayMs);
        // A delay that persists at the minimum rate has another cause, such as more live traffic.
        if (averageDelayMs < baselineDelayMs || isAtMinimum(nowNanos)) {
            baselineDelayMs += gain / 2 * (averageDelayMs - baselineDelayMs);
        }
        double headroomMs = Math.min(ADDED_DELAY_PER_BASELINE * baselineDelayMs, MAX_TARGET_DELAY_MS - baselineDelayMs);
        double allowedMs = Math.max(ADDED_DELAY_MS, headroomMs);
        double excessRatio = (delayMs - baselineDelayMs - allowedMs) / allowedMs;
        excessSeconds =
                isIdle(nowNanos) ? 0 : Math.clamp(excessSeconds + excessRatio * weightSeconds, 0, MAX_EXCESS_SECONDS);
        hasPaused = excessSeconds > 0 && (hasPaused || walWaitNanos >= PAUSE_NANOS);
        if (!isCapped
                && reductionReason != Reason.PEER_DELAY
                && excessSeconds == 0
                && delayMs - baselineDelayMs < LOW_DELAY_SHARE * allowedMs) {
            skippedSeconds += (LOW_DELAY_SPEED - 1) * weightSeconds;
        }
        parts.get(0).recordDelay(loopDelayMs, gain, excessSeconds > 0);
        parts.get(1).recordDelay(walDelayMs, gain, excessSeconds > 0);
        parts.get(2).recordDelay(peerDelayMs, gain, excessSeconds > 0);
        if (excessSeconds == MAX_EXCESS_SECONDS) {
            // An append that has waited since before the last reduction cannot show its effect, so a stall causes only
            // one.
            if (walWaitNanos < nowNanos - reductionNanos) {
                reduceLimit(Collections.max(parts, Comparator.comparingDouble(part -> part.excessMs)).reason, nowNanos);
            }
            excessSeconds = 0;
        }
    }

    void reduceLimit(Reason reason, long nowNanos) {
        double elapsedSeconds = (nowNanos - reductionNanos) / 1e9;
        if (elapsedSeconds >= MIN_REDUCTION_INTERVAL_SECONDS && !isIdle(nowNanos)) {
            CodeProbes.recordHit("storage.background_limit_reduced");
            double rate = Math.min(getLimit(nowNanos), usedRate.getRate(nowNanos) / REDUCED_SHARE);
            boolean isRepeated = elapsedSeconds < REPEATED_REDUCTION_SECONDS;
            congestedRate = Math.max(MIN_RATE, isRepeated ? REPEATED_REDUCTION_FACTOR * rate : rate);
            recoveryRate = isRepeated ? recoveryRate : Math.min(rate, sustainedRate.getRate(nowNanos));
            isCapped = reason == Reason.WRITE_BACKLOG || (reason == Reason.DISK_DELAY && hasPaused);
            skippedSeconds = 0;
            reductionNanos = nowNanos;
            reductionReason = reason;
        }
    }

    double getLimit(long nowNanos) {
        return Math.min(getCongestionLimit(nowNanos), getDemandLimit(nowNanos));
    }

    Reason getReason(long nowNanos) {
        return getCongestionLimit(nowNanos) < getDemandLimit(nowNanos) ? reductionReason : Reason.DEMAND;
    }

    private double getCongestionLimit(long nowNanos) {
        double elapsedSeconds = (nowNanos - reductionNanos) / 1e9;
        double doublingCount = Math.max(0, elapsedSeconds - REPEATED_REDUCTION_SECONDS) / RECOVERY_DOUBLING_SECONDS;
        double rate = Math.max(congestedRate, Math.min(recoveryRate, congestedRate * StrictMath.pow(2, doublingCount)));
        double plateauSeconds = isCapped
                ? Math.clamp(
                        MAX_PLATEAU_SECONDS * congestedRate / RATE_OF_MAX_PLATEAU,
                        MIN_PLATEAU_SECONDS,
                        MAX_PLATEAU_SECONDS)
                : MIN_PLATEAU_SECONDS;
        double distance = (elapsedSeconds + skippedSeconds) / plateauSeconds - 1;
        double share = PLATEAU_SHARE * StrictMath.pow(PLATEAU_SHARE / REDUCED_SHARE, distance * distance * distance);
        return Math.max(MIN_RATE, rate * share);
    }

    private double getDemandLimit(long nowNanos) {
        return Math.max(INITIAL_RATE, LIMIT_PER_USED_RATE * usedRate.getRate(nowNanos));
    }
}
