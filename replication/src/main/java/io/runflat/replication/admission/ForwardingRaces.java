package io.runflat.replication.admission;

import io.runflat.metadata.PartitionInfo;
import io.runflat.metadata.TopicCreation;
import io.runflat.replication.RejectionHistory;
import io.runflat.replication.state.ReplicaState;
import java.util.ArrayDeque;

/** Orders the batches that a client sends to one partition's leader with those that it sent via a peer. */
final class ForwardingRaces {
    /** The transit to the peer, and as long again for the forwarding. */
    private static final long FIRST_BATCH_WAIT_MS = 2 * RejectionHistory.TRANSIT_TIME_MS;

    /** Twice the interval at which the Java client and kafka-python refresh their metadata by default. */
    private static final long STALE_METADATA_MS = 600_000;

    /** A forwarded batch is valid for a third of this. The rest covers a close that its forwarder has not seen yet. */
    private static final long DIRECT_BATCH_RETENTION_MS = 3 * ForwardedAppend.VALIDITY_MS;

    private record DirectBatch(int checksum, long timeMs) {}

    private record ForwardedBatch(long forwarderArrivalMs, long timeMs) {}

    private final ReplicaState replica;
    private final ArrayDeque<DirectBatch> directBatches = new ArrayDeque<>(0);

    /** Of the last {@link #FIRST_BATCH_WAIT_MS}, those that reached their forwarder before every later one. */
    private final ArrayDeque<ForwardedBatch> forwardedBatches = new ArrayDeque<>(0);

    ForwardingRaces(ReplicaState replica) {
        this.replica = replica;
    }

    /** {@code forwarderArrivalMs} is when the accepted batch reached its forwarder, in the shard's time. */
    void recordForwardedBatch(long forwarderArrivalMs) {
        removeExpired();
        while (!forwardedBatches.isEmpty() && forwardedBatches.getLast().forwarderArrivalMs >= forwarderArrivalMs) {
            forwardedBatches.removeLast();
        }
        forwardedBatches.add(
                new ForwardedBatch(forwarderArrivalMs, replica.getShard().getTimeMs()));
    }

    /** Records a batch that was accepted from a client whose retries have the same bytes. */
    void recordDirectBatch(IncomingBatch batch) {
        removeExpired();
        directBatches.add(
                new DirectBatch(batch.identity.checksum(), replica.getShard().getTimeMs()));
    }

    /** Returns whether any batch remains. */
    boolean removeExpired() {
        long thresholdMs = replica.getShard().getTimeMs() - DIRECT_BATCH_RETENTION_MS;
        while (!directBatches.isEmpty() && directBatches.element().timeMs < thresholdMs) {
            directBatches.remove();
        }
        long forwardedThresholdMs = replica.getShard().getTimeMs() - FIRST_BATCH_WAIT_MS;
        while (!forwardedBatches.isEmpty() && forwardedBatches.element().timeMs < forwardedThresholdMs) {
            forwardedBatches.remove();
        }
        return !directBatches.isEmpty() || !forwardedBatches.isEmpty();
    }

    /** A false match makes the leader reject a forwarded batch, whose retry is then stored. */
    boolean hasDirectBatch(int checksum) {
        return directBatches.stream().anyMatch(direct -> direct.checksum == checksum);
    }

    /**
     * Returns whether earlier batches of this client may still be on their way via a peer. A client changes to this
     * leader when it learns of the election, which can be minutes later, and its first batch here shows that. It waits
     * for as long as forwarders deliver batches that reached them by then, or soon after.
     */
    boolean mayHaveBatchesInTransit(IncomingBatch batch, long epochStartMs) {
        long nowMs = replica.getShard().getTimeMs();
        boolean mayHaveChangedLeader = mayHaveFormerLeader() && nowMs < epochStartMs + STALE_METADATA_MS;
        if (batch.origin == null || (!mayHaveChangedLeader && forwardedBatches.isEmpty())) {
            return false;
        }
        long lastTransitMs = FIRST_BATCH_WAIT_MS
                + replica.getUnsequencedProducers().getFirstArrivalTimeMs(batch.origin.client(), batch.arrivalTimeMs);
        removeExpired();
        return nowMs <= lastTransitMs
                || (!forwardedBatches.isEmpty() && forwardedBatches.element().forwarderArrivalMs <= lastTransitMs);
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
