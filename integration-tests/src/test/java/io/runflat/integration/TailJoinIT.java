package io.runflat.integration;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import io.runflat.local.Waits;
import io.runflat.local.cluster.LocalCluster;
import io.runflat.local.cluster.Node;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * Three brokers, of which the preferred leader was wiped. An operator's throttle holds its backfill, so it stays
 * incomplete for as long as a test needs.
 */
@Timeout(300)
class TailJoinIT {
    private static final String TOPIC_NAME = "rebuilt";
    private static final int WIPED_BROKER_ID = 1;
    private static final int VALUE_BYTES = 10_000;
    private static final int OLD_VALUE_COUNT = 4_000;
    private static final int DEGRADED_EXIT_CODE = 3;

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    private LocalCluster cluster;
    private Admin admin;
    private OperatorCommands commands;
    private CheckedTopic topic;

    @BeforeEach
    void wipeBrokerWithThrottledBackfill() throws Exception {
        // By default, no leader is elected while the only complete broker is down.
        cluster = LocalCluster.startCluster(TestCluster.createOptions(directory, 3, 1)
                .setProperty(node -> !node.isBroker(), "recovery.election.wait.ms", "10000")
                .setProperty(Node::isBroker, "storage.memory.bytes", Integer.toString(16 << 20)));
        admin = new JavaClients(cluster.getBootstrapServers()).createAdmin();
        commands = new OperatorCommands(directory, cluster);
        topic = new CheckedTopic(cluster, TOPIC_NAME);
        topic.appendRandomValues(OLD_VALUE_COUNT, VALUE_BYTES);
        setConfig(ConfigResource.Type.TOPIC, TOPIC_NAME, "follower.replication.throttled.replicas", "*");
        setBackfillRate(1);

        cluster.killNode(WIPED_BROKER_ID);
        cluster.wipeDisk(WIPED_BROKER_ID);
        cluster.startNode(WIPED_BROKER_ID);
        waitForLog(WIPED_BROKER_ID, "Backfilling 1 replicas");
    }

    @AfterEach
    void stopCluster() {
        admin.close();
        cluster.close();
    }

    @Test
    void wipedBrokerHidesAStallWhileItBackfillsAndThenServesAllRecords() throws Exception {
        // Only the wiped broker's disk can supply the second durable copy.
        cluster.writeFaults(3, Map.of("disk", "stall-writes"));
        waitForLog(3, "Injecting Faults");
        topic.appendValues(100, 0);
        cluster.clearFaults(3);

        JsonObject backfill = commands.runCommand(DEGRADED_EXIT_CODE, "cluster", "status")
                .getAsJsonArray("backfills")
                .get(0)
                .getAsJsonObject();
        assertThat(backfill.get("brokerId").getAsInt()).isEqualTo(WIPED_BROKER_ID);
        assertThat(backfill.get("remainingBytes").getAsLong()).isGreaterThan(OLD_VALUE_COUNT * VALUE_BYTES / 2L);
        assertThat(describeOffsetLag()).isBetween(OLD_VALUE_COUNT / 2L, (long) OLD_VALUE_COUNT);

        setBackfillRate(Integer.MAX_VALUE);
        topic.waitUntilFullyReplicated();

        assertThat(commands.waitUntilHealthy().getAsJsonArray("backfills")).isEmpty();
        assertThat(describeOffsetLag()).isZero();
        // The wiped broker leads again, so these reads come from it.
        topic.assertLogHasAcknowledgedValues();
        TestCluster.assertNoNodeHasCrashed(cluster);
    }

    /** The last records are on brokers 1 and 2 only, so the incomplete broker wins the recovery election. */
    @Test
    void incompleteBrokerKeepsTheNewestRecordsAndServesTheOldOnesFromAPeer() throws Exception {
        cluster.killNode(3);
        topic.appendValues(100, 0);

        cluster.killAllNodes();
        cluster.startNodes(cluster.getControllerIds());
        cluster.startNodes(List.of(WIPED_BROKER_ID, 3));

        topic.appendValues(100, 0);
        topic.assertLogHasAcknowledgedValues();
        assertThat(cluster.isRunning(2)).isFalse();
    }

    @Test
    void logVerifyReportsTheRangeThatWasNotCopiedYet() throws Exception {
        topic.appendValues(100, 0);
        cluster.stopNode(WIPED_BROKER_ID);

        String output = commands.runWithoutCluster(
                3, "log", "verify", cluster.getNode(WIPED_BROKER_ID).getDataDirectory());

        JsonObject result = JsonParser.parseString(output).getAsJsonObject();
        assertThat(result.get("intact").getAsBoolean()).isFalse();
        assertThat(result.getAsJsonArray("absentRanges")).hasSize(1);
        assertThat(result.getAsJsonArray("corruptRanges")).isEmpty();
    }

    private void waitForLog(int brokerId, String text) {
        assertThat(Waits.waitUntil(
                        JavaClients.TIMEOUT, () -> cluster.readLog(brokerId).contains(text)))
                .as("the log of broker %d contains '%s'", brokerId, text)
                .isTrue();
    }

    private long describeOffsetLag() throws ExecutionException, InterruptedException {
        return admin.describeLogDirs(List.of(WIPED_BROKER_ID))
                .descriptions()
                .get(WIPED_BROKER_ID)
                .get()
                .values()
                .iterator()
                .next()
                .replicaInfos()
                .get(new TopicPartition(TOPIC_NAME, 0))
                .offsetLag();
    }

    private void setBackfillRate(long bytesPerSecond) throws ExecutionException, InterruptedException {
        setConfig(
                ConfigResource.Type.BROKER,
                Integer.toString(WIPED_BROKER_ID),
                "follower.replication.throttled.rate",
                Long.toString(bytesPerSecond));
    }

    private void setConfig(ConfigResource.Type type, String resourceName, String key, String value)
            throws ExecutionException, InterruptedException {
        AlterConfigOp operation = new AlterConfigOp(new ConfigEntry(key, value), AlterConfigOp.OpType.SET);
        admin.incrementalAlterConfigs(Map.of(new ConfigResource(type, resourceName), List.of(operation)))
                .all()
                .get();
    }
}
