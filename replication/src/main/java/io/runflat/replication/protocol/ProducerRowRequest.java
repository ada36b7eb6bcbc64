package io.runflat.replication.protocol;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.runflat.common.PartitionId;
import io.runflat.transport.RpcProtocol;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Asks a replica for {@link io.runflat.storage.ProducerLookup#encodeRow}. The response is empty if it cannot tell, or
 * has not committed the offsets below {@code endOffset}. A broker with protocol version 4 has no such service.
 */
public record ProducerRowRequest(PartitionId partitionId, long producerId, long endOffset) {
    public static final RpcProtocol<ProducerRowRequest, Optional<byte[]>> PROTOCOL = new RpcProtocol<>() {
        @Override
        public void writeRequest(ProducerRowRequest request, ByteBuf message) {
            request.writeTo(message);
        }

        @Override
        public Optional<byte[]> readResponse(ByteBuf message, ProducerRowRequest oldestRequest) {
            Fields.requireBytes(message, Byte.BYTES);
            return message.readBoolean() ? Optional.of(ByteBufUtil.getBytes(message)) : Optional.empty();
        }

        @Override
        public Optional<byte[]> createFailure(ProducerRowRequest request, String reason) {
            return Optional.empty();
        }
    };

    public static String getServiceName(int shardIndex) {
        return "producer-row/" + shardIndex;
    }

    public static ProducerRowRequest readFrom(ByteBuf message) {
        return new ProducerRowRequest(
                Fields.readPartitionId(message), Fields.readLong(message), Fields.readLong(message));
    }

    public static ByteBuf writeResponse(ByteBuf message, byte @Nullable [] row) {
        return row == null
                ? message.writeBoolean(false)
                : message.writeBoolean(true).writeBytes(row);
    }

    public void writeTo(ByteBuf message) {
        Fields.writePartitionId(message, partitionId);
        message.writeLong(producerId).writeLong(endOffset);
    }
}
