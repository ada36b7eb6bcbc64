package io.runflat.replication.protocol;

import io.netty.buffer.ByteBuf;
import io.runflat.common.PartitionId;
import io.runflat.transport.RpcProtocol;

/**
 * Asks a replica of a compacted partition for the offset below which it needs no tombstone. The response is that
 * offset.
 *
 * @param expiredOffset the sender's offset. The replica compacts up to it, whatever its dirty ratio
 */
public record ExpiryRequest(PartitionId partitionId, long expiredOffset) {

    /** A failure yields offset 0. */
    public static final RpcProtocol<ExpiryRequest, Long> PROTOCOL = new RpcProtocol<>() {
        @Override
        public void writeRequest(ExpiryRequest request, ByteBuf message) {
            request.writeTo(message);
        }

        @Override
        public Long readResponse(ByteBuf message, ExpiryRequest oldestRequest) {
            return Fields.readLong(message);
        }

        @Override
        public Long createFailure(ExpiryRequest request, String reason) {
            return 0L;
        }
    };

    public static String getServiceName(int shardIndex) {
        return "compaction/" + shardIndex;
    }

    public static ExpiryRequest readFrom(ByteBuf message) {
        return new ExpiryRequest(Fields.readPartitionId(message), Fields.readLong(message));
    }

    public void writeTo(ByteBuf message) {
        Fields.writePartitionId(message, partitionId);
        message.writeLong(expiredOffset);
    }
}
