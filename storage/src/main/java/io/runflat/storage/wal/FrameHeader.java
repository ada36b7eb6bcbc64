package io.runflat.storage.wal;

import static io.runflat.storage.file.Checksums.computeChecksum;

import io.runflat.storage.file.Blocks;
import io.runflat.storage.file.FormatVersion;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The header of a WAL frame, which starts a block. Its checksum is salted with a secret of the directory, so that no
 * record content can pass for a header.
 *
 * @param syncedSequence all frames up to this one were durable before this frame was written
 * @param isCompressed whether the payload is the size of the entries and a zstd block. Stored in the magic number
 * @param payloadBytes the stored size, which the payload checksum covers
 * @param continuationBytes the leading uncompressed bytes that belong to an entry from an earlier frame
 */
record FrameHeader(
        int formatVersion,
        boolean isCompressed,
        long sequence,
        long syncedSequence,
        long metadataVersion,
        int payloadBytes,
        int continuationBytes,
        int payloadChecksum) {
    static final int SIZE = 48;

    /** Starts a new file, which tells it from a file with a damaged first block. Real sequences start at 1. */
    static final FrameHeader UNUSED_FILE = new FrameHeader(FormatVersion.CURRENT, false, 0, 0, 0, 0, 0, 0);

    private static final int MAGIC = 0x5246574C; // "RFWL"
    private static final int COMPRESSED_MAGIC = 0x5246575A; // "RFWZ"
    private static final int CHECKSUM_INDEX = SIZE - Integer.BYTES;

    /** Returns null unless an intact header starts at {@code index}. */
    static @Nullable FrameHeader decodeHeader(ByteBuffer buffer, int index, long salt) {
        int magic = buffer.getInt(index);
        if ((magic != MAGIC && magic != COMPRESSED_MAGIC)
                || !FormatVersion.isSupported(buffer.getInt(index + Integer.BYTES))
                || buffer.getInt(index + CHECKSUM_INDEX) != computeChecksum(salt, buffer, index, CHECKSUM_INDEX)) {
            return null;
        }
        ByteBuffer input = buffer.slice(index, SIZE).position(Integer.BYTES);
        return new FrameHeader(
                input.getInt(),
                magic == COMPRESSED_MAGIC,
                input.getLong(),
                input.getLong(),
                input.getLong(),
                input.getInt(),
                input.getInt(),
                input.getInt());
    }

    /** Returns whether a block without an intact header has the magic number or the sequence of the expected one. */
    static boolean isDamagedHeader(ByteBuffer buffer, int index, long expectedSequence) {
        int magic = buffer.getInt(index);
        return magic == MAGIC || magic == COMPRESSED_MAGIC || buffer.getLong(index + Long.BYTES) == expectedSequence;
    }

    /** Returns whether a block has the magic number or a format version, and so was not overwritten as a whole. */
    static boolean hasMagicOrVersion(ByteBuffer buffer, int index) {
        return buffer.getInt(index) == MAGIC || FormatVersion.isSupported(buffer.getInt(index + Integer.BYTES));
    }

    void encodeHeader(ByteBuffer frame, long salt) {
        frame.slice(0, SIZE)
                .putInt(isCompressed ? COMPRESSED_MAGIC : MAGIC)
                .putInt(formatVersion)
                .putLong(sequence)
                .putLong(syncedSequence)
                .putLong(metadataVersion)
                .putInt(payloadBytes)
                .putInt(continuationBytes)
                .putInt(payloadChecksum);
        frame.putInt(CHECKSUM_INDEX, computeChecksum(salt, frame, 0, CHECKSUM_INDEX));
    }

    int getFrameBytes() {
        return (int) Blocks.alignUp(SIZE + payloadBytes);
    }

    boolean hasIntactPayload(ByteBuffer buffer, int frameIndex) {
        return payloadBytes >= 0
                && payloadBytes <= buffer.limit() - frameIndex - SIZE
                && payloadChecksum == computeChecksum(sequence, buffer, frameIndex + SIZE, payloadBytes);
    }
}
