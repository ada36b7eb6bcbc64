package io.runflat.common.codec;

import io.netty.buffer.ByteBuf;
import io.runflat.common.MalformedDataException;
import io.runflat.common.WireTag;
import java.util.Arrays;
import java.util.function.Predicate;

/**
 * Encodes a record, or a sealed interface of records, in a format that is derived from its declaration. Thread-safe.
 *
 * <pre>
 * boolean              one byte, 0 or 1
 * byte to long         zigzag varint
 * String, byte[]       length, then the UTF-8 or raw bytes
 * enum                 the constant's {@link WireTag}
 * List                 size, then the elements
 * Map, SortedMap       size, then the entries in ascending order of their Comparable keys
 * record               length, then the components in order
 * sealed interface     the record's {@link WireTag}, then the record
 * nullable component   a boolean for presence, then the value
 * </pre>
 *
 * <p>A later version may add tags, and append {@code @Nullable} components to a record: an older reader skips those
 * components, and a newer reader gets null for them. Recursive types are rejected, so decoding needs bounded stack, and
 * its memory is proportional to the input. Decoded collections are unmodifiable. {@code spec/schema.txt} lists every
 * such format, and a test compares it with the declarations.
 */
public final class MessageCodec<T> {
    private static final ClassValue<ValueCodec> CODECS = new ClassValue<>() {
        @Override
        protected ValueCodec computeValue(Class<?> type) {
            return new CodecFactory(/* usesCustomCodecs= */ true).createCodec(type);
        }
    };

    private final Class<T> type;
    private final ValueCodec codec;

    private MessageCodec(Class<T> type, ValueCodec codec) {
        this.type = type;
        this.codec = codec;
    }

    /** @throws IllegalArgumentException if {@code type} contains a type that has no format */
    public static <T> MessageCodec<T> create(Class<T> type) {
        return new MessageCodec<>(type, CODECS.get(type));
    }

    /** Ignores {@link EncodedBy}, and so specifies what a {@link ComponentCodec} must do. */
    public static <T> MessageCodec<T> createReflective(Class<T> type) {
        return new MessageCodec<>(type, new CodecFactory(/* usesCustomCodecs= */ false).createCodec(type));
    }

    /** Writes a component for a {@link ComponentCodec}. */
    public void writeValue(T value, Encoder output) {
        codec.write(value, output);
    }

    /** Reads a component for a {@link ComponentCodec}. */
    public T readValue(Decoder input) {
        return type.cast(codec.read(input));
    }

    /** Appends {@code message} to {@code output}. */
    public void encode(T message, ByteBuf output) {
        Encoder encoder = new Encoder();
        codec.write(message, encoder);
        output.writeBytes(encoder.getBytes(), 0, encoder.getLength());
    }

    public byte[] encode(T message) {
        Encoder encoder = new Encoder();
        codec.write(message, encoder);
        return Arrays.copyOf(encoder.getBytes(), encoder.getLength());
    }

    /**
     * Consumes all readable bytes of {@code input}. The result does not refer to the buffer.
     *
     * @throws MalformedDataException unless the bytes are exactly one message
     */
    public T decode(ByteBuf input) {
        byte[] bytes = new byte[input.readableBytes()];
        input.readBytes(bytes);
        return decode(bytes);
    }

    public T decode(byte[] bytes) {
        return decodePartially(bytes, _ -> false);
    }

    /**
     * Omits the records of sealed interfaces whose class satisfies {@code isSkipped}, without reading their components.
     * Such records must occur only as elements of lists.
     */
    public T decodePartially(byte[] bytes, Predicate<Class<?>> isSkipped) {
        Decoder decoder = new Decoder(bytes, isSkipped);
        Object message = codec.read(decoder);
        if (decoder.getRemainingBytes() > 0) {
            throw new MalformedDataException(decoder.getRemainingBytes() + " bytes follow " + type.getSimpleName());
        }
        return type.cast(message);
    }
}
