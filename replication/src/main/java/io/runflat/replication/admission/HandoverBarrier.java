package io.runflat.replication.admission;

import io.runflat.common.CodeProbes;
import io.runflat.metadata.BrokerInfo;
import io.runflat.metadata.PartitionInfo;
import io.runflat.metadata.TopicCreation;
import io.runflat.replication.ClientActivity;
import io.runflat.replication.RejectionHistory;
import io.runflat.replication.protocol.ForwardingMessages.Flush;
import io.runflat.replication.state.ReplicaState;
import io.runflat.replication.state.ShardContext;
import io.runflat.replication.state.UnsequencedProducers;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Holds a connection's first batch without a producer ID until the partition's former leaders have completed the
 * batches that the client sent them earlier; see {@link ForwardingFlush}. A client changes to this replica when it
 * learns of its election, which can be minutes later, and after the next election. Times are those of the shard.
 */
final class HandoverBarrier {
    /** The time that an earlier batch has to reach the socket of a former leader. */
    private static final long TRANSIT_TIME_MS = 2 * RejectionHistory.TRANSIT_TIME_MS;

    /** Twice the interval at which the clients refresh their metadata by default. */
    private static final long STALE_METADATA_MS = 600_000;

    private final ReplicaState replica;
    private final ShardContext shard;
    private final ForwardingClients clients;
    private final Runnable resumeLater;

    /** By broker ID, when each peer last led the partition or forwarded one of its batches. */
    private final Map<Integer, Long> peerTimesMs = new TreeMap<>();

    /** Since the last election of this replica. */
    private final UnsequencedProducers producers = new UnsequencedProducers();

    private int electionEpoch = RejectionHistory.NO_EPOCH;

    /** Until then, clients may change to this replica even if {@link #peerTimesMs} is empty. */
    private long clientChangeEndMs = Long.MIN_VALUE;

    /** The peers have completed the batches that reached them before this time. */
    private long flushedTimeMs = Long.MIN_VALUE;

    private long flushStartMs = Long.MIN_VALUE;

    /** The IDs of the peers that have not responded to the flush from {@link #flushStartMs}. */
    private Set<Integer> awaitedPeerIds = Set.of();

    /** {@code resumeLater} has the held batches decided again in a later task. */
    HandoverBarrier(ReplicaState replica, ForwardingClients clients, Runnable resumeLater) {
        this.replica = replica;
        this.shard = replica.getShard();
        this.clients = clients;
        this.resumeLater = resumeLater;
    }

    /** The last leader epoch of this replica. */
    int getElectionEpoch() {
        return electionEpoch;
    }

    Set<ClientActivity> listProducers() {
        return producers.listConnections();
    }

    void recordPeer(int brokerId) {
        if (brokerId != PartitionInfo.NO_BROKER && brokerId != shard.getBrokerId()) {
            peerTimesMs.put(brokerId, shard.getTimeMs());
        }
    }

    void onElected() {
        electionEpoch = replica.getInfo().leaderEpoch();
        clientChangeEndMs = mayHaveFormerLeader() ? shard.getTimeMs() + STALE_METADATA_MS : Long.MIN_VALUE;
        producers.removeAll();
        flushedTimeMs = Long.MIN_VALUE;
        flushStartMs = Long.MIN_VALUE;
        awaitedPeerIds = Set.of();
    }

    /** Returns whether earlier batches of {@code client} may be incomplete on a peer, and if so starts a flush. */
    boolean mustWait(ClientActivity client, long arrivalTimeMs) {
        long firstTimeMs = producers.recordBatch(client, arrivalTimeMs);
        long transitEndMs = firstTimeMs + TRANSIT_TIME_MS;
        if (firstTimeMs == Long.MIN_VALUE
                || transitEndMs < flushedTimeMs
                || electionEpoch == RejectionHistory.NO_EPOCH) {
            return false;
        }
        long nowMs = shard.getTimeMs();
        peerTimesMs.values().removeIf(timeMs -> timeMs < nowMs - STALE_METADATA_MS);
        if (peerTimesMs.isEmpty() && nowMs >= clientChangeEndMs) {
            producers.markOrdered(client);
            return false;
        }
        settleFlush();
        if (transitEndMs >= flushedTimeMs && transitEndMs < nowMs && awaitedPeerIds.isEmpty()) {
            startFlush();
            settleFlush();
        }
        return transitEndMs >= flushedTimeMs;
    }

    /** One flush at a time serves all connections. A peer that does not respond forwards no old batch either. */
    private void startFlush() {
        CodeProbes.recordHit("replication.former_leaders_flushed");
        Set<Integer> peerIds = new HashSet<>();
        awaitedPeerIds = peerIds;
        flushStartMs = shard.getTimeMs();
        int leaderEpoch = electionEpoch;
        for (int peerId : peerTimesMs.keySet()) {
            BrokerInfo peer = shard.findBroker(peerId);
            if (peer != null && !peer.fenced()) {
                peerIds.add(peerId);
                clients.getClient(peer, replica.getId())
                        .sendWhenReady(requestId -> new Flush(requestId, replica.getId(), leaderEpoch), () -> {
                            peerIds.remove(peerId);
                            resumeLater.run();
                        });
            }
        }
    }

    private void settleFlush() {
        if (awaitedPeerIds.stream().map(shard::findBroker).allMatch(peer -> peer == null || peer.fenced())) {
            awaitedPeerIds = Set.of();
            flushedTimeMs = flushStartMs;
        }
    }

    /**
     * The leader of a deleted topic of the same name counts, because it forwards batches that are addressed by name.
     */
    private boolean mayHaveFormerLeader() {
        PartitionInfo info = replica.getInfo();
        TopicCreation creation = replica.getTopic().creation();
        if (creation == null || creation.hasPredecessor()) {
            return info.leaderEpoch() > 0;
        }
        // A partition that was added later can start at a higher leader epoch.
        return info.leaderEpoch() > creation.leaderEpoch() && info.partitionEpoch() > 0;
    }
}
