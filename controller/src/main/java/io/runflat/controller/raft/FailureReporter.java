package io.runflat.controller.raft;

import io.runflat.common.file.DiskFullException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.apache.ratis.util.function.CheckedRunnable;

/** Holds a member's stop signal, and reports the first failure that precedes it. Thread-safe. */
final class FailureReporter {
    private final Path directory;
    private final Consumer<Throwable> failureHandler;
    private final CountDownLatch stopSignal = new CountDownLatch(1);
    private volatile boolean diskFull;

    FailureReporter(Path directory, Consumer<Throwable> failureHandler) {
        this.directory = directory;
        this.failureHandler = failureHandler;
    }

    synchronized void reportFailure(Throwable cause) {
        if (!isStopping()) {
            diskFull = DiskFullException.isCauseOf(cause);
            requestStop();
            String description = cause.getClass() == IOException.class ? cause.getMessage() : cause.toString();
            failureHandler.accept(
                    new IOException("The metadata log in " + directory + " failed: " + description, cause));
        }
    }

    /** A failed write or sync is never retried. Ratis cancels work by interruption, which is no disk failure. */
    void runDiskOperation(CheckedRunnable<IOException> operation) throws IOException {
        try {
            operation.run();
        } catch (IOException e) {
            if (!Thread.currentThread().isInterrupted()) {
                reportFailure(e);
            }
            throw e;
        }
    }

    void requestStop() {
        stopSignal.countDown();
    }

    /** Returns whether the member stopped because its disk is full. */
    boolean isDiskFull() {
        return diskFull;
    }

    boolean isStopping() {
        return stopSignal.getCount() == 0;
    }

    boolean waitForStop(long timeoutMs) throws InterruptedException {
        return stopSignal.await(timeoutMs, TimeUnit.MILLISECONDS);
    }
}
