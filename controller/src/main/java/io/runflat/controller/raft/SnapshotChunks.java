package io.runflat.controller.raft;

import io.runflat.controller.raft.SnapshotStore.SnapshotFile;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.apache.ratis.proto.RaftProtos.FileChunkProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto.SnapshotChunkProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;
import org.apache.ratis.util.MD5FileUtil;

/**
 * Splits a snapshot into installation requests. Ratis's own iterator takes the server lock for each chunk, while a
 * leader that steps down holds that lock and waits 5 s for its appenders.
 */
final class SnapshotChunks {
    private static final int CHUNK_SIZE = 1 << 20;

    private SnapshotChunks() {}

    static List<InstallSnapshotRequestProto> createRequests(RaftRpcRequestProto header, long term, SnapshotFile file) {
        byte[] content = file.content();
        ByteString digest = ByteString.copyFrom(MD5FileUtil.newMD5().digest(content));
        String transferId = UUID.randomUUID().toString();
        List<InstallSnapshotRequestProto> requests = new ArrayList<>();
        for (int offset = 0; offset < content.length; offset += CHUNK_SIZE) {
            int length = Math.min(CHUNK_SIZE, content.length - offset);
            boolean last = offset + length == content.length;
            FileChunkProto.Builder fileChunk = FileChunkProto.newBuilder()
                    .setFilename(file.relativePath().toString())
                    .setFileDigest(digest)
                    .setChunkIndex(requests.size())
                    .setOffset(offset)
                    .setData(UnsafeByteOperations.unsafeWrap(content, offset, length))
                    .setDone(last);
            SnapshotChunkProto.Builder chunk = SnapshotChunkProto.newBuilder()
                    .setRequestId(transferId)
                    .setRequestIndex(requests.size())
                    .setTermIndex(file.covered().toProto())
                    .addFileChunks(fileChunk)
                    .setTotalSize(content.length)
                    .setDone(last);
            InstallSnapshotRequestProto.Builder request = InstallSnapshotRequestProto.newBuilder()
                    .setServerRequest(header)
                    .setLeaderTerm(term)
                    .setSnapshotChunk(chunk);
            if (last && file.configurationEntry() != null) {
                request.setLastRaftConfigurationLogEntryProto(file.configurationEntry());
            }
            requests.add(request.build());
        }
        return requests;
    }
}
