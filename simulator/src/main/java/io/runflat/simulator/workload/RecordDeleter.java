package io.runflat.simulator.workload;

import io.runflat.common.LogPosition;
import io.runflat.common.PartitionId;
import io.runflat.control.protocol.DeleteRecordsRequest;
import io.runflat.replication.Partition;
import io.runflat.replication.PartitionError;
import io.runflat.simulator.check.CommittedLog;
import io.runflat.simulator.check.HistoryChecker;
import io.runflat.simulator.cluster.SimulatedBroker;
import io.runflat.simulator.cluster.SimulatedCluster;
import java.util.List;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the steps of DeleteRecords on every replica that acts as a leader. It calls them directly, because that API
 * shows neither the topic ID nor the leader epoch.
 */
final class RecordDeleter {
    private static final Logger LOG = LoggerFactory.getLogger(RecordDeleter.class);
    private static final int TIMEOUT_MS = 3_000;

    private final SimulatedCluster cluster;
    private final HistoryChecker history;
    private final RandomGenerator random;

    RecordDeleter(SimulatedCluster cluster, HistoryChecker history, RandomGenerator random) {
        this.cluster = cluster;
        this.history = history;
        this.random = random;
    }

    void deleteRecords(PartitionId partitionId) {
        for (SimulatedBroker broker : cluster.getBrokers()) {
            broker.runOnReplica(partitionId, partition -> {
                if (partition.isEpochMarkerCommitted()) {
                    storePrefix(broker, partition);
                }
            });
        }
    }

    private void storePrefix(SimulatedBroker broker, Partition leader) {
        long highWatermark = leader.getHighWatermark();
        long offset = random.nextBoolean() ? highWatermark : random.nextLong(highWatermark + 1);
        LogPosition prefix = new LogPosition(leader.getInfo().leaderEpoch(), offset);
        PartitionId partitionId = leader.getId();
        history.getLog(partitionId).permitDeletion(prefix);
        LOG.info("Deleting {} up to {}", partitionId, prefix);
        var request = new DeleteRecordsRequest(List.of(new DeleteRecordsRequest.Deletion(partitionId, prefix)));
        cluster.sendThroughAnyBroker(request, TIMEOUT_MS, response -> {
            LOG.debug("{} returned {}", request, response);
            if (response.outcomes().getFirst().isSuccess()) {
                broker.runOnReplica(partitionId, partition -> commitPrefix(partition, prefix));
            }
        });
    }

    private void commitPrefix(Partition partition, LogPosition prefix) {
        if (partition.checkLeader(prefix.epoch()) == PartitionError.NONE) {
            CommittedLog log = history.getLog(partition.getId());
            partition.advanceLogStartOffset(prefix.offset(), TIMEOUT_MS, error -> {
                LOG.debug("The deletion up to {} returned {}", prefix, error);
                if (error == PartitionError.NONE) {
                    log.recordAcknowledgedStartOffset(prefix.epoch(), prefix.offset());
                }
            });
        }
    }
}
