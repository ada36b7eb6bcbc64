package io.runflat.transport.netty;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.runflat.common.MalformedDataException;
import io.runflat.transport.ProtocolVersions;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/**
 * The first bytes of an internal connection: magic (int32), body size (uint16), then a body of the lowest and highest
 * protocol version (uint16 each), cluster ID and service name (each a uint16 size and UTF-8). The response is a frame
 * with the chosen version and the acceptor's highest cluster version (uint16 each), or 0 and the reason for the
 * rejection. A later release may append to the body and to an acceptance.
 *
 * <p>The initiator sends nothing more until it has that response, so no message is in flight while the accepted channel
 * moves to its service's loop.
 */
record Handshake(ProtocolVersions versions, String clusterId, String serviceName) {
    /** Negative, so it is not the size of a Kafka request. It is not the start of a TLS record either. */
    static final int MAGIC = 0xD2464C54;

    static final int REFUSED = 0;
    /** The highest cluster version of release 0.3.0, whose acceptance has none. */
    static final int IMPLIED_CLUSTER_VERSION = 3;

    static final int MAX_SIZE = 4096;
    static final long TIMEOUT_MS = 5_000;
    private static final int PREFIX_SIZE = Integer.BYTES + Short.BYTES;

    /** Returns null and consumes nothing while {@code input}, which starts with the magic, is incomplete. */
    static @Nullable Handshake decode(ByteBuf input) {
        if (input.readableBytes() < PREFIX_SIZE) {
            return null;
        }
        int bodySize = input.getUnsignedShort(input.readerIndex() + Integer.BYTES);
        if (bodySize > MAX_SIZE) {
            throw new MalformedDataException("Handshake size " + bodySize + " exceeds " + MAX_SIZE);
        }
        if (input.readableBytes() < PREFIX_SIZE + bodySize) {
            return null;
        }
        ByteBuf body = input.skipBytes(PREFIX_SIZE).readSlice(bodySize);
        try {
            return new Handshake(
                    new ProtocolVersions(body.readUnsignedShort(), body.readUnsignedShort()),
                    readString(body),
                    readString(body));
        } catch (IndexOutOfBoundsException e) {
            throw new MalformedDataException("Handshake of " + bodySize + " bytes is truncated", e);
        }
    }

    ByteBuf encode(ByteBufAllocator allocator) {
        ByteBuf output = allocator
                .ioBuffer()
                .writeInt(MAGIC)
                .writeShort(0)
                .writeShort(versions.lowest())
                .writeShort(versions.highest());
        writeString(output, clusterId);
        writeString(output, serviceName);
        return output.setShort(Integer.BYTES, output.writerIndex() - PREFIX_SIZE);
    }

    static ByteBuf encodeAcceptance(ByteBufAllocator allocator, int protocolVersion, int clusterVersion) {
        return Frames.prependHeader(Frames.allocateMessage(allocator, 2 * Short.BYTES)
                .writeShort(protocolVersion)
                .writeShort(clusterVersion));
    }

    static ByteBuf encodeRejection(ByteBufAllocator allocator, String rejectionReason) {
        byte[] reason = rejectionReason.getBytes(StandardCharsets.UTF_8);
        return Frames.prependHeader(Frames.allocateMessage(allocator, Short.BYTES + reason.length)
                .writeShort(REFUSED)
                .writeBytes(reason));
    }

    private static String readString(ByteBuf input) {
        return input.readString(input.readUnsignedShort(), StandardCharsets.UTF_8);
    }

    private static void writeString(ByteBuf output, String value) {
        byte[] bytes = value.getBytes(StandardCharsets.UTF_8);
        output.writeShort(bytes.length).writeBytes(bytes);
    }
}
