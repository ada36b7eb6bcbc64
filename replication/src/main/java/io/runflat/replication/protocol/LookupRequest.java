package io.runflat.replication.protocol;

import static io.runflat.common.Checks.checkFormat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.runflat.common.PartitionId;
import io.runflat.common.RecordBatches;
import io.runflat.storage.BatchLookup;
import io.runflat.storage.TimestampQuery;
import io.runflat.transport.RpcProtocol;

/**
 * Asks a replica for the result of {@code query}, once it has committed the offsets below {@code committedOffset}. A
 * broker with protocol version 3 has no such service.
 */
public record LookupRequest(PartitionId partitionId, TimestampQuery query, long committedOffset) {
    public static final RpcProtocol<LookupRequest, BatchLookup> PROTOCOL = new RpcProtocol<>() {
        @Override
        public void writeRequest(LookupRequest request, ByteBuf message) {
            request.writeTo(message);
        }

        @Override
        public BatchLookup readResponse(ByteBuf message, LookupRequest oldestRequest) {
            return oldestRequest.readResponse(message);
        }

        @Override
        public BatchLookup createFailure(LookupRequest request, String reason) {
            return new BatchLookup.Failed();
        }
    };

    private static final byte FAILED = 0;
    private static final byte NOT_FOUND = 1;
    private static final byte FOUND = 2;

    public static String getServiceName(int shardIndex) {
        return "lookup/" + shardIndex;
    }

    public static LookupRequest readFrom(ByteBuf message) {
        PartitionId partitionId = Fields.readPartitionId(message);
        long committedOffset = Fields.readLong(message);
        long fromOffset = Fields.readLong(message);
        TimestampQuery query = message.isReadable()
                ? new TimestampQuery.AtLeast(Fields.readLong(message), fromOffset)
                : new TimestampQuery.Maximum(fromOffset);
        return new LookupRequest(partitionId, query, committedOffset);
    }

    public static int getResponseBytes(BatchLookup result) {
        return Byte.BYTES + (result instanceof BatchLookup.Found(byte[] batch) ? batch.length : Long.BYTES);
    }

    public static ByteBuf writeResponse(ByteBuf message, BatchLookup result) {
        return switch (result) {
            // Since version 5, a failure has the offset. Earlier releases ignore it.
            case BatchLookup.Failed(long searchedOffset) ->
                message.writeByte(FAILED).writeLong(searchedOffset);
            case BatchLookup.NotFound _ -> message.writeByte(NOT_FOUND);
            case BatchLookup.Found(byte[] batch) -> message.writeByte(FOUND).writeBytes(batch);
        };
    }

    public void writeTo(ByteBuf message) {
        Fields.writePartitionId(message, partitionId);
        message.writeLong(committedOffset).writeLong(query.fromOffset());
        if (query instanceof TimestampQuery.AtLeast atLeast) {
            message.writeLong(atLeast.timestampMs());
        }
    }

    private BatchLookup readResponse(ByteBuf message) {
        Fields.requireBytes(message, Byte.BYTES);
        byte status = message.readByte();
        if (status == FAILED) {
            return new BatchLookup.Failed(message.isReadable(Long.BYTES) ? message.readLong() : 0);
        }
        if (status == NOT_FOUND) {
            return new BatchLookup.NotFound();
        }
        checkFormat(
                status == FOUND
                        && RecordBatches.isValid(message, message.readerIndex(), message.writerIndex())
                        && RecordBatches.getSize(message, message.readerIndex()) == message.readableBytes()
                        && RecordBatches.getEndOffset(message, message.readerIndex()) > query.fromOffset(),
                "Lookup response is not one valid batch that matches the query: status=%s, query=%s",
                status,
                query);
        return new BatchLookup.Found(ByteBufUtil.getBytes(message));
    }
}
