package io.runflat.server.status;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.kafka.traffic.ByteCounts;
import io.runflat.kafka.traffic.TrafficSnapshot;
import io.runflat.server.status.TrafficRates.NamedRate;
import io.runflat.server.status.TrafficRates.Rate;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class TrafficRatesTest {
    @Test
    void ratesAreSummedOverBrokersWithDifferentIntervals() {
        var intervals = ActivityInterval.pairResponses(
                Map.of(
                        1, createActivity(1, 0, 1_000, Map.of("a", 500L, "idle", 100L)),
                        2, createActivity(2, 7_000, 0, Map.of())),
                Map.of(
                        1, createActivity(1, 2_000, 1_700, Map.of("a", 700L, "idle", 100L, "b", 300L, "c", 20L)),
                        2, createActivity(2, 8_000, 90, Map.of("a", 90L))));

        TrafficRates rates = TrafficRates.computeRates(intervals.values(), 2);
        assertThat(rates.total()).isEqualTo(new Rate(440, 0));
        assertThat(rates.clients().busiest()).containsExactly(new NamedRate("a", 190, 0), new NamedRate("b", 150, 0));
        assertThat(rates.clients().other()).isEqualTo(new Rate(100, 0));
    }

    @Test
    void counterThatStartedAgainCountsFromZero() {
        var interval = new ActivityInterval(
                createActivity(1, 0, 1_000, Map.of("a", 900L)), createActivity(1, 1_000, 1_050, Map.of("a", 40L)));

        assertThat(TrafficRates.computeRates(List.of(interval), 1).clients())
                .isEqualTo(new TrafficRates.Ranking(List.of(new NamedRate("a", 40, 0)), new Rate(10, 0)));
    }

    @Test
    void restartedAndMissingBrokersHaveNoInterval() {
        BrokerActivity start = createActivity(1, 0, 0, Map.of());
        BrokerActivity restarted = createActivity(2, 1_000, 0, Map.of());

        assertThat(ActivityInterval.pairResponses(Map.of(1, start, 2, start), Map.of(1, restarted, 3, restarted)))
                .isEmpty();
    }

    @Test
    void invisibleCharactersAreEscaped() {
        assertThat(DisplayNames.escapeName("a\033[2J\n" + Character.toString(0x202E) + "$1 é🚚"))
                .isEqualTo("a<U+001B>[2J<U+000A><U+202E>$1 é🚚");
        assertThat(DisplayNames.escapeName("")).isEqualTo("\"\"");
    }

    private static BrokerActivity createActivity(
            long processId, long timeMs, long totalBytes, Map<String, Long> producedBytesByName) {
        var counters = new TrafficSnapshot.Counters(
                producedBytesByName.entrySet().stream()
                        .collect(Collectors.toMap(Map.Entry::getKey, entry -> new ByteCounts(entry.getValue(), 0))),
                ByteCounts.ZERO,
                new ByteCounts(totalBytes, 0));
        return new BrokerActivity(
                processId,
                timeMs,
                new TrafficSnapshot(counters, counters, counters),
                List.of(),
                0,
                List.of(),
                new BrokerActivity.Backfill(0, 0, 0, 0L),
                null,
                null);
    }
}
