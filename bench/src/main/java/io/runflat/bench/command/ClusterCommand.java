package io.runflat.bench.command;

import io.runflat.bench.BenchException;
import io.runflat.bench.cluster.ClusterLayout;
import io.runflat.bench.cluster.ClusterOptions;
import io.runflat.bench.cluster.LocalCluster;
import io.runflat.bench.cluster.Node;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code runflat cluster}: a local cluster that outlives the command. */
@Command(
        name = "cluster",
        description = "Start, inspect or stop a cluster on this machine.",
        synopsisSubcommandLabel = "COMMAND",
        subcommands = {ClusterCommand.Start.class, ClusterCommand.Status.class, ClusterCommand.Stop.class})
public final class ClusterCommand {
    @Mixin
    HelpOption help;

    static final class DirectoryOption {
        @Option(
                names = "--dir",
                paramLabel = "D",
                defaultValue = "${sys:user.home}/.runflat/cluster",
                description = "Directory of the nodes' configuration, logs and data (default: ${DEFAULT-VALUE}).")
        Path directory;

        LocalCluster openExistingCluster() {
            ClusterLayout layout = ClusterLayout.loadLayout(directory)
                    .orElseThrow(() -> new BenchException("There is no cluster in " + directory
                            + ". Start one with 'runflat cluster start', or name its directory with --dir"));
            return LocalCluster.openCluster(new ClusterOptions(directory)
                    .setBrokerCount(layout.brokerCount())
                    .setControllerCount(layout.controllerCount())
                    .setDetached(true));
        }
    }

    @Command(
            name = "start",
            description = "Start the nodes that are not running, keeping their data. Prints the bootstrap list last.")
    static final class Start extends ConsoleCommand {
        private static final int DEFAULT_NODE_COUNT = 3;
        private static final int DEFAULT_BASE_PORT = 9092;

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

        @Option(names = "--node-property", paramLabel = "KEY=VALUE", description = "Extra property for every node.")
        Map<String, String> nodeProperties = new LinkedHashMap<>();

        @Option(names = "--fault-injection", description = "Let each node read faults.properties in its directory.")
        boolean hasFaultInjection;

        @Override
        int runCommand(PrintWriter out) {
            Optional<ClusterLayout> existing = ClusterLayout.loadLayout(directoryOption.directory);
            ClusterOptions options = new ClusterOptions(directoryOption.directory)
                    .setBrokerCount(brokerCount
                            .or(() -> existing.map(ClusterLayout::brokerCount))
                            .orElse(DEFAULT_NODE_COUNT))
                    .setControllerCount(controllerCount
                            .or(() -> existing.map(ClusterLayout::controllerCount))
                            .orElse(DEFAULT_NODE_COUNT))
                    .setBasePort(basePort.or(() -> existing.map(ClusterLayout::basePort))
                            .orElse(DEFAULT_BASE_PORT))
                    .setFaultInjection(hasFaultInjection)
                    .setDetached(true);
            nodeProperties.forEach(options::setProperty);
            LocalCluster cluster = LocalCluster.openCluster(options);
            out.println("Starting the cluster in " + cluster.getDirectory());
            cluster.startAllNodes();
            printNodes(cluster, out);
            out.println(cluster.getBootstrapServers());
            return ExitCode.OK;
        }
    }

    @Command(name = "status", description = "Show each node's state. The exit code is 1 unless all are serving.")
    static final class Status extends ConsoleCommand {
        @Mixin
        DirectoryOption directoryOption;

        @Override
        int runCommand(PrintWriter out) {
            LocalCluster cluster = directoryOption.openExistingCluster();
            boolean areServing = printNodes(cluster, out);
            out.println(cluster.getBootstrapServers());
            return areServing ? ExitCode.OK : ExitCode.SOFTWARE;
        }
    }

    @Command(name = "stop", description = "Stop the nodes gracefully and keep their data.")
    static final class Stop extends ConsoleCommand {
        @Mixin
        DirectoryOption directoryOption;

        @Override
        int runCommand(PrintWriter out) {
            LocalCluster cluster = directoryOption.openExistingCluster();
            if (!cluster.stopAllNodes()) {
                out.println("Some nodes did not exit after SIGTERM and were killed.");
            }
            out.println("The cluster is stopped. Its data is in " + cluster.getDirectory());
            return ExitCode.OK;
        }
    }

    /** Returns whether every node is serving. */
    private static boolean printNodes(LocalCluster cluster, PrintWriter out) {
        boolean areServing = true;
        for (Node node : cluster.getNodes()) {
            String state = describeState(cluster, node.id());
            String process = cluster.isRunning(node.id()) ? "PID " + cluster.getPid(node.id()) : "";
            out.println("  %-16s %-16s %-9s %s"
                    .formatted(node.getName(), node.getAddress(), state, process)
                    .stripTrailing());
            areServing &= state.equals("serving");
        }
        return areServing;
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
