package io.runflat.integration;

import static io.runflat.integration.ClusterRestartIT.BrokerState.LAGGING;
import static io.runflat.integration.ClusterRestartIT.BrokerState.RUNNING;
import static io.runflat.integration.ClusterRestartIT.BrokerState.STARTING;
import static io.runflat.integration.ClusterRestartIT.BrokerState.STOPPED;
import static io.runflat.integration.ClusterRestartIT.ControllerState.DOWN;
import static io.runflat.integration.ClusterRestartIT.ControllerState.EMPTY;
import static io.runflat.integration.ClusterRestartIT.ControllerState.INTACT;
import static io.runflat.integration.ClusterRestartIT.ControllerState.OLD;
import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.local.Waits;
import io.runflat.local.cluster.LocalCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.DescribeClusterOptions;
import org.apache.kafka.common.config.ConfigResource;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * Kills all controllers, and restarts the cluster in a combination of disk and broker states. It must recover, or wait
 * and log for what. Once every node is up, each topic must exist with its records.
 */
@Timeout(900)
class ClusterRestartIT {
    private static final long SEED = Long.getLong("runflat.restart.seed", 1);
    private static final int RANDOM_ROUND_COUNT = Integer.getInteger("runflat.restart.rounds", 4);
    private static final String BROKER_IS_AHEAD = "for a controller with metadata version";
    private static final Duration SHORT_RETENTION = Duration.ofSeconds(40);

    /** Five times the delay after which a start-up gate opens. */
    private static final Duration OBSERVATION_PERIOD = Duration.ofSeconds(15);

    enum ControllerState {
        INTACT,
        DOWN,
        EMPTY,
        OLD
    }

    enum BrokerState {
        RUNNING,
        STARTING,
        STOPPED,
        /** Running, with the metadata from before the old disks were saved. Only in the fixed rounds. */
        LAGGING
    }

    /** The first controller is the last leader. It keeps its disk, so that some disk has every decision. */
    private record Outage(List<ControllerState> controllers, List<BrokerState> brokers) {
        static Outage createRandom(Random random) {
            return new Outage(
                    IntStream.of(2, 4, 4)
                            .mapToObj(bound -> ControllerState.values()[random.nextInt(bound)])
                            .toList(),
                    random.ints(3, 0, 3)
                            .mapToObj(index -> BrokerState.values()[index])
                            .toList());
        }

        /** Returns a part of the expected log message, or null if the cluster must recover. */
        String findWaitReason() {
            int intactCount = Collections.frequency(controllers, INTACT) + Collections.frequency(controllers, OLD);
            boolean areAllUp = !controllers.contains(DOWN);
            int reportCount = brokers.size() - Collections.frequency(brokers, STOPPED);
            if (areAllUp && intactCount >= 2) {
                return null;
            } else if (!areAllUp && intactCount < 2) {
                return "for more controllers with an intact log";
            } else if (reportCount > Collections.frequency(brokers, LAGGING) && !controllers.contains(INTACT)) {
                return BROKER_IS_AHEAD;
            }
            return reportCount >= 2 ? null : "reports from more than half of the 3 registered brokers";
        }
    }

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    @Test
    void recoversWithEveryDecisionOrStatesWhatItWaitsFor() throws Exception {
        Random random = new Random(SEED);
        List<Outage> outages = Stream.concat(
                        Stream.of(
                                new Outage(List.of(INTACT, INTACT, DOWN), List.of(STARTING, STARTING, STOPPED)),
                                new Outage(List.of(DOWN, OLD, OLD), List.of(STARTING, STARTING, RUNNING)),
                                new Outage(List.of(DOWN, OLD, OLD), List.of(STARTING, STARTING, LAGGING)),
                                new Outage(List.of(DOWN, OLD, OLD), List.of(STOPPED, STOPPED, LAGGING)),
                                new Outage(List.of(INTACT, EMPTY, EMPTY), List.of(STARTING, STARTING, STARTING))),
                        Stream.generate(() -> Outage.createRandom(random)).limit(RANDOM_ROUND_COUNT))
                .toList();
        try (LocalCluster cluster = LocalCluster.startCluster(TestCluster.createOptions(directory, 3, 3))) {
            List<CheckedTopic> topics = new ArrayList<>();
            for (Outage outage : outages) {
                System.out.println("Seed " + SEED + ": " + outage);
                JavaClients clients = pauseLaggingBrokers(cluster, outage);
                saveControllerDisks(cluster);
                if (!outage.brokers().contains(LAGGING)) {
                    new OperatorCommands(directory, cluster).waitUntilHealthy();
                }
                topics.add(new CheckedTopic(clients, "topic-" + topics.size(), cluster.getBrokerIds()));
                topics.getLast().appendValues(20, 0);

                checkRestart(cluster, outage, causeOutage(cluster, clients, outage));

                cluster.startAllNodes();
                cluster.waitUntilServing(cluster.getControllerIds());
                cluster.waitUntilServing(cluster.getBrokerIds());
                new OperatorCommands(directory, cluster).waitUntilHealthy();
                topics.forEach(CheckedTopic::assertLogHasAcknowledgedValues);
            }
        }
    }

    @Test
    void decisionWaitsForWitnessesAndThenSurvivesAnOldDisk() throws Exception {
        try (LocalCluster cluster = LocalCluster.startCluster(TestCluster.createOptions(directory, 3, 3))) {
            saveControllerDisks(cluster);
            cluster.killNode(1003);
            JavaClients clients = new JavaClients(cluster.getBootstrapServers().split(",", -1)[2]);
            CheckedTopic earlierTopic = new CheckedTopic(clients, "earlier", cluster.getBrokerIds());
            earlierTopic.appendValues(20, 0);

            cluster.killNodes(List.of(1, 2));
            waitForLogMessage(cluster, List.of(1001, 1002), "has not taken effect");
            cluster.startNode(2);
            CheckedTopic laterTopic = new CheckedTopic(clients, "later", List.of(2, 3));
            laterTopic.appendValues(20, 0);

            cluster.killAllNodes();
            cluster.restoreDisk(1002);
            List.of(1002, 1003, 1, 2).forEach(cluster::launchNode);
            waitForLogMessage(cluster, List.of(1002, 1003), BROKER_IS_AHEAD);
            assertQuorumKeepsWaiting(cluster, List.of(1002, 1003, 1, 2));

            cluster.startAllNodes();
            new OperatorCommands(directory, cluster).waitUntilHealthy();
            earlierTopic.assertLogHasAcknowledgedValues();
            laterTopic.assertLogHasAcknowledgedValues();
        }
    }

    /** The expiry of a topic that keeps the short retention shows that the raised retention has survived. */
    @Test
    void raisedRetentionAndNewTopicSurviveAnOldDiskAndARunningBrokerWithoutThem() throws Exception {
        try (LocalCluster cluster = LocalCluster.startCluster(TestCluster.createOptions(directory, 3, 3))) {
            CheckedTopic raisedTopic = new CheckedTopic(cluster, "raised");
            CheckedTopic expiringTopic = new CheckedTopic(cluster, "expiring");
            JavaClients allClients = new JavaClients(cluster.getBootstrapServers());
            setRetention(allClients, "raised", SHORT_RETENTION);
            setRetention(allClients, "expiring", SHORT_RETENTION);
            raisedTopic.appendValues(100, 0);
            expiringTopic.appendValues(100, 0);
            JavaClients clients =
                    pauseLaggingBrokers(cluster, new Outage(List.of(), List.of(STARTING, STARTING, LAGGING)));
            saveControllerDisks(cluster);
            List<Integer> controllerIds = listControllersWithLeaderFirst(cluster, clients);
            int restoredId = controllerIds.get(1);
            int laggingId = controllerIds.get(2);
            cluster.stopNode(laggingId);

            setRetention(clients, "raised", Duration.ofDays(7));
            CheckedTopic newTopic = new CheckedTopic(clients, "new", List.of(1, 2));
            newTopic.appendValues(100, 0);

            cluster.killNodes(List.of(controllerIds.getFirst(), restoredId, 1, 2));
            cluster.restoreDisk(restoredId);
            cluster.resumeNode(3);
            List<Integer> startingIds = List.of(restoredId, laggingId, 1, 2);
            startingIds.forEach(cluster::launchNode);
            waitForLogMessage(cluster, List.of(restoredId, laggingId), BROKER_IS_AHEAD);
            assertQuorumKeepsWaiting(cluster, startingIds);

            cluster.startNode(controllerIds.getFirst());
            cluster.waitUntilServing(startingIds);
            new OperatorCommands(directory, cluster).waitUntilHealthy();
            assertThat(Waits.waitUntil(
                            JavaClients.TIMEOUT.plus(SHORT_RETENTION),
                            () -> clients.readTopic("expiring").isEmpty()))
                    .as("the topic with retention.ms=%s has expired", SHORT_RETENTION.toMillis())
                    .isTrue();
            raisedTopic.assertLogHasAcknowledgedValues();
            newTopic.assertLogHasAcknowledgedValues();
        }
    }

    private static void setRetention(JavaClients clients, String topic, Duration retention) throws Exception {
        ConfigEntry entry = new ConfigEntry("retention.ms", Long.toString(retention.toMillis()));
        try (Admin admin = clients.createAdmin()) {
            admin.incrementalAlterConfigs(Map.of(
                            new ConfigResource(ConfigResource.Type.TOPIC, topic),
                            List.of(new AlterConfigOp(entry, AlterConfigOp.OpType.SET))))
                    .all()
                    .get();
        }
    }

    private static void assertQuorumKeepsWaiting(LocalCluster cluster, List<Integer> startingIds) {
        assertThat(Waits.waitUntil(OBSERVATION_PERIOD, () -> hasLogged(cluster, startingIds, "Joining the quorum")))
                .as("one of the nodes %s has joined the quorum", startingIds)
                .isFalse();
        assertThat(startingIds).as("running nodes").allMatch(cluster::isRunning);
    }

    private static List<Integer> listControllersWithLeaderFirst(LocalCluster cluster, JavaClients clients)
            throws Exception {
        try (Admin admin = clients.createAdmin()) {
            int leaderId = admin.describeMetadataQuorum().quorumInfo().get().leaderId();
            return cluster.getControllerIds().stream()
                    .sorted(Comparator.comparing(id -> id != leaderId))
                    .toList();
        }
    }

    private static void waitForLogMessage(LocalCluster cluster, List<Integer> nodeIds, String text) {
        assertThat(Waits.waitUntil(JavaClients.TIMEOUT, () -> hasLogged(cluster, nodeIds, text)))
                .as("one of the nodes %s has logged: %s", nodeIds, text)
                .isTrue();
    }

    /** Returns clients of the other brokers. */
    private static JavaClients pauseLaggingBrokers(LocalCluster cluster, Outage outage) {
        List<String> addresses = new ArrayList<>();
        for (int index = 0; index < 3; index++) {
            if (outage.brokers().get(index) == LAGGING) {
                cluster.pauseNode(cluster.getBrokerIds().get(index));
            } else {
                addresses.add(cluster.getBootstrapServers().split(",", -1)[index]);
            }
        }
        JavaClients clients = new JavaClients(String.join(",", addresses));
        if (outage.brokers().contains(LAGGING)) {
            // Closes the metadata streams, whose socket buffers would otherwise receive the later entries.
            cluster.killNodes(cluster.getControllerIds());
            cluster.startNodes(cluster.getControllerIds());
            assertThat(Waits.waitUntil(JavaClients.TIMEOUT, () -> hasBrokerCount(clients, addresses.size())))
                    .as("the paused brokers are fenced")
                    .isTrue();
        }
        return clients;
    }

    private static boolean hasBrokerCount(JavaClients clients, int expectedCount) {
        try (Admin admin = clients.createAdmin()) {
            return admin.describeCluster(new DescribeClusterOptions().timeoutMs(1_000))
                    .nodes()
                    .toCompletionStage()
                    .handle((nodes, error) -> error == null && nodes.size() == expectedCount)
                    .toCompletableFuture()
                    .join();
        }
    }

    private static void saveControllerDisks(LocalCluster cluster) throws Exception {
        assertThat(Waits.waitUntil(
                        JavaClients.TIMEOUT,
                        () -> cluster.getControllerIds().stream()
                                .map(id ->
                                        cluster.getNode(id).getDataDirectory().resolve("raft/identity"))
                                .allMatch(file -> file.toFile().exists())))
                .as("every controller has caught up")
                .isTrue();
        for (int controllerId : cluster.getControllerIds()) {
            cluster.pauseNode(controllerId);
            cluster.saveDisk(controllerId);
            cluster.resumeNode(controllerId);
        }
    }

    /** Returns the IDs of the nodes that start. */
    private static List<Integer> causeOutage(LocalCluster cluster, JavaClients clients, Outage outage)
            throws Exception {
        List<Integer> controllerIds = listControllersWithLeaderFirst(cluster, clients);
        cluster.killNodes(controllerIds);
        List<Integer> startingIds = new ArrayList<>();
        for (int index = 0; index < 3; index++) {
            ControllerState controller = outage.controllers().get(index);
            if (controller == EMPTY) {
                cluster.wipeDisk(controllerIds.get(index));
            } else if (controller == OLD) {
                cluster.restoreDisk(controllerIds.get(index));
            }
            if (controller != DOWN) {
                startingIds.add(controllerIds.get(index));
            }
            int brokerId = cluster.getBrokerIds().get(index);
            if (outage.brokers().get(index) == LAGGING) {
                cluster.resumeNode(brokerId);
            } else if (outage.brokers().get(index) != RUNNING) {
                cluster.killNode(brokerId);
            }
            if (outage.brokers().get(index) == STARTING) {
                startingIds.add(brokerId);
            }
        }
        startingIds.forEach(cluster::launchNode);
        return startingIds;
    }

    private static void checkRestart(LocalCluster cluster, Outage outage, List<Integer> startingIds) {
        List<Integer> controllerIds = startingIds.stream()
                .filter(cluster.getControllerIds()::contains)
                .toList();
        String waitReason = outage.findWaitReason();
        if (waitReason == null) {
            // The last entry before the outage may have reached only the leader and a disk that was then replaced.
            boolean mayLackEntry = outage.controllers().getFirst() == DOWN
                    && outage.controllers().contains(OLD);
            assertThat(Waits.waitUntil(
                            JavaClients.TIMEOUT,
                            () -> startingIds.stream().allMatch(cluster::isServing)
                                    || (mayLackEntry && hasLogged(cluster, controllerIds, BROKER_IS_AHEAD))))
                    .as("recovery from %s", outage)
                    .isTrue();
        } else if (!controllerIds.isEmpty()) {
            assertThat(Waits.waitUntil(JavaClients.TIMEOUT, () -> hasLogged(cluster, controllerIds, waitReason)))
                    .as("waiting %s after %s", waitReason, outage)
                    .isTrue();
            assertQuorumKeepsWaiting(cluster, startingIds);
        }
    }

    private static boolean hasLogged(LocalCluster cluster, List<Integer> nodeIds, String text) {
        return nodeIds.stream().anyMatch(nodeId -> cluster.readLog(nodeId).contains(text));
    }
}
