package io.runflat.replication.leader;

import io.netty.buffer.ByteBuf;
import io.runflat.common.LogPosition;
import io.runflat.replication.protocol.LeaderMessages;
import io.runflat.storage.LogSnapshot;
import io.runflat.storage.SnapshotPiece;
import io.runflat.transport.Connection;

/** Writes one snapshot to a stream, a piece per turn, so that no message and no turn grows with the snapshot. */
final class SnapshotSender {
    /** Leaves space for the other entries of the message. */
    private static final int MAX_VERSION_1_BYTES = Connection.MAX_MESSAGE_SIZE - (1 << 20);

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

    /** Returns false, and writes nothing, if the snapshot exceeds the single message that protocol version 1 allows. */
    boolean writeNextPiece(ByteBuf message, long streamId, int protocolVersion) {
        SnapshotPiece piece = protocolVersion == 1
                ? snapshot.encodeVersion1(MAX_VERSION_1_BYTES)
                : snapshot.encodePiece(sentPieceCount);
        if (piece == null) {
            return false;
        }
        LeaderMessages.writeSnapshotPiece(message, streamId, piece);
        sentPieceCount = piece.isLast() ? snapshot.getPieceCount() : sentPieceCount + 1;
        return true;
    }
}
