package io.runflat.common.codec;

import io.netty.buffer.ByteBuf;

/** The format of one Java type. Every value takes at least one byte. */
interface ValueCodec {
    void write(Object value, ByteBuf output);

    Object read(Decoder decoder);

    /** The counterpart of {@link Decoder#readNumber}. */
    static void writeNumber(long value, ByteBuf output) {
        long bits = (value << 1) ^ (value >> 63);
        while ((bits & ~0x7FL) != 0) {
            output.writeByte((int) (bits & 0x7F) | 0x80);
            bits >>>= 7;
        }
        output.writeByte((int) bits);
    }
}
