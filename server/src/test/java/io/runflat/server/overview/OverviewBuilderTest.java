package io.runflat.server.overview;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.Gson;
import io.runflat.common.DirectoryHealth;
import io.runflat.common.DirectoryId;
import io.runflat.common.Endpoint;
import io.runflat.common.LatencyHistogram;
import io.runflat.common.TopicId;
import io.runflat.kafka.traffic.ByteCounts;
import io.runflat.kafka.traffic.TrafficSnapshot;
import io.runflat.metadata.BrokerInfo;
import io.runflat.metadata.BrokerOverrides;
import io.runflat.metadata.ClusterImage;
import io.runflat.metadata.ClusterVersion;
import io.runflat.metadata.DeletedPrefixes;
import io.runflat.metadata.PartitionInfo;
import io.runflat.metadata.TopicConfig;
import io.runflat.metadata.TopicInfo;
import io.runflat.metadata.security.SecurityImage;
import io.runflat.server.status.BrokerActivity;
import io.runflat.server.status.BrokerActivity.GroupOffsets;
import io.runflat.server.status.BrokerActivity.Offsets;
import io.runflat.server.status.BrokerActivity.TopicOffsets;
import io.runflat.server.status.ClusterHealth;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class OverviewBuilderTest {
    private static final TopicId TOPIC_ID = new TopicId(1, 1);
    private static final List<Integer> BROKER_IDS = List.of(1, 2, 3);

    private final ActivityHistory history = new ActivityHistory();
    private final OverviewBuilder builder = new OverviewBuilder("test", 1, history);
    private final LatencyHistogram latencies = new LatencyHistogram();
    private ClusterImage image = createImage(3, BROKER_IDS);
    private long producedBytes;
    private long oldestOperationAgeMs;
    private Offsets offsets;

    @Test
    void sizeDoesNotDependOnThePartitionCountOrOnTheTimeOpen() {
        IntStream.range(0, 1_000).forEach(second -> buildOverview(1_000L * second, BROKER_IDS));
        image = createImage(200_000, List.of(1, 2));

        Overview overview = buildOverview(1_000_000, BROKER_IDS);
        assertThat(overview.partitions().underReplicated().count()).isEqualTo(200_000);
        assertThat(overview.brokers().getFirst().leaderCount()).isEqualTo(200_000);
        assertThat(new Gson().toJson(overview).length()).isLessThan(64 * 1024);
    }

    @Test
    void brokerThatDoesNotRespondDegradesTheClusterBeforeItIsFenced() {
        assertThat(buildOverview(0, BROKER_IDS).health()).isEqualTo(ClusterHealth.HEALTHY);
        producedBytes = 1_000;

        Overview overview = buildOverview(2_000, List.of(1, 2));
        assertThat(overview.health()).isEqualTo(ClusterHealth.DEGRADED);
        assertThat(overview.brokers().getLast().load()).isNull();
        assertThat(overview.total().producedBytesPerSecond()).isEqualTo(1_000);
    }

    @Test
    void brokerWithoutAResponseIsHealthyDuringAnUpgrade() {
        image = new ClusterImage(
                1,
                1,
                image.brokers(),
                image.topics(),
                image.topicsByName(),
                image.security(),
                image.overrides(),
                image.tombstones(),
                ClusterVersion.ACTIVITY_REPORTS - 1);

        assertThat(buildOverview(0, List.of(1)).health()).isEqualTo(ClusterHealth.HEALTHY);
    }

    @Test
    void percentilesCoverOnlyTheIntervalAndAStalledDiskCountsByItsAge() {
        latencies.recordNanos(2_000_000_000);
        buildOverview(0, BROKER_IDS);
        IntStream.range(0, 100).forEach(_ -> latencies.recordNanos(7_000_000));
        Overview.Point busy = buildOverview(2_000, BROKER_IDS).history().getLast();
        oldestOperationAgeMs = 1_900;
        Overview.Point stalled = buildOverview(4_000, BROKER_IDS).history().getLast();

        assertThat(busy.produceP50Ms()).isEqualTo(7.5);
        assertThat(busy.slowestDiskMs()).isEqualTo(9.95);
        assertThat(stalled.produceP50Ms()).isNull();
        assertThat(stalled.slowestDiskMs()).isEqualTo(1_900);
    }

    @Test
    void timeWithoutAViewerIsPartOfNoInterval() {
        buildOverview(0, BROKER_IDS);
        producedBytes = 1_000_000;
        history.removeExpiredSamples(60_000);
        buildOverview(60_000, BROKER_IDS);

        Overview overview = buildOverview(61_000, BROKER_IDS);
        assertThat(overview.total().producedBytesPerSecond()).isZero();
        assertThat(overview.history()).extracting(Overview.Point::durationMs).containsExactly(1_000L);
    }

    @Test
    void lagIsNeverNegativeAndCountsThePartitionsWithoutAHighWatermark() {
        offsets = new Offsets(
                List.of(new TopicOffsets(TOPIC_ID, List.of(1, 0), List.of(50L, 100L))),
                List.of(
                        new GroupOffsets("current", new TopicOffsets(TOPIC_ID, List.of(0), List.of(100L))),
                        new GroupOffsets(
                                "behind\n", new TopicOffsets(TOPIC_ID, List.of(0, 1, 2), List.of(60L, 55L, 0L))),
                        new GroupOffsets("deleted", new TopicOffsets(new TopicId(2, 2), List.of(0), List.of(0L)))),
                /* complete= */ false);
        buildOverview(0, List.of(1));
        offsets = null;

        assertThat(buildOverview(2_000, List.of(1)).lags())
                .isEqualTo(new GroupLags(
                        List.of(
                                new GroupLags.Lag("behind<U+000A>", "events", 40, 1),
                                new GroupLags.Lag("current", "events", 0, 0)),
                        2,
                        false));
    }

    @Test
    @ExpectedToFail(value = "overview-hides-outage-without-controller", withExceptions = AssertionError.class)
    void clusterWithoutAControllerAndTwoOfThreeBrokersIsNotMerelyDegraded() {
        var reading = new ClusterReader.Reading(
                image, /* isControllerActive= */ false, List.of(), Set.of(), null, Map.of(1, createActivity(0)));

        assertThat(builder.buildOverview(reading, true, 0).health())
                .isNotIn(ClusterHealth.HEALTHY, ClusterHealth.DEGRADED);
    }

    @Test
    @ExpectedToFail(value = "overview-omits-details", withExceptions = AssertionError.class)
    void lagCountsOrMarksThePartitionsWithoutACommit() {
        offsets = new Offsets(
                List.of(new TopicOffsets(TOPIC_ID, List.of(0, 1, 2), List.of(100L, 100L, 100L))),
                List.of(new GroupOffsets("group", new TopicOffsets(TOPIC_ID, List.of(0), List.of(60L)))),
                /* complete= */ true);

        assertThat(buildOverview(0, List.of(1)).lags().largest().getFirst())
                .matches(
                        lag -> lag.recordCount() == 240 || lag.unknownPartitionCount() == 2,
                        "includes partitions 1 and 2, or is a lower bound");
    }

    @Test
    void assessmentIsReusedUntilABrokerChangesMoreThanItsWitness() {
        AssessmentCache cache = new AssessmentCache();
        var first = cache.getAssessment(replaceDirectory(DirectoryHealth.HEALTHY, 1));

        assertThat(cache.getAssessment(replaceDirectory(DirectoryHealth.HEALTHY, 2)))
                .isSameAs(first);
        assertThat(cache.getAssessment(replaceDirectory(DirectoryHealth.FAILED, 2))
                        .underReplicated())
                .hasSize(3);
    }

    private ClusterReader.Reading replaceDirectory(DirectoryHealth health, long witnessSequence) {
        SortedMap<Integer, BrokerInfo> brokers = new TreeMap<>(image.brokers());
        brokers.put(3, createBroker(3, health, witnessSequence));
        var changed = new ClusterImage(1, 1, brokers, image.topics(), image.topicsByName());
        return new ClusterReader.Reading(changed, true, List.of(), Set.of(), null, Map.of());
    }

    private static BrokerInfo createBroker(int id, DirectoryHealth health, long witnessSequence) {
        var directory = new BrokerInfo.Directory(new DirectoryId(id), health, witnessSequence, null);
        return new BrokerInfo(id, 1, null, Map.of(), new Endpoint("broker", id), 1, List.of(directory), false, false);
    }

    private BrokerActivity createActivity(long timeMs) {
        var counters = new TrafficSnapshot.Counters(Map.of(), ByteCounts.ZERO, new ByteCounts(producedBytes, 0));
        List<Long> counts = Arrays.stream(latencies.getCounts()).boxed().toList();
        return new BrokerActivity(
                1,
                timeMs,
                new TrafficSnapshot(counters, counters, counters),
                counts,
                0,
                List.of(new BrokerActivity.Disk(
                        "/data", DirectoryHealth.HEALTHY, null, oldestOperationAgeMs, 0, counts)),
                new BrokerActivity.Backfill(0, 0, 0, 0L),
                null,
                offsets);
    }

    private Overview buildOverview(long timeMs, List<Integer> respondingIds) {
        BrokerActivity activity = createActivity(timeMs);
        Map<Integer, BrokerActivity> activities = new TreeMap<>();
        respondingIds.forEach(id -> activities.put(id, activity));
        return builder.buildOverview(
                new ClusterReader.Reading(image, true, List.of(), Set.of(), null, activities), true, timeMs);
    }

    private static ClusterImage createImage(int partitionCount, List<Integer> isr) {
        SortedMap<Integer, BrokerInfo> brokers = new TreeMap<>();
        BROKER_IDS.forEach(id -> brokers.put(id, createBroker(id, DirectoryHealth.HEALTHY, 0)));
        var partition = new PartitionInfo(
                BROKER_IDS,
                BROKER_IDS.stream().map(DirectoryId::new).toList(),
                List.of(),
                isr,
                1,
                0,
                0,
                2,
                2,
                -1,
                false,
                -1,
                List.of(),
                List.of(),
                List.of(),
                List.of(),
                DeletedPrefixes.EMPTY,
                /* commitRule= */ null);
        var topic =
                new TopicInfo(TOPIC_ID, "events", TopicConfig.DEFAULT, Collections.nCopies(partitionCount, partition));
        return new ClusterImage(
                1,
                1,
                brokers,
                new TreeMap<>(Map.of(TOPIC_ID, topic)),
                new TreeMap<>(Map.of(topic.name(), topic)),
                SecurityImage.EMPTY,
                BrokerOverrides.EMPTY,
                new TreeMap<>(),
                ClusterVersion.LATEST);
    }
}
