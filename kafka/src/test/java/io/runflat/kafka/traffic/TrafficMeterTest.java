package io.runflat.kafka.traffic;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.common.TopicId;
import io.runflat.testkit.AllocationMeter;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TrafficMeterTest {
    private static final TopicId TOPIC_ID = new TopicId(1, 1);
    private static final String PRINCIPAL = "User:alice";
    private static final int LIGHT_CLIENT_COUNT = 300_000;

    private final TrafficMeter meter = new TrafficMeter();
    private long nowMs;

    @Test
    void countersOfFewNamesAreExactAndCumulative() {
        meter.recordTopic(TOPIC_ID, 100, 0);
        meter.recordClient("scanner", PRINCIPAL, 100, 0);
        createSnapshot();
        meter.recordTopic(TOPIC_ID, 0, 30);
        meter.recordTopic(new TopicId(2, 2), 0, 5);
        meter.recordClient("", PRINCIPAL, 0, 35);
        meter.recordClient("idle", PRINCIPAL, 0, 0);

        TrafficSnapshot snapshot = createSnapshot();
        assertThat(snapshot.topics())
                .as("the second topic is deleted")
                .isEqualTo(new TrafficSnapshot.Counters(
                        Map.of("events", new ByteCounts(100, 30)), new ByteCounts(0, 5), new ByteCounts(100, 35)));
        assertThat(snapshot.clients().byName())
                .isEqualTo(Map.of("scanner", new ByteCounts(100, 0), "", new ByteCounts(0, 35)));
        assertThat(snapshot.users().byName()).isEqualTo(Map.of("alice", new ByteCounts(100, 35)));
    }

    /** Each request of a heavy client is smaller than that of a light one, and the counters are all taken. */
    @Test
    void manyLightClientsDoNotHideClientsWithHalfAPercentOfTheBytes() {
        recordLightClients(0);
        createSnapshot();
        SplittableRandom random = new SplittableRandom(1);
        Map<String, Long> expectedBytes = new HashMap<>();
        for (int index = 0; index < LIGHT_CLIENT_COUNT; index++) {
            meter.recordClient("truck-" + index, PRINCIPAL, 1_000, 0);
            String clientId = "heavy-" + random.nextInt(20);
            meter.recordClient(clientId, PRINCIPAL, 120, 0);
            expectedBytes.merge(clientId, 120L, Long::sum);
        }

        Map<String, ByteCounts> counters = createSnapshot().clients().byName();
        assertThat(counters).hasSize(NamedCounters.MAX_NAME_COUNT);
        expectedBytes.forEach(
                (clientId, byteCount) -> assertThat(counters.get(clientId).producedBytes())
                        .as(clientId)
                        .isBetween(byteCount * 95 / 100, byteCount));
    }

    @Test
    void formerlyHeavyClientsDoNotHideANewOne() {
        for (int index = 0; index < 10_000; index++) {
            meter.recordClient("former-" + index, PRINCIPAL, Integer.MAX_VALUE, 0);
        }
        createSnapshot();
        meter.recordClient("new", PRINCIPAL, 0, 100_000);

        assertThat(createSnapshot().clients().byName()).containsEntry("new", new ByteCounts(0, 100_000));
    }

    @Test
    void lightClientsReplaceNoCounterUntilItHasBeenIdle() {
        recordLightClients(0);
        TrafficSnapshot.Counters first = createSnapshot().clients();
        recordLightClients(LIGHT_CLIENT_COUNT);
        TrafficSnapshot.Counters second = createSnapshot().clients();

        assertThat(second.byName()).isEqualTo(first.byName());
        assertThat(second.unattributed().getSum())
                .isEqualTo(1_000L * (2 * LIGHT_CLIENT_COUNT - NamedCounters.MAX_NAME_COUNT));
        nowMs += NamedCounters.IDLE_TIMEOUT_MS;
        meter.recordClient("late", PRINCIPAL, 1, 0);
        assertThat(createSnapshot().clients().byName()).containsOnlyKeys("late");
    }

    @Test
    void longClientIdIsTruncatedBetweenCodePoints() {
        meter.recordClient("🚚".repeat(8_000), PRINCIPAL, 1, 0);

        assertThat(createSnapshot().clients().byName()).containsOnlyKeys("🚚".repeat(TrafficMeter.MAX_NAME_LENGTH / 2));
    }

    @Test
    void concurrentSnapshotsLoseNoBytes() {
        List<Thread> threads = IntStream.range(0, 4)
                .mapToObj(_ -> Thread.ofPlatform().start(() -> {
                    for (int index = 0; index < 200_000; index++) {
                        meter.recordClient("shared", PRINCIPAL, 3, 1);
                    }
                }))
                .toList();
        while (threads.stream().anyMatch(Thread::isAlive)) {
            createSnapshot();
        }

        assertThat(createSnapshot().clients().byName()).isEqualTo(Map.of("shared", new ByteCounts(2_400_000, 800_000)));
    }

    @Test
    void recordingAllocatesNothing() {
        String[] clientIds =
                IntStream.range(0, 50_000).mapToObj(index -> "truck-" + index).toArray(String[]::new);
        Runnable recordAll = () -> {
            for (String clientId : clientIds) {
                meter.recordTopic(TOPIC_ID, 1, 0);
                meter.recordClient(clientId, PRINCIPAL, 1, 0);
            }
        };
        recordAll.run();

        assertThat(AllocationMeter.measureBytes(recordAll)).isLessThan(clientIds.length);
    }

    private void recordLightClients(int firstIndex) {
        for (int index = firstIndex; index < firstIndex + LIGHT_CLIENT_COUNT; index++) {
            meter.recordClient("truck-" + index, PRINCIPAL, 1_000, 0);
        }
    }

    private TrafficSnapshot createSnapshot() {
        return meter.createSnapshot(topicId -> topicId.equals(TOPIC_ID) ? "events" : null, ++nowMs);
    }
}
