package io.runflat.replication.leader;

import static io.runflat.replication.leader.ReplicationSender.MAX_CHUNK_BYTES;

import io.netty.buffer.ByteBuf;
import io.runflat.common.BatchSink;
import io.runflat.common.CodeProbes;
import io.runflat.common.LogPosition;
import io.runflat.common.MalformedDataException;
import io.runflat.replication.protocol.ConnectionKind;
import io.runflat.replication.protocol.LeaderMessages;
import io.runflat.replication.protocol.Subscription;
import io.runflat.replication.state.ReplicaState;
import io.runflat.storage.LogRanges;
import io.runflat.storage.LogSnapshot;
import io.runflat.storage.LostRange;
import io.runflat.storage.PartitionLog;
import io.runflat.storage.ReadStatus;
import io.runflat.storage.RemoteHead;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** Sends one partition's log to one follower, from the position of its subscription. */
final class OutboundStream implements ReplicationSender.Stream {
    private static final int MAX_LIVE_BACKLOG_CHUNKS = 8;

    /** The leader's reactions to its streams. A stream updates the follower's progress before it calls them. */
    interface Listener {
        void onFollowerReport(ReplicaProgress follower);

        void onLogStartDurable(ReplicaProgress follower, long startOffset);

        void onSpaceChanged();

        void onStreamLost();

        void onConfirmationRequest();

        /** A failed read or a changed report needs the leader's next tick. */
        void requestTick();
    }

    private final Listener listener;
    private final ReplicaState replica;
    private final ReplicationSender sender;
    private final ReplicaProgress follower;
    private final PartitionLog log;
    private final long id;

    @SuppressWarnings("UnnecessaryLambda") // The set of response listeners needs one identity per stream.
    private final Runnable sendTask = () -> scheduleSend(MAX_CHUNK_BYTES);

    /** The follower's log end once it has processed all that was sent. */
    private int sentEpoch;

    private long sentOffset;
    private long sentHighWatermark = -1;
    private long sentStartOffset;
    private long sentHeadOffset;
    private int backlogChunkCount;
    private boolean positionChecked;
    /** Whether {@link #snapshotSender} has the snapshot of a skip. */
    private boolean skipping;

    /** When the follower's open request for a confirmed high watermark arrived. */
    private @Nullable Long confirmationRequestNanos;

    /** Whether the current turn has reached a batch that needs fragments. */
    private boolean atLargeBatch;

    private boolean confirmationDue;
    private boolean queued;
    private boolean closed;
    private @Nullable ConnectionKind nextKind;
    private @Nullable SnapshotSender snapshotSender;

    OutboundStream(
            Listener listener,
            ReplicationSender sender,
            ReplicaProgress follower,
            ReplicaState replica,
            Subscription subscription) {
        this.listener = listener;
        this.replica = replica;
        this.sender = sender;
        this.follower = follower;
        this.log = replica.getLog();
        this.id = subscription.streamId();
        this.sentEpoch = subscription.end().epoch();
        this.sentOffset = subscription.end().offset();
    }

    ReplicationSender getSender() {
        return sender;
    }

    int getFollowerId() {
        return follower.brokerId;
    }

    boolean servesReads() {
        return follower.servesReads;
    }

    boolean isClosed() {
        return closed;
    }

    void scheduleSend(int addedBytes) {
        sender.addExpectedBytes(addedBytes);
        if (!queued) {
            queued = true;
            sender.enqueueStream(this);
        }
    }

    /** Also true after a failed read, which makes the leader's tick retry it. */
    boolean hasUnsentState() {
        return sentHighWatermark < log.getCommittedOffset() || sentOffset < log.getEndOffset();
    }

    /** Returns 0 while the opening entry, a skip or the closing entry is due, so that no backlog delays it. */
    @Override
    public long countUnsentRecords() {
        boolean isEntryDue =
                closed || !positionChecked || skipping || TailJoinPolicy.isSkipOverdue(replica, follower, sentOffset);
        return isEntryDue ? 0 : log.getEndOffset() - Math.max(sentOffset, log.getStartOffset());
    }

    @Override
    public void onReport(int partitionEpoch, long receivedOffset, long durableOffset, boolean complete) {
        if (receivedOffset > log.getEndOffset() || durableOffset > receivedOffset) {
            throw new MalformedDataException(
                    "Broker " + follower.brokerId + " reported received offset " + receivedOffset
                            + " and durable offset " + durableOffset + " for " + replica + ", which ends at "
                            + log.getEndPosition());
        }
        follower.reportedPartitionEpoch = partitionEpoch;
        follower.receivedOffset = receivedOffset;
        follower.durableOffset = durableOffset;
        if (receivedOffset >= log.getCommittedOffset()) {
            follower.catchUpStartMs = ReplicaProgress.NOT_CATCHING_UP;
        }
        if (follower.complete != complete) {
            follower.complete = complete;
            listener.requestTick();
        }
        listener.onFollowerReport(follower);
    }

    @Override
    public void onLogStartDurable(long startOffset) {
        listener.onLogStartDurable(follower, startOffset);
    }

    @Override
    public void onAppendSpace(boolean hasSpace) {
        if (follower.hasAppendSpace != hasSpace) {
            follower.hasAppendSpace = hasSpace;
            listener.onSpaceChanged();
        }
    }

    @Override
    public void onConfirmationRequest(long receiveNanos) {
        confirmationRequestNanos = receiveNanos;
        listener.onConfirmationRequest();
    }

    boolean hasConfirmationRequest() {
        return confirmationRequestNanos != null;
    }

    /**
     * Answers the open request if {@code isConfirmedAfter} accepts its arrival time. Returns whether it remains open.
     */
    boolean respondToConfirmationRequest(LongPredicate isConfirmedAfter) {
        if (closed || confirmationRequestNanos == null) {
            return false;
        }
        if (!isConfirmedAfter.test(confirmationRequestNanos)) {
            return true;
        }
        confirmationRequestNanos = null;
        confirmationDue = true;
        scheduleSend(0);
        return false;
    }

    @Override
    public void onLost(boolean connectionClosed) {
        closed = true;
        follower.connectionKind = null;
        sender.getFragments().cancelBatch(id);
        // An ISR member also unsubscribes when it applies an election before this leader does.
        follower.streamLost = connectionClosed;
        listener.onStreamLost();
    }

    /** Ends the stream and tells the follower where to subscribe again. The log is not used afterwards. */
    void close(ConnectionKind connectionKind) {
        detachFromSender();
        nextKind = connectionKind;
        scheduleSend(0);
    }

    private void detachFromSender() {
        closed = true;
        follower.connectionKind = null;
        sender.getFragments().cancelBatch(id);
        sender.removeStream(id);
    }

    @Override
    public void writeEntries(ByteBuf message) {
        queued = false;
        if (closed) {
            if (nextKind != null) {
                LeaderMessages.writeStreamClosed(message, id, nextKind);
            }
            return;
        }
        if (!positionChecked) {
            // Before the position check, whose result is wrong if the logs have different markers for one epoch.
            if (needsLogOutline()) {
                LeaderMessages.writeLogOutline(message, id, log.createOutline());
            }
            if (!checkPosition(message)) {
                return;
            }
            // Before any data, so that a follower with stale ranges never reports that it is complete.
            LogRanges ranges = log.getRanges();
            if (replica.getTopic().config().isCompacted()
                    || ranges.getCompactedEndOffset() > 0
                    || ranges.getPurgeOffset() > 0) {
                LeaderMessages.writeCompactionOffsets(message, id, ranges.getPurgeOffset(), ranges.getCleanOffset());
            }
        }
        if (confirmationDue) {
            confirmationDue = false;
            CodeProbes.recordHit("replication.follower_log_end_confirmed");
            LeaderMessages.writeConfirmation(message, id, log.getCommittedOffset());
        }
        atLargeBatch = sender.getFragments().hasBatch(id);
        if (atLargeBatch) {
            sentOffset = sender.getFragments().writeNextFragment(message);
            scheduleNextTurn();
        } else if (writeSnapshotIfNeeded(message)) {
            ReadStatus status = writeLog(message);
            writeRemoteHead(message);
            continueStream(status);
        }
    }

    /** The follower adopts only a head within its committed offsets. */
    private void writeRemoteHead(ByteBuf message) {
        RemoteHead head = log.getRemoteHead();
        if (head != null
                && head.getEndOffset() > sentHeadOffset
                && head.getEndOffset() <= Math.min(sentOffset, sentHighWatermark)) {
            sentHeadOffset = head.getEndOffset();
            LeaderMessages.writeRemoteHead(message, id, head);
        }
    }

    private void scheduleNextTurn() {
        if (atLargeBatch && sender.getFragments().isWindowFull()) {
            sender.addResponseListener(sendTask);
        } else {
            sendTask.run();
        }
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
            snapshotSender = new SnapshotSender(log.createSnapshot());
        } else if (epochEnd.epoch() != sentEpoch || epochEnd.offset() < sentOffset) {
            LeaderMessages.writeDiverged(message, id, epochEnd);
            detachFromSender();
        }
        return !closed;
    }

    /** A log that is not admitted may have any epoch from a lost metadata history. */
    private boolean needsLogOutline() {
        int electionEpoch = replica.getInfo().forcedElectionEpoch();
        return sentEpoch < electionEpoch || (electionEpoch >= 0 && !replica.isPeerAdmitted(follower.brokerId));
    }

    /** Writes the next piece of a snapshot. Returns whether the stream can continue with the log. */
    private boolean writeSnapshotIfNeeded(ByteBuf message) {
        if (snapshotSender == null && sentOffset < log.getStartOffset()) {
            LogSnapshot snapshot = log.createSnapshot();
            // The start offset may be inside the batch that the follower needs next, and then no snapshot is needed.
            snapshotSender = snapshot.start().offset() > sentOffset ? new SnapshotSender(snapshot) : null;
        }
        if (snapshotSender == null
                && sender.getKind() != ConnectionKind.LIVE
                && TailJoinPolicy.shouldSkip(replica, follower, sentOffset)) {
            skipping = true;
            snapshotSender = new SnapshotSender(log.createCommittedSnapshot());
            long absentBytes = log.getRanges().estimateBytes(sentOffset, log.getCommittedOffset());
            LeaderMessages.writeSkip(message, id, absentBytes, log.getStartOffset());
        }
        if (snapshotSender == null) {
            return true;
        }
        ReadStatus loadStatus = snapshotSender.loadNextPiece(sender.getProtocolVersion(), () -> {
            if (!closed) {
                sendTask.run();
            }
        });
        if (loadStatus != ReadStatus.OK) {
            if (loadStatus == ReadStatus.FAILED) {
                close(sender.getKind());
            }
            return false;
        }
        snapshotSender.writeNextPiece(message, id, sender.getProtocolVersion());
        if (!snapshotSender.isComplete()) {
            scheduleSend(MAX_CHUNK_BYTES);
            return false;
        }
        if (skipping) {
            follower.catchUpStartMs = ReplicaProgress.NOT_CATCHING_UP;
            close(ConnectionKind.LIVE);
            return false;
        }
        CodeProbes.recordHit("replication.snapshot_sent");
        sentEpoch = snapshotSender.getStart().epoch();
        sentOffset = snapshotSender.getStart().offset();
        snapshotSender = null;
        // The log start may have passed the snapshot while its pieces were sent.
        return writeSnapshotIfNeeded(message);
    }

    /**
     * Writes one data entry for each epoch that it reaches, until a chunk is full or a read must wait. The log start
     * precedes every batch and marker above it: a follower that lacked it could win a recovery election with a higher
     * position, and would serve deleted records.
     */
    private ReadStatus writeLog(ByteBuf message) {
        int chunkEndIndex = message.writerIndex() + MAX_CHUNK_BYTES;
        while (true) {
            LogPosition nextMarker = sentEpoch == log.getEndEpoch()
                    ? null
                    : log.getEpochHistory().findNextEpochMarker(sentEpoch);
            long epochEndOffset = nextMarker == null ? log.getEndOffset() : nextMarker.offset();
            ReadStatus status = ReadStatus.OK;
            if (sentEpoch != LogPosition.NO_EPOCH && sentStartOffset < log.getStartOffset()) {
                status = writeUpToLogStart(message, epochEndOffset, chunkEndIndex);
            }
            if (sentEpoch != LogPosition.NO_EPOCH && sentStartOffset >= log.getStartOffset()) {
                status = writeData(message, epochEndOffset, chunkEndIndex - message.writerIndex());
            }
            if (nextMarker == null || sentOffset < epochEndOffset) {
                return status;
            }
            sentEpoch = nextMarker.epoch();
            LeaderMessages.writeEpochMarkerId(message, id, log.findEpochMarkerId(sentEpoch));
        }
    }

    /**
     * The start offset may be inside a batch. The follower accepts it only after a data entry has committed that batch.
     */
    private ReadStatus writeUpToLogStart(ByteBuf message, long endOffset, int chunkEndIndex) {
        ReadStatus status;
        long previousOffset;
        do {
            previousOffset = sentOffset;
            status = writeData(message, endOffset, sentOffset < log.getStartOffset() ? 1 : 0);
        } while (previousOffset < sentOffset
                && sentOffset < log.getStartOffset()
                && message.writerIndex() < chunkEndIndex);
        if (log.getStartOffset() <= sentOffset) {
            sentStartOffset = log.getStartOffset();
            LeaderMessages.writeLogStart(message, id, sentStartOffset);
        }
        return status;
    }

    /** Writes at least one batch if {@code maxBytes} is positive. */
    private ReadStatus writeData(ByteBuf message, long endOffset, int maxBytes) {
        sentHighWatermark = log.getCommittedOffset();
        int batchesIndex = LeaderMessages.startData(message, id, sentEpoch, sentHighWatermark);
        ReadStatus status = ReadStatus.OK;
        if (sentOffset < endOffset && sentOffset < log.getRanges().getCompactedEndOffset()) {
            // Compacted batches would give the follower a wrong producer history and no compaction state, so it must
            // skip.
            status = ReadStatus.FAILED;
        } else if (sentOffset < endOffset && maxBytes > 0) {
            status = readBatches(endOffset, maxBytes, new DataSink(message));
        }
        LeaderMessages.finishData(message, batchesIndex);
        if (status == ReadStatus.LOST && TailJoinPolicy.hasLostTransactions(log, sentOffset)) {
            return ReadStatus.FAILED;
        }
        if (status == ReadStatus.LOST) {
            writeLostRange(message, log.getDamage().describeLostRange(sentOffset, endOffset));
            return ReadStatus.OK;
        }
        return status;
    }

    /**
     * An ISR member cannot skip, and cannot leave the ISR without a controller. So it gets the offsets that this log
     * has evicted or dropped from another copy, unless compaction may have changed that.
     */
    private ReadStatus readBatches(long endOffset, int maxBytes, BatchSink sink) {
        ReadStatus status = log.read(sentOffset, endOffset, maxBytes, true, sink);
        if (status != ReadStatus.ABSENT
                || !follower.isMember()
                || replica.getTopic().config().isCompacted()) {
            return status;
        }
        CodeProbes.recordHit("replication.member_served_from_other_copy");
        status = replica.getReader()
                .read(sentOffset, Math.min(endOffset, log.getCommittedOffset()), maxBytes, true, sink);
        // The leader's tick repeats a failed read. A peer's response does not schedule the streams.
        return status == ReadStatus.OK ? status : ReadStatus.FAILED;
    }

    private void writeLostRange(ByteBuf message, LostRange lost) {
        CodeProbes.recordHit("replication.lost_range_sent");
        LeaderMessages.writeLostRange(message, id, lost);
        sentOffset = lost.range().endOffset();
    }

    private void continueStream(ReadStatus status) {
        boolean atLogEnd = sentOffset == log.getEndOffset();
        if (sender.getKind() != ConnectionKind.LIVE && atLogEnd) {
            close(ConnectionKind.LIVE);
        } else if (sender.getKind() == ConnectionKind.LIVE && !follower.isMember() && hasBacklog(status)) {
            CodeProbes.recordHit("replication.moved_to_catch_up");
            close(ConnectionKind.CATCH_UP);
        } else if (status == ReadStatus.FAILED) {
            listener.requestTick();
        } else if (status == ReadStatus.OK && !atLogEnd) {
            scheduleNextTurn();
        }
    }

    /** A few chunks of backlog stay on the live connection, since they build up during the move from catch-up. */
    private boolean hasBacklog(ReadStatus status) {
        backlogChunkCount = sentOffset < log.getCommittedOffset() ? backlogChunkCount + 1 : 0;
        return status != ReadStatus.OK || backlogChunkCount > MAX_LIVE_BACKLOG_CHUNKS;
    }

    private final class DataSink implements BatchSink {
        private final ByteBuf message;

        DataSink(ByteBuf message) {
            this.message = message;
        }

        @Override
        public void acceptBatches(ByteBuf source, int index, int length, long endOffset) {
            if (sender.needsFragments(length)) {
                atLargeBatch = true;
                sender.getFragments().offerBatch(id, source, index, length);
            } else {
                message.writeBytes(source, index, length);
                sentOffset = endOffset;
            }
        }
    }
}
