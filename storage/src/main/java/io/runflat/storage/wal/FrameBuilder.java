package io.runflat.storage.wal;

import io.runflat.common.Clock;
import io.runflat.common.CodeProbes;
import io.runflat.common.file.FileSystem;
import io.runflat.storage.file.BlockCompressor;
import io.runflat.storage.file.Blocks;
import io.runflat.storage.file.Checksums;
import io.runflat.storage.file.FormatVersion;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Cuts the queued entries into frames. Owned by the WAL loop, except that any shard may enqueue. */
final class FrameBuilder {
    private static final int HEADER_NOT_WRITTEN = -1;

    private record LargeBatch(BatchLocation location, int frameIndex) {}

    private final WalQueue queue = new WalQueue();
    private final Map<WalSubmitter, List<WalEntry>> completedEntries = new LinkedHashMap<>();
    private final List<LargeBatch> largeBatches = new ArrayList<>();
    private final Clock clock;
    private final CompressionPolicy compression;
    private final ByteBuffer frame;
    private final ByteBuffer compressedFrame;
    private int largeBatchBytes;
    /** The entry that did not end in the last frame. It starts the next one. */
    private @Nullable WalEntry unfinishedEntry;

    private int copiedPayloadBytes = HEADER_NOT_WRITTEN;
    private int continuationBytes;
    private boolean containsMutation;

    FrameBuilder(int maxFrameBytes, Clock clock, CompressionPolicy compression) {
        this.clock = clock;
        this.compression = compression;
        frame = Blocks.allocateBuffer(maxFrameBytes);
        compressedFrame = Blocks.allocateBuffer(maxFrameBytes);
    }

    void enqueueEntries(List<WalEntry> entries) {
        queue.enqueueEntries(entries);
    }

    boolean hasEntries() {
        return isFull() || queue.hasEntries();
    }

    /** Whether the last frame left entries in the queue. */
    boolean isFull() {
        return unfinishedEntry != null;
    }

    /** Whether the last frame contains more than barriers. */
    boolean containsMutation() {
        return containsMutation;
    }

    /** Copies entries into a new frame of at most {@code maxBytes}. */
    void fillFrame(int maxBytes) {
        frame.clear().limit(Math.min(maxBytes, frame.capacity())).position(FrameHeader.SIZE);
        continuationBytes = 0;
        largeBatches.clear();
        largeBatchBytes = 0;
        containsMutation = false;
        if (isFull()) {
            queue.extendBacklog();
        }
        WalEntry entry = isFull() ? unfinishedEntry : queue.pollEntry();
        while (entry != null && copyEntry(entry)) {
            completedEntries
                    .computeIfAbsent(Objects.requireNonNull(entry.handOff).submitter, _ -> new ArrayList<>())
                    .add(entry);
            entry = queue.pollEntry();
        }
        unfinishedEntry = entry;
    }

    /** The uncompressed size of the last frame's payload. */
    int getEntryBytes() {
        return frame.position() - FrameHeader.SIZE;
    }

    /** Compresses the frame if that reduces the writes, adds the header and returns the frame's blocks. */
    ByteBuffer sealFrame(long sequence, long metadataVersion, long salt) {
        boolean isCompressed = compressFrame();
        ByteBuffer sealed = isCompressed ? compressedFrame : frame;
        int payloadBytes = sealed.position() - FrameHeader.SIZE;
        int checksum = Checksums.computeChecksum(sequence, sealed, FrameHeader.SIZE, payloadBytes);
        // One write is in flight at a time, so the previous frame is durable.
        FrameHeader header = new FrameHeader(
                FormatVersion.CURRENT,
                isCompressed,
                sequence,
                sequence - 1,
                metadataVersion,
                payloadBytes,
                continuationBytes,
                checksum);
        header.encodeHeader(sealed, salt);
        return sealed.slice(0, header.getFrameBytes());
    }

    /**
     * The result must save a block. No segment can refer to the large batches of a compressed frame, so it must also
     * pay for their second write, which is assumed to compress as well as the first.
     */
    private boolean compressFrame() {
        int entryBytes = getEntryBytes();
        int startIndex = FrameHeader.SIZE + Integer.BYTES;
        long maxBytes = Blocks.alignUp(frame.position()) - FileSystem.BLOCK_SIZE - startIndex;
        if (maxBytes <= 0 || !compression.shouldCompress(entryBytes)) {
            return false;
        }
        maxBytes = Math.min(maxBytes, (long) entryBytes * entryBytes / (entryBytes + largeBatchBytes));
        long startCpuNanos = clock.getThreadCpuNanos();
        int sizeBytes = BlockCompressor.compressBlock(
                BlockCompressor.Level.FAST,
                frame.slice(FrameHeader.SIZE, entryBytes),
                compressedFrame.slice(startIndex, (int) maxBytes));
        compression.recordCompression(
                sizeBytes != BlockCompressor.NOT_COMPRESSED, entryBytes, clock.getThreadCpuNanos() - startCpuNanos);
        if (sizeBytes == BlockCompressor.NOT_COMPRESSED) {
            return false;
        }
        CodeProbes.recordHit("storage.frame_compressed");
        compressedFrame.putInt(FrameHeader.SIZE, entryBytes).position(startIndex + sizeBytes);
        largeBatches.clear();
        largeBatchBytes = 0;
        return true;
    }

    /** The size of the large batches that the last frame contains uncompressed and in one piece. */
    int getLargeBatchBytes() {
        return largeBatchBytes;
    }

    /** Requires that the last frame is durable at {@code cursor}, in a shared file. */
    void publishLocations(WalCursor cursor) {
        for (LargeBatch batch : largeBatches) {
            batch.location().publishLocation(cursor.file().index(), cursor.position() + batch.frameIndex());
        }
    }

    /** Tells each shard which of its entries ended in the last frame. */
    void reportDurableEntries() {
        completedEntries.forEach(WalSubmitter::reportDurableEntries);
        completedEntries.clear();
    }

    /** A large batch is split only at the end of a file, or if no frame can hold it. */
    private boolean needsNextFrame(WalEntry entry) {
        int entryBytes = entry.getSizeBytes();
        return entry.location != null
                && entryBytes > frame.remaining()
                && frame.limit() == frame.capacity()
                && entryBytes <= frame.capacity() - FrameHeader.SIZE;
    }

    /** Returns whether the entry ends in this frame. */
    private boolean copyEntry(WalEntry entry) {
        if (copiedPayloadBytes != HEADER_NOT_WRITTEN) {
            continuationBytes = Math.min(entry.payloadBytes - copiedPayloadBytes, frame.remaining());
        } else if (frame.remaining() >= EntryHeader.SIZE && !needsNextFrame(entry)) {
            entry.header.encodeHeader(frame, entry.payloadBytes);
            if (entry.location != null && entry.payloadBytes <= frame.remaining()) {
                largeBatches.add(new LargeBatch(entry.location, frame.position()));
                largeBatchBytes += entry.payloadBytes;
            }
            copiedPayloadBytes = 0;
        } else {
            return false;
        }
        containsMutation |= entry.header.type() != EntryHeader.Type.BARRIER;
        int length = Math.min(entry.payloadBytes - copiedPayloadBytes, frame.remaining());
        frame.put(frame.position(), entry.payload, entry.payloadIndex + copiedPayloadBytes, length);
        frame.position(frame.position() + length);
        copiedPayloadBytes += length;
        if (copiedPayloadBytes < entry.payloadBytes) {
            return false;
        }
        copiedPayloadBytes = HEADER_NOT_WRITTEN;
        return true;
    }
}
