package io.runflat.controller.raft;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.apache.ratis.util.function.CheckedRunnable;

/** Holds a member's stop signal, and reports the first failure that precedes it as fatal. Thread-safe. */
final class FailureReporter {
    private final Path directory;
    private final Consumer<Throwable> fatalErrorHandler;
    private final CountDownLatch stopSignal = new CountDownLatch(1);

    FailureReporter(Path directory, Consumer<Throwable> fatalErrorHandler) {
        this.directory = directory;
        this.fatalErrorHandler = fatalErrorHandler;
    }

    void reportFailure(Throwable cause) {
        if (requestStop()) {
            String description = cause.getClass() == IOException.class ? cause.getMessage() : cause.toString();
            fatalErrorHandler.accept(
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

    /** Returns whether this is the first request. */
    synchronized boolean requestStop() {
        boolean first = !isStopping();
        stopSignal.countDown();
        return first;
    }

    boolean isStopping() {
        return stopSignal.getCount() == 0;
    }

    boolean waitForStop(long timeoutMs) throws InterruptedException {
        return stopSignal.await(timeoutMs, TimeUnit.MILLISECONDS);
    }
}
