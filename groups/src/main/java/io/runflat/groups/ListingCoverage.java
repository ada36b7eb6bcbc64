package io.runflat.groups;

import io.runflat.common.Clock;
import io.runflat.common.PartitionId;
import io.runflat.controller.client.MetadataListener;
import io.runflat.metadata.BrokerInfo;
import io.runflat.metadata.ClusterImage;
import io.runflat.metadata.TopicInfo;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;

/**
 * Decides whether this broker's listing and those of the other brokers cover every partition of the offsets topic. A client requests
 * one listing from each unfenced broker, at different times, and its requests do not say when it began. Thread-safe.
 */
final class ListingCoverage implements MetadataListener {
    /** Covers a request that was in transit, or unread in a paused process, while the successor answered its own. */
    private static final long RESIGNATION_WINDOW_MS = 2_000;

    /**
     * A client retries a failed broker until it returns, and keeps the listings that the others gave before they took over its
     * partitions. The retry follows the return within {@code reconnect.backoff.max.ms}: 1 s in Java, and 10 s in librdkafka.
     */
    private static final long UNFENCING_WINDOW_MS = 12_000;

    private final int brokerId;
    private final Clock clock;
    private final AtomicLong windowEndNanos = new AtomicLong(Long.MIN_VALUE);

    /** Owned by the control event loop. */
    private Map<Integer, BrokerInfo> previousBrokers = Map.of();

    ListingCoverage(int brokerId, Clock clock) {
        this.brokerId = brokerId;
        this.clock = clock;
    }

    /** The unfencing of another broker counts too, because it may lead partitions and be absent from the client's metadata. */
    @Override
    public void applyImage(ClusterImage image, Runnable onApplied) {
        if (image.topicsByName().containsKey(TopicInfo.OFFSETS_TOPIC_NAME)
                && image.brokers().size() > 1
                && image.brokers().values().stream().anyMatch(this::isNewlyUnfenced)) {
            extendWindow(UNFENCING_WINDOW_MS);
        }
        previousBrokers = image.brokers();
        onApplied.run();
    }

    void recordResignation() {
        extendWindow(RESIGNATION_WINDOW_MS);
    }

    /** See {@link GroupCoordinators#mayOmitMovedGroups}. */
    boolean mayOmitMovedGroups(long firstAttemptNanos) {
        return firstAttemptNanos <= windowEndNanos.get();
    }

    /** Returns whether this broker is unfenced, and each partition is in {@code listedIds} or has another unfenced leader. */
    boolean coversAllPartitions(ClusterImage image, Set<PartitionId> listedIds) {
        TopicInfo topic = image.topicsByName().get(TopicInfo.OFFSETS_TOPIC_NAME);
        return isUnfenced(image, brokerId)
                && (topic == null
                        || IntStream.range(0, topic.partitions().size()).allMatch(index -> {
                            int leaderId = topic.partitions().get(index).leader();
                            return listedIds.contains(new PartitionId(topic.id(), index))
                                    || (leaderId != brokerId && isUnfenced(image, leaderId));
                        }));
    }

    private static boolean isUnfenced(ClusterImage image, int brokerId) {
        BrokerInfo broker = image.brokers().get(brokerId);
        return broker != null && !broker.fenced();
    }

    private boolean isNewlyUnfenced(BrokerInfo broker) {
        BrokerInfo previous = previousBrokers.get(broker.id());
        return !broker.fenced() && (previous == null || previous.fenced() || previous.epoch() != broker.epoch());
    }

    private void extendWindow(long durationMs) {
        windowEndNanos.accumulateAndGet(
                clock.getMonotonicNanos() + TimeUnit.MILLISECONDS.toNanos(durationMs), Math::max);
    }
}
