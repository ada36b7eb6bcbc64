package io.runflat.replication.follower;

import static io.runflat.common.Checks.checkFormat;
import static io.runflat.replication.protocol.FollowerMessages.BEFORE_MARKER;

import io.netty.buffer.ByteBuf;
import io.runflat.replication.protocol.FollowerMessages;
import io.runflat.replication.protocol.Subscription;
import io.runflat.replication.state.ReplicaState;
import io.runflat.storage.EpochMarker;
import io.runflat.storage.LogSnapshot;
import io.runflat.storage.LostRange;
import io.runflat.storage.PartitionLog;
import io.runflat.storage.RemoteHead;
import io.runflat.transport.ProtocolVersions;
import org.jspecify.annotations.Nullable;

/** One subscription of a follower, and what it has yet to tell the leader. */
final class InboundStream {
    private static final long NO_SKIP = -1;

    private final ReplicationReceiver receiver;
    private final Follower follower;
    private final ReplicaState replica;
    private final Subscription subscription;
    private final LogEndConfirmation confirmation = new LogEndConfirmation();

    private boolean subscriptionSent;
    /** Whether the leader has answered. It drops the reports of a subscription that it has not accepted yet. */
    private boolean accepted;

    private boolean unsubscribed;
    private boolean suspended;
    private boolean queued;
    private long leaderHighWatermark;
    private long durableStartOffset;
    private long reportedStartOffset;

    /** Null before the first report. */
    private @Nullable Boolean reportedSpace;
    /** The size of the range that the next snapshot skips. */
    private long skippedBytes = NO_SKIP;

    /** The log start that comes with that snapshot. */
    private long skipStartOffset;

    /** The ID of the marker that the next data entry implies. */
    private long markerId = EpochMarker.UNKNOWN_ID;

    InboundStream(ReplicationReceiver receiver, Follower follower, ReplicaState replica, Subscription subscription) {
        this.receiver = receiver;
        this.follower = follower;
        this.replica = replica;
        this.subscription = subscription;
    }

    Follower getFollower() {
        return follower;
    }

    ReplicaState getReplica() {
        return replica;
    }

    long getEpochMarkerId() {
        return markerId;
    }

    void setEpochMarkerId(long markerId) {
        this.markerId = markerId;
    }

    /** A report that is not {@code urgent} waits briefly for the data to become durable, which saves a message. */
    void requestReport(boolean urgent) {
        if (!queued) {
            queued = true;
            receiver.enqueueStream(this);
        }
        receiver.scheduleSend(urgent);
    }

    /** Ignores all further entries. The subscription remains, since it confirms the leadership without a controller. */
    void suspendReceiving() {
        suspended = true;
        requestReport(true);
    }

    boolean isSuspended() {
        return suspended;
    }

    void unsubscribe() {
        unsubscribed = true;
        receiver.removeStream(subscription.streamId());
        requestReport(true);
    }

    /** The offsets that the log lacks, as of the last data message. */
    long getLag() {
        return Math.max(0, leaderHighWatermark - replica.getLog().getEndOffset());
    }

    void onData(int epoch, long highWatermark, ByteBuf batches, int index, int length) {
        leaderHighWatermark = highWatermark;
        if (!accepted) {
            accepted = true;
            requestReport(false);
            reportOwnLogStart();
        }
        follower.onData(this, epoch, highWatermark, batches, index, length);
    }

    /** The leader adopts the highest log start of its followers, since the winner of a forced election may lack it. */
    private void reportOwnLogStart() {
        if (replica.getInfo().forcedElectionEpoch() >= 0 && replica.getLog().getStartOffset() > 0) {
            storeLogStart(replica.getLog().getStartOffset());
        }
    }

    /** The data entry before the fragments has delivered the epoch and the high watermark. */
    void onReassembledBatch(ByteBuf batch) {
        checkFormat(accepted, "Fragments precede the first data entry: streamId=%s", subscription.streamId());
        onData(replica.getLog().getEndEpoch(), leaderHighWatermark, batch, batch.readerIndex(), batch.readableBytes());
    }

    /**
     * Returns whether the leader has confirmed that the high watermark covers every commit before {@code timeNanos}.
     * Otherwise asks it to.
     */
    boolean confirmLogEndAfter(long timeNanos) {
        Long highWatermark = confirmation.findHighWatermark(timeNanos);
        if (highWatermark != null) {
            return replica.getLog().getCommittedOffset() >= highWatermark;
        }
        if (accepted && !confirmation.hasRequest()) {
            confirmation.addRequest();
            requestReport(true);
        }
        return false;
    }

    void onConfirmation(long highWatermark) {
        confirmation.recordConfirmation(highWatermark, getTimeNanos());
        replica.scheduleBarrierCheck();
        if (delaysReaders()) {
            replica.notifyListeners();
        }
    }

    /** Returns whether the leader's messages have lately arrived too late for consumers. */
    boolean delaysReaders() {
        return confirmation.hasSlowRoundTrips() && confirmation.isSlowAt(getTimeNanos());
    }

    private long getTimeNanos() {
        return replica.getShard().getLoop().getClock().getMonotonicNanos();
    }

    void onSkip(long absentBytes, long startOffset) {
        checkFormat(absentBytes >= 0, "Skip has a negative absentBytes: absentBytes=%s", absentBytes);
        skippedBytes = absentBytes;
        skipStartOffset = startOffset;
    }

    void onSnapshot(LogSnapshot snapshot) {
        checkFormat(
                snapshot.start().epoch() <= subscription.leaderEpoch(),
                "Snapshot starts after the leader epoch: start=%s, leaderEpoch=%s",
                snapshot.start(),
                subscription.leaderEpoch());
        if (skippedBytes == NO_SKIP) {
            follower.onSnapshot(snapshot);
        } else {
            follower.onSkip(snapshot, skippedBytes, skipStartOffset);
            skippedBytes = NO_SKIP;
        }
    }

    /** This replica rejects reads of these offsets too, but can replicate all that follows. */
    void onLostRange(LostRange lost) {
        checkFormat(
                accepted && lost.range().endOffset() <= leaderHighWatermark,
                "Lost range is not committed: range=%s, highWatermark=%s",
                lost.range(),
                leaderHighWatermark);
        replica.getLog().appendLostRange(lost);
        replica.notifyListeners();
        requestReport(false);
    }

    void onLogStart(long leaderStartOffset) {
        replica.getStaleReaders().recordLeaderStartOffset(replica.getInfo().leader(), leaderStartOffset);
        storeLogStart(Math.clamp(leaderStartOffset, 0, replica.getLog().getCommittedOffset()));
    }

    void onRemoteHead(RemoteHead head) {
        replica.adoptRemoteHead(head);
    }

    private void storeLogStart(long startOffset) {
        replica.getLog().advanceStartOffset(startOffset, () -> {
            durableStartOffset = Math.max(durableStartOffset, startOffset);
            requestReport(true);
        });
    }

    /** Writes no report for a follower that has stopped: its log may have changed under another leader. */
    void writeEntries(ByteBuf message) {
        queued = false;
        long streamId = subscription.streamId();
        if (!receiver.hasStream(streamId)) {
            if (unsubscribed && subscriptionSent) {
                if (accepted && !follower.isStopped()) {
                    // The follower is out of memory, and frees it only when the leader commits what it has received.
                    writeReport(message, streamId);
                }
                FollowerMessages.writeUnsubscribe(message, streamId);
            }
        } else if (!subscriptionSent) {
            subscriptionSent = true;
            FollowerMessages.writeSubscribe(message, subscription);
        } else if (accepted) {
            writeReport(message, streamId);
            if (confirmation.takeRequest(getTimeNanos())) {
                FollowerMessages.writeConfirmationRequest(message, streamId);
            }
        }
    }

    /** Returns whether the last report had no space. No data may follow it, so the follower polls for the change. */
    boolean pollSpace() {
        boolean lackedSpace = reportedSpace != null && !reportedSpace;
        if (lackedSpace && replica.getSpace().isAvailable()) {
            requestReport(true);
        }
        return lackedSpace;
    }

    private void writeSpace(ByteBuf message, long streamId) {
        boolean hasSpace = replica.getSpace().isAvailable();
        if ((reportedSpace == null || reportedSpace != hasSpace)
                && receiver.getProtocolVersion() >= ProtocolVersions.APPEND_SPACE) {
            reportedSpace = hasSpace;
            FollowerMessages.writeAppendSpace(message, streamId, hasSpace);
            if (!hasSpace) {
                follower.requestTick();
            }
        }
    }

    private void writeReport(ByteBuf message, long streamId) {
        PartitionLog log = replica.getLog();
        int leaderEpoch = subscription.leaderEpoch();
        writeSpace(message, streamId);
        FollowerMessages.writeReport(
                message,
                streamId,
                replica.getInfo().partitionEpoch(),
                log.getEndEpoch() == leaderEpoch ? log.getEndOffset() : BEFORE_MARKER,
                log.getDurableEpoch() == leaderEpoch && !follower.isAdmissionDeferred()
                        ? log.getDurableOffset()
                        : BEFORE_MARKER,
                replica.isComplete());
        if (durableStartOffset > reportedStartOffset) {
            reportedStartOffset = durableStartOffset;
            FollowerMessages.writeLogStartDurable(message, streamId, durableStartOffset);
        }
    }
}
