package io.runflat.lifecycle;

import io.runflat.common.EventLoop;
import io.runflat.common.ScheduledTask;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a broker probes its peers. A verdict needs several late probes on most of a broker's links, but the
 * first sign of a delay can come from any link, or from this broker's own timer. So a broker sends a few probes with
 * each tick, and uses the full rate only after it or a peer has seen a delay. Belongs to the control loop.
 */
final class ProbeRate {
    /** At this rate, a packet loss of 3% hits a link three times well within 5 s. */
    private static final long FULL_RATE_INTERVAL_MS = 15;

    /** At the start of the full rate, this makes up for the lost packets that the low rate has missed. */
    private static final long CATCH_UP_INTERVAL_MS = 8;

    private static final int MAX_PROBES_PER_INTERVAL = 5;
    private static final int MIN_PROBES_PER_TICK = 2;

    /** Each link gets a probe within this many ticks, which delays the detection of one failed link by at most that. */
    private static final int MAX_TICKS_PER_ROUND = 3;

    private final EventLoop loop;
    private final IntConsumer probeSender;
    private @Nullable ScheduledTask fullRateTask;
    private long lastTickMs = Long.MAX_VALUE / 2;
    private long delayExpiryMs = Long.MIN_VALUE;
    private long fullRateExpiryMs = Long.MIN_VALUE;
    private boolean closed;

    /** {@code probeSender} probes at most the given number of links, in rotation. */
    ProbeRate(EventLoop loop, IntConsumer probeSender) {
        this.loop = loop;
        this.probeSender = probeSender;
    }

    /** Covers only this broker's own measurements, so that the full rate spreads no further than to its peers. */
    boolean hasSeenDelay() {
        return loop.getClock().getMonotonicMs() < delayExpiryMs;
    }

    void recordDelay() {
        delayExpiryMs = loop.getClock().getMonotonicMs() + LateProbeWindow.RECENT_MS;
        useFullRateUntil(delayExpiryMs);
    }

    /** Called for each probe from a peer that has seen a delay. That peer sends the next one well within a round. */
    void recordPeerDelay() {
        useFullRateUntil(loop.getClock().getMonotonicMs() + 2 * MAX_TICKS_PER_ROUND * ControllerLink.TICK_MS);
    }

    /**
     * Called every {@link ControllerLink#TICK_MS}. A late call shows a pause that the peers' probes may have missed.
     */
    void handleTick(int linkCount, long lateThresholdMs) {
        long nowMs = loop.getClock().getMonotonicMs();
        if (nowMs - lastTickMs > ControllerLink.TICK_MS + lateThresholdMs) {
            recordDelay();
        }
        lastTickMs = nowMs;
        if (nowMs >= fullRateExpiryMs) {
            stopFullRate();
            probeSender.accept(Math.max(MIN_PROBES_PER_TICK, Math.ceilDiv(linkCount, MAX_TICKS_PER_ROUND)));
        }
    }

    void close() {
        closed = true;
        stopFullRate();
    }

    private void useFullRateUntil(long expiryMs) {
        fullRateExpiryMs = Math.max(fullRateExpiryMs, expiryMs);
        if (fullRateTask == null && !closed) {
            scheduleProbes(loop.getClock().getMonotonicMs() + LateProbeWindow.RECENT_MS);
        }
    }

    private void scheduleProbes(long catchUpEndMs) {
        boolean isCatchingUp = loop.getClock().getMonotonicMs() < catchUpEndMs;
        fullRateTask = loop.scheduleMs(isCatchingUp ? CATCH_UP_INTERVAL_MS : FULL_RATE_INTERVAL_MS, () -> {
            scheduleProbes(catchUpEndMs);
            probeSender.accept(MAX_PROBES_PER_INTERVAL);
        });
    }

    private void stopFullRate() {
        if (fullRateTask != null) {
            fullRateTask.cancel();
            fullRateTask = null;
        }
    }
}
