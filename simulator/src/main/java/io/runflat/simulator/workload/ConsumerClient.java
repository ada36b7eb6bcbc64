package io.runflat.simulator.workload;

import io.runflat.common.PartitionId;
import io.runflat.replication.Partition;
import io.runflat.replication.PartitionError;
import io.runflat.simulator.check.HistoryChecker;
import io.runflat.simulator.cluster.Randomness;
import io.runflat.simulator.cluster.SimulatedCluster;
import org.jspecify.annotations.Nullable;

/** Follows the tail of a partition on its leader, or replays it from random offsets on any replica. */
public final class ConsumerClient extends SimulatedClient {
    private static final long FETCH_INTERVAL_MS = 50;
    private static final long TIMEOUT_MS = 1_000;

    private final HistoryChecker history;
    private final ClientMetadata metadata;
    private final boolean replaying;
    private @Nullable ClientConnection connection;
    private @Nullable PartitionId partitionId;
    private long offset;
    private long responseDeadlineMs;
    private boolean finished;

    public ConsumerClient(
            SimulatedCluster cluster, HistoryChecker history, String topicName, int partitionIndex, boolean replaying) {
        super(cluster, FETCH_INTERVAL_MS);
        this.history = history;
        this.metadata = new ClientMetadata(cluster, topicName, partitionIndex);
        this.replaying = replaying;
    }

    @Override
    public boolean isFinished() {
        return finished;
    }

    @Override
    void runStep() {
        if (connection != null && connection.isOpen() && scheduler.getNowMs() < responseDeadlineMs) {
            return;
        }
        if (connection == null || !connection.isOpen() || responseDeadlineMs != 0) {
            reconnect();
        }
        ClientConnection target = connection;
        if (target != null) {
            responseDeadlineMs = scheduler.getNowMs() + TIMEOUT_MS;
            long fetchOffset = offset;
            boolean finalFetch = isFinishing();
            target.sendRequest(partition -> fetchBatches(target, partition, fetchOffset, finalFetch));
        }
    }

    private void reconnect() {
        if (connection != null) {
            connection.close();
        }
        connection = metadata.openConnection(replaying);
        if (connection != null && !connection.getPartitionId().equals(partitionId)) {
            partitionId = connection.getPartitionId();
            offset = 0;
        }
    }

    /** Runs on the broker. */
    private void fetchBatches(ClientConnection target, Partition partition, long fetchOffset, boolean finalFetch) {
        if (partition.isClosed() || (!replaying && partition.checkLeader(Partition.ANY_EPOCH) != PartitionError.NONE)) {
            target.sendResponse(target::close);
            return;
        }
        int maxBytes = finalFetch ? Integer.MAX_VALUE : Randomness.drawLogUniform(random, 64, 1 << 20);
        history.readWhenReady(
                target.getBroker(),
                partition,
                fetchOffset,
                maxBytes,
                nextOffset -> sendResponse(target, partition, nextOffset, finalFetch));
    }

    private void sendResponse(ClientConnection target, Partition partition, long nextOffset, boolean finalFetch) {
        boolean reachedEnd = nextOffset >= partition.getHighWatermark();
        target.sendResponse(() -> {
            responseDeadlineMs = 0;
            boolean hasAdvanced = nextOffset > offset;
            offset = nextOffset;
            finished = finalFetch && (replaying || reachedEnd);
            if (replaying && (reachedEnd || random.nextInt(20) == 0)) {
                offset = random.nextLong(nextOffset + 1);
                target.close();
            } else if (finalFetch && !finished && hasAdvanced) {
                // The recovery deadline must measure the brokers, not this client's fetch interval.
                runStep();
            }
        });
    }

    @Override
    public String toString() {
        return (replaying ? "replay" : "tail") + " consumer of " + metadata + " at offset " + offset;
    }
}
