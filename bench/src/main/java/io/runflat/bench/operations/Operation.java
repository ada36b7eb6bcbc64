package io.runflat.bench.operations;

/** Reports its phases through {@link OperationContext#measurePhase}, and throws if a result is wrong. */
interface Operation {
    void runOperation(OperationContext context);

    /** Whether the operation takes part in the unmeasured first pass. */
    default boolean needsWarmUp() {
        return true;
    }

    default boolean isInstalled() {
        return true;
    }
}
