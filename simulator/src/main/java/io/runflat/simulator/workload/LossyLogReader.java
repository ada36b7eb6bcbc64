package io.runflat.simulator.workload;

import static io.runflat.simulator.check.SimulationViolations.checkPromise;

import io.runflat.common.CodeProbes;
import io.runflat.common.PartitionId;
import io.runflat.common.RecordBatches;
import io.runflat.metadata.TopicInfo;
import io.runflat.replication.Partition;
import io.runflat.simulator.cluster.Randomness;
import io.runflat.simulator.cluster.SimulatedBroker;
import io.runflat.simulator.cluster.SimulatedCluster;
import io.runflat.storage.ReadStatus;

/**
 * Reads random offsets of any replica of a topic whose forced elections may lose records. Each batch must belong to
 * that replica's history, which a leader epoch and an offset identify.
 */
public final class LossyLogReader extends SimulatedClient {
    private static final long STEP_INTERVAL_MS = 30;
    private static final int READ_BYTES = 4 << 10;

    private final String topicName;

    public LossyLogReader(SimulatedCluster cluster, String topicName) {
        super(cluster, STEP_INTERVAL_MS);
        this.topicName = topicName;
    }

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
        SimulatedBroker broker = Randomness.pickElement(random, cluster.getBrokers());
        broker.runOnReplica(
                new PartitionId(topic.id(), random.nextInt(topic.partitions().size())), partition -> {
                    long offset = random.nextLong(partition.getLogStartOffset(), partition.getHighWatermark() + 1);
                    if (readAndCheck(broker, partition, offset) == ReadStatus.PENDING) {
                        repeatWhenReady(broker, partition, offset);
                    }
                });
    }

    private void repeatWhenReady(SimulatedBroker broker, Partition partition, long offset) {
        partition.addListener(new Runnable() {
            @Override
            public void run() {
                if (partition.isClosed()
                        || offset < partition.getLogStartOffset()
                        || readAndCheck(broker, partition, offset) != ReadStatus.PENDING) {
                    partition.removeListener(this);
                }
            }
        });
    }

    private static ReadStatus readAndCheck(SimulatedBroker broker, Partition partition, long offset) {
        ReadStatus status = partition.read(offset, READ_BYTES, true, (source, index, length, _) -> {
            for (int next = index; next < index + length; next += RecordBatches.getSize(source, next)) {
                long lastOffset = RecordBatches.getEndOffset(source, next) - 1;
                CodeProbes.recordHit("check.lossy_batch_read");
                checkPromise(
                        RecordBatches.getLeaderEpoch(source, next)
                                == partition.getEpochHistory().findEpochOfOffset(lastOffset),
                        "Tiering history: %s returned a batch of epoch %d, which is not in its log, at offset %d of %s",
                        broker,
                        RecordBatches.getLeaderEpoch(source, next),
                        lastOffset,
                        partition.getId());
            }
        });
        checkPromise(
                status != ReadStatus.FAILED
                        || broker.mayFailReads(partition.getId())
                        || broker.mayFailRemoteRead(partition, offset),
                "Tiering copy: %s cannot read offset %d of %s without a fault",
                broker,
                offset,
                partition.getId());
        return status;
    }

    @Override
    public String toString() {
        return "reader of " + topicName;
    }
}
