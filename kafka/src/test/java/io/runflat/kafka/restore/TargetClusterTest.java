package io.runflat.kafka.restore;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TargetClusterTest {
    @ParameterizedTest
    @CsvSource({"45000, 75000, 120000, 1", "45000, 14000, 45000, 0", "-1, 75000, -1, 0"})
    void longCopyExtendsTheRetentionTimeAndReportsIt(
            String retentionMs, long copyDurationMs, String expectedRetentionMs, int expectedProblemCount) {
        Map<String, String> settings = new HashMap<>(Map.of("retention.ms", retentionMs));
        List<String> problems = new ArrayList<>();

        TargetCluster.extendRetentionTime("positions", settings, copyDurationMs, problems::add);

        assertThat(settings).containsEntry("retention.ms", expectedRetentionMs);
        assertThat(problems).hasSize(expectedProblemCount);
    }
}
