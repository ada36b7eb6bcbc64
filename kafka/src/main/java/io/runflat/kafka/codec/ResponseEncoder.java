package io.runflat.kafka.codec;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.util.List;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.ObjectSerializationCache;

/** Encodes response frames. */
public final class ResponseEncoder {
    private ResponseEncoder() {}

    /** A generated message whose encoded size is known, so that memory can be charged before it is encoded. */
    public record MeasuredBody(ApiMessage body, short version, ObjectSerializationCache cache, int sizeBytes)
            implements BodyWriter {
        public static MeasuredBody measureBody(ApiMessage body, short version) {
            ObjectSerializationCache cache = new ObjectSerializationCache();
            return new MeasuredBody(body, version, cache, body.size(cache, version));
        }

        @Override
        public int computeMaxBytes() {
            return sizeBytes;
        }

        @Override
        public void writeBody(ByteBuf output) {
            body.write(new ByteBufferAccessor(output.nioBuffer(output.writerIndex(), sizeBytes)), cache, version);
            output.writerIndex(output.writerIndex() + sizeBytes);
        }
    }

    /** Returns the frame for a body that is already encoded. */
    public static ByteBuf copyFrame(
            ByteBufAllocator allocator, int correlationId, ApiKeys key, short version, byte[] body) {
        ByteBuf frame =
                startFrame(allocator, correlationId, key, version, body.length).writeBytes(body);
        return frame.setInt(0, frame.readableBytes() - Integer.BYTES);
    }

    /** Returns the frame, with its size prefix, as buffers that the caller owns. */
    public static List<ByteBuf> writeFrame(
            ByteBufAllocator allocator, int correlationId, ApiKeys key, short version, BodyWriter body) {
        ByteBuf frame = startFrame(allocator, correlationId, key, version, body.computeMaxBytes());
        try {
            body.writeBody(frame);
        } catch (RuntimeException e) {
            frame.release();
            throw e;
        }
        List<ByteBuf> segments = body.listSegments(frame);
        int frameBytes = 0;
        for (int i = 0; i < segments.size(); i++) {
            frameBytes += segments.get(i).readableBytes();
        }
        segments.getFirst().setInt(0, frameBytes - Integer.BYTES);
        return segments;
    }

    private static ByteBuf startFrame(
            ByteBufAllocator allocator, int correlationId, ApiKeys key, short version, int maxBodyBytes) {
        // A flexible response header ends with an empty list of tagged fields.
        int taggedFieldBytes = key.responseHeaderVersion(version) >= 1 ? 1 : 0;
        int capacity = 2 * Integer.BYTES + taggedFieldBytes + maxBodyBytes;
        return allocator
                .directBuffer(capacity, capacity)
                .writeInt(0)
                .writeInt(correlationId)
                .writeZero(taggedFieldBytes);
    }
}
