package io.runflat.common;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * The wall clock for decisions that delete data. A forward jump counts only once the retention time has really passed
 * since, because by then all data from before the jump has expired anyway. Owned by one event loop.
 */
public final class ExpirationClock {
    private static final long MIN_JUMP_MS = 1_000;
    private static final int MAX_JUMP_COUNT = 64;

    private record Jump(long monotonicMs, long sizeMs) {}

    private final Clock clock;
    private final Deque<Jump> jumps = new ArrayDeque<>(0);
    private long monotonicMs;
    private long wallClockMs;

    public ExpirationClock(Clock clock) {
        this(clock, Long.MAX_VALUE);
    }

    /** The time since {@code lastKnownMs}, from an earlier process, counts as a jump: a wrong clock looks like downtime. */
    public ExpirationClock(Clock clock, long lastKnownMs) {
        this.clock = clock;
        this.monotonicMs = clock.getMonotonicMs();
        this.wallClockMs = Math.min(lastKnownMs, clock.getWallClockMs());
        updateTime();
    }

    /** Reads both clocks. A jump since the previous call counts as having happened now. */
    public void updateTime() {
        long previousDifferenceMs = wallClockMs - monotonicMs;
        monotonicMs = clock.getMonotonicMs();
        wallClockMs = clock.getWallClockMs();
        long sizeMs = wallClockMs - monotonicMs - previousDifferenceMs;
        if (Math.abs(sizeMs) < MIN_JUMP_MS) {
            return;
        }
        jumps.addLast(new Jump(monotonicMs, sizeMs));
        if (jumps.size() > MAX_JUMP_COUNT) {
            Jump oldest = jumps.removeFirst();
            Jump next = jumps.removeFirst();
            jumps.addFirst(new Jump(next.monotonicMs(), oldest.sizeMs() + next.sizeMs()));
        }
    }

    /** As of the last update, with all jumps. */
    public long getWallClockMs() {
        return wallClockMs;
    }

    /** Returns the wall-clock time of the last update, less its net forward jump within the last {@code retentionMs}. */
    public long getTimeMs(long retentionMs) {
        long jumpedMs = 0;
        for (Jump jump : jumps) {
            if (monotonicMs - jump.monotonicMs() < retentionMs) {
                jumpedMs += jump.sizeMs();
            }
        }
        return wallClockMs - Math.max(jumpedMs, 0);
    }
}
