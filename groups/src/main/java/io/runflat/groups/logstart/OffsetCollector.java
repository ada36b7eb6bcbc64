package io.runflat.groups.logstart;

import io.runflat.common.PartitionId;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Merges a known number of partial results and passes them to a callback. Owned by one event loop. */
final class OffsetCollector {
    private final Map<PartitionId, Long> offsets = new TreeMap<>();
    private final Consumer<Map<PartitionId, Long>> callback;
    private int remainingCount;

    /** Runs {@code callback} inline if {@code resultCount} is 0. */
    OffsetCollector(int resultCount, Consumer<Map<PartitionId, Long>> callback) {
        this.remainingCount = resultCount;
        this.callback = callback;
        if (resultCount == 0) {
            callback.accept(offsets);
        }
    }

    void addResult(Map<PartitionId, Long> result) {
        offsets.putAll(result);
        if (--remainingCount == 0) {
            callback.accept(offsets);
        }
    }
}
