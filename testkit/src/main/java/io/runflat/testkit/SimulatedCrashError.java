package io.runflat.testkit;

/** Unwinds the stack of a process that dies in the middle of an operation. */
public final class SimulatedCrashError extends Error {
    public SimulatedCrashError(String message) {
        super(message, null, false, false);
    }
}
