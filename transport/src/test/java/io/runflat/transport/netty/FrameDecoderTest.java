package io.runflat.transport.netty;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.runflat.common.MalformedDataException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FrameDecoderTest {
    private static final int MAX_PAYLOAD_SIZE = 100_000;

    private final EmbeddedChannel channel = new EmbeddedChannel(new FrameDecoder(MAX_PAYLOAD_SIZE));

    @ParameterizedTest
    @ValueSource(ints = {3, 1_000, 200_000})
    void retainedPayloadsSurviveAnyFragmentation(int maxFragmentSize) {
        Random random = new Random(maxFragmentSize);
        List<byte[]> payloads = new ArrayList<>();
        ByteBuf stream = Unpooled.buffer();
        for (int i = 0; i < 30; i++) {
            byte[] payload = new byte[random.nextInt(1 << random.nextInt(17))];
            random.nextBytes(payload);
            payloads.add(payload);
            ByteBuf frame = Frames.prependHeader(
                    Frames.allocateMessage(ByteBufAllocator.DEFAULT, 0).writeBytes(payload));
            stream.writeBytes(frame);
            frame.release();
        }
        while (stream.isReadable()) {
            channel.writeInbound(
                    stream.readBytes(Math.min(stream.readableBytes(), 1 + random.nextInt(maxFragmentSize))));
        }
        for (byte[] expected : payloads) {
            ByteBuf payload = channel.readInbound();
            assertThat(ByteBufUtil.getBytes(payload)).isEqualTo(expected);
            payload.release();
        }
        assertThat(channel.finish()).isFalse();
    }

    @ParameterizedTest
    @ValueSource(ints = {-1, MAX_PAYLOAD_SIZE + 1, Integer.MAX_VALUE})
    void rejectsASizeOutOfRange(int payloadSize) {
        assertThatThrownBy(() -> channel.writeInbound(Unpooled.copyInt(payloadSize, 0)))
                .isInstanceOf(MalformedDataException.class)
                .hasMessageContaining(Integer.toString(payloadSize));
    }
}
