package io.runflat.testkit.file;

import io.runflat.testkit.SimulatedCrashError;
import java.io.IOException;
import java.util.function.BiPredicate;

/** Decides which operations of a {@link SimulatedFileSystem} fail. A failing write is applied in part. */
public final class SimulatedDiskFaults {
    public enum Operation {
        READ,
        WRITE,
        SYNC,
        /** Creates, renames, truncates or deletes. */
        METADATA
    }

    private BiPredicate<Operation, String> errorCondition = (_, _) -> false;
    private long operationsUntilCrash = -1;
    private long operationCount;
    private long errorCount;
    private boolean crashed;

    SimulatedDiskFaults() {}

    /** An operation throws an {@link IOException} if {@code condition} accepts its type and its path. */
    public void failOperations(BiPredicate<Operation, String> condition) {
        errorCondition = condition;
    }

    /**
     * Completes {@code count} operations other than reads, then throws {@link SimulatedCrashError} in the middle of the
     * next. All later operations throw it too, until the file system is told of the crash or the power loss.
     */
    public void crashAfterOperations(long count) {
        operationsUntilCrash = count;
    }

    /** Cancels I/O errors and a crash that has not happened yet. */
    public void clearFaults() {
        errorCondition = (_, _) -> false;
        operationsUntilCrash = -1;
    }

    public boolean hasCrashed() {
        return crashed;
    }

    /** The number of operations other than reads. */
    public long getOperationCount() {
        return operationCount;
    }

    /** The number of I/O errors injected so far. */
    public long getErrorCount() {
        return errorCount;
    }

    void clearCrash() {
        crashed = false;
        operationsUntilCrash = -1;
    }

    /**
     * Returns whether the operation fails, in which case the caller applies part of it and calls {@link #throwFault}.
     */
    boolean drawFault(Operation operation, String path) {
        if (crashed) {
            throw new SimulatedCrashError(operation + " of " + path + " after a crash");
        }
        if (operation != Operation.READ) {
            operationCount++;
            crashed = operationsUntilCrash-- == 0;
        }
        return crashed || errorCondition.test(operation, path);
    }

    void throwFault(Operation operation, String path) throws IOException {
        if (crashed) {
            throw new SimulatedCrashError("Crash during " + operation + " of " + path);
        }
        errorCount++;
        throw new IOException("Simulated I/O error during " + operation + " of " + path);
    }

    /** For atomic operations, which fail without any effect. */
    void checkOperation(Operation operation, String path) throws IOException {
        if (drawFault(operation, path)) {
            throwFault(operation, path);
        }
    }
}
