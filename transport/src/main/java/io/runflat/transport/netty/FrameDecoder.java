package io.runflat.transport.netty;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;
import io.netty.handler.ssl.SslHandler;
import io.runflat.common.MalformedDataException;
import org.jspecify.annotations.Nullable;

/**
 * Splits the inbound stream into verified payloads, which are slices of the receive buffer.
 *
 * <p>It supplies the channel's receive buffers: the socket reads the rest of an incomplete frame directly behind its
 * beginning, and the buffer size follows recent frames. A frame therefore normally takes one read and no copy. Bytes
 * that arrive in other buffers, as they would from a TLS handler, are appended. An idle connection holds no buffer.
 */
final class FrameDecoder extends ChannelInboundHandlerAdapter {
    /** The user event that follows each read that ends within a frame. */
    enum Event {
        PARTIAL_FRAME
    }

    private static final int MIN_BUFFER_SIZE = 32 * 1024;
    private static final int MAX_BUFFER_SIZE = 2 * 1024 * 1024;
    private static final int MAX_READS_PER_EVENT = 4;

    private int maxPayloadSize;
    private int nextBufferSize = MIN_BUFFER_SIZE;
    /** Starts with an incomplete frame, and has the capacity for the rest of it. */
    private @Nullable ByteBuf incompleteFrame;

    FrameDecoder(int maxPayloadSize) {
        this.maxPayloadSize = maxPayloadSize;
    }

    void setMaxPayloadSize(int maxPayloadSize) {
        this.maxPayloadSize = maxPayloadSize;
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        boolean isEncrypted = context.pipeline().get(SslHandler.class) != null;
        context.channel().config().setRecvByteBufAllocator(new ReceiveAllocator(isEncrypted));
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
        if (incompleteFrame != null) {
            incompleteFrame.release();
            incompleteFrame = null;
        }
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        ByteBuf buffer = takeBuffer(context.alloc(), (ByteBuf) message);
        try {
            int frameSize = getFrameSize(buffer);
            while (buffer.readableBytes() >= frameSize) {
                context.fireChannelRead(readPayload(buffer, frameSize));
                frameSize = getFrameSize(buffer);
            }
            if (buffer.isReadable()) {
                incompleteFrame = buffer.capacity() - buffer.readerIndex() >= frameSize
                        ? buffer.retain()
                        : context.alloc()
                                .ioBuffer(Math.max(frameSize, nextBufferSize))
                                .writeBytes(buffer);
                context.fireUserEventTriggered(Event.PARTIAL_FRAME);
            }
        } finally {
            buffer.release();
        }
    }

    /** Returns one owned buffer with all undecoded bytes. */
    @SuppressWarnings("ReferenceEquality")
    private ByteBuf takeBuffer(ByteBufAllocator allocator, ByteBuf received) {
        ByteBuf buffer = incompleteFrame;
        incompleteFrame = null;
        if (buffer == null) {
            return received;
        }
        if (buffer != received) {
            if (buffer.writableBytes() < received.readableBytes()) {
                // Growing in place would invalidate the slices that listeners have retained.
                ByteBuf previous = buffer;
                buffer = allocator
                        .ioBuffer(previous.readableBytes() + received.readableBytes())
                        .writeBytes(previous);
                previous.release();
            }
            buffer.writeBytes(received);
        }
        received.release();
        return buffer;
    }

    /** Returns the size of the next frame, or of its header while that is incomplete. */
    private int getFrameSize(ByteBuf buffer) {
        if (buffer.readableBytes() < Frames.HEADER_SIZE) {
            return Frames.HEADER_SIZE;
        }
        int payloadSize = buffer.getInt(buffer.readerIndex());
        if (payloadSize < 0 || payloadSize > maxPayloadSize) {
            throw new MalformedDataException("Frame size " + payloadSize + " is not in 0.." + maxPayloadSize);
        }
        return Frames.HEADER_SIZE + payloadSize;
    }

    private ByteBuf readPayload(ByteBuf buffer, int frameSize) {
        int payloadSize = frameSize - Frames.HEADER_SIZE;
        int expectedChecksum = buffer.getInt(buffer.readerIndex() + Frames.CHECKSUM_OFFSET);
        buffer.skipBytes(Frames.HEADER_SIZE);
        if (Frames.computeChecksum(buffer, buffer.readerIndex(), payloadSize) != expectedChecksum) {
            throw new MalformedDataException("Checksum mismatch in a frame of " + payloadSize + " bytes");
        }
        // Grows at once to two such frames, and shrinks slowly.
        nextBufferSize = Math.clamp(
                Math.max(2L * frameSize, nextBufferSize - nextBufferSize / 16), MIN_BUFFER_SIZE, MAX_BUFFER_SIZE);
        return buffer.readRetainedSlice(payloadSize);
    }

    private final class ReceiveAllocator extends DefaultMaxMessagesRecvByteBufAllocator {
        /** Ciphertext must not be read into the incomplete frame. */
        private final boolean isEncrypted;

        ReceiveAllocator(boolean isEncrypted) {
            super(MAX_READS_PER_EVENT);
            this.isEncrypted = isEncrypted;
        }

        @Override
        public ExtendedHandle newHandle() {
            return new MaxMessageHandle() {
                @Override
                public int guess() {
                    return nextBufferSize;
                }

                @Override
                public ByteBuf allocate(ByteBufAllocator allocator) {
                    return incompleteFrame != null && !isEncrypted
                            ? incompleteFrame.retain()
                            : super.allocate(allocator);
                }
            };
        }
    }
}
