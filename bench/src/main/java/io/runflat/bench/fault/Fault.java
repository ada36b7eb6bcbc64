package io.runflat.bench.fault;

import java.time.Duration;
import java.util.List;
import java.util.function.IntSupplier;

/** One occurrence of a fault. Occurrences with the same label are reported together. */
record Fault(String label, FaultKind kind, List<Integer> nodeIds, Duration length, long bytesPerSecond) {
    /** Stands for the ID of the controller that is active when the fault begins. */
    static final int ACTIVE_CONTROLLER = -1;

    Fault resolveActiveController(IntSupplier activeControllerId) {
        List<Integer> resolvedIds = nodeIds.stream()
                .map(nodeId -> nodeId == ACTIVE_CONTROLLER ? activeControllerId.getAsInt() : nodeId)
                .distinct()
                .toList();
        return new Fault(label, kind, resolvedIds, length, bytesPerSecond);
    }
}
