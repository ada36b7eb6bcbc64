package io.runflat.groups.listing;

import io.netty.buffer.ByteBuf;
import io.runflat.common.PartitionId;
import io.runflat.common.codec.MessageCodec;
import io.runflat.coordinator.CoordinatorError;
import io.runflat.groups.model.GroupListing;
import io.runflat.transport.RpcProtocol;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Asks a broker to confirm that it coordinates an offsets partition. Since cluster version 3.
 *
 * @param requiresGroups if false, the response has groups only if it has {@code omittedClients}
 * @param maxOmissionAgeNanos the age of the oldest request that counts for {@code omittedClients}
 * @param relayTargetId the broker to which the receiver relays the query, or null if the receiver answers it
 */
record ListingQuery(
        long queryId,
        PartitionId partitionId,
        boolean requiresGroups,
        long maxOmissionAgeNanos,
        @Nullable Integer relayTargetId) {
    static final String SERVICE_NAME = "group-listings";
    static final MessageCodec<ListingQuery> CODEC = MessageCodec.create(ListingQuery.class);

    static final RpcProtocol<ListingQuery, Response> PROTOCOL = new RpcProtocol<>() {
        @Override
        public void writeRequest(ListingQuery request, ByteBuf message) {
            CODEC.encode(request, message);
        }

        @Override
        public Response readResponse(ByteBuf message, ListingQuery oldestRequest) {
            return Response.CODEC.decode(message);
        }

        @Override
        public Response createFailure(ListingQuery request, String reason) {
            return Response.createFailure(request.queryId(), CoordinatorError.COORDINATOR_NOT_AVAILABLE);
        }

        @Override
        public long getRequestId(ListingQuery request) {
            return request.queryId();
        }

        @Override
        public long getResponseId(Response response) {
            return response.queryId();
        }
    };

    /**
     * @param omittedClients the client ID hashes of open connections whose latest listing lacks the partition
     * @param servedAgesNanos by client ID hash, the age of the latest listing that has it; empty unless
     *     {@code requiresGroups}
     */
    record Response(
            long queryId, GroupListing listing, List<Integer> omittedClients, Map<Integer, Long> servedAgesNanos) {
        static final MessageCodec<Response> CODEC = MessageCodec.create(Response.class);

        static Response createFailure(long queryId, CoordinatorError error) {
            return new Response(queryId, GroupListing.createFailure(error), List.of(), Map.of());
        }
    }
}
