package io.runflat.kafka.connection;

import io.runflat.metadata.BrokerInfo;
import io.runflat.metadata.ClusterImage;
import io.runflat.metadata.PartitionInfo;
import io.runflat.metadata.TopicInfo;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.UUID;

/**
 * Tells whether a group coordinator has moved since a transactional producer last reached that group's. The state is
 * per producer, because it must outlive a closed connection. An epoch is the sum of the offsets topic's leader epochs.
 * Thread-safe.
 */
public final class CoordinatorEpochs {
    private static final int MAX_ENTRY_COUNT = 100_000;

    /**
     * Shorter than the idle timeout of {@link CoordinatorLookupTrigger}, so a closed connection's replacement stays.
     */
    private static final long FAILOVER_PERIOD_MS = 2_000;

    /** A producer's last AddOffsetsToTxn, which an EndTxn or the addition of another group confirms. */
    private record Addition(UUID groupKey, long epoch) {}

    /**
     * The producer's cached coordinator is at least as recent as this epoch: for a group key that group's, and for a
     * producer key all. Without an entry, it may be the first one.
     */
    private final SequencedMap<UUID, Long> confirmedEpochs = new LinkedHashMap<>(16, 0.75f, /* accessOrder= */ true);

    private final SequencedMap<UUID, Addition> additionsByProducerKey =
            new LinkedHashMap<>(16, 0.75f, /* accessOrder= */ true);

    private long handshakeEpoch;
    private long failoverEndMs = Long.MIN_VALUE;

    /** Returns whether a broker is fenced, and this handshake is among the first since a coordinator has moved. */
    synchronized boolean recordHandshake(ClusterImage image, long nowMs) {
        long epoch = computeEpoch(image);
        // Another shard may have an older image.
        if (epoch > handshakeEpoch) {
            handshakeEpoch = epoch;
            failoverEndMs = nowMs + FAILOVER_PERIOD_MS;
        }
        return nowMs < failoverEndMs && image.brokers().values().stream().anyMatch(BrokerInfo::fenced);
    }

    synchronized void recordNewProducer(UUID producerKey, ClusterImage image) {
        putEntry(confirmedEpochs, producerKey, computeEpoch(image));
    }

    /** {@code groupKey} identifies the pair of the producer and the group. */
    synchronized void recordAddedOffsets(UUID producerKey, UUID groupKey, ClusterImage image) {
        Addition previous = additionsByProducerKey.get(producerKey);
        if (previous != null && !previous.groupKey().equals(groupKey)) {
            confirmAddition(producerKey);
        }
        putEntry(additionsByProducerKey, producerKey, new Addition(groupKey, computeEpoch(image)));
    }

    synchronized void confirmAddition(UUID producerKey) {
        Addition addition = additionsByProducerKey.remove(producerKey);
        if (addition != null) {
            putEntry(confirmedEpochs, addition.groupKey(), addition.epoch());
        }
    }

    synchronized boolean hasCoordinatorMoved(UUID producerKey, ClusterImage image) {
        Addition addition = additionsByProducerKey.get(producerKey);
        long groupEpoch = addition == null ? 0 : confirmedEpochs.getOrDefault(addition.groupKey(), 0L);
        return Math.max(groupEpoch, confirmedEpochs.getOrDefault(producerKey, 0L)) != computeEpoch(image);
    }

    /** Evicts the least recently used entry. */
    private static <V> void putEntry(SequencedMap<UUID, V> entries, UUID key, V value) {
        entries.put(key, value);
        if (entries.size() > MAX_ENTRY_COUNT) {
            entries.pollFirstEntry();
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
