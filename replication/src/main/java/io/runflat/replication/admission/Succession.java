package io.runflat.replication.admission;

import static io.runflat.metadata.PartitionInfo.NO_BROKER;

import io.runflat.common.CodeProbes;
import io.runflat.metadata.BrokerInfo;
import io.runflat.metadata.PartitionInfo;
import io.runflat.replication.leader.TargetPreparation;
import io.runflat.replication.protocol.ForwardingMessages.Append;
import io.runflat.replication.protocol.ForwardingMessages.FormerLeader;
import io.runflat.replication.protocol.ForwardingMessages.History;
import io.runflat.replication.protocol.ForwardingMessages.HistoryQuery;
import io.runflat.replication.protocol.ForwardingMessages.Preparation;
import io.runflat.replication.state.ReplicaState;
import io.runflat.replication.state.ShardContext;
import io.runflat.transport.ProtocolVersions;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Carries the {@link Ingress} of one replica through elections. Before a handover, the leader prepares its target.
 * After any election, the new leader asks its predecessor for the {@link FormerLeaders}.
 */
final class Succession {
    private static final int NO_EPOCH = -1;

    private final ReplicaState replica;
    private final ShardContext shard;
    private final BatchForwarder forwarder;
    private final Runnable resumeLater;

    /** The last leader, or {@code NO_BROKER} if this replica may have missed one. */
    private int predecessorId = NO_BROKER;

    private int predecessorEpoch;
    private boolean hasSeenElection;
    private long lastSkipTimeMs = Long.MIN_VALUE;

    /** Whether the last leader epoch was an election that needed this replica's report. */
    private boolean followsQuorumElection;

    /** The partition epoch for whose handover this replica is prepared. */
    private int preparedEpoch = NO_EPOCH;

    private boolean wasPreparedUntilElection;

    /** As the leader, the partition epochs of the last preparation that has started, and that has ended. */
    private int requestedEpoch = NO_EPOCH;

    private int answeredEpoch = NO_EPOCH;
    private int preparedTargetId = NO_BROKER;

    /** {@code resumeLater} has the held batches decided again in a later task. */
    Succession(ReplicaState replica, BatchForwarder forwarder, Runnable resumeLater) {
        this.replica = replica;
        this.shard = replica.getShard();
        this.forwarder = forwarder;
        this.resumeLater = resumeLater;
    }

    /** Called at each new partition epoch, before the replica's role changes. */
    void onPartitionChanged(PartitionInfo previous) {
        PartitionInfo info = replica.getInfo();
        Ingress ingress = findIngress();
        int brokerId = shard.getBrokerId();
        if (ingress != null && info.isr().contains(brokerId) && !previous.isr().contains(brokerId)) {
            ingress.recordOutageEnd();
        }
        if (info.leaderEpoch() == previous.leaderEpoch()) {
            return;
        }
        hasSeenElection = true;
        if (info.leaderEpoch() != previous.leaderEpoch() + 1) {
            lastSkipTimeMs = shard.getLoop().getClock().getMonotonicMs();
            predecessorId = NO_BROKER;
        } else if (previous.leader() != NO_BROKER) {
            predecessorId = previous.leader();
            predecessorEpoch = previous.leaderEpoch();
        }
        followsQuorumElection = previous.isInQuorumElection();
        wasPreparedUntilElection = preparedEpoch == previous.partitionEpoch();
        if (ingress != null && previous.leader() == brokerId) {
            ingress.preparedSuccessorId = answeredEpoch == previous.partitionEpoch() ? preparedTargetId : NO_BROKER;
        }
    }

    /** Returns whether a batch that arrives now may have been sent after an election that this replica has won. */
    boolean mayBeElected() {
        PartitionInfo info = replica.getInfo();
        return preparedEpoch == info.partitionEpoch() || (info.isInQuorumElection() && replica.wasInIsr());
    }

    /** Starts the inheritance, unless this replica follows itself. */
    Ingress onElected() {
        Ingress ingress = forwarder.getIngresses().acquireIngress(replica.getId());
        int leaderEpoch = replica.getInfo().leaderEpoch();
        if (predecessorId == shard.getBrokerId()
                && ingress.findFormerLeaders() != null
                && ingress.getLastLeaderEpoch() == predecessorEpoch) {
            ingress.continueEpoch(leaderEpoch);
            return ingress;
        }
        ingress.startEpoch(leaderEpoch, lastSkipTimeMs);
        if (followsQuorumElection) {
            ingress.markElectionAnnounced();
        }
        BrokerInfo predecessor = predecessorId == shard.getBrokerId() ? null : shard.findBroker(predecessorId);
        if (predecessor == null || predecessor.fenced()) {
            ingress.inheritFormerLeaders(hasSeenElection ? FormerLeaders.createLostList() : List.of());
        } else {
            queryPredecessor(predecessor, ingress);
        }
        return ingress;
    }

    /** Returns whether the answer of the predecessor is no longer expected. */
    boolean isPredecessorFenced() {
        BrokerInfo predecessor = shard.findBroker(predecessorId);
        return predecessor == null || predecessor.fenced();
    }

    /** See {@link TargetPreparation}. {@code onEnded} runs after the answer. */
    TargetPreparation.State prepareTarget(Runnable onEnded) {
        PartitionInfo info = replica.getInfo();
        int partitionEpoch = info.partitionEpoch();
        BrokerInfo target = shard.findBroker(info.handoverTarget());
        if (target != null && requestedEpoch != partitionEpoch) {
            requestedEpoch = partitionEpoch;
            forwarder
                    .getClients()
                    .getClient(target, replica.getId())
                    .sendWhenReady(
                            ProtocolVersions.INGRESS_EPOCHS,
                            requestId -> new Preparation(requestId, replica.getId(), partitionEpoch),
                            response -> {
                                if (requestedEpoch == partitionEpoch) {
                                    answeredEpoch = partitionEpoch;
                                    preparedTargetId = ForwardingClient.isCompleted(response) ? target.id() : NO_BROKER;
                                    shard.getLoop().execute(onEnded);
                                }
                            });
        }
        Ingress ingress = findIngress();
        FormerLeaders formerLeaders = ingress == null ? null : ingress.findFormerLeaders();
        if (ingress == null || formerLeaders == null) {
            return TargetPreparation.State.PENDING;
        }
        if (target == null || answeredEpoch == partitionEpoch) {
            return TargetPreparation.State.ENDED;
        }
        long nowMs = shard.getLoop().getClock().getMonotonicMs();
        return formerLeaders.getMinEpoch(target.id(), nowMs) < ingress.getEpoch()
                ? TargetPreparation.State.READING_INPUT
                : TargetPreparation.State.PENDING;
    }

    /**
     * Returns the steps of this replica's preparation, which return whether it has ended. Its earlier input gets the
     * old ingress epoch, and later input waits for the end of {@code partitionEpoch}.
     */
    BooleanSupplier createPreparation(int partitionEpoch) {
        long startTimeMs = shard.getLoop().getClock().getMonotonicMs();
        return () -> {
            int currentEpoch = replica.getInfo().partitionEpoch();
            if (currentEpoch == partitionEpoch
                    && (findIngress() == null
                            || forwarder.getClientInput().hasDispatchedInput(replica.getId(), startTimeMs))) {
                preparedEpoch = partitionEpoch;
            }
            return currentEpoch > partitionEpoch || isPreparedFor(partitionEpoch);
        };
    }

    boolean isPreparedFor(int partitionEpoch) {
        return preparedEpoch == partitionEpoch;
    }

    private void queryPredecessor(BrokerInfo predecessor, Ingress ingress) {
        int ingressEpoch = ingress.getEpoch();
        int queriedEpoch = predecessorEpoch;
        boolean wasPrepared = wasPreparedUntilElection;
        ForwardingClient client = forwarder.getClients().getClient(predecessor, replica.getId());
        client.sendWhenReady(
                ProtocolVersions.INGRESS_EPOCHS,
                requestId -> new HistoryQuery(requestId, replica.getId(), queriedEpoch),
                response -> {
                    if (ingress.getEpoch() != ingressEpoch) {
                        return;
                    }
                    List<FormerLeader> inherited = FormerLeaders.createLostList();
                    if (response instanceof History history) {
                        CodeProbes.recordHit("replication.former_leaders_inherited");
                        inherited = history.formerLeaders();
                        replica.recordResignation(queriedEpoch);
                        if (wasPrepared && history.preparedSuccessorId() == shard.getBrokerId()) {
                            ingress.markElectionAnnounced();
                        }
                    } else if (client.getProtocolVersion() == ProtocolVersions.ACKNOWLEDGED_FORWARDING) {
                        inherited = List.of(new FormerLeader(
                                predecessor.id(), Append.NO_INGRESS_EPOCH, FormerLeaders.RETENTION_MS));
                    }
                    ingress.inheritFormerLeaders(inherited);
                    resumeLater.run();
                });
    }

    private @Nullable Ingress findIngress() {
        return forwarder.getIngresses().findIngress(replica.getId());
    }
}
