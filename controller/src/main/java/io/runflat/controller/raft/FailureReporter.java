package io.runflat.controller.raft;

import io.runflat.common.file.DiskFullException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.util.function.CheckedRunnable;

/** Holds a member's stop signal, and reports the first failure that precedes it. Thread-safe. */
final class FailureReporter {
    interface Handler {
        /** {@code isRecoverable} if a new member can continue from the files, once the disk has space. */
        void handleFailure(IOException failure, boolean isRecoverable);
    }

    /** Ratis has shut down because a configuration lacks this member. That configuration may be uncommitted or old. */
    static final class ExclusionException extends IOException {
        ExclusionException() {
            super("The Raft configuration excludes this controller");
        }
    }

    private final Path directory;
    private final Handler failureHandler;
    private final CountDownLatch stopSignal = new CountDownLatch(1);
    private volatile boolean recoverable;

    FailureReporter(Path directory, Handler failureHandler) {
        this.directory = directory;
        this.failureHandler = failureHandler;
    }

    void reportFailure(Throwable cause) {
        stopMember(cause, DiskFullException.isCauseOf(cause));
    }

    /**
     * Ratis continues with a term that is not on disk, or without its election thread. The new member writes the term
     * file first, so a lasting error is fatal there.
     */
    void reportTermFileFailure(IOException cause) {
        stopMember(cause, /* isRecoverable= */ true);
    }

    /** Ratis keeps appending to an open segment that was deleted. The new member creates another one. */
    void reportMissingOpenSegment() {
        stopMember(new IOException("its open segment is missing"), /* isRecoverable= */ true);
    }

    /** The gate of the new member decides whether it is still a voter. */
    synchronized void reportExclusion() {
        if (!isStopping()) {
            recoverable = true;
            requestStop();
            failureHandler.handleFailure(new ExclusionException(), /* isRecoverable= */ true);
        }
    }

    /** No new member can open files that Ratis still holds, so this is fatal after a recoverable failure too. */
    synchronized void reportShutdownFailure(IOException cause) {
        if (recoverable || !isStopping()) {
            notifyHandler(cause, /* isRecoverable= */ false);
        }
    }

    private synchronized void stopMember(Throwable cause, boolean isRecoverable) {
        if (!isStopping()) {
            notifyHandler(cause, isRecoverable);
        }
    }

    private void notifyHandler(Throwable cause, boolean isRecoverable) {
        recoverable = isRecoverable;
        requestStop();
        String description = cause.getClass() == IOException.class ? cause.getMessage() : cause.toString();
        failureHandler.handleFailure(
                new IOException("The metadata log in " + directory + " failed: " + description, cause), isRecoverable);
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

    /** Returns whether the member stopped after a failure from which a new member can continue. */
    boolean hasRecoverableFailure() {
        return recoverable;
    }

    boolean isStopping() {
        return stopSignal.getCount() == 0;
    }

    boolean waitForStop(long timeoutMs) throws InterruptedException {
        return stopSignal.await(timeoutMs, TimeUnit.MILLISECONDS);
    }
}
