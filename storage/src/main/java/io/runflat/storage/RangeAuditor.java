package io.runflat.storage;

import java.util.function.Consumer;

/** Compares records that no trailer ties to their segment with the copies of other replicas. */
public interface RangeAuditor {
    /**
     * Replaces the batches of the committed {@code range} that the other replicas contradict. {@code callback} receives
     * false if the comparison must be repeated later. It never runs inline, and may never run if the directory fails.
     */
    void auditRange(OffsetRange range, Consumer<Boolean> callback);
}
