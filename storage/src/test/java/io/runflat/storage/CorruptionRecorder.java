package io.runflat.storage;

import java.util.List;

/** Adds the start and end offset of each corrupt range to {@code ranges}. */
record CorruptionRecorder(List<long[]> ranges) implements PartitionLog.Listener {
    /** Like a replica, also collects the ranges that recovery found before the log had a listener. */
    void attachTo(PartitionLog log) {
        for (OffsetRange range = log.getDamage().findCorruptRange(0);
                range != null;
                range = log.getDamage().findCorruptRange(range.endOffset())) {
            onCorruptionFound(range.startOffset(), range.endOffset());
        }
        log.setListener(this);
    }

    @Override
    public void onDurableAdvanced() {}

    @Override
    public void onReadReady() {}

    @Override
    public void onCorruptionFound(long startOffset, long endOffset) {
        ranges.add(new long[] {startOffset, endOffset});
    }
}
