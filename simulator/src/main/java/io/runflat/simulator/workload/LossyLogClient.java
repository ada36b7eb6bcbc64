package io.runflat.simulator.workload;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.runflat.common.PartitionId;
import io.runflat.metadata.TopicInfo;
import io.runflat.replication.Partition;
import io.runflat.replication.PartitionError;
import io.runflat.simulator.check.HistoryChecker;
import io.runflat.simulator.cluster.SimulatedCluster;
import java.util.Arrays;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;

/** Appends and deletes records in a topic whose forced elections may lose them, so it checks no record. */
public final class LossyLogClient extends SimulatedClient {
    private static final long STEP_INTERVAL_MS = 40;
    private static final int MEAN_STEPS_PER_DELETION = 8;
    private static final int TIMEOUT_MS = 3_000;

    private final String topicName;
    private final RecordDeleter deleter;
    private boolean hasFinalAcknowledgment;

    public LossyLogClient(SimulatedCluster cluster, HistoryChecker history, String topicName) {
        super(cluster, STEP_INTERVAL_MS);
        this.topicName = topicName;
        this.deleter = new RecordDeleter(cluster, history, random);
    }

    @Override
    public boolean isFinished() {
        return hasFinalAcknowledgment;
    }

    @Override
    void runStep() {
        TopicInfo topic = cluster.getCommittedImage().topicsByName().get(topicName);
        if (topic == null) {
            return;
        }
        PartitionId partitionId =
                new PartitionId(topic.id(), random.nextInt(topic.partitions().size()));
        if (!isFinishing() && random.nextInt(MEAN_STEPS_PER_DELETION) == 0) {
            deleter.deleteRecords(partitionId);
        } else {
            cluster.getBrokers().forEach(broker -> broker.runOnReplica(partitionId, this::appendBatch));
        }
    }

    private void appendBatch(Partition partition) {
        if (partition.checkLeader(Partition.ANY_EPOCH) != PartitionError.NONE) {
            return;
        }
        SimpleRecord[] records = new SimpleRecord[random.nextInt(1, 5)];
        Arrays.fill(records, new SimpleRecord(0, new byte[random.nextInt(200)]));
        ByteBuf batch = Unpooled.wrappedBuffer(
                MemoryRecords.withRecords(Compression.NONE, records).buffer());
        partition.append(
                batch,
                0,
                batch.readableBytes(),
                TIMEOUT_MS,
                (error, _, _) -> hasFinalAcknowledgment |= error == PartitionError.NONE && isFinishing());
    }

    @Override
    public String toString() {
        return "client of " + topicName;
    }
}
