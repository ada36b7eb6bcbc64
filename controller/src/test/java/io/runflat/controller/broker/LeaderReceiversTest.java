package io.runflat.controller.broker;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.control.protocol.HealthReport;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LeaderReceiversTest {
    /** The loads add up to 192% or to 0, so each of the 96 partitions adds 1% to its leader, or nothing. */
    @ParameterizedTest
    @CsvSource({"0, 0, 0, 16, 16", "92, 56, 44, 10, 22", "37, 75, 80, 10, 5", "17, 85, 90, 0, 0"})
    void balancesThirtyTwoLeadershipsUpToTheCpuLimit(
            int slowPercent, int firstPercent, int secondPercent, int expectedFirstCount, int expectedSecondCount) {
        LeaderReceivers receivers = new LeaderReceivers(
                Map.of(1, createReport(slowPercent), 2, createReport(firstPercent), 3, createReport(secondPercent)),
                96);

        List<Integer> receiverIds = Stream.generate(() -> receivers.selectReceiver(List.of(2, 3), _ -> true))
                .limit(32)
                .toList();

        assertThat(Collections.frequency(receiverIds, 2)).isEqualTo(expectedFirstCount);
        assertThat(Collections.frequency(receiverIds, 3)).isEqualTo(expectedSecondCount);
    }

    private static HealthReport createReport(int cpuPercent) {
        return new HealthReport(cpuPercent, 0, List.of(), null, null);
    }
}
