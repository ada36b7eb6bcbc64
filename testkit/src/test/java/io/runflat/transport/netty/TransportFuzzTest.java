package io.runflat.transport.netty;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.embedded.EmbeddedChannel;
import io.runflat.common.MalformedDataException;
import io.runflat.testkit.fuzz.FuzzMessage;
import io.runflat.testkit.fuzz.FuzzTest;
import io.runflat.transport.ProtocolVersions;
import java.util.ArrayList;
import java.util.List;

/**
 * The handshake and the frames of an inbound connection. An even selector sends raw bytes, an odd one a correct frame
 * in reads of that many bytes. It is in this module because the test kit depends on the transport.
 */
class TransportFuzzTest extends FuzzTest {
    private static final int MAX_PAYLOAD_SIZE = 1 << 20;

    @Override
    protected List<byte[]> createSeeds() {
        ByteBuf encoded =
                new Handshake(ProtocolVersions.SUPPORTED, "cluster", "service").encode(ByteBufAllocator.DEFAULT);
        FuzzMessage handshake = new FuzzMessage(0, ByteBufUtil.getBytes(encoded));
        encoded.release();
        return List.of(
                FuzzMessage.encodeInput(handshake, new FuzzMessage(1, new byte[3]), new FuzzMessage(7, new byte[40])),
                FuzzMessage.encodeInput(handshake, new FuzzMessage(0, encodeFrame(new byte[5]))));
    }

    @Override
    protected void runInput(byte[] input) {
        UnpooledByteBufAllocator allocator = new UnpooledByteBufAllocator(false, true);
        Receiver receiver = new Receiver();
        EmbeddedChannel channel = new EmbeddedChannel(new HandshakeDecoder(
                (accepted, _) -> accepted.pipeline().addLast(new FrameDecoder(MAX_PAYLOAD_SIZE), receiver), other -> {
                    var _ = other.close();
                }));
        channel.config().setAllocator(allocator);
        ByteBuf sentAfterHandshake = Unpooled.buffer();
        for (FuzzMessage message : FuzzMessage.decodeInput(input)) {
            boolean isRaw = message.selector() % 2 == 0;
            ByteBuf bytes = Unpooled.wrappedBuffer(isRaw ? message.payload() : encodeFrame(message.payload()));
            while (bytes.isReadable() && channel.isOpen()) {
                ByteBuf read = bytes.readSlice(
                        isRaw ? bytes.readableBytes() : Math.min(message.selector(), bytes.readableBytes()));
                if (channel.pipeline().get(FrameDecoder.class) != null) {
                    sentAfterHandshake.writeBytes(read.duplicate());
                }
                channel.writeInbound(allocator.ioBuffer(read.readableBytes()).writeBytes(read));
            }
        }
        channel.finishAndReleaseAll();

        for (byte[] payload : receiver.payloads) {
            byte[] frame = encodeFrame(payload);
            assertThat(ByteBufUtil.getBytes(sentAfterHandshake.readSlice(frame.length)))
                    .isEqualTo(frame);
        }
        assertThat(receiver.errors).allMatch(MalformedDataException.class::isInstance);
        assertThat(allocator.metric().usedHeapMemory() + allocator.metric().usedDirectMemory())
                .isZero();
    }

    private static byte[] encodeFrame(byte[] payload) {
        ByteBuf frame = Frames.prependHeader(
                Frames.allocateMessage(ByteBufAllocator.DEFAULT, payload.length).writeBytes(payload));
        byte[] bytes = ByteBufUtil.getBytes(frame);
        frame.release();
        return bytes;
    }

    private static final class Receiver extends SimpleChannelInboundHandler<ByteBuf> {
        final List<byte[]> payloads = new ArrayList<>();
        final List<Throwable> errors = new ArrayList<>();

        @Override
        protected void channelRead0(ChannelHandlerContext context, ByteBuf payload) {
            payloads.add(ByteBufUtil.getBytes(payload));
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable error) {
            errors.add(error);
            var _ = context.close();
        }
    }
}
