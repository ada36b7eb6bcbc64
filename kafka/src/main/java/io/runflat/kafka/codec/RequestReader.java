package io.runflat.kafka.codec;

import io.runflat.common.MalformedDataException;
import io.runflat.kafka.memory.RequestHeap;
import io.runflat.kafka.protocol.ProtocolStrings;
import java.nio.ByteBuffer;
import java.util.List;
import org.agrona.collections.IntArrayList;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.types.RawTaggedField;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.jspecify.annotations.Nullable;

/**
 * Feeds one frame to the generated decoders. It limits the number of decoded fields, because a field of one byte can
 * become a hundred bytes of heap. Record batches stay in the frame, and only their positions are kept.
 */
final class RequestReader extends ByteBufferAccessor {
    static final int MAX_ARRAY_LENGTH = 65_536;
    static final int MAX_FIELD_COUNT = 1_000_000;

    /** The limit for APIs other than Produce, whose fields are all copied to the heap. */
    static final int MAX_CONTROL_REQUEST_BYTES = 16 << 20;

    private final IntArrayList recordRanges = new IntArrayList();
    private final long maxHeapBytes;
    private final CollisionGuard guard;
    private int fieldCount;
    private long copiedBytes;

    /** The tags and sizes of unknown tagged fields. They count toward the limits of decoding, but retain no heap. */
    private int skippedFieldCount;

    /** What strings take beyond their encoded size: one character outside Latin-1 makes each take two bytes. */
    private long stringExpansionBytes;

    RequestReader(ByteBuffer frame, long maxHeapBytes, CollisionGuard guard) {
        super(frame);
        this.guard = guard;
        this.maxHeapBytes = maxHeapBytes;
    }

    long estimateHeapBytes() {
        return (long) (fieldCount - skippedFieldCount) * RequestHeap.BYTES_PER_FIELD + getContentBytes();
    }

    /** The part of the estimate that is strings and byte arrays. */
    long getContentBytes() {
        return copiedBytes + stringExpansionBytes;
    }

    /** The index and the length of each non-null records field, in wire order. */
    IntArrayList getRecordRanges() {
        return recordRanges;
    }

    @Override
    public MemoryRecords readRecords(int length) {
        ByteBuffer frame = buffer();
        int index = frame.position();
        frame.position(Math.addExact(index, length));
        recordRanges.addInt(index);
        recordRanges.addInt(length);
        return MemoryRecords.EMPTY;
    }

    /** The generated decoders call this only to reject an array with more elements than remaining bytes. */
    @Override
    public int remaining() {
        return Math.min(super.remaining(), MAX_ARRAY_LENGTH);
    }

    /** No handler reads these fields, and any part of a request that outlives it would retain them. */
    @Override
    public @Nullable List<RawTaggedField> readUnknownTaggedField(
            @Nullable List<RawTaggedField> fields, int tag, int size) {
        skipTaggedField(buffer(), tag, size);
        skippedFieldCount += 2;
        return fields;
    }

    static void skipTaggedField(ByteBuffer frame, int tag, int size) {
        if (size < 0) {
            throw new MalformedDataException("tagged field " + tag + " has the size " + size);
        }
        frame.position(Math.addExact(frame.position(), size));
    }

    /** Strings and byte arrays. Only a Produce frame can be large enough to reach the limit. */
    @Override
    public byte[] readArray(int length) {
        copiedBytes += length;
        if (copiedBytes > MAX_CONTROL_REQUEST_BYTES) {
            throw new MalformedDataException(
                    "request has more than " + MAX_CONTROL_REQUEST_BYTES + " bytes besides its records");
        }
        checkHeap();
        return super.readArray(length);
    }

    /** Each malformed byte becomes a character of three bytes, and the result must still fit into a response. */
    @Override
    public String readString(int length) {
        String text = super.readString(length);
        if (!ProtocolStrings.isEncodable(text)) {
            throw new MalformedDataException("a string of " + length + " bytes is not UTF-8");
        }
        stringExpansionBytes += Math.max(ProtocolStrings.estimateHeapBytes(text) - length, 0);
        return guard.recordKey(text);
    }

    @Override
    public Uuid readUuid() {
        return guard.recordKey(super.readUuid());
    }

    @Override
    public short readShort() {
        countField();
        return super.readShort();
    }

    @Override
    public int readInt() {
        countField();
        return super.readInt();
    }

    @Override
    public int readUnsignedVarint() {
        countField();
        return super.readUnsignedVarint();
    }

    private void countField() {
        if (++fieldCount > MAX_FIELD_COUNT) {
            throw new MalformedDataException("request has more than " + MAX_FIELD_COUNT + " fields");
        }
        checkHeap();
    }

    private void checkHeap() {
        if (estimateHeapBytes() + (long) skippedFieldCount * RequestHeap.BYTES_PER_FIELD > maxHeapBytes) {
            throw new SizeLimitException("an estimated heap above " + maxHeapBytes + " bytes");
        }
        guard.checkTimeout();
    }
}
