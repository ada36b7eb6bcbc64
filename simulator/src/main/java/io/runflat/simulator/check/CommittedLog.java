package io.runflat.simulator.check;

import static io.runflat.simulator.check.SimulationViolations.checkPromise;

import io.runflat.common.LogPosition;
import io.runflat.common.PartitionId;
import java.util.Collection;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/** Everything that any client or replica has seen committed in one partition. Nothing in it may ever change. */
public final class CommittedLog {
    private record Batch(long endOffset, int leaderEpoch, int contentHash) {}

    private final PartitionId partitionId;
    private final NavigableMap<Long, Batch> batchesByOffset = new TreeMap<>();
    private final NavigableMap<Long, ProducedBatch> producedBatchesByOffset = new TreeMap<>();
    private final NavigableMap<Integer, Long> endOffsetsByEpoch = new TreeMap<>();
    private final NavigableMap<Integer, Long> startOffsetsByEpoch = new TreeMap<>();
    private final NavigableMap<Integer, Long> requestedOffsetsByEpoch = new TreeMap<>();

    private long endOffset;
    private long permittedStartOffset;
    private long highestStartOffset;
    private long acknowledgedStartOffset;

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

    /** Called before the leader of the epoch of {@code prefix} requests its deletion. */
    public void permitDeletion(LogPosition prefix) {
        requestedOffsetsByEpoch.merge(prefix.epoch(), prefix.offset(), Math::max);
        permitStartOffset(prefix.offset());
    }

    /** Returns the highest offset of the deletions that were requested in {@code leaderEpoch} or later. */
    long getRequestedOffsetSince(int leaderEpoch) {
        return requestedOffsetsByEpoch.tailMap(leaderEpoch).values().stream().reduce(0L, Math::max);
    }

    /** Returns the leader epoch of the last batch that was read below {@code offset}. */
    public int getEpochBefore(long offset) {
        return Objects.requireNonNull(batchesByOffset.lowerEntry(offset))
                .getValue()
                .leaderEpoch();
    }

    /** Returns the timestamp of the last known batch that starts at or below {@code offset}, or 0. */
    public long findTimestampMs(long offset) {
        Map.Entry<Long, ProducedBatch> entry = producedBatchesByOffset.floorEntry(offset);
        return entry == null ? 0 : entry.getValue().content.timestampMs();
    }

    /** Returns the highest leader epoch of a batch that was read, or -1. */
    public int getLastEpoch() {
        return endOffsetsByEpoch.isEmpty() ? -1 : endOffsetsByEpoch.lastKey();
    }

    PartitionId getPartitionId() {
        return partitionId;
    }

    long getPermittedStartOffset() {
        return permittedStartOffset;
    }

    /** Returns the size of the batches between the offsets, or {@link Long#MAX_VALUE} if one of them is unknown. */
    long measureBytes(long fromOffset, long toOffset) {
        long sizeBytes = 0;
        long offset = fromOffset;
        while (offset < toOffset) {
            ProducedBatch batch = producedBatchesByOffset.get(offset);
            if (batch == null) {
                return Long.MAX_VALUE;
            }
            sizeBytes += batch.encodings.getLast().length;
            offset += batch.getRecordCount();
        }
        return sizeBytes;
    }

    public void recordAcknowledgedStartOffset(int leaderEpoch, long offset) {
        acknowledgedStartOffset = Math.max(acknowledgedStartOffset, offset);
        recordCommittedStartOffset(leaderEpoch, offset);
    }

    /** No request that begins now may get a record below this offset. */
    public long getAcknowledgedStartOffset() {
        return acknowledgedStartOffset;
    }

    void recordCommittedStartOffset(int leaderEpoch, long offset) {
        startOffsetsByEpoch.merge(leaderEpoch, offset, Math::max);
    }

    long getStartOffsetBeforeEpoch(int leaderEpoch) {
        return startOffsetsByEpoch.headMap(leaderEpoch).values().stream().reduce(0L, Math::max);
    }

    long getEndOffsetBeforeEpoch(int leaderEpoch) {
        Map.Entry<Integer, Long> entry = endOffsetsByEpoch.lowerEntry(leaderEpoch);
        return entry == null ? 0 : entry.getValue();
    }

    /** Called with the log start offset of each replica. */
    void recordStartOffset(long offset) {
        highestStartOffset = Math.max(highestStartOffset, offset);
    }

    public long getHighestStartOffset() {
        return highestStartOffset;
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

    /** {@code toOffset} is exclusive. */
    Collection<ProducedBatch> getBatches(long fromOffset, long toOffset) {
        return producedBatchesByOffset.subMap(fromOffset, toOffset).values();
    }

    /** Returns whether no other batch is known at the offsets that {@code batch} would have at {@code baseOffset}. */
    boolean mayHold(ProducedBatch batch, long baseOffset) {
        Map.Entry<Long, ProducedBatch> previous =
                producedBatchesByOffset.lowerEntry(baseOffset + batch.getRecordCount());
        return previous == null || previous.getKey() + previous.getValue().getRecordCount() <= baseOffset;
    }

    /**
     * Returns whether a batch that no reader has seen lies between the committed neighbors of {@code batch} in its
     * stream.
     */
    boolean hasUnknownOffsetsAround(ProducedBatch batch) {
        boolean unknown = false;
        long nextOffset = 0;
        for (Map.Entry<Long, ProducedBatch> entry : producedBatchesByOffset.entrySet()) {
            ProducedBatch known = entry.getValue();
            unknown |= entry.getKey() > nextOffset;
            nextOffset = entry.getKey() + known.getRecordCount();
            if (known.stream.equals(batch.stream)) {
                if (known.id > batch.id) {
                    return unknown;
                }
                unknown = false;
            }
        }
        return unknown || endOffset > nextOffset;
    }

    void recordCommit(ProducedBatch batch, long baseOffset) {
        checkPromise(
                mayHold(batch, baseOffset),
                "P1: %s is committed at offset %d, where it replaces %s",
                batch,
                baseOffset,
                producedBatchesByOffset.lowerEntry(baseOffset + batch.getRecordCount()));
        producedBatchesByOffset.put(baseOffset, batch);
        batch.stream.recordCommit(baseOffset + batch.getRecordCount());
        raiseEndOffset(baseOffset + batch.getRecordCount());
    }
}
