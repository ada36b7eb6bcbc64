package io.runflat.replication.admission;

import static io.runflat.replication.admission.Decision.LONG_WAIT_MS;
import static io.runflat.replication.admission.Decision.Reject.NOT_LEADER;

import io.runflat.common.CodeProbes;
import io.runflat.metadata.BrokerInfo;
import io.runflat.replication.AppendOrigin;
import io.runflat.replication.ClientActivity;
import io.runflat.replication.RejectionHistory;
import io.runflat.replication.admission.Decision.Wait;
import io.runflat.replication.protocol.ForwardingMessages.Flush;
import io.runflat.replication.state.ReplicaState;
import io.runflat.replication.state.ShardContext;
import io.runflat.transport.ProtocolVersions;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * For one leader epoch, holds a connection's first batch of an {@linkplain Ingress ingress epoch} until the former
 * leaders have completed their batches of lower ones; see {@link ForwardingFlush}. A broker that does not answer is
 * fenced first, so no timeout lets a batch pass one that is still acknowledged. A batch waits only for lower epochs,
 * which excludes a cycle. spec/forwarding.pml models this. Times are those of the shard.
 */
final class HandoverBarrier {
    /** The time that an earlier batch has to reach the socket of a former leader. */
    private static final long TRANSIT_TIME_MS = 2 * RejectionHistory.TRANSIT_TIME_MS;

    /** See {@link io.runflat.replication.ClientInput#recordStalledFlush}. Several times the duration of a flush. */
    private static final long STALL_TIME_MS = 400;

    /** A fence refuses the batches of all clients, so no client's timeout may bring it forward. */
    private static final long MIN_FENCE_DELAY_MS = 2_000;

    private record FlushKey(int brokerId, int ingressEpoch) {}

    /** One flush at a time serves all connections. */
    private static final class FlushState {
        /** The broker has completed the batches that reached it before this time. */
        long flushedTimeMs = Long.MIN_VALUE;

        long startTimeMs;
        boolean isOpen;
        boolean hasFailed;
    }

    private final ReplicaState replica;
    private final ShardContext shard;
    private final BatchForwarder forwarder;
    private final Succession succession;
    private final Ingress ingress;
    private final Runnable resumeLater;
    private final Map<FlushKey, FlushState> flushes = new HashMap<>(0);

    /** {@code resumeLater} has the held batches decided again in a later task. */
    HandoverBarrier(ReplicaState replica, BatchForwarder forwarder, Succession succession, Runnable resumeLater) {
        this.replica = replica;
        this.shard = replica.getShard();
        this.forwarder = forwarder;
        this.succession = succession;
        this.ingress = succession.onElected();
        this.resumeLater = resumeLater;
    }

    Ingress getIngress() {
        return ingress;
    }

    /** Returns null if the batch may be appended now. It is from a client of this broker or another. */
    @Nullable
    Decision checkBatch(IncomingBatch batch) {
        // A client that timed out would retry on a new connection, whose first batch would wait again.
        boolean canWait = batch.canWait(Math.min(LONG_WAIT_MS, batch.timeoutMs / 2))
                || (!shard.areReadsStopped() && shard.getTimeMs() - batch.arrivalTimeMs < MIN_FENCE_DELAY_MS);
        FormerLeaders formerLeaders = ingress.findFormerLeaders();
        if (formerLeaders == null) {
            if (canWait && !succession.isPredecessorFenced()) {
                return Wait.FORWARDED_BATCHES;
            }
            formerLeaders = ingress.inheritFormerLeaders(FormerLeaders.createLostList());
        }
        long nowMs = shard.getLoop().getClock().getMonotonicMs();
        int receiverId = shard.getBrokerId();
        if (batch.callback instanceof ForwardedAppend forwarded) {
            receiverId = forwarded.request.brokerId();
            if (batch.ingressEpoch < formerLeaders.getMinEpoch(receiverId, nowMs)) {
                CodeProbes.recordHit("replication.fenced_batch_refused");
                return NOT_LEADER;
            }
            if (batch.isOrdered) {
                return null;
            }
        } else if (ingress.mayBeOvertaken(batch)) {
            return refuseOwnBatch(batch);
        } else if (ingress.isOrdered(batch)) {
            batch.isOrdered = true;
            return null;
        }
        boolean mustWait = false;
        for (int brokerId : formerLeaders.listBrokersBelow(batch.ingressEpoch, receiverId, nowMs)) {
            FlushState flush =
                    flushes.computeIfAbsent(new FlushKey(brokerId, batch.ingressEpoch), _ -> new FlushState());
            if (batch.arrivalTimeMs + TRANSIT_TIME_MS < flush.flushedTimeMs) {
                continue;
            }
            BrokerInfo peer = shard.findBroker(brokerId);
            if (canWait && !flush.hasFailed && peer != null && !peer.fenced()) {
                mustWait = true;
                advanceFlush(flush, peer, batch);
            } else {
                CodeProbes.recordHit("replication.former_leader_fenced");
                ingress.fenceBroker(brokerId);
            }
        }
        if (mustWait) {
            return Wait.FORWARDED_BATCHES;
        }
        if (batch.isForwarded()) {
            batch.isOrdered = true;
        } else {
            ingress.markOrdered(batch);
        }
        return null;
    }

    /** Only a new connection is certain to have no input from before an outage or a backlog. */
    private Decision refuseOwnBatch(IncomingBatch batch) {
        CodeProbes.recordHit("replication.overtaken_batch_refused");
        AppendOrigin origin = Objects.requireNonNull(batch.origin);
        if (ingress.hasOldConnection(batch)
                || origin.minArrivalTimeMs() < origin.arrivalTimeMs() - ClientActivity.MAX_READ_DELAY_MS) {
            origin.client().requestClose();
        }
        return NOT_LEADER;
    }

    private void advanceFlush(FlushState flush, BrokerInfo peer, IncomingBatch batch) {
        long nowMs = shard.getTimeMs();
        if (flush.isOpen && nowMs - flush.startTimeMs > STALL_TIME_MS) {
            forwarder.getClientInput().recordStalledFlush();
        }
        if (flush.isOpen || nowMs <= batch.arrivalTimeMs + TRANSIT_TIME_MS) {
            return;
        }
        CodeProbes.recordHit("replication.former_leaders_flushed");
        flush.isOpen = true;
        flush.startTimeMs = nowMs;
        int ingressEpoch = batch.ingressEpoch;
        forwarder
                .getClients()
                .getClient(peer, replica.getId())
                .sendWhenReady(
                        ProtocolVersions.ACKNOWLEDGED_FORWARDING,
                        requestId -> new Flush(requestId, replica.getId(), ingressEpoch),
                        response -> {
                            flush.isOpen = false;
                            flush.hasFailed = !ForwardingClient.isCompleted(response);
                            if (!flush.hasFailed) {
                                flush.flushedTimeMs = nowMs;
                            }
                            resumeLater.run();
                        });
    }
}
