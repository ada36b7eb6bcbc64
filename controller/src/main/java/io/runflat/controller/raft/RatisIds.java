package io.runflat.controller.raft;

import java.nio.charset.StandardCharsets;
import java.util.UUID;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.util.ProtoUtils;

/** Maps node IDs and terms to Ratis's identifiers. */
final class RatisIds {
    /** Constant, because each request carries the {@link QuorumIdentity}. It names a directory on disk. */
    static final RaftGroupId GROUP_ID =
            RaftGroupId.valueOf(UUID.nameUUIDFromBytes("runflat-metadata".getBytes(StandardCharsets.US_ASCII)));

    private RatisIds() {}

    static RaftPeerId toPeerId(int nodeId) {
        return RaftPeerId.valueOf(Integer.toString(nodeId));
    }

    static int toNodeId(RaftPeerId peerId) {
        return toNodeId(peerId.toByteString());
    }

    static int toNodeId(ByteString peerId) {
        return Integer.parseInt(peerId.toStringUtf8());
    }

    static RaftRpcRequestProto createRequestHeader(RaftPeerId sender, RaftPeerId target) {
        return RaftRpcRequestProto.newBuilder()
                .setRequestorId(sender.toByteString())
                .setReplyId(target.toByteString())
                .setRaftGroupId(ProtoUtils.toRaftGroupIdProtoBuilder(GROUP_ID))
                .build();
    }

    /** Each term is its own client, so a request identifies the term for which it was proposed. */
    static ClientId toClientId(long term) {
        return ClientId.valueOf(new UUID(term, 1));
    }
}
