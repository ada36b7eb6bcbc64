package io.runflat.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.simulator.ClusterSimulator.Result;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClusterSimulatorTest {
    private static final int SEED_COUNT = 100;

    @Test
    void fixedSeedsKeepAllPromises() {
        List<Result> results = LongStream.rangeClosed(1, SEED_COUNT)
                .parallel()
                .mapToObj(seed -> ClusterSimulator.runSeed(seed, null, null))
                .toList();

        assertThat(results).filteredOn(result -> result.failure() != null).isEmpty();
        assertThat(results).allMatch(result -> result.acknowledgmentCount() > 0);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5})
    void seedReplaysExactlyWithAndWithoutTrace(long seed) {
        List<String> firstTrace = new ArrayList<>();
        List<String> secondTrace = new ArrayList<>();

        Result untraced = ClusterSimulator.runSeed(seed, null, null);

        assertThat(ClusterSimulator.runSeed(seed, null, firstTrace::add)).isEqualTo(untraced);
        assertThat(ClusterSimulator.runSeed(seed, null, secondTrace::add)).isEqualTo(untraced);
        assertThat(secondTrace).isNotEmpty().isEqualTo(firstTrace);
    }
}
