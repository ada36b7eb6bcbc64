package io.runflat.simulator.workload;

import static io.runflat.simulator.check.Violations.checkPromise;

import io.runflat.common.CodeProbes;
import io.runflat.simulator.check.HistoryChecker;
import io.runflat.simulator.cluster.SimulatedCluster;
import java.util.List;
import java.util.stream.IntStream;

/**
 * An idempotent producer that behaves like librdkafka: it has one producer ID for all partitions of a topic. After a
 * sequence error on any of them, it waits for all responses, raises its epoch and renumbers all unacknowledged batches. It
 * never abandons a batch, so a correct broker never makes it do that.
 */
public final class LibrdkafkaProducer extends SimulatedClient {
    private final String topicName;
    private final List<LibrdkafkaPartition> partitions;
    private short producerEpoch;

    public LibrdkafkaProducer(SimulatedCluster cluster, HistoryChecker history, String topicName) {
        super(cluster, cluster.getConfig().produceIntervalMs());
        this.topicName = topicName;
        long producerId = random.nextLong(Long.MAX_VALUE);
        this.partitions = IntStream.range(0, cluster.getConfig().partitionsPerTopic())
                .mapToObj(index -> new LibrdkafkaPartition(cluster, history, topicName, index, producerId))
                .toList();
    }

    /** The epoch is checked last, so that a duplicate is reported if the renumbering has caused one. */
    @Override
    public boolean isFinished() {
        boolean finished = partitions.stream().allMatch(LibrdkafkaPartition::isFinished);
        checkPromise(!finished || producerEpoch == 0, "P3: %s got a sequence error and renumbered its batches", this);
        return finished;
    }

    @Override
    void runStep() {
        partitions.forEach(LibrdkafkaPartition::failExpiredRequests);
        if (partitions.stream().anyMatch(LibrdkafkaPartition::hasSequenceError)) {
            if (partitions.stream().anyMatch(LibrdkafkaPartition::hasRequestsInFlight)) {
                return;
            }
            CodeProbes.recordHit("client.producer_epoch_raised");
            producerEpoch++;
            partitions.forEach(partition -> partition.renumberBatches(producerEpoch));
        }
        partitions.forEach(partition -> partition.sendBatches(producerEpoch, isFinishing()));
    }

    @Override
    public String toString() {
        return "librdkafka producer of " + topicName;
    }
}
