package io.runflat.replication.transaction;

import io.netty.buffer.ByteBuf;
import io.runflat.common.PartitionId;
import io.runflat.common.codec.MessageCodec;
import io.runflat.transport.RpcProtocol;

/** The messages of a shard's transaction service, which responds out of order. It exists from cluster version 4. */
final class TransactionMessages {
    record Call(long callId, PartitionId target, TransactionRequest request) {}

    record Reply(long callId, TransactionResponse response) {}

    static final MessageCodec<Call> CALL_CODEC = MessageCodec.create(Call.class);
    static final MessageCodec<Reply> REPLY_CODEC = MessageCodec.create(Reply.class);

    static final RpcProtocol<Call, Reply> PROTOCOL = new RpcProtocol<>() {
        @Override
        public void writeRequest(Call call, ByteBuf message) {
            CALL_CODEC.encode(call, message);
        }

        @Override
        public Reply readResponse(ByteBuf message, Call oldestCall) {
            return REPLY_CODEC.decode(message);
        }

        @Override
        public Reply createFailure(Call call, String reason) {
            return new Reply(call.callId(), TransactionResponse.RETRY);
        }

        @Override
        public long getRequestId(Call call) {
            return call.callId();
        }

        @Override
        public long getResponseId(Reply reply) {
            return reply.callId();
        }
    };

    private TransactionMessages() {}

    static String getServiceName(int shardIndex) {
        return "transaction/" + shardIndex;
    }
}
