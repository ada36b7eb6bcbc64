package io.runflat.simulator.check;

import static io.runflat.simulator.check.Violations.checkPromise;

import io.netty.buffer.ByteBuf;
import io.runflat.common.CodeProbes;
import io.runflat.common.PartitionId;
import io.runflat.common.RecordBatches;
import io.runflat.metadata.TopicInfo;
import io.runflat.replication.Partition;
import io.runflat.replication.PartitionError;
import io.runflat.simulator.cluster.SimulatedBroker;
import io.runflat.storage.ReadStatus;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import java.util.zip.CRC32C;

/** Checks each acknowledgment and each read against all earlier ones and against the contents of the disks. */
public final class HistoryChecker {
    private static final int MIN_DURABLE_COPIES = 2;

    /** The bytes before this index hold the position, which the leader assigns. */
    private static final int CONTENT_INDEX = 16;

    private final List<ProducedBatch> batches = new ArrayList<>();
    private final Map<PartitionId, CommittedLog> logs = new HashMap<>();
    private final List<ProducedBatch> implicitlyAcknowledged = new ArrayList<>();
    private long acknowledgmentCount;

    public CommittedLog getLog(PartitionId partitionId) {
        return logs.computeIfAbsent(partitionId, CommittedLog::new);
    }

    public long getAcknowledgmentCount() {
        return acknowledgmentCount;
    }

    public ProducedBatch createBatch(BatchStream stream, int recordCount, int paddingSize, long timestampMs) {
        byte[] bytes = BatchEncoding.encodeBatch(batches.size(), stream, recordCount, paddingSize, timestampMs);
        ProducedBatch batch = new ProducedBatch(batches.size(), stream, recordCount, bytes);
        stream.addRecords(recordCount);
        batches.add(batch);
        return batch;
    }

    public void recordDurableBlock(int brokerId, byte[] block) {
        BatchEncoding.findBatchIds(block, batchId -> {
            if (batchId >= 0 && batchId < batches.size()) {
                batches.get(batchId).durableBrokerIds.set(brokerId);
            }
        });
    }

    /** Called at the instant at which the broker completes an append. */
    public void recordAppendResult(ProducedBatch batch, PartitionError error, long baseOffset) {
        switch (error) {
            case NONE -> {
                acknowledgmentCount++;
                recordCommit(batch, baseOffset);
            }
            case NOT_ENOUGH_REPLICAS, STORAGE_ERROR -> {
                // An idempotent batch has other attempts, which may succeed.
                batch.refused = !batch.stream.isIdempotent();
                checkNotRefusedAndCommitted(batch);
            }
            default -> {}
        }
    }

    /** Called when a client reports {@code batch} as delivered because a later one has succeeded. */
    public void recordImplicitAcknowledgment(ProducedBatch batch) {
        implicitlyAcknowledged.add(batch);
    }

    /**
     * Called after the final reads, since only a read shows the offset of such a batch. One whose possible offsets were
     * deleted unread cannot be checked.
     */
    public void checkImplicitAcknowledgments() {
        for (ProducedBatch batch : implicitlyAcknowledged) {
            if (batch.committedOffset == ProducedBatch.NOT_COMMITTED) {
                checkPromise(
                        batch.stream.hasUnknownOffsetsAround(batch.id, getLog(batch.stream.getPartitionId())),
                        "P1: %s was acknowledged by the success of a later batch but is not committed",
                        batch);
                CodeProbes.recordHit("client.implicit_acknowledgment_unchecked");
            }
        }
    }

    /** Counts the brokers on whose disks the batch has been, whatever happened to those disks later. */
    public void checkDurableCopies(ProducedBatch batch, int copyCount) {
        checkPromise(
                batch.durableBrokerIds.cardinality() >= copyCount,
                "P6: %s is committed but durable only on brokers %s, not on %d",
                batch,
                batch.durableBrokerIds,
                copyCount);
    }

    /** Called if a producer's oldest unacknowledged batch does not fit the producer state of a leader. */
    public void checkLeaderIsDeposed(ProducedBatch batch, String mismatch, int leaderEpoch) {
        int lastEpoch = getLog(batch.stream.getPartitionId()).getLastEpoch();
        checkPromise(leaderEpoch < lastEpoch, "P3: %s is in sequence but %s in epoch %d", batch, mismatch, leaderEpoch);
    }

    /** Reads once from {@code offset}, checks the result, and returns the next offset to read. */
    public long readAndCheck(SimulatedBroker broker, Partition partition, long offset, int maxBytes) {
        long[] nextOffset = {offset};
        ReadStatus status = partition.read(offset, maxBytes, true, (source, index, length, _) -> {
            for (int next = index; next < index + length; next += RecordBatches.getSize(source, next)) {
                checkPromise(
                        RecordBatches.isValid(source, next, index + length),
                        "P2: a read of %s returned a corrupt batch at offset %d",
                        partition.getId(),
                        nextOffset[0]);
                checkContiguity(partition, source, next, nextOffset[0], nextOffset[0] == offset);
                recordRead(partition, source, next);
                nextOffset[0] = RecordBatches.getEndOffset(source, next);
            }
        });
        checkPromise(
                status != ReadStatus.OK || nextOffset[0] > offset || offset >= partition.getHighWatermark(),
                "P2: a read of %s returned nothing at offset %d, below the high watermark %d",
                partition.getId(),
                offset,
                partition.getHighWatermark());
        checkPromise(
                status != ReadStatus.LOST,
                "P1: %s has declared offset %d of %s lost",
                broker,
                offset,
                partition.getId());
        checkPromise(
                status != ReadStatus.FAILED || broker.mayFailReads(),
                "P6: %s has no unscrubbed damage but cannot read %s at offset %d",
                broker,
                partition.getId(),
                offset);
        return nextOffset[0];
    }

    /** Like {@link #readAndCheck}, but retries once when the replica signals, before the cache evicts what it loaded. */
    public void readWhenReady(
            SimulatedBroker broker, Partition partition, long offset, int maxBytes, LongConsumer callback) {
        LongSupplier read = () -> partition.isClosed()
                ? offset
                : readAndCheck(broker, partition, Math.max(offset, partition.getLogStartOffset()), maxBytes);
        long nextOffset = read.getAsLong();
        if (nextOffset > offset || nextOffset >= partition.getHighWatermark() || partition.isClosed()) {
            callback.accept(nextOffset);
            return;
        }
        partition.addListener(new Runnable() {
            @Override
            public void run() {
                partition.removeListener(this);
                callback.accept(read.getAsLong());
            }
        });
    }

    private static void checkContiguity(Partition partition, ByteBuf source, int index, long offset, boolean first) {
        long baseOffset = RecordBatches.getBaseOffset(source, index);
        long endOffset = RecordBatches.getEndOffset(source, index);
        checkPromise(
                (first ? baseOffset <= offset && offset < endOffset : baseOffset == offset)
                        && endOffset <= partition.getHighWatermark(),
                "P2: a read of %s returned offsets [%d, %d) for offset %d with high watermark %d",
                partition.getId(),
                baseOffset,
                endOffset,
                offset,
                partition.getHighWatermark());
    }

    private void recordRead(Partition partition, ByteBuf source, int index) {
        long baseOffset = RecordBatches.getBaseOffset(source, index);
        int size = RecordBatches.getSize(source, index);
        if (!partition.getTopic().name().equals(TopicInfo.OFFSETS_TOPIC_NAME)) {
            ProducedBatch batch = batches.get(BatchEncoding.getBatchId(source, index));
            ByteBuffer content = source.nioBuffer(index + CONTENT_INDEX, size - CONTENT_INDEX);
            checkPromise(
                    batch.stream.getPartitionId().equals(partition.getId())
                            && batch.encodings.stream()
                                    .anyMatch(bytes -> ByteBuffer.wrap(bytes)
                                            .position(CONTENT_INDEX)
                                            .equals(content)),
                    "P2: offset %d of %s does not hold what was sent as %s",
                    baseOffset,
                    partition.getId(),
                    batch);
            recordCommit(batch, baseOffset);
        }
        CRC32C contentHash = new CRC32C();
        contentHash.update(source.nioBuffer(index, size));
        getLog(partition.getId())
                .recordRead(
                        baseOffset,
                        RecordBatches.getEndOffset(source, index),
                        RecordBatches.getLeaderEpoch(source, index),
                        (int) contentHash.getValue());
    }

    private void recordCommit(ProducedBatch batch, long baseOffset) {
        if (batch.committedOffset != ProducedBatch.NOT_COMMITTED) {
            checkPromise(
                    batch.committedOffset == baseOffset,
                    "P3: %s is committed at offsets %d and %d",
                    batch,
                    batch.committedOffset,
                    baseOffset);
            return;
        }
        batch.committedOffset = baseOffset;
        checkDurableCopies(batch, MIN_DURABLE_COPIES);
        checkNotRefusedAndCommitted(batch);
        getLog(batch.stream.getPartitionId()).recordFirstCommit(batch, baseOffset);
        batch.stream.recordCommit(batch.id, baseOffset);
    }

    private static void checkNotRefusedAndCommitted(ProducedBatch batch) {
        checkPromise(
                !batch.refused || batch.committedOffset == ProducedBatch.NOT_COMMITTED,
                "P5: %s was refused as not appended but is committed at offset %d",
                batch,
                batch.committedOffset);
    }
}
