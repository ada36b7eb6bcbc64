package io.runflat.bench.compare;

import io.runflat.local.LocalFiles;
import io.runflat.local.SystemCommands;
import io.runflat.local.Units;
import io.runflat.local.cluster.ClusterLayout;
import io.runflat.local.cluster.Node;
import io.runflat.local.cluster.NodeLauncher;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Runs Apache Kafka from its Maven artifacts, on this JVM's JDK, with the JVM flags of Kafka's own scripts. */
public final class KafkaLauncher implements NodeLauncher {
    public static final String KAFKA_VERSION = "4.4.0";

    private static final String LOG_CONFIG_FILE = "log4j2.properties";
    private static final long CONTROLLER_HEAP_BYTES = 512 * Units.MIB;

    /** Leaves most of a node's memory to the page cache. */
    private static final double HEAP_FRACTION = 0.375;

    /** An operator's settings for low latency on a small node. Flushing stays at Kafka's default: it does not sync. */
    private static final Map<String, String> TUNING = Map.ofEntries(
            Map.entry("num.network.threads", "2"),
            Map.entry("num.io.threads", "4"),
            Map.entry("num.replica.fetchers", "2"),
            Map.entry("num.recovery.threads.per.data.dir", "2"),
            Map.entry("socket.send.buffer.bytes", "-1"),
            Map.entry("socket.receive.buffer.bytes", "-1"),
            Map.entry("replica.socket.receive.buffer.bytes", "-1"),
            Map.entry("add.partitions.to.txn.retry.backoff.ms", "1"),
            Map.entry("broker.heartbeat.interval.ms", "500"),
            Map.entry("leader.imbalance.check.interval.seconds", "5"),
            Map.entry("broker.session.timeout.ms", "3000"),
            Map.entry("group.initial.rebalance.delay.ms", "0"));

    private final Path directory;
    private final long brokerHeapBytes;
    private final Map<String, String> properties = new LinkedHashMap<>(TUNING);

    /** Resolves Kafka with Maven into {@code cacheDirectory}, unless it is there already. */
    public KafkaLauncher(Path cacheDirectory, long brokerMemoryBytes, Map<String, String> overrides) {
        this.directory =
                LocalFiles.createDirectories(cacheDirectory.toAbsolutePath().resolve("kafka-" + KAFKA_VERSION));
        this.brokerHeapBytes = (long) (HEAP_FRACTION * brokerMemoryBytes);
        properties.putAll(overrides);
        Path completionMarker = directory.resolve("resolved");
        if (!Files.exists(completionMarker)) {
            copyResource(LOG_CONFIG_FILE);
            SystemCommands.runCommand(
                    "mvn",
                    "--batch-mode",
                    "--quiet",
                    "--file",
                    copyResource("kafka-pom.xml"),
                    "-Dkafka.version=" + KAFKA_VERSION,
                    "dependency:copy-dependencies");
            LocalFiles.replaceFile(completionMarker, "");
        }
    }

    @Override
    public Map<String, String> getProperties() {
        return properties;
    }

    @Override
    public ProcessBuilder prepareProcess(ClusterLayout layout, Node node, List<String> jvmOptions) {
        String configFile = node.getConfigFile().toString();
        if (!Files.exists(node.getDataDirectory().resolve("meta.properties"))) {
            List<String> format = buildJavaCommand(List.of("-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC"));
            format.addAll(List.of(
                    "kafka.tools.StorageTool", "format", "--cluster-id=" + layout.clusterId(), "--config", configFile));
            SystemCommands.runCommand(format.toArray());
        }
        long heapMib = (node.isBroker() ? brokerHeapBytes : CONTROLLER_HEAP_BYTES) / Units.MIB;
        List<String> command = buildJavaCommand(List.of(
                "-Xms" + heapMib + "m",
                "-Xmx" + heapMib + "m",
                "-XX:+UseG1GC",
                "-XX:MaxGCPauseMillis=20",
                "-XX:InitiatingHeapOccupancyPercent=35",
                "-XX:+ExplicitGCInvokesConcurrent",
                "-XX:+PerfDisableSharedMem"));
        command.addAll(jvmOptions);
        command.addAll(List.of("kafka.Kafka", configFile));
        return new ProcessBuilder(command);
    }

    @Override
    public String getReadyText(Node node) {
        return "Kafka Server started";
    }

    private List<String> buildJavaCommand(List<String> jvmOptions) {
        List<String> command = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--enable-native-access=ALL-UNNAMED",
                "-Dlog4j2.configurationFile=" + directory.resolve(LOG_CONFIG_FILE),
                "--class-path",
                directory.resolve("libs").resolve("*").toString()));
        command.addAll(jvmOptions);
        return command;
    }

    private Path copyResource(String name) {
        return LocalFiles.copyResource(KafkaLauncher.class, name, directory);
    }
}
