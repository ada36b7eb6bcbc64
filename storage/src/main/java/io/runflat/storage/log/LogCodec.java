package io.runflat.storage.log;

import static io.runflat.common.Checks.checkFormat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.runflat.common.LogPosition;
import io.runflat.common.MalformedDataException;
import io.runflat.common.PartitionId;
import io.runflat.common.RecordBatches;
import io.runflat.common.TopicId;
import io.runflat.storage.LostRange;
import io.runflat.storage.OpenTransaction;
import io.runflat.storage.RemoteHead;
import io.runflat.storage.file.FormatVersion;
import io.runflat.storage.history.ProducerTable;
import java.util.List;

/** The stored form of a {@link LogState}: its checkpoint image, and the fields of its WAL entries. */
public final class LogCodec {
    private LogCodec() {}

    public static LogImage createImage(LogState log, long nowMs) {
        ByteBuf output = Unpooled.buffer();
        encodePartitionId(log.partitionId, output).writeLong(log.logId).writeLong(log.version);
        output.writeLong(log.getStartOffset()).writeLong(log.getFirstBatchOffset());
        output.writeLong(log.tail.getFlushedOffset()).writeLong(log.tail.getCommittedOffset());
        log.extents.encodeExtents(output);
        RemoteHead remoteHead = log.getRemoteHead();
        if (!log.integrity.isInitial() || remoteHead != null) {
            log.integrity.encodeIntegrity(output);
        }
        if (remoteHead != null) {
            remoteHead.writeTo(output);
        }
        return new LogImage(
                ByteBufUtil.getBytes(output),
                log.captureHistory(Long.MAX_VALUE, nowMs),
                log.captureReceivedHistory(nowMs),
                log.tail.pinUnflushedRuns(log.tail.getEndOffset(), Long.MAX_VALUE));
    }

    /** Fills a new log from an image. {@code input} is positioned after the partition ID and the log ID. */
    static void restoreImage(LogState log, ByteBuf input, ImageParts parts, int formatVersion, long nowMs) {
        log.version = input.readLong();
        long startOffset = input.readLong();
        long firstBatchOffset = input.readLong();
        log.restoreOffsets(startOffset, firstBatchOffset, input.readLong());
        long committedOffset = input.readLong();
        if (formatVersion == FormatVersion.FIRST) {
            parts.history.addPiece(input, formatVersion, nowMs);
        }
        // The table of a version 1 follower may be ahead of its log.
        parts.history.removeBatchesFrom(committedOffset);
        ProducerTable committedProducers = new ProducerTable();
        parts.history.moveTo(log.epochs, committedProducers);
        log.extents.decodeExtents(log.partitionId, input, formatVersion);
        for (ByteBuf run : parts.unflushedRuns) {
            restoreSkip(log, run, committedOffset);
            appendBatchesBelow(log, run, committedOffset, nowMs);
        }
        restoreSkip(log, committedOffset);
        // The image's rows cover its committed batches, which would give an expired producer an outdated row.
        log.producers.replaceWith(committedProducers);
        log.transactions = parts.history.getTransactions(committedOffset);
        for (ByteBuf run : parts.unflushedRuns) {
            appendBatches(log, run, nowMs);
        }
        log.restoreReceivedHistory(parts);
        if (input.isReadable()) {
            log.restoreIntegrity(input, formatVersion);
        }
        log.advanceCommittedOffset(committedOffset);
        if (input.isReadable()) {
            log.restoreRemoteHead(RemoteHead.readFrom(input));
        }
        checkFormat(
                0 <= firstBatchOffset
                        && firstBatchOffset <= startOffset
                        && startOffset <= log.tail.getCommittedOffset(),
                "Checkpointed offsets are not ascending: firstBatchOffset=%s, startOffset=%s, committedOffset=%s",
                firstBatchOffset,
                startOffset,
                committedOffset);
    }

    /** The unflushed batches of an image are consecutive, except where the log has skipped offsets. */
    private static void restoreSkip(LogState log, ByteBuf run, long committedOffset) {
        if (run.isReadable(RecordBatches.HEADER_SIZE)) {
            restoreSkip(log, Math.min(RecordBatches.getBaseOffset(run, run.readerIndex()), committedOffset));
        }
    }

    private static void restoreSkip(LogState log, long offset) {
        if (offset > log.tail.getEndOffset()) {
            log.tail.skipTo(offset);
        }
    }

    /** A placeholder of format version 1 becomes a lost range. */
    static void appendBatches(LogState log, ByteBuf batches, long nowMs) {
        appendBatchesBelow(log, batches, Long.MAX_VALUE, nowMs);
    }

    /** Leaves the batches from {@code endOffset} on in {@code batches}. */
    private static void appendBatchesBelow(LogState log, ByteBuf batches, long endOffset, long nowMs) {
        while (batches.isReadable() && log.tail.getEndOffset() < endOffset) {
            int size = RecordBatches.getSize(batches, batches.readerIndex());
            if (size < RecordBatches.HEADER_SIZE
                    || size > batches.readableBytes()
                    || RecordBatches.getLastOffsetDelta(batches, batches.readerIndex()) < 0) {
                throw new MalformedDataException("Invalid batch of " + size + " bytes at offset "
                        + log.tail.getEndOffset() + " of " + log.partitionId);
            }
            if (RecordBatches.isPlaceholder(batches, batches.readerIndex())) {
                log.appendLostRange(LostRange.readPlaceholder(batches, batches.readerIndex()), nowMs);
            } else {
                log.appendBatch(batches, batches.readerIndex(), size, nowMs);
            }
            batches.skipBytes(size);
        }
    }

    static ByteBuf encodePartitionId(PartitionId id, ByteBuf output) {
        return output.writeLong(id.topicId().high())
                .writeLong(id.topicId().low())
                .writeInt(id.index());
    }

    static PartitionId decodePartitionId(ByteBuf input) {
        return new PartitionId(new TopicId(input.readLong(), input.readLong()), input.readInt());
    }

    static ByteBuf encodePosition(LogPosition position) {
        return Unpooled.buffer(Integer.BYTES + Long.BYTES)
                .writeInt(position.epoch())
                .writeLong(position.offset());
    }

    static ByteBuf encodeTruncation(LogPosition position, List<OpenTransaction> reopened) {
        return OpenTransaction.writeAll(encodePosition(position), reopened);
    }

    static List<OpenTransaction> decodeReopenedTransactions(ByteBuf input) {
        return OpenTransaction.readAll(input);
    }

    static LogPosition decodePosition(ByteBuf input) {
        return new LogPosition(input.readInt(), input.readLong());
    }
}
