package io.runflat.replication.leader;

import io.runflat.common.CodeProbes;
import io.runflat.common.LogPosition;
import io.runflat.common.MalformedDataException;
import io.runflat.metadata.BrokerInfo;
import io.runflat.replication.protocol.SessionKind;
import io.runflat.replication.protocol.Subscription;
import io.runflat.replication.state.ReplicaState;
import io.runflat.storage.PartitionLog;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One leader's streams to its followers: accepts subscriptions, takes reports and measures lag. */
final class FollowerStreams {
    private final Leader leader;
    private final ReplicaState replica;
    private final PartitionLog log;
    private final ReplicaSet replicaSet;
    private final FollowerSessions sessions;

    FollowerStreams(Leader leader, ReplicaState replica, ReplicaSet replicaSet, FollowerSessions sessions) {
        this.sessions = sessions;
        this.leader = leader;
        this.replica = replica;
        this.log = replica.getLog();
        this.replicaSet = replicaSet;
    }

    /** Returns null if the subscription does not match this leader's metadata or a newer one exists. */
    @Nullable
    OutboundStream openStream(Subscription subscription, FollowerSession session) {
        ReplicaProgress follower = replicaSet.findReplica(subscription.brokerId());
        BrokerInfo broker = replica.getShard().findBroker(subscription.brokerId());
        if (subscription.leaderEpoch() != leader.getEpoch()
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
        OutboundStream stream = new OutboundStream(this, session, follower, log, subscription);
        follower.stream = stream;
        return stream;
    }

    /** Tells the follower to subscribe again, which it does once its metadata allows. */
    void closeStream(ReplicaProgress follower) {
        OutboundStream stream = follower.stream;
        if (stream != null) {
            follower.stream = null;
            stream.close(SessionKind.LIVE);
        }
    }

    /** The follower unsubscribed or its connection closed. */
    void onStreamLost(ReplicaProgress follower, boolean connectionClosed) {
        follower.stream = null;
        // An ISR member also unsubscribes when it applies an election before this leader does.
        follower.streamLost = connectionClosed;
        leader.onStreamLost();
    }

    void onReport(ReplicaProgress follower, int partitionEpoch, long receivedOffset, long durableOffset) {
        if (receivedOffset > log.getEndOffset() || durableOffset > receivedOffset) {
            throw new MalformedDataException(
                    "Broker " + follower.brokerId + " reported received offset " + receivedOffset
                            + " and durable offset " + durableOffset + " for " + replica + ", which ends at "
                            + new LogPosition(leader.getEpoch(), log.getEndOffset()));
        }
        follower.reportedPartitionEpoch = partitionEpoch;
        follower.receivedOffset = receivedOffset;
        follower.durableOffset = durableOffset;
        leader.onFollowerReport(follower);
    }

    void onReadFailed() {
        leader.requestTick();
    }

    void onLogStartDurable(ReplicaProgress follower, long startOffset) {
        leader.onLogStartDurable(follower, startOffset);
    }

    /** {@code addedBytes} only sizes the next message. */
    void scheduleSend(int addedBytes) {
        List<ReplicaProgress> followers = replicaSet.getReplicas();
        for (int i = 0; i < followers.size(); i++) {
            OutboundStream stream = followers.get(i).stream;
            if (stream != null) {
                stream.scheduleSend(addedBytes);
            }
        }
    }

    /**
     * Updates each follower's lag and sends the high watermark where no data has carried it. Returns whether a follower
     * needs another check.
     */
    boolean checkFollowers(long nowMs) {
        boolean busy = false;
        for (ReplicaProgress follower : replicaSet.getReplicas()) {
            OutboundStream stream = follower.stream;
            if (stream != null && stream.hasUnsentState()) {
                stream.scheduleSend(0);
                busy = true;
            }
            if (follower.isRequired()) {
                updateLag(follower, nowMs);
                busy |= follower.receivedOffset < log.getEndOffset() || follower.streamLost;
            } else {
                busy |= stream != null && !follower.lag.isReadmissionDue(nowMs);
            }
        }
        return busy;
    }

    /** Returns whether the ISR has k members and all its followers are subscribed on responsive sessions. */
    boolean isFollowedByIsr() {
        for (ReplicaProgress follower : replicaSet.getReplicas()) {
            if (follower.inIsr
                    && follower.brokerId != replica.getShard().getBrokerId()
                    && (follower.stream == null || !follower.stream.getSession().hasRecentResponse())) {
                return false;
            }
        }
        return replica.getInfo().isr().size() >= replica.getInfo().minInsyncReplicas();
    }

    private void updateLag(ReplicaProgress follower, long nowMs) {
        FollowerSession session = follower.stream != null ? follower.stream.getSession() : findSilentSession(follower);
        long silenceMs = 0;
        long timeoutMs =
                follower.subscription == null ? LagDetector.SUBSCRIPTION_TIMEOUT_MS : LagDetector.BASE_TIMEOUT_MS;
        if (session != null) {
            silenceMs = session.getSilenceMs();
            timeoutMs = session.getLagTimeoutMs();
        }
        follower.lag.updateStatus(nowMs, follower.receivedOffset, log.getEndOffset(), silenceMs, timeoutMs);
    }

    /** A follower that has timed out on the session of other partitions gets no further time to subscribe to this one. */
    private @Nullable FollowerSession findSilentSession(ReplicaProgress follower) {
        if (follower.receivedOffset == log.getEndOffset()) {
            return null;
        }
        FollowerSession session = sessions.findLiveSession(follower.brokerId);
        return session != null && session.getSilenceMs() > session.getLagTimeoutMs() ? session : null;
    }
}
