package io.runflat.kafka.codec;

import io.netty.buffer.ByteBuf;
import java.util.Objects;
import org.apache.kafka.common.message.RequestHeaderData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.jspecify.annotations.Nullable;

/** The fields of a Produce request that precede its records and decide how it waits for a quota. */
public record ProducePrefix(String clientId, short acks, int timeoutMs) {
    private static final int MAX_PREFIX_BYTES = 4096;
    private static final short FIRST_TRANSACTIONAL_VERSION = 3;

    /** Returns null if {@code partialFrame} does not start with all of these fields. */
    public static @Nullable ProducePrefix parsePrefix(ByteBuf partialFrame) {
        ByteBufferAccessor input = new ByteBufferAccessor(partialFrame.nioBuffer(
                partialFrame.readerIndex(), Math.min(partialFrame.readableBytes(), MAX_PREFIX_BYTES)));
        try {
            if (RequestDecoder.getApiKey(partialFrame) != ApiKeys.PRODUCE.id) {
                return null;
            }
            short version = partialFrame.getShort(partialFrame.readerIndex() + Short.BYTES);
            short headerVersion = ApiKeys.PRODUCE.requestHeaderVersion(version);
            String clientId = new RequestHeaderData(input, headerVersion).clientId();
            if (version >= FIRST_TRANSACTIONAL_VERSION) {
                int transactionalIdBytes = headerVersion > 1 ? input.readUnsignedVarint() - 1 : input.readShort();
                input.readArray(Math.max(transactionalIdBytes, 0));
            }
            return new ProducePrefix(Objects.requireNonNullElse(clientId, ""), input.readShort(), input.readInt());
        } catch (RuntimeException _) {
            // RequestDecoder reports an invalid request when its frame is complete.
            return null;
        }
    }
}
