package io.runflat.kafka.restore;

import io.netty.buffer.ByteBuf;
import io.runflat.common.LogPosition;
import io.runflat.common.RecordBatches;
import io.runflat.kafka.restore.RestoreReport.MissingRange;
import io.runflat.kafka.restore.RestoreReport.Reason;
import io.runflat.kafka.restore.RestoreReport.RestoredPartition;
import io.runflat.replication.catalog.GroupCatalog;
import io.runflat.replication.catalog.ReplicaCatalog;
import io.runflat.storage.ObjectKey;
import io.runflat.storage.remote.StoredObject;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.utils.internals.BufferSupplier;

/**
 * Passes on the records of one partition that a {@code read_committed} consumer could read, and finds their new
 * offsets. Used by one thread at a time.
 */
final class PartitionCopy {
    /** Of one record after decompression. */
    static final int MAX_RECORD_BYTES = 100 << 20;

    interface RecordSink {
        /** The records get consecutive offsets from 0. */
        void acceptRecord(EncodedRecord record, CompressionType sourceCodec) throws IOException;
    }

    private final TopicPartition partition;
    private final BatchCursor.Source source;
    private final List<ReplicaCatalog.Replica> replicas;
    private final NavigableSet<Long> pendingPositions = new TreeSet<>();
    private final Map<Long, Long> newOffsetsByPosition = new HashMap<>();
    private final List<MissingRange> missingRanges = new ArrayList<>();
    private long recordCount;

    PartitionCopy(TopicPartition partition, BatchCursor.Source source, List<ReplicaCatalog.Replica> replicas) {
        this.partition = partition;
        this.source = source;
        this.replicas = replicas;
    }

    TopicPartition getPartition() {
        return partition;
    }

    /** Call before {@link #copyRecords} for each argument of {@link #translateOffset}. */
    void addGroupOffset(GroupCatalog.Offset offset) {
        pendingPositions.add(findPosition(offset));
    }

    /** Returns the new offset of the first restored record that the group has not consumed. */
    long translateOffset(GroupCatalog.Offset offset) {
        return newOffsetsByPosition.getOrDefault(findPosition(offset), recordCount);
    }

    List<MissingRange> getMissingRanges() {
        return missingRanges;
    }

    /** A position in a discarded history continues where the histories diverge, as a consumer would. */
    private long findPosition(GroupCatalog.Offset offset) {
        return offset.leaderEpoch() < 0
                ? offset.offset()
                : source.history().findCommonEndOffset(new LogPosition(offset.leaderEpoch(), offset.offset()));
    }

    RestoredPartition copyRecords(RecordSink sink) throws IOException {
        source.keys().stream()
                .filter(source.history()::precedesEmptyLog)
                .forEach(key -> addMissingRange(key.baseOffset(), key.endOffset(), Reason.DISCARDED));
        long startOffset = findStartOffset();
        BatchCursor cursor = new BatchCursor(source, startOffset);
        TransactionOutcomes outcomes = new TransactionOutcomes(source);
        BufferSupplier buffers = BufferSupplier.create();
        for (BatchCursor.Step step = cursor.readStep(); step != null; step = cursor.readStep()) {
            switch (step) {
                case BatchCursor.Step.Gap gap ->
                    addMissingRange(gap.range().startOffset(), gap.range().endOffset(), gap.reason());
                case BatchCursor.Step.Batch batch -> {
                    if (isVisible(batch, outcomes)) {
                        copyBatch(batch, buffers, sink);
                    }
                }
            }
        }
        long committedOffset = replicas.stream()
                .mapToLong(replica -> source.history().findCommonEndOffset(replica.highWatermark()))
                .reduce(0, Math::max);
        if (committedOffset > cursor.getOffset()) {
            addMissingRange(cursor.getOffset(), committedOffset, Reason.NOT_UPLOADED);
        }
        return new RestoredPartition(
                partition.topic(), partition.partition(), startOffset, cursor.getOffset(), recordCount);
    }

    /** The metadata has the requested deletions. Only the replicas and the uploader know of a recent expiry. */
    private long findStartOffset() throws IOException {
        SourceHistory history = source.history();
        long startOffset = history.findDeletedEndOffset();
        for (ReplicaCatalog.Replica replica : replicas) {
            LogPosition start = new LogPosition(replica.highWatermark().epoch(), replica.logStartOffset());
            startOffset = Math.max(startOffset, history.findCommonEndOffset(start));
        }
        ObjectKey newest = source.keys().stream()
                .max(Comparator.comparingInt(ObjectKey::uploaderEpoch).thenComparingLong(ObjectKey::endOffset))
                .orElse(null);
        StoredObject object =
                newest == null ? null : StoredObject.openObject(source.bucket(), source.dataPrefix(), newest);
        if (newest != null && object != null) {
            LogPosition start = new LogPosition(newest.uploaderEpoch(), object.getLogStartOffset());
            startOffset = Math.max(startOffset, history.findCommonEndOffset(start));
        }
        return startOffset;
    }

    private boolean isVisible(BatchCursor.Step.Batch batch, TransactionOutcomes outcomes) throws IOException {
        ByteBuf bytes = batch.bytes();
        if (RecordBatches.isControl(bytes, 0) || RecordBatches.getRecordCount(bytes, 0) == 0) {
            return false;
        }
        if (!RecordBatches.isTransactional(bytes, 0)) {
            return true;
        }
        long endOffset = RecordBatches.getEndOffset(bytes, 0);
        var outcome = outcomes.findOutcome(bytes);
        if (outcome == TransactionOutcomes.Outcome.UNKNOWN) {
            addMissingRange(batch.startOffset(), endOffset, Reason.UNDECIDED);
        }
        return outcome == TransactionOutcomes.Outcome.COMMITTED;
    }

    private void copyBatch(BatchCursor.Step.Batch batch, BufferSupplier buffers, RecordSink sink) throws IOException {
        var decoded = (DefaultRecordBatch)
                MemoryRecords.readableRecords(batch.bytes().nioBuffer().slice()).firstBatch();
        try (InputStream input = decoded.recordInputStream(buffers)) {
            for (int count = RecordBatches.getRecordCount(batch.bytes(), 0); count > 0; count--) {
                EncodedRecord record = EncodedRecord.readRecord(decoded, input);
                if (record.offset() < batch.startOffset()) {
                    continue;
                }
                if (record.fields().limit() > MAX_RECORD_BYTES) {
                    addMissingRange(record.offset(), record.offset() + 1, Reason.TOO_LARGE);
                    continue;
                }
                while (!pendingPositions.isEmpty() && pendingPositions.first() <= record.offset()) {
                    newOffsetsByPosition.put(pendingPositions.removeFirst(), recordCount);
                }
                sink.acceptRecord(record, decoded.compressionType());
                recordCount++;
            }
        }
    }

    /** The batches of undecided transactions form one range, although other records may lie between them. */
    private void addMissingRange(long startOffset, long endOffset, Reason reason) {
        MissingRange last = missingRanges.isEmpty() ? null : missingRanges.getLast();
        boolean continuesLast = last != null
                && last.reason() == reason
                && (last.endOffset() == startOffset || reason == Reason.UNDECIDED);
        long rangeStartOffset = continuesLast ? missingRanges.removeLast().startOffset() : startOffset;
        missingRanges.add(
                new MissingRange(partition.topic(), partition.partition(), rangeStartOffset, endOffset, reason));
    }
}
