package io.runflat.groups.logstart;

import io.netty.buffer.ByteBuf;
import io.runflat.common.PartitionId;
import io.runflat.common.codec.MessageCodec;
import io.runflat.transport.RpcProtocol;
import java.util.List;
import java.util.Map;

/** The request of the service {@link #SERVICE_NAME}. A broker without that service rejects the connection. */
record LogStartQuery(List<PartitionId> partitionIds) {
    static final String SERVICE_NAME = "log-starts";
    static final MessageCodec<LogStartQuery> CODEC = MessageCodec.create(LogStartQuery.class);

    /** A failure yields no offsets. */
    static final RpcProtocol<LogStartQuery, Response> PROTOCOL = new RpcProtocol<>() {
        @Override
        public void writeRequest(LogStartQuery request, ByteBuf message) {
            CODEC.encode(request, message);
        }

        @Override
        public Response readResponse(ByteBuf message, LogStartQuery oldestRequest) {
            return Response.CODEC.decode(message);
        }

        @Override
        public Response createFailure(LogStartQuery request, String reason) {
            return new Response(Map.of());
        }
    };

    /** {@code startOffsets} has only the partitions that the broker leads. */
    record Response(Map<PartitionId, Long> startOffsets) {
        static final MessageCodec<Response> CODEC = MessageCodec.create(Response.class);
    }
}
