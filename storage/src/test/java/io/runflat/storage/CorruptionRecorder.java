package io.runflat.storage;

import java.util.List;

/** Adds the start and end offset of each corrupt range to {@code ranges}. */
record CorruptionRecorder(List<long[]> ranges) implements PartitionLog.Listener {
    @Override
    public void onDurableAdvanced() {}

    @Override
    public void onReadReady() {}

    @Override
    public void onCorruptionFound(long startOffset, long endOffset) {
        ranges.add(new long[] {startOffset, endOffset});
    }
}
