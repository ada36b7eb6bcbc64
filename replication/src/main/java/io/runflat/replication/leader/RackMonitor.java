package io.runflat.replication.leader;

import io.runflat.common.CodeProbes;
import io.runflat.metadata.RackRule;
import io.runflat.replication.protocol.ConnectionKind;
import io.runflat.replication.state.ReplicaState;
import io.runflat.replication.state.ShardContext;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;

/**
 * Applies the {@link RackRule} with the leader's own view of its followers. A second rack's failure usually ends the
 * controller quorum too, so its brokers may never be fenced.
 */
final class RackMonitor {
    private static final long NOT_WAITING = Long.MAX_VALUE;
    private static final long MAX_RESPONSE_AGE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private final ReplicaState replica;
    private final ShardContext shard;
    private final ReplicaSet replicaSet;
    private final ReplicationSenders senders;

    /** Since when only followers that have not responded could satisfy the rule. */
    private long waitStartMs = NOT_WAITING;

    private boolean dependsOnOtherRack;

    RackMonitor(ReplicaState replica, ReplicaSet replicaSet, ReplicationSenders senders) {
        this.replica = replica;
        this.shard = replica.getShard();
        this.replicaSet = replicaSet;
        this.senders = senders;
    }

    /** Returns whether the rule allows writes. A follower outside the ISR has as long to subscribe as a member. */
    boolean checkRacks() {
        long previousWaitStartMs = waitStartMs;
        waitStartMs = NOT_WAITING;
        dependsOnOtherRack = !replica.getInfo().substitutes().isEmpty() && rejectsWrites(_ -> false);
        if (!dependsOnOtherRack) {
            return true;
        }
        if (rejectsWrites(follower -> !follower.inIsr || isAvailableMember(follower))) {
            CodeProbes.recordHit("replication.confined_to_one_rack");
            return false;
        }
        if (!rejectsWrites(this::isResponsive)) {
            return true;
        }
        waitStartMs = Math.min(previousWaitStartMs, shard.getTimeMs());
        return shard.getTimeMs() - waitStartMs < LagDetector.SUBSCRIPTION_TIMEOUT_MS;
    }

    /** The substitute would commit the first write to an idle partition before any lag shows a failure. */
    boolean needsTick() {
        return dependsOnOtherRack;
    }

    private boolean rejectsWrites(Predicate<ReplicaProgress> isReachable) {
        return RackRule.rejectsWrites(replica.getInfo(), shard::findBroker, brokerId -> {
            ReplicaProgress follower = replicaSet.findReplica(brokerId);
            return brokerId == shard.getBrokerId() || (follower != null && isReachable.test(follower));
        });
    }

    private static boolean isAvailableMember(ReplicaProgress follower) {
        return follower.inIsr && follower.lag.getStatus() != LagDetector.Status.UNAVAILABLE;
    }

    /**
     * Asks the connection, since a follower with a degraded disk has no stream outside the ISR, and a member of an idle
     * partition has no lag.
     */
    private boolean isResponsive(ReplicaProgress follower) {
        boolean isCatchingUp = follower.connectionKind != null && follower.connectionKind != ConnectionKind.LIVE;
        if (follower.inIsr && (isCatchingUp || !isAvailableMember(follower))) {
            return isAvailableMember(follower);
        }
        ReplicationSender sender = senders.findLiveSender(follower.brokerId);
        return sender != null
                && sender.requireResponseAfter(shard.getLoop().getClock().getMonotonicNanos() - MAX_RESPONSE_AGE_NANOS);
    }
}
