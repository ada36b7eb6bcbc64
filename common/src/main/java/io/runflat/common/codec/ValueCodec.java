package io.runflat.common.codec;

/** The format of one Java type. Every value takes at least one byte. */
interface ValueCodec {
    void write(Object value, Encoder output);

    Object read(Decoder decoder);
}
