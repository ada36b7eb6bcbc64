package io.runflat.testkit.fuzz;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.List;

/**
 * One element of a fuzzer input: selector (uint8), length (uint16) and payload. Any bytes decode, since a length is cut
 * to the end of the input.
 *
 * @param selector chooses the receiver or the framing of the payload, as the target defines
 */
public record FuzzMessage(int selector, byte[] payload) {
    private static final int HEADER_SIZE = Byte.BYTES + Short.BYTES;
    private static final int MAX_MESSAGE_COUNT = 16;

    public static List<FuzzMessage> decodeInput(byte[] input) {
        ByteBuf buffer = Unpooled.wrappedBuffer(input);
        List<FuzzMessage> messages = new ArrayList<>();
        while (buffer.readableBytes() >= HEADER_SIZE && messages.size() < MAX_MESSAGE_COUNT) {
            int selector = buffer.readUnsignedByte();
            int length = Math.min(buffer.readUnsignedShort(), buffer.readableBytes());
            messages.add(new FuzzMessage(selector, ByteBufUtil.getBytes(buffer.readSlice(length))));
        }
        return messages;
    }

    public static byte[] encodeInput(FuzzMessage... messages) {
        ByteBuf buffer = Unpooled.buffer();
        for (FuzzMessage message : messages) {
            buffer.writeByte(message.selector)
                    .writeShort(message.payload.length)
                    .writeBytes(message.payload);
        }
        return ByteBufUtil.getBytes(buffer);
    }

    public <T> T selectFrom(List<T> options) {
        return options.get(selector % options.size());
    }
}
