package io.runflat.controller.raft;

import io.runflat.common.MalformedDataException;
import io.runflat.control.log.MetadataLog.Position;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;
import java.util.zip.CheckedOutputStream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedInputStream;
import org.jspecify.annotations.Nullable;

/**
 * Verifies one Ratis segment file: a header, then frames of varint length, {@link LogEntryProto} and CRC-32C, then
 * preallocated zeros.
 *
 * <p>Each entry is synced before the next is written, so a crash can tear only the last frame. A valid frame after an
 * invalid one therefore proves that synced data is corrupt.
 */
final class RaftSegmentScanner {
    private static final ByteBuffer HEADER = ByteBuffer.wrap("RaftLog1".getBytes(StandardCharsets.US_ASCII));

    /** The protobuf tag of the term, which is the first field of every entry. */
    private static final byte TERM_TAG = 0x08;

    private static final int MAX_VARINT_SIZE = 5;

    /**
     * @param lastPosition {@link Position#NONE} if the file has no valid entry
     * @param validSize the offset after the last valid frame
     * @param torn whether bytes other than zeros follow that offset
     */
    record Result(Position lastPosition, int validSize, boolean torn) {}

    private record Frame(Position position, int endOffset) {}

    private RaftSegmentScanner() {}

    /**
     * Ignores all that follows the entry at {@code endIndex}.
     *
     * @throws MalformedDataException if the damage is not confined to the tail
     */
    static Result scanSegment(Path file, long startIndex, long endIndex) throws IOException {
        byte[] bytes = Files.readAllBytes(file);
        boolean hasHeader = bytes.length >= HEADER.limit() && HEADER.equals(ByteBuffer.wrap(bytes, 0, HEADER.limit()));
        int validSize = hasHeader ? HEADER.limit() : 0;
        Position lastPosition = Position.NONE;
        long nextIndex = startIndex;
        Frame frame = hasHeader ? parseFrame(bytes, validSize) : null;
        while (frame != null && frame.position().index() == nextIndex && nextIndex <= endIndex) {
            lastPosition = frame.position();
            validSize = frame.endOffset();
            nextIndex++;
            frame = parseFrame(bytes, validSize);
        }
        boolean torn = false;
        for (int offset = validSize; offset < bytes.length; offset++) {
            torn |= bytes[offset] != 0;
            if (nextIndex <= endIndex && isLaterFrame(bytes, offset, nextIndex)) {
                throw new MalformedDataException(
                        file + " is corrupt at offset " + validSize + ", before a valid entry at offset " + offset);
            }
        }
        return new Result(lastPosition, validSize, torn);
    }

    /** Returns the entries of a segment that {@link LogRecovery} has repaired. */
    static List<LogEntryProto> readEntries(Path file) throws IOException {
        byte[] bytes = Files.readAllBytes(file);
        List<LogEntryProto> entries = new ArrayList<>();
        int offset = HEADER.limit();
        for (Frame frame = parseFrame(bytes, offset); frame != null; frame = parseFrame(bytes, offset)) {
            entries.add(LogEntryProto.parseDelimitedFrom(
                    new ByteArrayInputStream(bytes, offset, frame.endOffset() - offset)));
            offset = frame.endOffset();
        }
        return entries;
    }

    /** Writes {@code entry} as Ratis does, after the header if {@code segment} is empty. */
    static void appendFrame(LogEntryProto entry, ByteArrayOutputStream segment) throws IOException {
        if (segment.size() == 0) {
            segment.writeBytes(HEADER.array());
        }
        CheckedOutputStream frame = new CheckedOutputStream(segment, new CRC32C());
        entry.writeDelimitedTo(frame);
        new DataOutputStream(segment).writeInt((int) frame.getChecksum().getValue());
    }

    /** Filters by index first: computing a checksum at each offset of a torn entry would take quadratic time. */
    private static boolean isLaterFrame(byte[] bytes, int offset, long minimumIndex) {
        Frame frame = parseFrameHeader(bytes, offset);
        return frame != null
                && frame.position().index() >= minimumIndex
                && frame.position().index() <= minimumIndex + offset
                && hasValidChecksum(bytes, offset, frame);
    }

    private static @Nullable Frame parseFrame(byte[] bytes, int offset) {
        Frame frame = parseFrameHeader(bytes, offset);
        return frame != null && hasValidChecksum(bytes, offset, frame) ? frame : null;
    }

    private static @Nullable Frame parseFrameHeader(byte[] bytes, int offset) {
        int entryOffset = offset + 1;
        while (entryOffset < bytes.length && entryOffset - offset < MAX_VARINT_SIZE && bytes[entryOffset - 1] < 0) {
            entryOffset++;
        }
        if (entryOffset >= bytes.length || bytes[entryOffset] != TERM_TAG) {
            return null;
        }
        try {
            CodedInputStream input = CodedInputStream.newInstance(bytes, offset, bytes.length - offset);
            long endOffset = entryOffset + Integer.toUnsignedLong(input.readUInt32()) + Integer.BYTES;
            input.readTag();
            long term = input.readUInt64();
            // Protobuf omits a field whose value is zero.
            long index = input.readTag() == LogEntryProto.INDEX_FIELD_NUMBER << 3 ? input.readUInt64() : 0;
            return endOffset <= bytes.length ? new Frame(new Position(term, index), (int) endOffset) : null;
        } catch (IOException malformedVarint) {
            return null;
        }
    }

    private static boolean hasValidChecksum(byte[] bytes, int offset, Frame frame) {
        int checksumOffset = frame.endOffset() - Integer.BYTES;
        return ByteBuffer.wrap(bytes).getInt(checksumOffset)
                == DurableFiles.computeChecksum(ByteBuffer.wrap(bytes, offset, checksumOffset - offset));
    }
}
