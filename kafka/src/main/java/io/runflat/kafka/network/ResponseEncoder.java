package io.runflat.kafka.network;

import static io.runflat.common.Checks.checkState;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.MessageSizeAccumulator;
import org.apache.kafka.common.protocol.ObjectSerializationCache;
import org.apache.kafka.common.record.internal.BaseRecords;

/** Encodes one response frame. Small record ranges are copied between the fields, and large ones are referenced. */
final class ResponseEncoder extends ByteBufferAccessor {
    private static final int MAX_COPIED_BYTES = 512 * 1024;

    private final ByteBuf fields;
    private final List<ByteBuf> segments = new ArrayList<>(1);
    private int remainingCopyBytes;
    private int segmentStartIndex;

    private ResponseEncoder(ByteBuf fields, int copyBytes) {
        super(fields.nioBuffer(0, fields.capacity()));
        this.fields = fields;
        this.remainingCopyBytes = copyBytes;
    }

    /** Returns the frame, with its size prefix, as buffers that the caller owns. */
    static List<ByteBuf> encodeFrame(
            ByteBufAllocator allocator, int correlationId, ApiMessage body, short version, int smallRangeBytes) {
        ObjectSerializationCache cache = new ObjectSerializationCache();
        MessageSizeAccumulator size = new MessageSizeAccumulator();
        body.addSize(size, cache, version);
        boolean flexibleHeader = ApiKeys.forId(body.apiKey()).responseHeaderVersion(version) >= 1;
        int headerSize = Integer.BYTES + (flexibleHeader ? 1 : 0);
        int copyBytes = Math.min(smallRangeBytes, MAX_COPIED_BYTES);
        int capacity = Integer.BYTES + headerSize + size.sizeExcludingZeroCopy() + copyBytes;
        ResponseEncoder encoder = new ResponseEncoder(allocator.directBuffer(capacity, capacity), copyBytes);
        try {
            encoder.writeInt(headerSize + size.totalSize());
            encoder.writeInt(correlationId);
            if (flexibleHeader) {
                encoder.writeUnsignedVarint(0);
            }
            body.write(encoder, cache, version);
            encoder.finishSegment();
            return encoder.segments;
        } catch (RuntimeException e) {
            encoder.segments.forEach(ByteBuf::release);
            throw e;
        } finally {
            encoder.fields.release();
        }
    }

    @Override
    public void writeRecords(BaseRecords records) {
        if (!(records instanceof BufferedRecords buffered)) {
            checkState(records.sizeInBytes() == 0, "non-empty records must be BufferedRecords");
            return;
        }
        for (BufferedRecords.Range range : buffered.getRanges()) {
            if (range.isSmall() && range.length() <= remainingCopyBytes) {
                ByteBuffer target = buffer();
                fields.setBytes(target.position(), range.buffer(), range.index(), range.length());
                target.position(target.position() + range.length());
                remainingCopyBytes -= range.length();
            } else {
                finishSegment();
                segments.add(range.buffer().retainedSlice(range.index(), range.length()));
            }
        }
    }

    private void finishSegment() {
        int endIndex = buffer().position();
        if (endIndex > segmentStartIndex) {
            segments.add(fields.retainedSlice(segmentStartIndex, endIndex - segmentStartIndex));
            segmentStartIndex = endIndex;
        }
    }
}
