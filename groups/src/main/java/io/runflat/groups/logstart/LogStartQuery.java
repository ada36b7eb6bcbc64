package io.runflat.groups.logstart;

import io.runflat.common.PartitionId;
import io.runflat.common.codec.MessageCodec;
import java.util.List;
import java.util.Map;

/** The request of the service {@link #SERVICE_NAME}. A broker without that service rejects the connection. */
record LogStartQuery(List<PartitionId> partitionIds) {
    static final String SERVICE_NAME = "log-starts";
    static final MessageCodec<LogStartQuery> CODEC = MessageCodec.create(LogStartQuery.class);

    /** {@code startOffsets} has only the partitions that the broker leads. */
    record Response(Map<PartitionId, Long> startOffsets) {
        static final MessageCodec<Response> CODEC = MessageCodec.create(Response.class);
    }
}
