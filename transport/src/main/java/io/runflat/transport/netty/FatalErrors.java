package io.runflat.transport.netty;

import java.time.Duration;

/** Terminates the process after a violated invariant. */
public final class FatalErrors {
    private static final int EXIT_CODE = 1;
    private static final Duration REPORT_TIMEOUT = Duration.ofSeconds(1);

    private FatalErrors() {}

    /**
     * Prints {@code error} and halts without running shutdown hooks. Another thread prints, because standard error may
     * be a file on a stalled disk.
     */
    public static void haltProcess(Thread thread, Throwable error) {
        try {
            Thread.ofPlatform()
                    .start(() -> {
                        System.err.println("FATAL Halting after an unexpected error on thread " + thread.getName());
                        error.printStackTrace(System.err);
                    })
                    .join(REPORT_TIMEOUT);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        } finally {
            Runtime.getRuntime().halt(EXIT_CODE);
        }
    }
}
