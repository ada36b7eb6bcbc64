package io.runflat.kafka.metadata;

import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;
import org.apache.kafka.common.protocol.MessageSizeAccumulator;
import org.apache.kafka.common.protocol.ObjectSerializationCache;
import org.apache.kafka.common.protocol.Writable;

/** A topic of a Metadata response that is already encoded in the response's version. Its other fields are ignored. */
final class EncodedTopic extends MetadataResponseTopic {
    private final byte[] bytes;

    EncodedTopic(byte[] bytes) {
        this.bytes = bytes;
    }

    /** See {@link io.runflat.kafka.protocol.ResponseElements}. */
    @Override
    public int hashCode() {
        return System.identityHashCode(this);
    }

    @Override
    public void addSize(MessageSizeAccumulator size, ObjectSerializationCache cache, short version) {
        size.addBytes(bytes.length);
    }

    @Override
    public void write(Writable output, ObjectSerializationCache cache, short version) {
        output.writeByteArray(bytes);
    }
}
