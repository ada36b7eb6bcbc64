package io.runflat.simulator.cluster;

import io.runflat.controller.ControllerConfig;
import io.runflat.controller.partition.SubstituteConfig;
import io.runflat.storage.StorageConfig;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The shape, the load and the faults of one run. Leaving out a random subset of the faults reaches states that a run
 * with all of them would keep interrupting.
 *
 * @param rackCount 0 if brokers and consumers have no racks
 * @param clientMemoryBytes each broker's budget for requests, and that for responses
 * @param retentionMs {@code retention.ms} of the workload's topics; -1 is unlimited
 * @param faultIntervalMs the mean time between two faults
 * @param followUpProbability the probability that a further fault closely follows a change of the partitions
 * @param produceIntervalMs the mean time between two bursts of one producer
 */
public record SimulationConfig(
        Scenario scenario,
        int brokerCount,
        int rackCount,
        int maxShardCount,
        int directoryCount,
        int topicCount,
        int partitionsPerTopic,
        boolean groupsEnabled,
        int produceIntervalMs,
        int maxBatchBytes,
        int maxNetworkDelayMicros,
        int writabilityLimit,
        long clientMemoryBytes,
        long retentionMs,
        long recoveryWaitMs,
        long witnessIntervalMs,
        boolean autoLeaderRebalance,
        SubstituteConfig substitutes,
        long maxCatchUpBytes,
        StorageConfig storage,
        int faultPhaseMs,
        int faultIntervalMs,
        double followUpProbability,
        List<FaultType> faultTypes) {

    private static final List<FaultType> TIME_RETENTION_FAULT_TYPES =
            List.of(FaultType.CLOCK_JUMP, FaultType.POWER_LOSS);
    private static final List<FaultType> RETENTION_FAULT_TYPES =
            List.of(FaultType.GRACEFUL_RESTART, FaultType.CONTROLLER_ISOLATION, FaultType.PREFERRED_ELECTION);

    /** They leave unfinished moves and substitutes for a permanent loss to interrupt, or for a loss of metadata. */
    private static final List<FaultType> REPLICA_CHANGE_FAULT_TYPES =
            List.of(FaultType.BROKER_CRASH, FaultType.REASSIGNMENT, FaultType.MIN_ISR_CHANGE);

    /** A permanent loss is the one lost copy that the promises cover. */
    private static final List<FaultType> DATA_LOSS_FAULT_TYPES =
            List.of(FaultType.BIT_ROT, FaultType.DISK_WIPE, FaultType.DISK_ROLLBACK, FaultType.JOIN_INTERRUPTION);

    /** A null {@code requiredScenario} leaves the scenario to {@code random}. */
    public static SimulationConfig drawConfig(RandomGenerator random, @Nullable Scenario requiredScenario) {
        Scenario scenario = Objects.requireNonNullElse(requiredScenario, Scenario.drawScenario(random));
        double faultProbability = Randomness.drawLogUniform(random, 12, 80) / 100.0;
        // That scenario has its own topics, on all of three volumes.
        boolean fillsVolumes = scenario == Scenario.DISK_SPACE;
        int topicCount = fillsVolumes ? 0 : random.nextInt(1, 3);
        boolean memoryPressure = random.nextInt(16) == 0 && !scenario.hasSingleFaults();
        boolean balancesLoad = scenario == Scenario.LOAD_BALANCING;
        int partitionsPerTopic = memoryPressure ? random.nextInt(8, 16) : random.nextInt(1, 4) + (balancesLoad ? 3 : 0);
        // A replacement needs a spare broker that the rack rule allows.
        boolean hasPermanentLoss = scenario == Scenario.PERMANENT_LOSS;
        boolean hasMetadataLoss = scenario == Scenario.METADATA_LOSS;
        return new SimulationConfig(
                scenario,
                fillsVolumes ? 3 : random.nextInt(hasPermanentLoss ? 4 : 3, 6),
                random.nextInt(3) == 0 && !hasPermanentLoss ? 3 : 0,
                random.nextInt(1, 4),
                fillsVolumes ? 1 : random.nextInt(1, 3),
                topicCount,
                fillsVolumes ? 1 : partitionsPerTopic,
                random.nextInt(3) == 0 && !fillsVolumes,
                Math.min(topicCount * partitionsPerTopic, 6) * Randomness.drawLogUniform(random, 20, 200),
                memoryPressure
                        ? random.nextInt(5_000, 12_000)
                        : Randomness.drawLogUniform(random, scenario.hasLastingSlowDisk() ? 2_000 : 100, 6_000),
                Randomness.drawLogUniform(random, 100, 5_000),
                Randomness.drawLogUniform(random, 1 << 10, 1 << 20),
                random.nextInt(8) == 0 && !scenario.hasSingleFaults()
                        ? Randomness.drawLogUniform(random, 16 << 10, 256 << 10)
                        : 64 << 20,
                scenario == Scenario.TIME_RETENTION || scenario == Scenario.RETENTION_CHANGES
                        ? random.nextInt(2_000, 8_000)
                        : -1,
                random.nextBoolean()
                        ? ControllerConfig.DEFAULT_RECOVERY_WAIT_MS
                        : Randomness.drawLogUniform(random, 100, 10_000),
                Randomness.drawLogUniform(random, 300, (int) ControllerConfig.DEFAULT_WITNESS_INTERVAL_MS),
                random.nextBoolean() || balancesLoad,
                drawSubstituteConfig(random, hasPermanentLoss),
                fillsVolumes ? 1 : Randomness.drawLogUniform(random, 1, 1 << 20),
                fillsVolumes ? createDiskSpaceStorageConfig() : drawStorageConfig(random, memoryPressure, scenario),
                drawFaultPhaseMs(random, scenario),
                // A bypass needs healthy followers, so the other faults must leave it time to start.
                scenario.hasSlowDiskAndFaults()
                        ? random.nextInt(1_000, 4_000)
                        : Randomness.drawLogUniform(random, 150, 2_000),
                random.nextBoolean() ? 0 : random.nextDouble(0.7),
                Arrays.stream(FaultType.values())
                        .filter(type -> random.nextDouble() < faultProbability
                                || (scenario == Scenario.TIME_RETENTION && TIME_RETENTION_FAULT_TYPES.contains(type))
                                || (scenario == Scenario.RETENTION_CHANGES && RETENTION_FAULT_TYPES.contains(type))
                                || ((hasPermanentLoss || hasMetadataLoss) && REPLICA_CHANGE_FAULT_TYPES.contains(type)))
                        .filter(type -> !(hasPermanentLoss || hasMetadataLoss || scenario == Scenario.FORCED_ELECTIONS)
                                || !DATA_LOSS_FAULT_TYPES.contains(type))
                        .toList());
    }

    /**
     * Returns whether a replica may lose data without anyone noticing. An election that does not wait for all replicas
     * could then count it as intact, which is a second failure and outside the promises.
     */
    public boolean toleratesUndetectedLoss() {
        return recoveryWaitMs == ControllerConfig.DEFAULT_RECOVERY_WAIT_MS;
    }

    private static int drawFaultPhaseMs(RandomGenerator random, Scenario scenario) {
        return switch (scenario) {
            case SLOW_NETWORK -> random.nextInt(17_000, 25_000);
            case CONTROLLER_ISOLATION, SLOW_DISK_FAULTS, SLOW_DISK_TRANSACTIONS -> random.nextInt(10_000, 20_000);
            case FORCED_ELECTIONS, SLOW_DISK -> random.nextInt(20_000, 40_000);
            default -> random.nextInt(5_000, 20_000);
        };
    }

    /** In half of the runs, the grace period is short enough for permanent replacements. */
    private static SubstituteConfig drawSubstituteConfig(RandomGenerator random, boolean hasPermanentLoss) {
        return new SubstituteConfig(
                (random.nextInt(8) != 0 || hasPermanentLoss) && SubstituteConfig.DEFAULT.enabled(),
                Randomness.drawLogUniform(random, 50, 2_000),
                random.nextBoolean() && !hasPermanentLoss
                        ? SubstituteConfig.DEFAULT.gracePeriodMs()
                        : Randomness.drawLogUniform(random, 1_000, 8_000));
    }

    /** The reserve is twice the memory budget, and takes over a second of writes. */
    private static StorageConfig createDiskSpaceStorageConfig() {
        StorageConfig tiny = StorageConfig.createTiny();
        StorageConfig.Segments segments = tiny.segments();
        return new StorageConfig(
                tiny.memory(),
                tiny.wal(),
                new StorageConfig.Segments(
                        segments.ioBytes(),
                        segments.flushRunBytes(),
                        segments.relogLimitBytes(),
                        segments.maxFileSyncCount(),
                        segments.indexIntervalBytes(),
                        2 * tiny.memory().budgetBytes()),
                tiny.sharing(),
                tiny.timing(),
                tiny.scrub());
    }

    /** Under {@code memoryPressure}, uncommitted data alone can fill the budget. */
    private static StorageConfig drawStorageConfig(RandomGenerator random, boolean memoryPressure, Scenario scenario) {
        StorageConfig tiny = StorageConfig.createTiny();
        StorageConfig.Timing timing = tiny.timing();
        return tiny.withMemoryBudget(tiny.memory().budgetBytes()
                        << (memoryPressure || scenario.hasSlowDiskAndFaults() ? 0 : random.nextInt(3)))
                .withMaxWalFileCount(tiny.wal().maxFileCount() << random.nextInt(2))
                .withScrub(new StorageConfig.Scrub(
                        Randomness.drawLogUniform(random, 1 << 20, 1 << 24),
                        Randomness.drawLogUniform(random, 500, 5_000)))
                .withSharing(new StorageConfig.Sharing(
                        Randomness.drawLogUniform(random, 64, 2_048),
                        random.nextDouble(0.1),
                        random.nextInt(1, 5),
                        random.nextInt(256 << 10)))
                // Small values, so that an ordinary checkpoint starts a deferral, and a run has several passes.
                .withDeferral(new StorageConfig.Deferral(1, 0.25, 300))
                .withTiming(new StorageConfig.Timing(
                        timing.tickMs(),
                        timing.retentionCheckMs(),
                        Randomness.drawLogUniform(random, 200, 10_000),
                        Randomness.drawLogUniform(random, 500, (int) timing.stallTimeoutMs()),
                        Randomness.drawLogUniform(random, 300, (int) timing.healthyPeriodMs()),
                        scenario == Scenario.PRODUCER_EXPIRY
                                ? Randomness.drawLogUniform(random, 50, 2_000)
                                : timing.producerExpirationMs()));
    }
}
