package io.runflat.kafka.codec;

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
public final class ResponseEncoder extends ByteBufferAccessor {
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

    /** A response body whose encoded size is known, so that memory can be charged before it is encoded. */
    public record MeasuredBody(
            ApiMessage body, short version, ObjectSerializationCache cache, MessageSizeAccumulator size) {
        public static MeasuredBody measureBody(ApiMessage body, short version) {
            MeasuredBody measured =
                    new MeasuredBody(body, version, new ObjectSerializationCache(), new MessageSizeAccumulator());
            body.addSize(measured.size, measured.cache, version);
            return measured;
        }
    }

    /** Returns the frame for a body that is already encoded. */
    public static ByteBuf copyFrame(
            ByteBufAllocator allocator, int correlationId, ApiKeys key, short version, byte[] body) {
        return finishFrame(
                startFrame(allocator, correlationId, key, version, body.length).writeBytes(body));
    }

    public static ByteBuf writeFrame(
            ByteBufAllocator allocator, int correlationId, ApiKeys key, short version, BodyWriter body) {
        ByteBuf frame = startFrame(allocator, correlationId, key, version, body.computeMaxBytes());
        try {
            body.writeBody(frame);
            return finishFrame(frame);
        } catch (RuntimeException e) {
            frame.release();
            throw e;
        }
    }

    private static ByteBuf startFrame(
            ByteBufAllocator allocator, int correlationId, ApiKeys key, short version, int maxBodyBytes) {
        int taggedFieldBytes = getTaggedFieldBytes(key, version);
        int capacity = 2 * Integer.BYTES + taggedFieldBytes + maxBodyBytes;
        return allocator
                .directBuffer(capacity, capacity)
                .writeInt(0)
                .writeInt(correlationId)
                .writeZero(taggedFieldBytes);
    }

    private static ByteBuf finishFrame(ByteBuf frame) {
        return frame.setInt(0, frame.readableBytes() - Integer.BYTES);
    }

    /** Returns the frame, with its size prefix, as buffers that the caller owns. */
    public static List<ByteBuf> encodeFrame(
            ByteBufAllocator allocator, int correlationId, MeasuredBody measured, int smallRangeBytes) {
        MessageSizeAccumulator size = measured.size();
        int taggedFieldBytes = getTaggedFieldBytes(ApiKeys.forId(measured.body().apiKey()), measured.version());
        int headerSize = Integer.BYTES + taggedFieldBytes;
        int copyBytes = Math.min(smallRangeBytes, MAX_COPIED_BYTES);
        int capacity = Integer.BYTES + headerSize + size.sizeExcludingZeroCopy() + copyBytes;
        ResponseEncoder encoder = new ResponseEncoder(allocator.directBuffer(capacity, capacity), copyBytes);
        try {
            encoder.writeInt(headerSize + size.totalSize());
            encoder.writeInt(correlationId);
            if (taggedFieldBytes > 0) {
                encoder.writeUnsignedVarint(0);
            }
            measured.body().write(encoder, measured.cache(), measured.version());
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

    /** A flexible response header ends with an empty list of tagged fields. */
    private static int getTaggedFieldBytes(ApiKeys key, short version) {
        return key.responseHeaderVersion(version) >= 1 ? 1 : 0;
    }

    private void finishSegment() {
        int endIndex = buffer().position();
        if (endIndex > segmentStartIndex) {
            segments.add(fields.retainedSlice(segmentStartIndex, endIndex - segmentStartIndex));
            segmentStartIndex = endIndex;
        }
    }
}
