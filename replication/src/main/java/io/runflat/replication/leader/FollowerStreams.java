package io.runflat.replication.leader;

import io.runflat.common.CodeProbes;
import io.runflat.common.LogPosition;
import io.runflat.metadata.BrokerInfo;
import io.runflat.replication.protocol.ConnectionKind;
import io.runflat.replication.protocol.Subscription;
import io.runflat.replication.state.ReplicaState;
import io.runflat.storage.PartitionLog;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One leader's streams to its followers: accepts subscriptions and measures lag. */
final class FollowerStreams {
    private final OutboundStream.Listener listener;
    private final int leaderEpoch;

    /** The first epoch of a partition is not 0 once the cluster has deleted a topic. */
    private final boolean isFirstLeader;

    private final ReplicaState replica;
    private final PartitionLog log;
    private final ReplicaSet replicaSet;
    private final ReplicationSenders senders;
    /** At most one stream of each follower is open. */
    private final List<OutboundStream> streams = new ArrayList<>();

    /** Spares most reads the visit of every follower. */
    private long confirmedTimeNanos;

    private boolean hasConfirmedTime;

    FollowerStreams(
            OutboundStream.Listener listener, ReplicaState replica, ReplicaSet replicaSet, ReplicationSenders senders) {
        this.senders = senders;
        this.listener = listener;
        this.leaderEpoch = replica.getInfo().leaderEpoch();
        this.isFirstLeader = replica.getLog().getEndPosition().equals(LogPosition.EMPTY);
        this.replica = replica;
        this.log = replica.getLog();
        this.replicaSet = replicaSet;
    }

    /** Returns null if the subscription does not match this leader's metadata or a newer one exists. */
    @Nullable
    OutboundStream openStream(Subscription subscription, ReplicationSender sender) {
        ReplicaProgress follower = replicaSet.findReplica(subscription.brokerId());
        BrokerInfo broker = replica.getShard().findBroker(subscription.brokerId());
        if (subscription.leaderEpoch() != leaderEpoch
                || subscription.brokerId() == replica.getShard().getBrokerId()
                || follower == null
                || (broker != null && subscription.brokerEpoch() < broker.epoch())
                || !follower.isSupersededBy(subscription)) {
            CodeProbes.recordHit("replication.subscription_deferred");
            return null;
        }
        closeStream(follower);
        follower.restartFrom(subscription, log.getCommittedOffset());
        follower.streamLost = false;
        follower.connectionKind = sender.getKind();
        if (sender.getKind() != ConnectionKind.LIVE) {
            if (follower.catchUpStartMs == ReplicaProgress.NOT_CATCHING_UP) {
                follower.lag.recordCatchUp(replica.getShard().getTimeMs());
            }
            follower.catchUpStartMs =
                    Math.min(follower.catchUpStartMs, replica.getShard().getTimeMs());
            listener.requestTick();
        }
        OutboundStream stream = new OutboundStream(listener, sender, follower, replica, subscription);
        streams.add(stream);
        stream.scheduleSend(0);
        return stream;
    }

    /** Tells the follower to subscribe again, which it does once its metadata allows. */
    void closeStream(ReplicaProgress follower) {
        OutboundStream stream = findStream(follower);
        if (stream != null) {
            stream.close(ConnectionKind.LIVE);
        }
        streams.removeIf(OutboundStream::isClosed);
    }

    /** {@code addedBytes} only sizes the next message. */
    void scheduleSend(int addedBytes) {
        for (int i = 0; i < streams.size(); i++) {
            if (!streams.get(i).isClosed()) {
                streams.get(i).scheduleSend(addedBytes);
            }
        }
    }

    void sendHighWatermarkToReaders() {
        for (int i = 0; i < streams.size(); i++) {
            if (!streams.get(i).isClosed() && streams.get(i).servesReads()) {
                streams.get(i).scheduleSend(0);
            }
        }
    }

    private @Nullable OutboundStream findStream(ReplicaProgress follower) {
        for (int i = 0; i < streams.size(); i++) {
            OutboundStream stream = streams.get(i);
            if (stream.getFollowerId() == follower.brokerId && !stream.isClosed()) {
                return stream;
            }
        }
        return null;
    }

    /**
     * Updates each follower's lag and sends the high watermark where no data has carried it. Returns whether a follower
     * needs another check. One whose stream is lost does not while {@code isProposalPending} or its broker is fenced,
     * since the next step is the controller's.
     */
    boolean checkFollowers(long nowMs, boolean isProposalPending) {
        boolean busy = false;
        for (ReplicaProgress follower : replicaSet.getReplicas()) {
            OutboundStream stream = findStream(follower);
            if (stream != null && stream.hasUnsentState()) {
                stream.scheduleSend(0);
                busy = true;
            }
            if (follower.isMember()) {
                updateLag(follower, nowMs);
                busy |= follower.streamLost
                        ? !isProposalPending && !replica.getShard().isFenced(follower.brokerId)
                        : follower.receivedOffset < log.getEndOffset();
            } else {
                busy |= stream != null && !follower.lag.isReadmissionDue(nowMs);
            }
        }
        return busy;
    }

    /**
     * Returns whether enough members are subscribed on responsive connections; see {@link ReplicaSet#isConfirmedBy}.
     */
    boolean isFollowedByIsr() {
        return replicaSet.isConfirmedBy(new ResponseCheck() {
            @Override
            boolean hasResponded(ReplicationSender sender) {
                return sender.hasRecentResponse();
            }
        });
    }

    /**
     * Returns whether enough members were still subscribed after {@code timeNanos} to rule out a successor, and sends a
     * message to each that has not confirmed it.
     */
    boolean requireFollowersAfter(long timeNanos) {
        if (hasConfirmedTime && confirmedTimeNanos - timeNanos >= 0) {
            return true;
        }
        ResponseCheck check = new ResponseCheck() {
            @Override
            boolean hasResponded(ReplicationSender sender) {
                return sender.requireResponseAfter(timeNanos);
            }
        };
        if (!replicaSet.isConfirmedBy(check)) {
            return false;
        }
        recordConfirmedTime(timeNanos);
        return true;
    }

    /** The responses that have confirmed {@code timeNanos} also confirm the oldest time that they echo. */
    private void recordConfirmedTime(long timeNanos) {
        long marginNanos = Long.MAX_VALUE;
        for (int index = 0; index < streams.size(); index++) {
            long echoMarginNanos = streams.get(index).getSender().getEchoedSendNanos() - timeNanos;
            marginNanos = echoMarginNanos >= 0 ? Math.min(marginNanos, echoMarginNanos) : marginNanos;
        }
        hasConfirmedTime = marginNanos != Long.MAX_VALUE;
        confirmedTimeNanos = timeNanos + marginNanos;
    }

    boolean hasConfirmationRequest() {
        for (int index = 0; index < streams.size(); index++) {
            if (streams.get(index).hasConfirmationRequest()) {
                return true;
            }
        }
        return false;
    }

    /** Returns whether a request remains open. */
    boolean respondToConfirmationRequests(LongPredicate isConfirmedAfter) {
        boolean hasOpenRequest = false;
        for (int index = 0; index < streams.size(); index++) {
            hasOpenRequest |= streams.get(index).respondToConfirmationRequest(isConfirmedAfter);
        }
        return hasOpenRequest;
    }

    /** Runs {@code listener} after the next message of each follower. */
    void addResponseListener(Runnable listener) {
        for (int index = 0; index < streams.size(); index++) {
            if (!streams.get(index).isClosed()) {
                streams.get(index).getSender().addResponseListener(listener);
            }
        }
    }

    private void updateLag(ReplicaProgress follower, long nowMs) {
        OutboundStream stream = findStream(follower);
        ReplicationSender sender = stream != null ? stream.getSender() : findUnresponsiveSender(follower);
        long idleTimeMs = 0;
        long timeoutMs = follower.subscription == null ? getSubscriptionTimeoutMs() : LagDetector.BASE_TIMEOUT_MS;
        if (sender != null) {
            idleTimeMs = sender.getIdleTimeMs();
            timeoutMs = sender.getLagTimeoutMs();
        }
        follower.lag.updateStatus(nowMs, follower.receivedOffset, log.getEndOffset(), idleTimeMs, timeoutMs);
    }

    private long getSubscriptionTimeoutMs() {
        boolean isNewPartition = isFirstLeader && log.getEndOffset() == 0;
        return isNewPartition ? LagDetector.CREATION_TIMEOUT_MS : LagDetector.SUBSCRIPTION_TIMEOUT_MS;
    }

    /**
     * A follower that has timed out on the connection of other partitions gets no further time to subscribe to this
     * one.
     */
    private @Nullable ReplicationSender findUnresponsiveSender(ReplicaProgress follower) {
        if (follower.receivedOffset == log.getEndOffset()) {
            return null;
        }
        ReplicationSender sender = senders.findLiveSender(follower.brokerId);
        return sender != null && sender.getIdleTimeMs() > sender.getLagTimeoutMs() ? sender : null;
    }

    /** Accepts the leader itself, and each follower whose connection has the required response. */
    private abstract class ResponseCheck implements Predicate<ReplicaProgress> {
        abstract boolean hasResponded(ReplicationSender sender);

        @Override
        public boolean test(ReplicaProgress member) {
            OutboundStream stream = findStream(member);
            return stream != null
                    ? hasResponded(stream.getSender())
                    : member.brokerId == replica.getShard().getBrokerId();
        }
    }
}
