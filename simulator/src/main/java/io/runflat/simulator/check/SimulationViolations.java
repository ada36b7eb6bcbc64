package io.runflat.simulator.check;

/** Raises the errors that fail a run. */
public final class SimulationViolations {
    private SimulationViolations() {}

    /** {@code format} starts with the name of the promise or property, and describes the violation. */
    @SuppressWarnings("AnnotateFormatMethod") // The annotation would need a dependency on Error Prone.
    public static void checkPromise(boolean condition, String format, Object... arguments) {
        if (!condition) {
            throw new AssertionError(String.format(format, arguments));
        }
    }
}
