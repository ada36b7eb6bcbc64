package io.runflat.integration;

import static io.runflat.integration.OldestReleaseUpgradeIT.OLDEST_LAUNCHER_PROPERTY;
import static io.runflat.integration.StoredFormatFixture.ACL;
import static io.runflat.integration.StoredFormatFixture.COMMITTED_OFFSET;
import static io.runflat.integration.StoredFormatFixture.GROUP_ID;
import static io.runflat.integration.StoredFormatFixture.LARGE_TOPIC;
import static io.runflat.integration.StoredFormatFixture.LARGE_VALUES;
import static io.runflat.integration.StoredFormatFixture.MAX_MESSAGE_BYTES;
import static io.runflat.integration.StoredFormatFixture.SMALL_START_OFFSET;
import static io.runflat.integration.StoredFormatFixture.SMALL_TOPIC;
import static io.runflat.integration.StoredFormatFixture.SMALL_TOPIC_RESOURCE;
import static io.runflat.integration.StoredFormatFixture.SMALL_VALUES;
import static io.runflat.integration.StoredFormatFixture.USER_NAME;
import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.local.LocalFiles;
import io.runflat.local.Waits;
import io.runflat.local.cluster.ClusterOptions;
import io.runflat.local.cluster.LocalCluster;
import io.runflat.local.cluster.RunflatLauncher;
import io.runflat.metadata.ClusterVersion;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.TransactionState;
import org.apache.kafka.common.acl.AclBindingFilter;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The data of every released format version opens whole. An archive never changes; a new version adds one. */
@Timeout(300)
class StoredFormatIT {
    private static final Path ARCHIVE_DIRECTORY = Path.of("src/test/resources/stored-formats");
    static final List<Integer> VERSIONS = List.of(1, 2, 3, 4);
    private static final int BROKER_ID = 1;

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    @ParameterizedTest
    @FieldSource("VERSIONS")
    void opensReleasedDataDirectories(int version) throws Exception {
        try (LocalCluster cluster = openArchive(version, StoredFormatFixture.createOptions(directory, version))) {
            cluster.startAllNodes();

            assertDataIsComplete(cluster, version);
            waitForClusterVersion(cluster, ClusterVersion.LATEST);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void scrubRewritesTheSegmentsWithoutTrailers(int version) throws Exception {
        try (LocalCluster cluster = openArchive(version, StoredFormatFixture.createOptions(directory, version))) {
            Path brokerDirectory = cluster.getNode(BROKER_ID).getDataDirectory();
            List<Path> oldSegments = LocalFiles.listTree(brokerDirectory).stream()
                    .filter(file -> file.toString().endsWith(".log"))
                    .toList();
            assertThat(oldSegments).isNotEmpty();

            cluster.startAllNodes();
            Waits.waitUntil(JavaClients.TIMEOUT, () -> oldSegments.stream().noneMatch(Files::exists));
            cluster.killAllNodes();
            cluster.startAllNodes();

            assertDataIsComplete(cluster, version);
        }
    }

    /** The broker has run since the upgrade, and the controller returns to its disk from before it. */
    @ParameterizedTest
    @FieldSource("VERSIONS")
    void continuesFromAControllerBackup(int version) throws Exception {
        ClusterOptions options = StoredFormatFixture.createOptions(directory, version);
        try (LocalCluster cluster = openArchive(version, options)) {
            int controllerId = cluster.getControllerIds().getFirst();
            cluster.saveDisk(controllerId);
            cluster.startAllNodes();
            waitForClusterVersion(cluster, ClusterVersion.LATEST);
            new JavaClients(cluster.getBootstrapServers()).produceValues(LARGE_TOPIC, List.of("upgraded"), Map.of());
            cluster.killAllNodes();
            cluster.restoreDisk(controllerId);

            cluster.startNode(controllerId);
            cluster.launchNode(BROKER_ID);
            waitForExit(cluster, BROKER_ID, "restored from old disks");
            cluster.killAllNodes();
            options.setProperty(node -> !node.isBroker(), "accepted.metadata.loss.version", "100000")
                    .setProperty(
                            node -> !node.isBroker(), "accepted.metadata.loss.broker.ids", Integer.toString(BROKER_ID));
            cluster.startAllNodes();

            // The log search of the offsets topic counts as a forced election, which replaces every producer ID.
            assertDataIsComplete(
                    cluster,
                    version,
                    Stream.concat(LARGE_VALUES.stream(), Stream.of("upgraded")).toList(),
                    TransactionState.EMPTY);
        }
    }

    /** The previous release cannot raise the cluster version while the broker is stopped. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    @EnabledIfSystemProperty(named = OLDEST_LAUNCHER_PROPERTY, matches = ".+")
    void rejectsARollingUpgradeBelowClusterVersion3(int version) throws Exception {
        RunflatLauncher previous = new RunflatLauncher(Path.of(System.getProperty(OLDEST_LAUNCHER_PROPERTY)));
        ClusterOptions options =
                StoredFormatFixture.createOptions(directory, version).setLauncher(previous);
        try (LocalCluster cluster = openArchive(version, options)) {
            cluster.startNodes(cluster.getControllerIds());

            options.setLauncher(RunflatLauncher.findLauncher());
            cluster.launchNode(BROKER_ID);
            waitForExit(cluster, BROKER_ID, "requires cluster version 3");

            options.setLauncher(previous);
            cluster.startNode(BROKER_ID);
            waitForClusterVersion(cluster, ClusterVersion.OLDEST_SUPPORTED);
            options.setLauncher(RunflatLauncher.findLauncher());
            cluster.restartNode(BROKER_ID);
            assertDataIsComplete(cluster, version);
        }
    }

    @Test
    @EnabledIfSystemProperty(named = "runflat.new.archive", matches = ".+")
    void writesArchiveOfCurrentFormat() throws Exception {
        Path archive = ARCHIVE_DIRECTORY.resolve(System.getProperty("runflat.new.archive"));
        assertThat(archive).doesNotExist();
        try (LocalCluster cluster =
                LocalCluster.openCluster(StoredFormatFixture.createOptions(directory, ClusterVersion.LATEST))) {
            StoredFormatFixture.writeArchive(archive, cluster);
        }
    }

    private static LocalCluster openArchive(int version, ClusterOptions options) throws IOException {
        LocalCluster cluster = LocalCluster.openCluster(options);
        StoredFormatFixture.extractArchive(ARCHIVE_DIRECTORY.resolve("version-" + version + ".zip"), cluster);
        return cluster;
    }

    private void waitForClusterVersion(LocalCluster cluster, int expectedVersion) throws IOException {
        new OperatorCommands(directory, cluster)
                .waitForStatus(status -> status.get("clusterVersion").getAsInt() == expectedVersion);
    }

    private static void waitForExit(LocalCluster cluster, int nodeId, String expectedMessage) {
        Waits.waitUntil(JavaClients.TIMEOUT, () -> !cluster.isRunning(nodeId));
        assertThat(cluster.readLog(nodeId)).contains(expectedMessage);
    }

    private static void assertDataIsComplete(LocalCluster cluster, int version) throws Exception {
        assertDataIsComplete(cluster, version, LARGE_VALUES, TransactionState.COMPLETE_ABORT);
    }

    private static void assertDataIsComplete(
            LocalCluster cluster, int version, List<String> largeValues, TransactionState transactionState)
            throws Exception {
        JavaClients clients = new JavaClients(cluster.getBootstrapServers());
        List<String> topics = new ArrayList<>(List.of(SMALL_TOPIC, LARGE_TOPIC));
        if (version >= Version4Fixture.VERSION) {
            Version4Fixture.assertDataIsComplete(clients, transactionState);
            topics.addAll(Version4Fixture.TOPICS);
        }
        assertMetadataIsComplete(clients, topics);
        assertGroupReads(clients, LARGE_TOPIC, "new-group", largeValues, 0);
        assertGroupReads(clients, SMALL_TOPIC, "new-group", SMALL_VALUES, SMALL_START_OFFSET);
        assertGroupReads(clients, SMALL_TOPIC, GROUP_ID, SMALL_VALUES, COMMITTED_OFFSET);

        clients.produceValues(SMALL_TOPIC, List.of("new"), Map.of());
        assertGroupReads(clients, SMALL_TOPIC, GROUP_ID, List.of("new"), 0);
    }

    private static void assertMetadataIsComplete(JavaClients clients, List<String> topics) throws Exception {
        try (Admin admin = clients.createAdmin()) {
            assertThat(admin.listTopics().names().get()).containsExactlyInAnyOrderElementsOf(topics);
            assertThat(admin.describeAcls(AclBindingFilter.ANY).values().get()).containsExactly(ACL);
            assertThat(admin.describeUserScramCredentials().users().get()).containsExactly(USER_NAME);
            Config config = admin.describeConfigs(List.of(SMALL_TOPIC_RESOURCE))
                    .all()
                    .get()
                    .get(SMALL_TOPIC_RESOURCE);
            assertThat(config.get("max.message.bytes").value()).isEqualTo(Integer.toString(MAX_MESSAGE_BYTES));
        }
    }

    private static void assertGroupReads(
            JavaClients clients, String topic, String groupId, List<String> values, int firstIndex) {
        List<String> expected = values.subList(firstIndex, values.size());
        assertThat(clients.consumeValues(topic, groupId, expected.size()))
                .withFailMessage("%s has other values than expected from index %d", topic, firstIndex)
                .isEqualTo(expected);
    }
}
