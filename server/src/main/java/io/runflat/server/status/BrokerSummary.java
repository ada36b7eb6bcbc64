package io.runflat.server.status;

import io.runflat.common.DirectoryHealth;
import io.runflat.metadata.BrokerInfo;
import io.runflat.metadata.ClusterImage;
import io.runflat.metadata.Impairment;
import io.runflat.metadata.PartitionInfo;
import io.runflat.metadata.Substitute;
import io.runflat.metadata.TopicInfo;
import io.runflat.replication.status.BrokerStatus;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * {@code state} is serving, stopping or fenced. A fenced broker's directories are as it last reported them. The
 * components are JSON fields.
 */
public record BrokerSummary(
        int id,
        @Nullable String rack,
        String address,
        String state,
        @Nullable Impairment impairment,
        boolean cordoned,
        long replicaCount,
        long substituteCount,
        long leaderCount,
        List<Directory> directories,
        Map<String, String> settings) {

    /** {@code path} is null if the broker did not answer. */
    public record Directory(String id, @Nullable String path, DirectoryHealth health) {
        @Override
        public String toString() {
            String state = health.name().toLowerCase(Locale.ROOT);
            return health == DirectoryHealth.HEALTHY || path == null ? state : state + "(" + path + ")";
        }
    }

    private static final class RoleCounts {
        private long replicaCount;
        private long substituteCount;
        private long leaderCount;
    }

    static List<BrokerSummary> describeBrokers(ClusterImage image, Map<Integer, BrokerStatus> statuses) {
        Map<Integer, RoleCounts> counts = new HashMap<>();
        for (TopicInfo topic : image.topics().values()) {
            for (PartitionInfo info : topic.partitions()) {
                for (int brokerId : info.getAssignedReplicas()) {
                    getCounts(counts, brokerId).replicaCount++;
                }
                for (Substitute substitute : info.substitutes()) {
                    getCounts(counts, substitute.brokerId()).substituteCount++;
                }
                getCounts(counts, info.leader()).leaderCount++;
            }
        }
        return image.brokers().values().stream()
                .map(broker -> describeBroker(image, broker, statuses.get(broker.id()), getCounts(counts, broker.id())))
                .toList();
    }

    /** A drained broker may be stopped. */
    public boolean isDrained() {
        return cordoned && replicaCount + substituteCount == 0;
    }

    public boolean isHealthy() {
        return isDrained()
                || (state.equals("serving")
                        && impairment == null
                        && directories.stream().allMatch(directory -> directory.health() == DirectoryHealth.HEALTHY));
    }

    private static RoleCounts getCounts(Map<Integer, RoleCounts> counts, int brokerId) {
        return counts.computeIfAbsent(brokerId, _ -> new RoleCounts());
    }

    private static BrokerSummary describeBroker(
            ClusterImage image, BrokerInfo broker, @Nullable BrokerStatus status, RoleCounts counts) {
        String unfencedState = broker.shuttingDown() ? "stopping" : "serving";
        return new BrokerSummary(
                broker.id(),
                broker.rack(),
                broker.internalEndpoint().toString(),
                broker.fenced() ? "fenced" : unfencedState,
                broker.fenced() ? null : broker.impairment(),
                image.overrides().isCordoned(broker.id()),
                counts.replicaCount,
                counts.substituteCount,
                counts.leaderCount,
                broker.directories().stream()
                        .map(directory -> new Directory(
                                directory.id().toString(),
                                status == null ? null : status.findPath(directory.id()),
                                directory.health()))
                        .toList(),
                image.overrides().getValues(broker.id()));
    }
}
