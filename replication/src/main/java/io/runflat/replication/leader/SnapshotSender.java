package io.runflat.replication.leader;

import io.netty.buffer.ByteBuf;
import io.runflat.common.LogPosition;
import io.runflat.replication.protocol.LeaderMessages;
import io.runflat.storage.LogSnapshot;
import io.runflat.storage.ReadStatus;
import io.runflat.storage.SnapshotPiece;

/** Writes one snapshot to a stream, a piece per turn, so that no message and no turn grows with the snapshot. */
final class SnapshotSender {

    private final LogSnapshot snapshot;
    private int sentPieceCount;

    SnapshotSender(LogSnapshot snapshot) {
        this.snapshot = snapshot;
    }

    LogPosition getStart() {
        return snapshot.start();
    }

    boolean isComplete() {
        return sentPieceCount == snapshot.getPieceCount();
    }

    /** See {@link LogSnapshot#loadPiece}. */
    ReadStatus loadNextPiece(int protocolVersion, Runnable onLoaded) {
        return snapshot.loadPiece(sentPieceCount, LeaderMessages.getSnapshotFormat(protocolVersion), onLoaded);
    }

    void writeNextPiece(ByteBuf message, long streamId, int protocolVersion) {
        SnapshotPiece piece = snapshot.encodePiece(sentPieceCount++, LeaderMessages.getSnapshotFormat(protocolVersion));
        LeaderMessages.writeSnapshotPiece(message, streamId, piece);
    }
}
