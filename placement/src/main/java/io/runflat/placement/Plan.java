package io.runflat.placement;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The moves in order of priority. They fit into the directories in any order.
 *
 * @param obstacle why the first necessary move that the plan lacks is impossible
 * @param imbalance before the moves; null while every broker is nearly idle
 */
public record Plan(
        List<Move> moves,
        @Nullable String obstacle,
        @Nullable Imbalance imbalance) {
    /**
     * The highest loads, as multiples of the mean.
     *
     * @param dominantPartition the heaviest partition, if it alone exceeds the mean load of a shard
     */
    public record Imbalance(
            double busiestShardRatio,
            double busiestBrokerRatio,
            @Nullable String dominantPartition) {}
}
