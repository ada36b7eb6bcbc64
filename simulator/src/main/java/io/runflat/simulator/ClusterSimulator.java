package io.runflat.simulator;

import static io.runflat.simulator.check.SimulationViolations.checkPromise;

import io.runflat.simulator.check.ConvergenceChecker;
import io.runflat.simulator.check.DiskChecker;
import io.runflat.simulator.check.HistoryChecker;
import io.runflat.simulator.check.KeyValueChecker;
import io.runflat.simulator.check.MetadataChecker;
import io.runflat.simulator.check.MinInsyncChecker;
import io.runflat.simulator.check.ReplicaChecker;
import io.runflat.simulator.check.RetentionChecker;
import io.runflat.simulator.check.TieringChecker;
import io.runflat.simulator.client.ClientPolicy;
import io.runflat.simulator.cluster.Randomness;
import io.runflat.simulator.cluster.Scenario;
import io.runflat.simulator.cluster.SimulatedBroker;
import io.runflat.simulator.cluster.SimulatedCluster;
import io.runflat.simulator.cluster.SimulatedDisk;
import io.runflat.simulator.cluster.SimulatedTier;
import io.runflat.simulator.cluster.SimulationConfig;
import io.runflat.simulator.fault.SimulatedFaultInjector;
import io.runflat.simulator.workload.AdminClient;
import io.runflat.simulator.workload.ConsumerClient;
import io.runflat.simulator.workload.ConsumerGroupClient;
import io.runflat.simulator.workload.GroupClient;
import io.runflat.simulator.workload.LossyLogClient;
import io.runflat.simulator.workload.LossyLogReader;
import io.runflat.simulator.workload.ProducerClient;
import io.runflat.simulator.workload.ReplicaReader;
import io.runflat.simulator.workload.SimulatedClient;
import io.runflat.simulator.workload.TableClient;
import io.runflat.simulator.workload.TransactionWorkload;
import io.runflat.testkit.SimulationScheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One run: start-up, load under faults, recovery after the faults, and a graceful shutdown. */
public final class ClusterSimulator {
    private static final Logger LOG = LoggerFactory.getLogger(ClusterSimulator.class);
    private static final long PROGRESS_TIMEOUT_MS = 60_000;
    private static final long POLL_INTERVAL_MS = 20;
    private static final long NO_RESTART_MS = Integer.MAX_VALUE;

    /**
     * @param fingerprint equal for two runs of the same seed and code
     * @param failure the violated check or the exception of a node, or null if the run passed
     */
    public record Result(
            long seed,
            long simulatedMs,
            long eventCount,
            long acknowledgmentCount,
            long fingerprint,
            @Nullable Throwable failure) {}

    private final SimulationScheduler scheduler;
    private final SimulatedCluster cluster;
    private final HistoryChecker history;
    private final ConvergenceChecker convergence;
    private final SimulatedFaultInjector faults;
    private final @Nullable TieringChecker tiering;
    private final List<SimulatedClient> clients = new ArrayList<>();

    private ClusterSimulator(SimulationScheduler scheduler, @Nullable Scenario scenario, boolean isTiered) {
        this.scheduler = scheduler;
        SimulationConfig config = SimulationConfig.drawConfig(scheduler.createRandom(), scenario);
        LOG.info("{}", config);
        this.cluster = new SimulatedCluster(scheduler, config, isTiered || config.scenario() == Scenario.DISK_SPACE);
        this.history = new HistoryChecker(scheduler::getNowMs);
        this.convergence = new ConvergenceChecker(cluster, history);
        SimulatedTier tier = cluster.findTier();
        this.tiering = tier == null ? null : new TieringChecker(cluster, tier, history);
        List<String> topicNames = IntStream.range(0, config.topicCount())
                .mapToObj(index -> "topic" + index)
                .toList();
        boolean hasTable = (scheduler.createRandom().nextBoolean() && !losesRecords() && !topicNames.isEmpty())
                || config.scenario() == Scenario.RETENTION_CHANGES;
        AdminClient admin = new AdminClient(cluster, history, topicNames, hasTable);
        this.faults = new SimulatedFaultInjector(cluster, admin, convergence, history.getCorruptPages());
        clients.add(admin);
        if (losesRecords()) {
            topicNames.forEach(name -> clients.add(new LossyLogClient(cluster, history, name)));
            if (isTiered) {
                topicNames.forEach(name -> clients.add(new LossyLogReader(cluster, name)));
            }
        } else {
            topicNames.forEach(this::addTopicClients);
        }
        if (hasTable) {
            clients.add(new TableClient(cluster, history));
            clients.add(new ReplicaReader(cluster, history, KeyValueChecker.TOPIC_NAME, 0));
        }
        if (config.groupsEnabled() && !losesRecords()) {
            clients.add(new GroupClient(cluster, "group0"));
            clients.add(new GroupClient(cluster, "group1"));
            clients.add(new ConsumerGroupClient(cluster, "group2"));
        }
        if (config.scenario().hasTransactions()) {
            var transactions = new TransactionWorkload(
                    cluster, history, scheduler.createRandom().nextBoolean());
            admin.addTopic(transactions.getTopicName());
            clients.add(transactions);
        }
        attachCheckers();
    }

    /**
     * Runs on the calling thread.
     *
     * @param scenario null to let the seed choose
     * @param traceSink receives each log line, unless it is null
     */
    public static Result runSeed(long seed, @Nullable Scenario scenario, @Nullable Consumer<String> traceSink) {
        return runSeed(seed, scenario, false, traceSink);
    }

    /** @param isTiered whether the cluster has an object store, which has faults, and the workload's topics use it */
    public static Result runSeed(
            long seed, @Nullable Scenario scenario, boolean isTiered, @Nullable Consumer<String> traceSink) {
        SimulationScheduler scheduler = new SimulationScheduler(seed);
        try (SimulationTrace _ = SimulationTrace.open(scheduler, traceSink)) {
            ClusterSimulator simulator = new ClusterSimulator(scheduler, scenario, isTiered);
            Throwable failure = null;
            try {
                simulator.runPhases(seed);
            } catch (RuntimeException | AssertionError exception) {
                failure = exception;
            }
            return new Result(
                    seed,
                    scheduler.getNowMs(),
                    scheduler.getEventCount(),
                    simulator.history.getAcknowledgmentCount(),
                    scheduler.getFingerprint(),
                    failure);
        }
    }

    private boolean losesRecords() {
        return cluster.getConfig().scenario() == Scenario.FORCED_ELECTIONS;
    }

    private void addTopicClients(String topicName) {
        RandomGenerator random = scheduler.createRandom();
        List<ClientPolicy> policies = List.of(ClientPolicy.values());
        boolean restartsSequences = cluster.getConfig().scenario() == Scenario.SEQUENCE_RESTARTS;
        for (ClientPolicy policy : Randomness.pickElements(random, policies, 2)) {
            clients.add(new ProducerClient(
                    cluster, history, topicName, restartsSequences ? ClientPolicy.FRANZ_GO : policy, true));
        }
        // Without idempotence, the Java client is the one whose retries depend most on the broker.
        ClientPolicy policy = random.nextBoolean() ? ClientPolicy.JAVA : Randomness.pickElement(random, policies);
        // Such a producer keeps the balancer from moving its leaders.
        Scenario scenario = cluster.getConfig().scenario();
        boolean isIdempotent =
                scenario == Scenario.LOAD_BALANCING || (scenario == Scenario.BALANCING && random.nextBoolean());
        clients.add(new ProducerClient(cluster, history, topicName, policy, isIdempotent));
        clients.add(new ConsumerClient(cluster, history, topicName, Randomness.pickElement(random, policies)));
        for (int index = 0; index < cluster.getConfig().partitionsPerTopic(); index++) {
            clients.add(new ReplicaReader(cluster, history, topicName, index));
        }
    }

    private void attachCheckers() {
        ReplicaChecker replicaChecker = new ReplicaChecker(cluster, history);
        cluster.addImageListener(image -> image.topics()
                .values()
                .forEach(topic -> history.registerTopic(
                        topic.id(), topic.name(), topic.partitions().size())));
        MinInsyncChecker minInsyncChecker = new MinInsyncChecker(cluster, history);
        minInsyncChecker.sampleLeaders();
        if (tiering != null) {
            tiering.checkPeriodically();
        }
        cluster.addImageListener(new MetadataChecker(replicaChecker, cluster::getAcceptedLossVersion)::checkImage);
        for (SimulatedBroker broker : cluster.getBrokers()) {
            history.getCorruptPages().observeBroker(broker);
            broker.setReplicaListener(partition -> {
                replicaChecker.observeReplica(broker, partition);
                minInsyncChecker.observeReplica(partition);
                history.getCorruptPages().observeReplica(broker, partition);
                if (tiering != null) {
                    tiering.observeReplica(broker, partition);
                }
            });
            for (SimulatedDisk disk : broker.getDisks()) {
                broker.addNodeListener(new DiskChecker(disk));
                disk.getFileSystem()
                        .setDurabilityListener(block -> history.recordDurableBlock(broker.getNodeId(), block));
            }
        }
    }

    private void runPhases(long seed) {
        cluster.startStoppedMachines();
        if (cluster.getConfig().scenario().hasSingleFaults()) {
            // A topic that is created before all brokers are up may reject writes, which reorders retries.
            waitForProgress("start-up", convergence::findMetadataProblems);
        }
        clients.forEach(SimulatedClient::scheduleNextStep);
        waitForProgress("start-up", convergence::findMetadataProblems);
        if (cluster.getConfig().scenario() == Scenario.DISK_SPACE) {
            new DiskSpaceRun(cluster, history, seed).runPhases();
        } else {
            faults.startFaults();
            scheduler.runForMs(cluster.getConfig().faultPhaseMs());
            faults.endFaults();
        }
        clients.forEach(SimulatedClient::beginFinishing);
        waitForProgress("recovery", this::findRecoveryProblems);
        history.checkCompleteHistory(cluster.getConfig().scenario().keepsRetryOrder());
        waitForProgress("retention", new RetentionChecker(cluster, history)::findDueDeletions);
        if (tiering != null) {
            waitForProgress("tiering", tiering::findDueWork);
        }

        cluster.getBrokers().forEach(broker -> broker.shutDownGracefully(NO_RESTART_MS));
        waitForProgress(
                "shutdown",
                () -> cluster.getBrokers().stream()
                        .filter(SimulatedBroker::isRunning)
                        .map(broker -> broker + " is still running")
                        .toList());
    }

    private List<String> findRecoveryProblems() {
        List<String> problems = convergence.findMetadataProblems();
        clients.stream().filter(client -> !client.isFinished()).forEach(client -> problems.add(client + " is blocked"));
        if (problems.isEmpty()) {
            problems.addAll(convergence.findUnscrubbedBrokers());
        }
        return problems.isEmpty() && !losesRecords() ? convergence.findUnreadReplicas() : problems;
    }

    private void waitForProgress(String phase, Supplier<List<String>> problemSource) {
        LOG.info("Waiting for {}", phase);
        long deadlineMs = scheduler.getNowMs() + PROGRESS_TIMEOUT_MS;
        for (List<String> problems = problemSource.get(); !problems.isEmpty(); problems = problemSource.get()) {
            checkPromise(
                    scheduler.getNowMs() < deadlineMs,
                    "Progress: %s did not complete within %d ms: %s",
                    phase,
                    PROGRESS_TIMEOUT_MS,
                    problems);
            scheduler.runForMs(POLL_INTERVAL_MS);
        }
    }
}
