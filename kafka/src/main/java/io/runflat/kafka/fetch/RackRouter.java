package io.runflat.kafka.fetch;

import io.runflat.common.PartitionId;
import io.runflat.kafka.protocol.BrokerAddress;
import io.runflat.metadata.PartitionInfo;
import io.runflat.replication.ReadablePartition;
import io.runflat.replication.Shard;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * Directs one connection's fetches to replicas in its {@code client.rack}. Shards that read in parallel may call
 * {@link #selectFollower}.
 *
 * <p>The fetch errors of a consumer with a rack carry no leader hint, so it finds a new leader through Metadata. If its
 * request has the current leader epoch, a broker that cannot serve it answers without an error and names the leader as
 * the preferred replica. A client without epochs first gets {@code NOT_LEADER_OR_FOLLOWER}, unless it has read from
 * that broker as a follower.
 *
 * <ul>
 *   <li>The leader redirects the consumer to a healthy, complete ISR member that lags by at most 50 ms, and from then
 *       on sends that follower each high watermark at once.
 *   <li>The follower serves only what it knows to be committed, and only while it has a stream from the leader and a
 *       lease from the controller.
 *   <li>It reports the end of the log only once the leader has confirmed its high watermark after the request, and it
 *       has received that. This takes one round trip, or two if the leader is idle. Without quorum commit, a new lease
 *       suffices too. Otherwise the high watermark is -1.
 *   <li>It never answers {@code OFFSET_OUT_OF_RANGE}. In any doubt it sends the client to the leader, which serves that
 *       partition itself until 10 s after its last redirect.
 * </ul>
 */
final class RackRouter {
    /** A client that returns within this time could not read from the follower, so the leader serves it meanwhile. */
    private static final long REDIRECT_INTERVAL_MS = 10_000;

    private final String listenerName;
    /** Oldest first. */
    private final SequencedMap<PartitionId, Long> redirectTimesMs = new LinkedHashMap<>();

    private String clientRack = "";

    RackRouter(String listenerName) {
        this.listenerName = listenerName;
    }

    /** An empty {@code rack} means that the client reads only from leaders. */
    void setClientRack(String rack) {
        clientRack = rack;
    }

    String getClientRack() {
        return clientRack;
    }

    private boolean isInClientRack(Shard shard, int brokerId) {
        BrokerAddress broker = BrokerAddress.findLiveBroker(shard.getImage(), brokerId, listenerName);
        return broker != null && clientRack.equals(broker.rack());
    }

    /**
     * Returns the follower from which the client should read, or {@link PartitionInfo#NO_BROKER} for {@code leader}
     * itself.
     */
    int selectFollower(Shard shard, ReadablePartition leader) {
        if (clientRack.isEmpty() || isInClientRack(shard, leader.getInfo().leader())) {
            return PartitionInfo.NO_BROKER;
        }
        return redirectClient(shard, leader);
    }

    private synchronized int redirectClient(Shard shard, ReadablePartition leader) {
        long nowMs = shard.getLoop().getClock().getMonotonicMs();
        while (!redirectTimesMs.isEmpty()
                && nowMs - redirectTimesMs.firstEntry().getValue() >= REDIRECT_INTERVAL_MS) {
            redirectTimesMs.pollFirstEntry();
        }
        if (!redirectTimesMs.containsKey(leader.getId())) {
            // Clients ignore a preferred replica that Metadata does not list, such as a substitute.
            for (int brokerId : leader.getInfo().getAssignedReplicas()) {
                if (isInClientRack(shard, brokerId) && leader.delegateReads(brokerId)) {
                    redirectTimesMs.put(leader.getId(), nowMs);
                    return brokerId;
                }
            }
        }
        return PartitionInfo.NO_BROKER;
    }
}
