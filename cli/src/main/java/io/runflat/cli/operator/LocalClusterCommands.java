package io.runflat.cli.operator;

import io.runflat.local.CommandException;
import io.runflat.local.ConsoleCommand;
import io.runflat.local.Units;
import io.runflat.local.cluster.ClusterLayout;
import io.runflat.local.cluster.ClusterOptions;
import io.runflat.local.cluster.LocalCluster;
import io.runflat.local.cluster.Node;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The subcommands of {@code runflat cluster} for a local cluster that outlives the command. */
public final class LocalClusterCommands {
    private LocalClusterCommands() {}

    /** {@code pid} is null unless the process runs. */
    public record NodeState(
            String name,
            String address,
            String state,
            @Nullable Long pid) {
        public boolean isServing() {
            return state.equals("serving");
        }

        @Override
        public String toString() {
            return "  %-16s %-16s %-9s %s"
                    .formatted(name, address, state, pid == null ? "" : "PID " + pid)
                    .stripTrailing();
        }
    }

    public static final class DirectoryOption {
        @Option(
                names = "--dir",
                paramLabel = "D",
                defaultValue = "${sys:user.home}/.runflat/cluster",
                description =
                        "Directory of a local cluster's configuration, logs and data (default: ${DEFAULT-VALUE}).")
        Path directory;

        public ClusterLayout loadExistingLayout() {
            return ClusterLayout.loadLayout(directory)
                    .orElseThrow(() -> new CommandException("There is no cluster in " + directory
                            + ". Start one with 'runflat cluster start', or name its directory with --dir"));
        }

        public LocalCluster openExistingCluster() {
            ClusterLayout layout = loadExistingLayout();
            return LocalCluster.openCluster(new ClusterOptions(directory)
                    .setBrokerCount(layout.brokerCount())
                    .setControllerCount(layout.controllerCount())
                    .setDetached(true));
        }
    }

    @Command(
            name = "start",
            description = "Start the nodes that are not running, keeping their data. Prints the bootstrap list last.")
    public static final class Start extends ConsoleCommand {
        private static final int DEFAULT_NODE_COUNT = 3;
        private static final int DEFAULT_BASE_PORT = 9092;
        private static final int MAX_PORT = 65_535;

        @Mixin
        DirectoryOption directoryOption;

        @Option(names = "--brokers", paramLabel = "N", description = "Broker count (default: 3).")
        Optional<Integer> brokerCount = Optional.empty();

        @Option(names = "--controllers", paramLabel = "N", description = "Controller count (default: 3).")
        Optional<Integer> controllerCount = Optional.empty();

        @Option(
                names = "--base-port",
                paramLabel = "P",
                description =
                        "First of 2 x brokers + controllers consecutive ports; 0 selects free ones (default: 9092).")
        Optional<Integer> basePort = Optional.empty();

        @Option(
                names = "--overview-port",
                paramLabel = "P",
                description =
                        "Serve the overview page and the metrics of broker 1 on this port, of broker 2 on the next, and so on.")
        Optional<Integer> overviewPort = Optional.empty();

        @Option(names = "--node-property", paramLabel = "KEY=VALUE", description = "Extra property for every node.")
        Map<String, String> nodeProperties = new LinkedHashMap<>();

        @Option(names = "--fault-injection", description = "Let each node read faults.properties in its directory.")
        boolean hasFaultInjection;

        @Override
        protected int runCommand(PrintWriter out) {
            Optional<ClusterLayout> existing = ClusterLayout.loadLayout(directoryOption.directory);
            int totalBrokerCount = brokerCount
                    .or(() -> existing.map(ClusterLayout::brokerCount))
                    .orElse(DEFAULT_NODE_COUNT);
            ClusterOptions options = new ClusterOptions(directoryOption.directory)
                    .setBrokerCount(totalBrokerCount)
                    .setControllerCount(controllerCount
                            .or(() -> existing.map(ClusterLayout::controllerCount))
                            .orElse(DEFAULT_NODE_COUNT))
                    .setBasePort(basePort.or(() -> existing.map(ClusterLayout::basePort))
                            .orElse(DEFAULT_BASE_PORT))
                    .setFaultInjection(hasFaultInjection)
                    .useDirectoryStore()
                    .setDetached(true);
            overviewPort.ifPresent(port -> addMetricsListeners(options, totalBrokerCount, port));
            nodeProperties.forEach(options::setProperty);
            LocalCluster cluster = LocalCluster.openCluster(options);
            out.println("Starting the cluster in " + cluster.getDirectory());
            cluster.startAllNodes();
            describeNodes(cluster).forEach(out::println);
            overviewPort.ifPresent(
                    port -> out.println("Overview page, unless broker 1 was already running without it: http://"
                            + Node.HOST + ":" + port + "/"));
            out.println(cluster.getBootstrapServers());
            return ExitCode.OK;
        }

        private static void addMetricsListeners(ClusterOptions options, int brokerCount, int firstPort) {
            Units.checkRange("--overview-port", firstPort, 1, MAX_PORT + 1L - brokerCount);
            IntStream.range(0, brokerCount)
                    .forEach(index -> options.setProperty(
                            node -> node.id() == index + 1, "metrics.listener", Node.HOST + ":" + (firstPort + index)));
        }
    }

    @Command(name = "stop", description = "Stop the nodes gracefully and keep their data.")
    public static final class Stop extends ConsoleCommand {
        @Mixin
        DirectoryOption directoryOption;

        @Override
        protected int runCommand(PrintWriter out) {
            LocalCluster cluster = directoryOption.openExistingCluster();
            if (!cluster.stopAllNodes()) {
                out.println("Some nodes did not exit after SIGTERM and were killed.");
            }
            out.println("The cluster is stopped. Its data is in " + cluster.getDirectory());
            return ExitCode.OK;
        }
    }

    public static List<NodeState> describeNodes(LocalCluster cluster) {
        return cluster.getNodes().stream()
                .map(node -> new NodeState(
                        node.getName(),
                        node.getAddress(),
                        describeState(cluster, node.id()),
                        cluster.isRunning(node.id()) ? cluster.getPid(node.id()) : null))
                .toList();
    }

    private static String describeState(LocalCluster cluster, int nodeId) {
        if (!cluster.isRunning(nodeId)) {
            return "stopped";
        }
        if (cluster.isPaused(nodeId)) {
            return "paused";
        }
        return cluster.isServing(nodeId) ? "serving" : "starting";
    }
}
