package io.runflat.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.common.CodeProbes;
import io.runflat.simulator.ClusterSimulator.Result;
import io.runflat.simulator.cluster.Scenario;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClusterSimulatorTest {
    private static final int SEED_COUNT = 100;
    private static final int TRANSACTION_SEED_COUNT = 12;
    private static final int HANDOVER_SEED_COUNT = 40;
    private static final int PRODUCER_EXPIRY_SEED_COUNT = 40;
    private static final int PERMANENT_LOSS_SEED_COUNT = 40;
    private static final int METADATA_LOSS_SEED_COUNT = 40;
    private static final int BALANCING_SEED_COUNT = 20;
    private static final int LOAD_BALANCING_SEED_COUNT = 8;
    private static final int FORCED_ELECTION_SEED_COUNT = 40;
    private static final int DISK_SPACE_SEED_COUNT = 9;
    private static final int TIERED_SEED_COUNT = 20;

    /** JUnit creates an instance for each test, and the counts are those of the whole JVM. */
    private final Map<String, Long> initialProbeCounts = CodeProbes.getCounts();

    @Test
    void fixedSeedsKeepAllPromisesAndReachTheRareBranches() {
        List<Result> results = LongStream.rangeClosed(1, SEED_COUNT)
                .parallel()
                .mapToObj(seed -> ClusterSimulator.runSeed(seed, null, null))
                .toList();

        assertThat(results).filteredOn(result -> result.failure() != null).isEmpty();
        assertThat(results).allMatch(result -> result.acknowledgmentCount() > 0);
        assertThat(RequiredProbes.findMissedProbes(SEED_COUNT, getProbeCountsOfTest()))
                .as("probes of required-probes.txt that no seed reached")
                .isEmpty();
    }

    @Test
    void handoversKeepTheOrderWithoutIdempotence() {
        List<Result> results = LongStream.rangeClosed(1, HANDOVER_SEED_COUNT)
                .parallel()
                .mapToObj(seed -> ClusterSimulator.runSeed(seed, Scenario.HANDOVERS, null))
                .toList();

        assertThat(results).filteredOn(result -> result.failure() != null).isEmpty();
    }

    @Test
    void partitionsConvergeWithoutALostBrokerOrDisk() {
        List<Result> results = LongStream.rangeClosed(1, PERMANENT_LOSS_SEED_COUNT)
                .parallel()
                .mapToObj(seed -> ClusterSimulator.runSeed(seed, Scenario.PERMANENT_LOSS, null))
                .toList();

        assertThat(results).filteredOn(result -> result.failure() != null).isEmpty();
    }

    @Test
    void movesKeepAllRecordsAndReplicas() {
        List<Result> results = LongStream.rangeClosed(1, BALANCING_SEED_COUNT)
                .parallel()
                .mapToObj(seed -> ClusterSimulator.runSeed(seed, Scenario.BALANCING, null))
                .toList();

        assertThat(results).filteredOn(result -> result.failure() != null).isEmpty();
        assertThat(getProbeCountsOfTest())
                .containsKeys("controller.move_for_drain", "controller.relocated_replica_restored")
                .doesNotContainKey("controller.planning_failed");
    }

    @Test
    void movesForLoadKeepAllRecordsAndReplicas() {
        List<Result> results = LongStream.rangeClosed(1, LOAD_BALANCING_SEED_COUNT)
                .parallel()
                .mapToObj(seed -> ClusterSimulator.runSeed(seed, Scenario.LOAD_BALANCING, null))
                .toList();

        assertThat(results).filteredOn(result -> result.failure() != null).isEmpty();
        assertThat(getProbeCountsOfTest())
                .containsKey("controller.move_for_load")
                .doesNotContainKey("controller.planning_failed");
    }

    @Test
    void forcedElectionsRevertNoDeletion() {
        List<Result> results = LongStream.rangeClosed(1, FORCED_ELECTION_SEED_COUNT)
                .parallel()
                .mapToObj(seed -> ClusterSimulator.runSeed(seed, Scenario.FORCED_ELECTIONS, null))
                .toList();

        assertThat(results).filteredOn(result -> result.failure() != null).isEmpty();
    }

    @Test
    void tieredTopicsKeepAllPromises() {
        List<Result> results = LongStream.rangeClosed(1, TIERED_SEED_COUNT)
                .boxed()
                .flatMap(seed -> Stream.of(null, Scenario.FORCED_ELECTIONS)
                        .<Supplier<Result>>map(scenario -> () -> ClusterSimulator.runSeed(seed, scenario, true, null)))
                .toList()
                .parallelStream()
                .map(Supplier::get)
                .toList();

        assertThat(results).filteredOn(result -> result.failure() != null).isEmpty();
        assertThat(ClusterSimulator.runSeed(1, null, true, null)).isEqualTo(results.getFirst());
        assertThat(getProbeCountsOfTest())
                .containsKeys(
                        "check.object_deletion",
                        "check.remote_range",
                        "fault.object_damaged",
                        "fault.store_outage",
                        "replication.objects_expired",
                        "replication.remote_lookup",
                        "replication.remote_read",
                        "storage.segment_evicted");
    }

    @Test
    void fullVolumesStayReadableAndRecover() {
        List<Result> results = LongStream.rangeClosed(1, DISK_SPACE_SEED_COUNT)
                .parallel()
                .mapToObj(seed -> ClusterSimulator.runSeed(seed, Scenario.DISK_SPACE, null))
                .toList();

        assertThat(results).filteredOn(result -> result.failure() != null).isEmpty();
        assertThat(getProbeCountsOfTest())
                .containsKeys(
                        "fault.space_lost_checkpoint",
                        "replication.quarantine_verified",
                        "fault.space_open_transaction",
                        "fault.space_slow_leader_disk",
                        "fault.space_store_outage",
                        "fault.space_unlimited_retention");
    }

    @Test
    void retriesOfForgottenProducersAreStoredOnce() {
        List<Result> results = LongStream.rangeClosed(1, PRODUCER_EXPIRY_SEED_COUNT)
                .parallel()
                .mapToObj(seed -> ClusterSimulator.runSeed(seed, Scenario.PRODUCER_EXPIRY, null))
                .toList();

        assertThat(results).filteredOn(result -> result.failure() != null).isEmpty();
    }

    @Test
    void logSearchesKeepAllCommittedRecords() {
        List<Result> results = LongStream.rangeClosed(1, METADATA_LOSS_SEED_COUNT)
                .parallel()
                .mapToObj(seed -> ClusterSimulator.runSeed(seed, Scenario.METADATA_LOSS, null))
                .toList();

        assertThat(results).filteredOn(result -> result.failure() != null).isEmpty();
    }

    @Test
    void transactionsAreAtomicAndIsolated() {
        List<Result> results = LongStream.rangeClosed(1, TRANSACTION_SEED_COUNT)
                .parallel()
                .mapToObj(seed -> ClusterSimulator.runSeed(seed, Scenario.TRANSACTIONS, null))
                .toList();

        assertThat(results).filteredOn(result -> result.failure() != null).isEmpty();
        assertThat(ClusterSimulator.runSeed(1, Scenario.TRANSACTIONS, null)).isEqualTo(results.getFirst());
        assertThat(getProbeCountsOfTest())
                .containsKeys(
                        "client.request_delayed",
                        "client.transaction_committed_v1",
                        "client.transaction_committed_v2",
                        "client.transactional_zombie",
                        "compaction.aborted_batch_removed");
    }

    @Test
    void moreSeedsMustReachMoreProbes() {
        List<String> missedByFew = RequiredProbes.findMissedProbes(SEED_COUNT, Map.of());

        assertThat(missedByFew).isNotEmpty();
        assertThat(RequiredProbes.findMissedProbes(50_000, Map.of()))
                .containsAll(missedByFew)
                .hasSizeGreaterThan(missedByFew.size());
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

    /** Omits the probes that only earlier tests have reached. */
    private Map<String, Long> getProbeCountsOfTest() {
        Map<String, Long> counts = new TreeMap<>(CodeProbes.getCounts());
        counts.replaceAll((name, count) -> count - initialProbeCounts.getOrDefault(name, 0L));
        counts.values().removeIf(count -> count == 0);
        return counts;
    }
}
