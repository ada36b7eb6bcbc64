package io.runflat.placement;

/**
 * The size of a partition and the cost of its replicas, in estimated processor cores.
 *
 * @param leaderLoad a mean over minutes, like {@code followerLoad}
 * @param recentLeaderLoad that of the latest report
 */
public record PartitionLoad(
        long storedBytes,
        double leaderLoad,
        double followerLoad,
        double recentLeaderLoad,
        boolean hasUnsequencedProducer) {
    public static final PartitionLoad NONE = new PartitionLoad(0, 0, 0, 0, false);
}
