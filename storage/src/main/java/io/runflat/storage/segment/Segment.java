package io.runflat.storage.segment;

import static io.runflat.common.Checks.checkFormat;

import io.netty.buffer.ByteBuf;
import io.runflat.common.ClusterTime;
import io.runflat.common.PartitionId;
import io.runflat.storage.CompactionState;
import io.runflat.storage.OffsetRange;
import io.runflat.storage.StorageConfig;
import io.runflat.storage.WriteTimes;
import io.runflat.storage.file.FormatVersion;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.OptionalLong;

/**
 * An immutable description of a prefix of a segment file. The file holds a header and then runs of batches,
 * {@link BlockHeader compressed blocks} and {@link BatchReference references}; each run is padded to a block boundary,
 * so that no append rewrites a block.
 *
 * @param id never reused, and the salt of the index checksums
 * @param endPosition the file position after the last batch, or 0 if there is no file
 * @param batchBytes the size of the batches, including the referenced ones and before compression
 * @param createdMs the local wall-clock time of the first write, which only decides when the next segment starts
 * @param writeTimeMs an upper bound, by the {@link ClusterTime}, of the time at which the last batch was committed
 * @param firstSharedIndex the oldest shared file that a reference names, if {@code sharedBytes} is positive
 * @param sharedBytes the size of the batches in shared files; before format version 4, each is rounded up to a block
 * @param referenceCount the number of those batches, or 0 before format version 4
 * @param hasTrailers whether a {@link Trailer} follows each plain batch and compressed block, as from format version 3
 *     on
 */
public record Segment(
        PartitionId partitionId,
        long id,
        long baseOffset,
        long endOffset,
        long endPosition,
        long batchBytes,
        long maxTimestampMs,
        int maxBatchBytes,
        int indexIntervalBytes,
        long createdMs,
        long writeTimeMs,
        CompactionState compaction,
        int firstSharedIndex,
        long sharedBytes,
        long referenceCount,
        boolean hasTrailers) {
    static final int HEADER_SIZE = 16;

    /** No batch starts with this byte, because its base offset is not negative. */
    static final byte PADDING = (byte) 0xFF;

    static final String DATA_SUFFIX = ".log";
    static final String INDEX_SUFFIX = ".index";
    static final String COPY_SUFFIX = ".copy";

    /** A copy file that the sorter has not completed. */
    static final String SORT_SUFFIX = ".sort";

    /** Only format version 1 wrote such files. */
    static final String REPAIR_SUFFIX = ".repair";

    private static final int DATA_MAGIC = 0x52465347; // "RFSG"
    private static final int INDEX_MAGIC = 0x52464958; // "RFIX"

    /** Describes offsets without data. {@code sizeBytes} is an estimate, and {@code maxTimestampMs} an upper bound. */
    public static Segment createHole(PartitionId partitionId, OffsetRange range, long sizeBytes, long maxTimestampMs) {
        return new Segment(
                partitionId,
                0,
                range.startOffset(),
                range.endOffset(),
                0,
                sizeBytes,
                maxTimestampMs,
                0,
                1,
                0,
                ClusterTime.UNKNOWN_MS,
                CompactionState.NOT_COMPACTED,
                0,
                0,
                0,
                true);
    }

    static Segment decodeSegment(PartitionId partitionId, ByteBuf input, int formatVersion) {
        Segment segment = new Segment(
                partitionId,
                input.readLong(),
                input.readLong(),
                input.readLong(),
                input.readLong(),
                input.readLong(),
                input.readLong(),
                input.readInt(),
                input.readInt(),
                input.readLong(),
                input.readLong(),
                formatVersion == FormatVersion.FIRST ? CompactionState.NOT_COMPACTED : CompactionState.readFrom(input),
                input.readInt(),
                input.readLong(),
                formatVersion > FormatVersion.THIRD ? input.readLong() : 0,
                formatVersion > FormatVersion.SECOND && input.readBoolean());
        checkFormat(
                segment.indexIntervalBytes > 0
                        && segment.endPosition >= 0
                        && segment.baseOffset >= 0
                        && segment.endOffset >= segment.baseOffset,
                "Invalid segment: segment=%s",
                segment);
        return segment;
    }

    void encodeSegment(ByteBuf output) {
        output.writeLong(id)
                .writeLong(baseOffset)
                .writeLong(endOffset)
                .writeLong(endPosition)
                .writeLong(batchBytes);
        output.writeLong(maxTimestampMs).writeInt(maxBatchBytes).writeInt(indexIntervalBytes);
        output.writeLong(createdMs).writeLong(writeTimeMs);
        compaction.writeTo(output);
        output.writeInt(firstSharedIndex)
                .writeLong(sharedBytes)
                .writeLong(referenceCount)
                .writeBoolean(hasTrailers);
    }

    public boolean canReference(int sharedFileIndex, StorageConfig.Sharing config) {
        return !hasReferences() || config.isWithinSpan(firstSharedIndex, sharedFileIndex);
    }

    /** Estimates how much a read of {@code sizeBytes} of batches takes from the disk. */
    public long estimateStoredBytes(long sizeBytes) {
        double fraction = Math.min(1, (double) (endPosition + sharedBytes) / Math.max(1, batchBytes));
        return (long) Math.ceil(fraction * Math.min(sizeBytes, batchBytes));
    }

    /** Whether references or compression make the file smaller than its batches. */
    boolean isDense() {
        return hasReferences() || batchBytes > endPosition;
    }

    public boolean hasReferences() {
        return sharedBytes > 0;
    }

    /** Whether the referenced batches are so small on average that a replay needs the copy file. */
    boolean hasSmallReferences(StorageConfig.Sharing config) {
        return referenceCount > 0 && sharedBytes / referenceCount < config.minBatchBytes();
    }

    public WriteTimes getTimes() {
        return new WriteTimes(writeTimeMs, compaction);
    }

    public Segment withTimes(WriteTimes times) {
        return new Segment(
                partitionId,
                id,
                baseOffset,
                endOffset,
                endPosition,
                batchBytes,
                maxTimestampMs,
                maxBatchBytes,
                indexIntervalBytes,
                createdMs,
                times.writeTimeMs(),
                times.compaction(),
                firstSharedIndex,
                sharedBytes,
                referenceCount,
                hasTrailers);
    }

    /** The file name without suffix. */
    public String getBaseName() {
        return partitionId + "_" + baseOffset + "_" + HexFormat.of().toHexDigits(id);
    }

    /** Returns the ID from a file name whose base name ends at {@code endIndex}, or nothing for another file. */
    static OptionalLong parseId(String name, int endIndex) {
        try {
            return OptionalLong.of(HexFormat.fromHexDigitsToLong(name, endIndex - 2 * Long.BYTES, endIndex));
        } catch (IndexOutOfBoundsException | NumberFormatException e) {
            return OptionalLong.empty();
        }
    }

    /** Returns whether {@code file} starts with the header of another segment. */
    boolean hasForeignHeader(ByteBuf file) {
        return file.getInt(0) == DATA_MAGIC && file.getLong(HEADER_SIZE - Long.BYTES) != id;
    }

    ByteBuffer createDataHeader() {
        return createHeader(DATA_MAGIC);
    }

    ByteBuffer createIndexHeader() {
        return createHeader(INDEX_MAGIC);
    }

    private ByteBuffer createHeader(int magic) {
        return ByteBuffer.allocate(HEADER_SIZE)
                .putInt(magic)
                .putInt(FormatVersion.CURRENT)
                .putLong(id)
                .flip();
    }
}
