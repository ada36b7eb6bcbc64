package io.runflat.local;

import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/** Bounded waits. An interrupt ends each of them with a {@link CommandException}. */
public final class Waits {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

    private Waits() {}

    /** Returns whether {@code condition} became true within {@code timeout}. */
    public static boolean waitUntil(Duration timeout, BooleanSupplier condition) {
        return waitUntil(timeout, POLL_INTERVAL, condition);
    }

    public static boolean waitUntil(Duration timeout, Duration pollInterval, BooleanSupplier condition) {
        long deadlineNs = System.nanoTime() + timeout.toNanos();
        while (!condition.getAsBoolean()) {
            if (System.nanoTime() - deadlineNs >= 0) {
                return false;
            }
            sleepFor(pollInterval);
        }
        return true;
    }

    /** Returns whether {@code remaining} reached 0 without ever going {@code timeout} without a decrease. */
    public static boolean waitUntilZero(Duration timeout, LongSupplier remaining) {
        for (long count = remaining.getAsLong(); count > 0; count = remaining.getAsLong()) {
            long previousCount = count;
            if (!waitUntil(timeout, () -> remaining.getAsLong() < previousCount)) {
                return false;
            }
            sleepFor(POLL_INTERVAL);
        }
        return true;
    }

    /** Returns whether {@code process} exited within {@code timeout}. */
    public static boolean waitUntilExit(Process process, Duration timeout) {
        try {
            return process.waitFor(timeout);
        } catch (InterruptedException e) {
            throw restoreInterrupt(e);
        }
    }

    public static void sleepFor(Duration duration) {
        try {
            Thread.sleep(duration);
        } catch (InterruptedException e) {
            throw restoreInterrupt(e);
        }
    }

    public static CommandException restoreInterrupt(InterruptedException cause) {
        Thread.currentThread().interrupt();
        return new CommandException("The wait was interrupted", cause);
    }
}
