package io.runflat.server.overview;

import io.runflat.common.PartitionId;
import io.runflat.metadata.BrokerInfo;
import io.runflat.metadata.ClusterImage;
import io.runflat.server.status.ClusterAssessment;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Saves the pass over all partitions while nothing that it reads has changed. Not thread-safe. */
final class AssessmentCache {
    private record Entry(ClusterImage image, Set<PartitionId> stalledIds, ClusterAssessment assessment) {
        @SuppressWarnings("ReferenceEquality") // Successive images share an unchanged map of topics.
        boolean isValidFor(ClusterReader.Reading reading) {
            return image.topics() == reading.image().topics()
                    && listBrokerStates(image).equals(listBrokerStates(reading.image()))
                    && image.overrides().equals(reading.image().overrides())
                    && stalledIds.equals(reading.stalledIds());
        }
    }

    private @Nullable Entry entry;

    ClusterAssessment getAssessment(ClusterReader.Reading reading) {
        if (entry == null || !entry.isValidFor(reading)) {
            entry = new Entry(
                    reading.image(),
                    reading.stalledIds(),
                    ClusterAssessment.assessCluster(reading.image(), reading.stalledIds(), Map.of()));
        }
        return entry.assessment();
    }

    void clear() {
        entry = null;
    }

    /** Omits the directories' witness sequences, which change every few seconds under load. */
    private static List<BrokerInfo> listBrokerStates(ClusterImage image) {
        return image.brokers().values().stream()
                .map(broker -> new BrokerInfo(
                        broker.id(),
                        broker.epoch(),
                        broker.rack(),
                        broker.listeners(),
                        broker.internalEndpoint(),
                        broker.shardCount(),
                        broker.directories().stream()
                                .map(directory -> new BrokerInfo.Directory(
                                        directory.id(), directory.health(), 0, directory.damagedPartitions()))
                                .toList(),
                        broker.fenced(),
                        broker.shuttingDown(),
                        broker.impairment()))
                .toList();
    }
}
