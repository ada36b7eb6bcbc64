package io.runflat.simulator.check;

import static io.runflat.simulator.check.Violations.checkPromise;

import io.runflat.common.PartitionId;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Everything that any client or replica has seen committed in one partition. Nothing in it may ever change. */
public final class CommittedLog {
    private record Batch(long endOffset, int leaderEpoch, int contentHash) {}

    private final PartitionId partitionId;
    private final NavigableMap<Long, Batch> batchesByOffset = new TreeMap<>();
    private final NavigableMap<Long, ProducedBatch> producedBatchesByOffset = new TreeMap<>();
    private final NavigableMap<Integer, Long> endOffsetsByEpoch = new TreeMap<>();
    private final NavigableMap<Integer, Long> startOffsetsByEpoch = new TreeMap<>();
    private long endOffset;
    private long permittedStartOffset;

    CommittedLog(PartitionId partitionId) {
        this.partitionId = partitionId;
    }

    public long getEndOffset() {
        return endOffset;
    }

    /** Called before a request or a retention setting may delete the records below {@code offset}. */
    public void permitStartOffset(long offset) {
        permittedStartOffset = Math.max(permittedStartOffset, offset);
    }

    long getPermittedStartOffset() {
        return permittedStartOffset;
    }

    public void recordAcknowledgedStartOffset(int leaderEpoch, long offset) {
        startOffsetsByEpoch.merge(leaderEpoch, offset, Math::max);
    }

    long getStartOffsetBeforeEpoch(int leaderEpoch) {
        return startOffsetsByEpoch.headMap(leaderEpoch).values().stream().reduce(0L, Math::max);
    }

    long getEndOffsetBeforeEpoch(int leaderEpoch) {
        Map.Entry<Integer, Long> entry = endOffsetsByEpoch.lowerEntry(leaderEpoch);
        return entry == null ? 0 : entry.getValue();
    }

    int getLastEpoch() {
        return endOffsetsByEpoch.isEmpty() ? -1 : endOffsetsByEpoch.lastKey();
    }

    void raiseEndOffset(long offset) {
        endOffset = Math.max(endOffset, offset);
    }

    void recordRead(long baseOffset, long batchEndOffset, int leaderEpoch, int contentHash) {
        Batch batch = new Batch(batchEndOffset, leaderEpoch, contentHash);
        Map.Entry<Long, Batch> previous = batchesByOffset.lowerEntry(batchEndOffset);
        if (previous != null && previous.getValue().endOffset() > baseOffset) {
            checkPromise(
                    previous.getKey() == baseOffset && previous.getValue().equals(batch),
                    "P2: %s was read from %s at offset %d, but earlier %s",
                    batch,
                    partitionId,
                    baseOffset,
                    previous);
        } else {
            batchesByOffset.put(baseOffset, batch);
            endOffsetsByEpoch.merge(leaderEpoch, batchEndOffset, Math::max);
        }
    }

    /** {@code fromOffset} is a batch boundary, and {@code toOffset} is exclusive. */
    boolean hasUnknownOffsets(long fromOffset, long toOffset) {
        long knownCount = producedBatchesByOffset.subMap(fromOffset, toOffset).values().stream()
                .mapToLong(batch -> batch.recordCount)
                .sum();
        return knownCount < toOffset - fromOffset;
    }

    void recordFirstCommit(ProducedBatch batch, long baseOffset) {
        Map.Entry<Long, ProducedBatch> previous = producedBatchesByOffset.lowerEntry(baseOffset + batch.recordCount);
        if (previous != null) {
            checkPromise(
                    previous.getKey() + previous.getValue().recordCount <= baseOffset,
                    "P1: %s is committed at offset %d, where it replaces %s at offset %d",
                    batch,
                    baseOffset,
                    previous.getValue(),
                    previous.getKey());
        }
        producedBatchesByOffset.put(baseOffset, batch);
        raiseEndOffset(baseOffset + batch.recordCount);
    }
}
