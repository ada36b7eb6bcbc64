package io.runflat.storage.segment;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.runflat.common.PartitionId;
import io.runflat.storage.CompactionState;
import io.runflat.storage.file.Blocks;
import io.runflat.storage.io.DirectoryContext;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.function.LongFunction;
import java.util.stream.LongStream;

/**
 * Sparse files for a full segment of one-record batches. The timestamp of each batch equals its offset. A segment
 * without a sample occupies no block.
 */
public final class SyntheticSegment {
    public static final int BATCH_BYTES = 1024;

    private SyntheticSegment() {}

    public static Segment createFiles(
            DirectoryContext context, PartitionId partitionId, long id, long baseOffset, long sizeBytes)
            throws IOException {
        long endOffset = baseOffset + sizeBytes / BATCH_BYTES;
        int intervalBytes = context.config().segments().indexIntervalBytes();
        Segment segment = new Segment(
                partitionId,
                id,
                baseOffset,
                endOffset,
                Segment.HEADER_SIZE + sizeBytes,
                sizeBytes,
                endOffset - 1,
                BATCH_BYTES,
                intervalBytes,
                0,
                0,
                CompactionState.NOT_COMPACTED,
                0,
                0,
                0,
                false);
        createSparseFile(SegmentFiles.getDataPath(context, segment), Blocks.alignUp(segment.endPosition()));
        createSparseFile(
                SegmentFiles.getIndexPath(context, segment), (sizeBytes / intervalBytes + 1) * IndexEntry.SIZE);
        return segment;
    }

    /** Writes the whole index, and the batches that a lookup of {@code offset} reads. */
    public static void writeSample(
            DirectoryContext context, Segment segment, long offset, LongFunction<ByteBuf> batchFactory)
            throws IOException {
        int intervalBytes = segment.indexIntervalBytes();
        int lastSlot = (int) (segment.endPosition() / intervalBytes);
        ByteBuffer slots = ByteBuffer.allocate((lastSlot + 1) * IndexEntry.SIZE).put(segment.createIndexHeader());
        slots.position(IndexEntry.SIZE);
        for (long slot = 1; slot <= lastSlot; slot++) {
            long boundary =
                    segment.baseOffset() + Math.ceilDiv(slot * intervalBytes - Segment.HEADER_SIZE, BATCH_BYTES);
            slots.put(new IndexEntry(boundary, getPosition(segment, boundary), boundary - 1).encodeEntry(segment.id()));
        }
        writeBytes(SegmentFiles.getIndexPath(context, segment), 0, slots.flip());

        int marginCount = 2 * intervalBytes / BATCH_BYTES;
        long firstOffset = Math.max(segment.baseOffset(), offset - marginCount);
        ByteBuf batches = Unpooled.buffer();
        LongStream.range(firstOffset, Math.min(segment.endOffset(), offset + marginCount))
                .forEach(baseOffset -> batches.writeBytes(batchFactory.apply(baseOffset)));
        writeBytes(SegmentFiles.getDataPath(context, segment), getPosition(segment, firstOffset), batches.nioBuffer());
    }

    private static long getPosition(Segment segment, long offset) {
        return Segment.HEADER_SIZE + (offset - segment.baseOffset()) * BATCH_BYTES;
    }

    private static void createSparseFile(Path path, long sizeBytes) throws IOException {
        try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
            file.setLength(sizeBytes);
        }
    }

    private static void writeBytes(Path path, long position, ByteBuffer bytes) throws IOException {
        try (FileChannel file = FileChannel.open(path, StandardOpenOption.WRITE)) {
            while (bytes.hasRemaining()) {
                file.write(bytes, position + bytes.position());
            }
            file.force(false);
        }
    }
}
