package io.runflat.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.metadata.BalancerMode;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** 60 brokers of four shards and 6,000 partitions, at 1.5 million batches per second. */
class LoadPlannerTest {
    private static final int PARTITION_COUNT = 6_000;
    private static final double MEAN_RATE = 250;

    private final LoadedCluster cluster = new LoadedCluster(60, 4, 10, PARTITION_COUNT / 10);

    @ParameterizedTest
    @CsvSource({"0, LEADERS, 1", "0.5, LEADERS, 1", "0.5, LEADERS, 2", "1, ALL, 1", "1, ALL, 2", "1, ALL, 3"})
    void busiestShardEndsWithinTenPercentOfTheMean(double sigma, BalancerMode mode, long seed) {
        double[] rates = drawRates(new Random(seed), sigma);
        assertThat(cluster.computeBusiestShardRatio(rates)).isGreaterThan(1.11);
        cluster.reportInterval(rates);

        List<Move> moves = cluster.runUntilBalanced(mode);

        assertThat(cluster.computeBusiestShardRatio(rates)).isLessThan(1.10);
        assertThat(moves)
                .filteredOn(move -> !move.getAddedReplicas().isEmpty())
                .hasSizeLessThanOrEqualTo(2 * PARTITION_COUNT / 100);
        assertThat(moves)
                .allMatch(move -> move.targetReplicas().stream()
                                .map(id -> id % 3)
                                .distinct()
                                .count()
                        == 3);
    }

    /** Each interval's rates vary by 20%, or half of the partitions are busy in turn for 30 s. */
    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false"})
    void nothingMovesAfterConvergence(boolean isPeriodic, boolean hasDominantPartition) {
        Random random = new Random(1);
        double[] meanRates = drawRates(random, 1);
        if (hasDominantPartition) {
            meanRates[0] = 0.08 * MEAN_RATE * PARTITION_COUNT;
        }
        for (int interval = 0; interval < 90; interval++) {
            double[] rates = meanRates.clone();
            for (int index = 0; index < rates.length; index++) {
                rates[index] *= isPeriodic ? (index + interval / 3) % 2 * 2 : 1 + 0.2 * random.nextGaussian();
            }
            cluster.reportInterval(rates);
            if (interval >= 60) {
                assertThat(cluster.runUntilBalanced(BalancerMode.ALL))
                        .as("interval %d", interval)
                        .isEmpty();
            } else if (interval >= 3) {
                cluster.runUntilBalanced(BalancerMode.ALL);
            }
        }
    }

    @Test
    void dominantPartitionIsNamedAndItsBrokerLeadsNoOther() {
        double[] rates = drawRates(new Random(1), 0);
        rates[0] = 0.08 * MEAN_RATE * PARTITION_COUNT;
        cluster.reportInterval(rates);

        cluster.runUntilBalanced(BalancerMode.ALL);

        assertThat(cluster.createPlan(BalancerMode.ALL, Set.of()).imbalance().dominantPartition())
                .isEqualTo("topic0-0");
        int leaderId =
                cluster.state.findPartition(cluster.partitionIds.getFirst()).leader();
        assertThat(cluster.partitionIds)
                .filteredOn(id -> cluster.state.findPartition(id).leader() == leaderId)
                .hasSize(1);
    }

    private static double[] drawRates(Random random, double sigma) {
        return IntStream.range(0, PARTITION_COUNT)
                .mapToDouble(_ -> MEAN_RATE * Math.exp(sigma * random.nextGaussian() - sigma * sigma / 2))
                .toArray();
    }
}
