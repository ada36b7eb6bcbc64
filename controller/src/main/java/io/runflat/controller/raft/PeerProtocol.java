package io.runflat.controller.raft;

import io.netty.buffer.ByteBuf;
import io.runflat.common.WireTag;
import io.runflat.common.codec.MessageCodec;
import io.runflat.control.log.LogSummary;
import io.runflat.transport.RpcProtocol;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The messages between members. A payload is a Ratis protobuf message or an encoded {@link MemberStatus}. */
final class PeerProtocol {
    static final String SERVICE_NAME = "raft";
    static final long NO_CALL_ID = -1;
    static final MessageCodec<Request> REQUEST_CODEC = MessageCodec.create(Request.class);
    static final MessageCodec<Response> RESPONSE_CODEC = MessageCodec.create(Response.class);
    static final MessageCodec<MemberStatus> STATUS_CODEC = MessageCodec.create(MemberStatus.class);

    /** A request without a response yields {@link #NO_CALL_ID}. */
    static final RpcProtocol<Request, Response> PROTOCOL = new RpcProtocol<>() {
        @Override
        public void writeRequest(Request request, ByteBuf message) {
            REQUEST_CODEC.encode(request, message);
        }

        @Override
        public Response readResponse(ByteBuf message, Request oldestRequest) {
            return RESPONSE_CODEC.decode(message);
        }

        @Override
        public Response createFailure(Request request, String reason) {
            return new Response(NO_CALL_ID, reason, new byte[0], /* nextVoterIds= */ null);
        }

        @Override
        public long getRequestId(Request request) {
            return request.callId();
        }

        @Override
        public long getResponseId(Response response) {
            return response.callId();
        }
    };

    /** Each lane has its own connection and handler thread, so a slow request delays only its own lane. */
    enum Lane {
        STATUS,
        ELECTION,
        REPLICATION
    }

    enum Method {
        @WireTag(0)
        GET_STATUS(Lane.STATUS),
        @WireTag(1)
        REQUEST_VOTE(Lane.ELECTION),
        @WireTag(2)
        START_ELECTION(Lane.ELECTION),
        @WireTag(3)
        APPEND_ENTRIES(Lane.REPLICATION),
        @WireTag(4)
        INSTALL_SNAPSHOT(Lane.REPLICATION);

        private final Lane lane;

        Method(Lane lane) {
            this.lane = lane;
        }

        Lane getLane() {
            return lane;
        }
    }

    /** @param summary of the sender's log, from protocol version 3 */
    record Request(
            long callId,
            QuorumIdentity identity,
            int targetNodeId,
            Method method,
            byte[] payload,
            @Nullable LogSummary summary) {}

    /** @param nextVoterIds see {@link QuorumConfig#nextVoterIds}; from protocol version 4 */
    record Response(
            long callId,
            @Nullable String error,
            byte[] payload,
            @Nullable List<Integer> nextVoterIds) {}

    private PeerProtocol() {}
}
