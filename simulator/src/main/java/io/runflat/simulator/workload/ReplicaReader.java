package io.runflat.simulator.workload;

import io.runflat.common.PartitionId;
import io.runflat.metadata.TopicInfo;
import io.runflat.replication.Partition;
import io.runflat.simulator.check.HistoryChecker;
import io.runflat.simulator.check.KeyValueChecker;
import io.runflat.simulator.check.LookupChecker;
import io.runflat.simulator.cluster.Randomness;
import io.runflat.simulator.cluster.SimulatedBroker;
import io.runflat.simulator.cluster.SimulatedCluster;

/**
 * Replays one partition from random offsets on any replica, and looks up timestamps. It bypasses the Kafka protocol,
 * which serves only leaders.
 */
public final class ReplicaReader extends SimulatedClient {
    private static final long READ_INTERVAL_MS = 50;
    private static final int LOOKUP_ONE_IN = 10;

    private final HistoryChecker history;
    private final String topicName;
    private final int partitionIndex;
    private SimulatedBroker broker;
    private long offset;

    public ReplicaReader(SimulatedCluster cluster, HistoryChecker history, String topicName, int partitionIndex) {
        super(cluster, READ_INTERVAL_MS);
        this.history = history;
        this.topicName = topicName;
        this.partitionIndex = partitionIndex;
        this.broker = cluster.getBrokers().getFirst();
    }

    /** The final reads of all replicas take its role. */
    @Override
    public boolean isFinished() {
        return isFinishing();
    }

    @Override
    void runStep() {
        TopicInfo topic = cluster.getCommittedImage().topicsByName().get(topicName);
        if (topic == null) {
            return;
        }
        PartitionId partitionId = new PartitionId(topic.id(), partitionIndex);
        if (random.nextInt(20) == 0 || broker.findPartition(partitionId) == null) {
            seekRandomly(partitionId);
        }
        SimulatedBroker target = broker;
        target.runOnReplica(partitionId, partition -> readBatches(target, partition));
    }

    private void readBatches(SimulatedBroker target, Partition partition) {
        if (random.nextInt(LOOKUP_ONE_IN) == 0 && !topicName.equals(KeyValueChecker.TOPIC_NAME)) {
            lookUpTimestamp(partition);
        }
        int maxBytes = Randomness.drawLogUniform(random, 64, 1 << 20);
        history.readWhenReady(target, partition, offset, maxBytes, nextOffset -> {
            offset = nextOffset;
            if (nextOffset >= partition.getHighWatermark()) {
                seekRandomly(partition.getId());
            }
        });
    }

    private void lookUpTimestamp(Partition partition) {
        LookupChecker checker = new LookupChecker(history, partition, offset);
        if (random.nextBoolean()) {
            checker.checkMaximum();
        } else {
            checker.checkFirstMatch(history.getLog(partition.getId())
                    .findTimestampMs(random.nextLong(partition.getHighWatermark() + 1)));
        }
    }

    private void seekRandomly(PartitionId partitionId) {
        broker = Randomness.pickElement(random, cluster.getBrokers());
        offset = random.nextLong(history.getLog(partitionId).getEndOffset() + 1);
    }

    @Override
    public String toString() {
        return "replica reader of " + topicName + "-" + partitionIndex;
    }
}
