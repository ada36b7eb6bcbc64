package io.runflat.replication.leader;

import io.netty.buffer.ByteBuf;
import io.runflat.common.BatchSink;
import io.runflat.common.CodeProbes;
import io.runflat.common.LogPosition;
import io.runflat.replication.protocol.LeaderMessages;
import io.runflat.replication.protocol.SessionKind;
import io.runflat.replication.protocol.Subscription;
import io.runflat.storage.LogSnapshot;
import io.runflat.storage.PartitionLog;
import io.runflat.storage.ReadStatus;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Sends one partition's log to one follower, from the position of its subscription. */
final class OutboundStream implements BatchSink {
    /** One turn of a stream in its session's rotation. */
    static final int MAX_CHUNK_BYTES = 256 * 1024;

    private static final int MAX_LIVE_BACKLOG_CHUNKS = 8;

    private final FollowerStreams owner;
    private final FollowerSession session;
    private final ReplicaProgress follower;
    private final PartitionLog log;
    private final long id;

    /** The follower's log end once it has processed all that was sent. */
    private int sentEpoch;

    private long sentOffset;
    private long sentHighWatermark = -1;
    private long sentStartOffset;
    private int backlogChunkCount;
    private boolean positionChecked;
    private boolean queued;
    private boolean closed;
    private @Nullable SessionKind nextSession;
    private @Nullable ByteBuf currentMessage;

    OutboundStream(
            FollowerStreams owner,
            FollowerSession session,
            ReplicaProgress follower,
            PartitionLog log,
            Subscription subscription) {
        this.owner = owner;
        this.session = session;
        this.follower = follower;
        this.log = log;
        this.id = subscription.streamId();
        this.sentEpoch = subscription.end().epoch();
        this.sentOffset = subscription.end().offset();
    }

    FollowerSession getSession() {
        return session;
    }

    void scheduleSend(int addedBytes) {
        session.addExpectedBytes(addedBytes);
        if (!queued) {
            queued = true;
            session.enqueueStream(this);
        }
    }

    /** Also true after a failed read, which makes the leader's tick retry it. */
    boolean hasUnsentState() {
        return sentHighWatermark < log.getCommittedOffset() || sentOffset < log.getEndOffset();
    }

    /** Returns 0 while the opening or closing entry is due, so that no backlog delays it. */
    long countUnsentRecords() {
        return closed || !positionChecked ? 0 : log.getEndOffset() - Math.max(sentOffset, log.getStartOffset());
    }

    void onReport(int partitionEpoch, long receivedOffset, long durableOffset) {
        owner.onReport(follower, partitionEpoch, receivedOffset, durableOffset);
    }

    void onLogStartDurable(long startOffset) {
        owner.onLogStartDurable(follower, startOffset);
    }

    /** The follower ended the stream, so it is not told. */
    void onLost(boolean connectionClosed) {
        closed = true;
        owner.onStreamLost(follower, connectionClosed);
    }

    /** Ends the stream and tells the follower where to subscribe again. The log is not used afterwards. */
    void close(SessionKind sessionKind) {
        detachFromSession();
        nextSession = sessionKind;
        scheduleSend(0);
    }

    private void detachFromSession() {
        closed = true;
        follower.stream = null;
        session.removeStream(id);
    }

    /** Writes this stream's next entries, and queues the stream again if more can be sent at once. */
    void writeEntries(ByteBuf message) {
        queued = false;
        if (closed) {
            if (nextSession != null) {
                LeaderMessages.writeStreamClosed(message, id, nextSession);
            }
            return;
        }
        if (!positionChecked && !checkPosition(message)) {
            return;
        }
        if (sentOffset < log.getStartOffset()) {
            writeSnapshotIfAhead(message);
        }
        ReadStatus status = writeLog(message);
        if (sentStartOffset < log.getStartOffset() && log.getStartOffset() <= sentOffset) {
            sentStartOffset = log.getStartOffset();
            LeaderMessages.writeLogStart(message, id, sentStartOffset);
        }
        continueStream(status);
    }

    /** Returns false, after ending the stream, if the follower's log is not a prefix of this one. */
    private boolean checkPosition(ByteBuf message) {
        positionChecked = true;
        if (sentEpoch == LogPosition.NO_EPOCH && log.getStartOffset() == 0) {
            return true;
        }
        LogPosition epochEnd = log.getEpochHistory().findEpochEnd(sentEpoch);
        if (epochEnd == null) {
            // Every retained record is from a later epoch, so the follower has none of them.
            writeSnapshot(message, log.createSnapshot());
        } else if (epochEnd.epoch() != sentEpoch || epochEnd.offset() < sentOffset) {
            LeaderMessages.writeDiverged(message, id, epochEnd);
            detachFromSession();
        }
        return !closed;
    }

    /** The start offset may be inside the batch that the follower needs next, and then no snapshot is needed. */
    private void writeSnapshotIfAhead(ByteBuf message) {
        LogSnapshot snapshot = log.createSnapshot();
        if (snapshot.start().offset() > sentOffset) {
            writeSnapshot(message, snapshot);
        }
    }

    private void writeSnapshot(ByteBuf message, LogSnapshot snapshot) {
        CodeProbes.recordHit("replication.snapshot_sent");
        LeaderMessages.writeSnapshot(message, id, snapshot);
        sentEpoch = snapshot.start().epoch();
        sentOffset = snapshot.start().offset();
    }

    /** Writes one data entry for each epoch that it reaches, until a chunk is full or a read must wait. */
    private ReadStatus writeLog(ByteBuf message) {
        int chunkEndIndex = message.writerIndex() + MAX_CHUNK_BYTES;
        while (true) {
            LogPosition nextMarker = sentEpoch == log.getEndEpoch()
                    ? null
                    : log.getEpochHistory().findNextMarker(sentEpoch);
            long epochEndOffset = nextMarker == null ? log.getEndOffset() : nextMarker.offset();
            ReadStatus status = sentEpoch == LogPosition.NO_EPOCH
                    ? ReadStatus.OK
                    : writeData(message, epochEndOffset, chunkEndIndex);
            if (nextMarker == null || sentOffset < epochEndOffset) {
                return status;
            }
            sentEpoch = nextMarker.epoch();
        }
    }

    private ReadStatus writeData(ByteBuf message, long endOffset, int chunkEndIndex) {
        sentHighWatermark = log.getCommittedOffset();
        int batchesIndex = LeaderMessages.startData(message, id, sentEpoch, sentHighWatermark);
        ReadStatus status = ReadStatus.OK;
        if (sentOffset < endOffset && batchesIndex < chunkEndIndex) {
            currentMessage = message;
            status = log.read(sentOffset, endOffset, chunkEndIndex - batchesIndex, true, this);
            currentMessage = null;
            if (status == ReadStatus.LOST) {
                // The follower refuses reads of these offsets too, but can replicate all that follows.
                CodeProbes.recordHit("replication.placeholder_sent");
                sentOffset = log.getDamage().writePlaceholder(sentOffset, endOffset, message);
                status = ReadStatus.OK;
            }
        }
        LeaderMessages.finishData(message, batchesIndex);
        return status;
    }

    @Override
    public void acceptBatches(ByteBuf source, int index, int length, long endOffset) {
        Objects.requireNonNull(currentMessage).writeBytes(source, index, length);
        sentOffset = endOffset;
    }

    private void continueStream(ReadStatus status) {
        boolean atLogEnd = sentOffset == log.getEndOffset();
        if (session.getKind() != SessionKind.LIVE && atLogEnd) {
            close(SessionKind.LIVE);
        } else if (session.getKind() == SessionKind.LIVE && !follower.isRequired() && hasBacklog(status)) {
            CodeProbes.recordHit("replication.moved_to_catch_up");
            close(SessionKind.CATCH_UP);
        } else if (status == ReadStatus.FAILED) {
            owner.onReadFailed();
        } else if (status == ReadStatus.OK && !atLogEnd) {
            scheduleSend(MAX_CHUNK_BYTES);
        }
    }

    /** A few chunks of backlog stay on the live session, since they build up during the move from catch-up. */
    private boolean hasBacklog(ReadStatus status) {
        backlogChunkCount = sentOffset < log.getCommittedOffset() ? backlogChunkCount + 1 : 0;
        return status != ReadStatus.OK || backlogChunkCount > MAX_LIVE_BACKLOG_CHUNKS;
    }
}
