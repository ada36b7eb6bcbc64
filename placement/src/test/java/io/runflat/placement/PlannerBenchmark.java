package io.runflat.placement;

import io.runflat.metadata.BalancerMode;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;

/** Times the plans for 150 brokers and 200,000 partitions, of which 5% carry 90% of 5 million batches per second. */
final class PlannerBenchmark {
    private PlannerBenchmark() {}

    public static void main(String[] arguments) {
        LoadedCluster cluster = new LoadedCluster(150, 8, 5_000, 40);
        Random random = new Random(1);
        double[] rates = random.doubles(cluster.partitionIds.size())
                .map(value -> value < 0.05 ? 450 : 2.6)
                .toArray();
        cluster.reportInterval(rates);
        timePlans("unbalanced load", cluster, Set.of());
        double initialRatio = cluster.computeBusiestShardRatio(rates);
        cluster.runUntilBalanced(BalancerMode.ALL);
        System.out.printf("busiest shard: %.2f, then %.2f%n", initialRatio, cluster.computeBusiestShardRatio(rates));
        timePlans("balanced", cluster, Set.of());
        timePlans("drain", cluster, Set.of(7));
        IntStream.range(150, 153).forEach(cluster::addBroker);
        timePlans("3 new brokers", cluster, Set.of());
        IntStream.range(153, 180).forEach(cluster::addBroker);
        timePlans("30 new brokers", cluster, Set.of());
    }

    private static void timePlans(String name, LoadedCluster cluster, Set<Integer> drainedIds) {
        for (int run = 0; run < 3; run++) {
            long startNanos = System.nanoTime();
            List<Move> moves = cluster.createPlan(BalancerMode.ALL, drainedIds).moves();
            long durationMs = (System.nanoTime() - startNanos) / 1_000_000;
            long copyCount = moves.stream()
                    .mapToLong(move -> move.getAddedReplicas().size())
                    .sum();
            System.out.printf("%s: %d ms, %d moves, %d copies%n", name, durationMs, moves.size(), copyCount);
        }
    }
}
