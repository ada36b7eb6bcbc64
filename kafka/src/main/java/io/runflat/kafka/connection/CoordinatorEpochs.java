package io.runflat.kafka.connection;

import io.runflat.metadata.ClusterImage;
import io.runflat.metadata.PartitionInfo;
import io.runflat.metadata.TopicInfo;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.UUID;

/**
 * Tells whether a group coordinator has moved since a transactional producer last reached one. The state is per
 * producer, because it must outlive a closed connection. An epoch is the sum of the offsets topic's leader epochs.
 * Thread-safe.
 */
public final class CoordinatorEpochs {
    private static final int MAX_PRODUCER_COUNT = 100_000;

    /** A producer that this broker does not know may have cached the first coordinators. */
    private static final ProducerEpochs UNKNOWN = new ProducerEpochs(0, 0);

    /**
     * @param confirmed the producer's cached coordinators are at least as recent as this epoch
     * @param pending the epoch at its last AddOffsetsToTxn, which an EndTxn confirms
     */
    private record ProducerEpochs(long confirmed, long pending) {}

    /** From the least recently used one. */
    private final SequencedMap<UUID, ProducerEpochs> epochsByProducerKey =
            new LinkedHashMap<>(16, 0.75f, /* accessOrder= */ true);

    synchronized void recordNewProducer(UUID producerKey, ClusterImage image) {
        long epoch = computeEpoch(image);
        putEpochs(producerKey, new ProducerEpochs(epoch, epoch));
    }

    synchronized void recordAddedOffsets(UUID producerKey, ClusterImage image) {
        putEpochs(producerKey, new ProducerEpochs(getEpochs(producerKey).confirmed(), computeEpoch(image)));
    }

    synchronized void recordEnd(UUID producerKey) {
        epochsByProducerKey.computeIfPresent(
                producerKey, (_, epochs) -> new ProducerEpochs(epochs.pending(), epochs.pending()));
    }

    synchronized boolean hasCoordinatorMoved(UUID producerKey, ClusterImage image) {
        return getEpochs(producerKey).confirmed() != computeEpoch(image);
    }

    private ProducerEpochs getEpochs(UUID producerKey) {
        return epochsByProducerKey.getOrDefault(producerKey, UNKNOWN);
    }

    private void putEpochs(UUID producerKey, ProducerEpochs epochs) {
        epochsByProducerKey.put(producerKey, epochs);
        if (epochsByProducerKey.size() > MAX_PRODUCER_COUNT) {
            epochsByProducerKey.pollFirstEntry();
        }
    }

    private static long computeEpoch(ClusterImage image) {
        TopicInfo topic = image.topicsByName().get(TopicInfo.OFFSETS_TOPIC_NAME);
        return topic == null
                ? 0
                : topic.partitions().stream()
                        .mapToLong(PartitionInfo::leaderEpoch)
                        .sum();
    }
}
