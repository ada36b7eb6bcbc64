package io.runflat.common.codec;

/**
 * Writes and reads the components of a record without reflection, in the format that {@link MessageCodec} derives from
 * its declaration. A test must compare it with {@link MessageCodec#createReflective}. Stateless.
 */
public interface ComponentCodec<T> {
    void writeComponents(T record, Encoder output);

    T readComponents(Decoder input);
}
