package io.runflat.simulator;

import static io.runflat.simulator.check.SpaceChecker.MAX_WAIT_MS;

import io.runflat.common.CodeProbes;
import io.runflat.control.protocol.AlterTopicConfigsRequest;
import io.runflat.control.protocol.CreateTopicsRequest;
import io.runflat.control.protocol.DeleteTopicsRequest;
import io.runflat.metadata.PartitionInfo;
import io.runflat.metadata.TopicDefaults;
import io.runflat.simulator.check.HistoryChecker;
import io.runflat.simulator.check.SpaceChecker;
import io.runflat.simulator.check.SpaceHistory;
import io.runflat.simulator.cluster.Randomness;
import io.runflat.simulator.cluster.SimulatedBroker;
import io.runflat.simulator.cluster.SimulatedCluster;
import io.runflat.simulator.cluster.SimulatedDisk;
import io.runflat.simulator.cluster.SimulatedTier;
import io.runflat.simulator.workload.AbandoningProducer;
import io.runflat.simulator.workload.SpaceWriter;
import io.runflat.testkit.store.SimulatedObjectStore.Condition;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The fault phase of {@link io.runflat.simulator.cluster.Scenario#DISK_SPACE}. A large topic fills unequal volumes of a
 * few MiB for one cause, beside a small topic. The volumes keep their sizes until the {@link SpaceChecker} is
 * satisfied.
 */
final class DiskSpaceRun {
    private static final Logger LOG = LoggerFactory.getLogger(DiskSpaceRun.class);
    private static final int SEGMENT_BYTES = 32 << 10;
    private static final int MIN_CAPACITY_BYTES = 3 << 19;
    private static final int MAX_CAPACITY_BYTES = 3 << 20;
    private static final long SETUP_TIMEOUT_MS = 30_000;

    /** Includes a follower's poll, its skip and its readmission. */
    private static final long RECLAIM_TIMEOUT_MS = 30_000;

    private enum Cause {
        /** An abandoned transaction holds back the uploads or the compaction. */
        OPEN_TRANSACTION,
        STORE_OUTAGE,
        /** The leader of a tiered topic bypasses its disk while several volumes of data arrive. */
        SLOW_LEADER_DISK,
        /** The large topic has no retention limit. Every replica has an absent range, and a transaction is open. */
        UNLIMITED_RETENTION,
        /** A follower loses its checkpoint, and its quarantine takes the space that its backfill needs. */
        LOST_CHECKPOINT
    }

    private final SimulatedCluster cluster;
    private final SimulatedTier tier;
    private final SpaceChecker checker;
    private final RandomGenerator random;
    private final Cause cause;
    private final boolean isCompacted;

    /** Whether the dirty ratio is 1, so that only a lack of space starts a further pass. */
    private final boolean compactsOnlyForSpace;

    private final int valueBytes;
    private final SpaceHistory largeTopic;
    private final SpaceHistory smallTopic;
    private final SpaceWriter largeWriter;
    private final SpaceWriter smallWriter;

    /** Consecutive seeds have each cause in turn, and every ninth loses a checkpoint. */
    DiskSpaceRun(SimulatedCluster cluster, HistoryChecker history, long seed) {
        this.cluster = cluster;
        this.tier = Objects.requireNonNull(cluster.findTier());
        this.checker = new SpaceChecker(cluster, history);
        this.random = cluster.getScheduler().createRandom();
        this.cause =
                seed % 9 == 0 ? Cause.LOST_CHECKPOINT : Cause.values()[Math.floorMod(seed, Cause.values().length - 1)];
        this.isCompacted = cause == Cause.OPEN_TRANSACTION && random.nextBoolean();
        this.compactsOnlyForSpace = isCompacted && random.nextBoolean();
        this.valueBytes = random.nextInt(2_000, 5_000);
        // With these names, the history compares the replicas' batches, but expects no particular content.
        this.largeTopic = new SpaceHistory(HistoryChecker.getTransactionTopicName(isCompacted));
        this.smallTopic = new SpaceHistory(HistoryChecker.getTransactionTopicName(false) + "-small");
        this.largeWriter = new SpaceWriter(cluster, largeTopic, valueBytes, valueBytes / 200);
        this.smallWriter = new SpaceWriter(cluster, smallTopic, 1, 400);
    }

    void runPhases() {
        LOG.info("Filling the volumes by {}, isCompacted={}", cause, isCompacted);
        CodeProbes.recordHit("fault.space_" + cause.name().toLowerCase(Locale.ROOT));
        createTopic(largeTopic, createLargeTopicSettings());
        createTopic(smallTopic, Map.of());
        int sharedCapacityBytes = random.nextInt(MIN_CAPACITY_BYTES, MAX_CAPACITY_BYTES);
        for (SimulatedBroker broker : cluster.getBrokers()) {
            int capacityBytes = hasUnlimitedRetention()
                    ? sharedCapacityBytes
                    : random.nextInt(MIN_CAPACITY_BYTES, MAX_CAPACITY_BYTES);
            LOG.info("{} has capacityBytes={}", broker, capacityBytes);
            getDisk(broker).getFileSystem().setCapacityBytes(capacityBytes);
        }
        switch (cause) {
            case OPEN_TRANSACTION -> runOpenTransaction();
            case STORE_OUTAGE -> runStoreOutage();
            case SLOW_LEADER_DISK -> runSlowLeaderDisk();
            case UNLIMITED_RETENTION -> runUnlimitedRetention();
            case LOST_CHECKPOINT -> runLostCheckpoint();
        }
        largeWriter.beginFinishing();
        smallWriter.beginFinishing();
        cluster.getBrokers().forEach(broker -> getDisk(broker).getFileSystem().setCapacityBytes(1 << 30));
        // The recovery phase reads up to 10 MiB from the store, in chunks of a few KiB.
        tier.getStore().setMaxLatencyMs(2);
    }

    private void runOpenTransaction() {
        long expiryTimeMs = abandonTransaction(largeTopic, random.nextInt(22_000, 28_000));
        startWriters();
        checker.requireContinuousWrites(smallTopic);
        checker.prohibitFullDirectories();
        checker.waitForTransactionEnd(largeTopic, expiryTimeMs);
        if (compactsOnlyForSpace) {
            checker.waitForAcknowledgment(largeTopic, RECLAIM_TIMEOUT_MS);
            checker.requireContinuousWrites(largeTopic);
            checker.runForMs(4 * MAX_WAIT_MS);
        } else {
            checkReclamation();
        }
    }

    private void runStoreOutage() {
        startWriters();
        checker.requireContinuousWrites(smallTopic);
        checker.prohibitFullDirectories();
        tier.recordFaultStart();
        tier.getStore().setCondition(random.nextBoolean() ? Condition.DOWN : Condition.STALLED);
        checker.runForMs(random.nextInt(22_000, 28_000));
        tier.getStore().setCondition(Condition.HEALTHY);
        tier.recordFaultEnd();
        checkReclamation();
        checker.checkReads(largeTopic);
    }

    private void runSlowLeaderDisk() {
        startWriters();
        checker.requireContinuousWrites(smallTopic);
        SimulatedDisk disk =
                getDisk(cluster.getBroker(checker.getPartitionInfo(largeTopic).leader()));
        if (random.nextBoolean()) {
            // Otherwise the slow volume may also be nearly full, and then its eviction paces the large topic.
            disk.getFileSystem().setCapacityBytes(MAX_CAPACITY_BYTES);
            checker.requireContinuousWrites(largeTopic);
        }
        checker.runForMs(random.nextInt(1_000, 4_000));
        boolean isStalled = random.nextBoolean();
        LOG.info("{} {}", isStalled ? "Stalling" : "Throttling", disk);
        disk.setStalled(isStalled);
        disk.setExtraLatencyMs(isStalled ? 0 : Randomness.drawLogUniform(random, 300, 3_000));
        checker.runForMs(random.nextInt(22_000, 28_000));
        checker.checkReads(largeTopic);
        LOG.info("{} is healthy", disk);
        disk.setStalled(false);
        disk.setExtraLatencyMs(0);
        checker.runForMs(3 * MAX_WAIT_MS);
        checker.permitWaits(largeTopic);
        checkReclamation();
    }

    private void runUnlimitedRetention() {
        long expiryTimeMs = abandonTransaction(smallTopic, 50_000);
        startWriters();
        long reserveBytes = cluster.getConfig().storage().segments().reservedDiskBytes();
        checker.waitUntil(
                "every volume had less than two reserves",
                SETUP_TIMEOUT_MS,
                () -> cluster.getBrokers().stream()
                        .map(DiskSpaceRun::getDisk)
                        .allMatch(disk -> disk.getFileSystem().getUsableBytes(disk.getPath()) < 2 * reserveBytes));
        largeWriter.setPaused(true);
        cluster.getBrokers().forEach(this::skipBatches);
        largeWriter.setPaused(false);
        checker.waitUntil(
                "the writes stopped",
                SETUP_TIMEOUT_MS,
                () -> cluster.getScheduler().getNowMs() - largeTopic.getLastTimeMs() > MAX_WAIT_MS);
        checker.checkReads(largeTopic);
        checker.waitForTransactionEnd(
                smallTopic, Math.max(expiryTimeMs, cluster.getScheduler().getNowMs()));

        boolean deletesTopic = random.nextBoolean();
        applyRemedy(deletesTopic);
        checker.waitForUsage(smallTopic.getSizeBytes() + 2 * SEGMENT_BYTES, RECLAIM_TIMEOUT_MS);
        checker.waitForAcknowledgment(smallTopic, RECLAIM_TIMEOUT_MS);
        if (!deletesTopic) {
            largeWriter.setPaused(false);
            checker.waitForAcknowledgment(largeTopic, RECLAIM_TIMEOUT_MS);
        }
    }

    private void runLostCheckpoint() {
        PartitionInfo info = checker.getPartitionInfo(largeTopic);
        SimulatedBroker broker = cluster.getBroker(info.replicas().stream()
                .filter(id -> id != info.leader())
                .findFirst()
                .orElseThrow());
        SimulatedDisk disk = getDisk(broker);
        cluster.getBrokers().stream()
                .filter(other -> !other.equals(broker))
                .forEach(other -> getDisk(other).getFileSystem().setCapacityBytes(1 << 30));
        disk.getFileSystem().setCapacityBytes(2 * MAX_CAPACITY_BYTES);
        startWriters();
        checker.waitUntil(
                "two thirds of the volume were used",
                2 * SETUP_TIMEOUT_MS,
                () -> disk.getFileSystem().getUsedBytes() > 4L * MAX_CAPACITY_BYTES / 3);
        largeWriter.setPaused(true);
        broker.shutDownGracefully(/* downtimeMs= */ 1_500);
        checker.waitUntil(broker + " stopped", SETUP_TIMEOUT_MS, () -> !broker.isRunning());
        disk.markDamaged();
        try {
            disk.getFileSystem().deleteIfExists(disk.getPath().resolve("checkpoint"));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        checker.waitUntil(broker + " started", SETUP_TIMEOUT_MS, () -> broker.findDirectory(disk) != null);
        checker.waitUntil(
                broker + " was complete again",
                2 * RECLAIM_TIMEOUT_MS,
                () -> checker.getPartitionInfo(largeTopic).getCompleteIsr().contains(broker.getNodeId()));
        broker.markScrubbed(); // Recovery has found all of the damage.
        checker.checkReads(largeTopic);
    }

    private boolean hasUnlimitedRetention() {
        return cause == Cause.UNLIMITED_RETENTION || cause == Cause.LOST_CHECKPOINT;
    }

    /** Restarts {@code broker} while a few batches are written, which it has no space to backfill. */
    private void skipBatches(SimulatedBroker broker) {
        broker.shutDownGracefully(/* downtimeMs= */ 1_500);
        checker.waitUntil(broker + " stopped", SETUP_TIMEOUT_MS, () -> !broker.isRunning());
        int batchCount = largeTopic.getAcknowledgments().size() + 2;
        largeWriter.setPaused(false);
        checker.waitUntil(
                "batches were written or " + broker + " started",
                SETUP_TIMEOUT_MS,
                () -> broker.isRunning() || largeTopic.getAcknowledgments().size() >= batchCount);
        largeWriter.setPaused(true);
        checker.runForMs(4_000);
    }

    private void applyRemedy(boolean deletesTopic) {
        var topicId = checker.getPartitionId(largeTopic).topicId();
        LOG.info("Freeing space with deletesTopic={}", deletesTopic);
        largeWriter.setPaused(true);
        if (deletesTopic) {
            cluster.sendThroughAnyBroker(new DeleteTopicsRequest(List.of(topicId)), SETUP_TIMEOUT_MS, _ -> {});
        } else {
            var change =
                    new AlterTopicConfigsRequest.Change("retention.ms", AlterTopicConfigsRequest.Operation.SET, "1000");
            var topic = new AlterTopicConfigsRequest.Topic(topicId, List.of(change), false);
            cluster.sendThroughAnyBroker(
                    new AlterTopicConfigsRequest(List.of(topic), false), SETUP_TIMEOUT_MS, _ -> {});
        }
    }

    /** The large topic needs its last value of each key, or one second of local retention. */
    private void checkReclamation() {
        checker.waitForAcknowledgment(largeTopic, RECLAIM_TIMEOUT_MS);
        largeWriter.setPaused(true);
        checker.waitForUsage(
                smallTopic.getSizeBytes() + (long) SpaceWriter.KEY_COUNT * valueBytes + 2 * SEGMENT_BYTES,
                RECLAIM_TIMEOUT_MS);
        largeWriter.setPaused(false);
        checker.waitForAcknowledgment(largeTopic, MAX_WAIT_MS);
    }

    /** Returns an upper bound of the time at which the transaction times out. */
    private long abandonTransaction(SpaceHistory topic, int timeoutMs) {
        AbandoningProducer producer = new AbandoningProducer(cluster, topic.getTopicName(), timeoutMs);
        producer.scheduleNextStep();
        checker.waitUntil("the transaction was open", SETUP_TIMEOUT_MS, producer::isFinished);
        return cluster.getScheduler().getNowMs() + timeoutMs;
    }

    /** The large topic starts last, since without a retention limit it can fill a volume within a second. */
    private void startWriters() {
        smallWriter.scheduleNextStep();
        checker.waitForAcknowledgment(smallTopic, SETUP_TIMEOUT_MS);
        largeWriter.scheduleNextStep();
        checker.waitForAcknowledgment(largeTopic, SETUP_TIMEOUT_MS);
    }

    private Map<String, String> createLargeTopicSettings() {
        Map<String, String> settings = new TreeMap<>();
        settings.put("segment.bytes", Integer.toString(SEGMENT_BYTES));
        settings.put("commit.rule", random.nextInt(4) == 0 ? "all" : "quorum");
        if (isCompacted) {
            settings.put("cleanup.policy", "compact");
            settings.put("min.cleanable.dirty.ratio", compactsOnlyForSpace ? "1" : "0.5");
        } else if (!hasUnlimitedRetention()) {
            settings.put("remote.storage.enable", "true");
            settings.put("local.retention.ms", "300");
        }
        return settings;
    }

    /** A tiered topic is rejected until a broker has reached the store. */
    private void createTopic(SpaceHistory history, Map<String, String> settings) {
        String name = history.getTopicName();
        var topic = new CreateTopicsRequest.Topic(name, 1, cluster.getBrokers().size(), List.of(), settings);
        var request = new CreateTopicsRequest(List.of(topic), TopicDefaults.STANDARD, false);
        checker.waitUntil(name + " was created", SETUP_TIMEOUT_MS, () -> {
            cluster.sendThroughAnyBroker(request, SETUP_TIMEOUT_MS, _ -> {});
            return cluster.getCommittedImage().topicsByName().containsKey(name);
        });
    }

    private static SimulatedDisk getDisk(SimulatedBroker broker) {
        return broker.getDisks().getFirst();
    }
}
