package io.runflat.lifecycle;

import io.runflat.metadata.ClusterImage;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Stores the IDs of the registered brokers in the data directories. After an accepted loss of metadata, they tell a log
 * search which brokers the lost entries had registered. Belongs to the control loop.
 */
final class KnownBrokers {
    private final BrokerDirectories directories;

    /** The stored IDs that no image of this process has had. They stay stored while a log search may need them. */
    private final Set<Integer> unregisteredIds;

    KnownBrokers(BrokerDirectories directories) {
        this.directories = directories;
        this.unregisteredIds = new HashSet<>(directories.getKnownBrokerIds());
    }

    void recordImage(ClusterImage image) {
        Set<Integer> registeredIds = image.brokers().keySet();
        unregisteredIds.removeAll(registeredIds);
        if (!unregisteredIds.isEmpty()
                && registeredIds.stream().noneMatch(image.overrides()::retainsUnassignedLogs)
                && !image.hasLogSearch()) {
            unregisteredIds.clear();
        }
        directories.recordKnownBrokerIds(Stream.concat(registeredIds.stream(), unregisteredIds.stream())
                .sorted()
                .toList());
    }
}
