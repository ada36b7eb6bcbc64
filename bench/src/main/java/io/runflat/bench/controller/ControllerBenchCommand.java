package io.runflat.bench.controller;

import io.runflat.local.CommandException;
import io.runflat.local.HelpOption;
import io.runflat.local.LocalFiles;
import io.runflat.local.Units;
import io.runflat.local.Units.DurationConverter;
import io.runflat.local.cluster.ClusterOptions;
import io.runflat.local.cluster.LocalCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code runflat bench controller}. It starts its own controllers, so its brokers never join a real cluster. */
@Command(
        name = "controller",
        sortOptions = false,
        description = "Time topic creation, ISR changes, failover, broker crashes and a full restart on three temporary"
                + " controller processes with simulated brokers.")
public final class ControllerBenchCommand implements Callable<Integer> {
    @Spec
    CommandSpec spec;

    @Mixin
    HelpOption help;

    @Option(names = "--brokers", paramLabel = "N", description = "Simulated brokers (default: ${DEFAULT-VALUE}).")
    int brokerCount = 60;

    @Option(names = "--partitions", paramLabel = "N", description = "In all topics (default: ${DEFAULT-VALUE}).")
    int partitionCount = 6_000;

    @Option(
            names = "--replication-factor",
            paramLabel = "N",
            description = "Of each topic (default: ${DEFAULT-VALUE}).")
    int replicationFactor = 3;

    @Option(names = "--topics", paramLabel = "N", description = "Topic count (default: ${DEFAULT-VALUE}).")
    int topicCount = 20;

    @Option(
            names = "--changes-per-request",
            paramLabel = "N",
            description = "ISR changes in each leader's one request in flight (default: ${DEFAULT-VALUE}).")
    int batchSize = 10;

    @Option(
            names = "--duration",
            paramLabel = "TIME",
            converter = DurationConverter.class,
            description = "The period of ISR changes in each round (default: 5s).")
    Duration duration = Duration.ofSeconds(5);

    @Option(
            names = "--rounds",
            paramLabel = "N",
            description = "Repetitions of the ISR changes, failovers and broker crashes (default: ${DEFAULT-VALUE}).")
    int roundCount = 3;

    @Option(
            names = "--dir",
            paramLabel = "D",
            description = "Where to create the controllers' temporary directory (default: ${DEFAULT-VALUE}).")
    Path parentDirectory = Path.of(System.getProperty("java.io.tmpdir"));

    @Option(names = "--base-port", paramLabel = "P", description = "The cluster's first port (default: free ports).")
    int basePort;

    @Option(names = "--jvm-option", paramLabel = "OPTION", description = "Extra JVM option for the controllers.")
    List<String> jvmOptions = new ArrayList<>();

    @Override
    public Integer call() {
        try {
            validateOptions();
            Path directory = LocalFiles.createTemporaryDirectory(parentDirectory, "runflat-");
            spec.commandLine()
                    .getOut()
                    .println("Starting 3 controllers in " + directory + ", which a failed run keeps");
            runPhases(directory);
            LocalFiles.deleteTree(directory);
            return ExitCode.OK;
        } catch (CommandException e) {
            spec.commandLine().getErr().println("Error: " + e.getMessage());
            return ExitCode.SOFTWARE;
        }
    }

    private void validateOptions() {
        Units.checkRange("--rounds", roundCount, 0, 100);
        Units.checkRange("--brokers", brokerCount, (long) EmulatedBroker.RACK_COUNT * Math.max(1, roundCount), 1_000);
        Units.checkRange("--replication-factor", replicationFactor, 3, brokerCount);
        Units.checkRange("--topics", topicCount, 1, 10_000);
        Units.checkRange("--partitions", partitionCount, topicCount, 500_000);
        Units.checkRange("--changes-per-request", batchSize, 1, 10_000);
        Units.checkRange("--duration in seconds", duration.toSeconds(), 1, 3_600);
    }

    private void runPhases(Path directory) {
        ClusterOptions options =
                new ClusterOptions(directory).setBasePort(basePort).setFaultInjection(false);
        jvmOptions.forEach(option -> options.addJvmOption(_ -> true, option));
        try (LocalCluster cluster = LocalCluster.openCluster(options)) {
            cluster.startNodes(cluster.getControllerIds());
            try (SimulatedFleet fleet = new SimulatedFleet(cluster, brokerCount)) {
                fleet.startBrokers();
                ControllerRun run =
                        new ControllerRun(cluster, fleet, spec.commandLine().getOut());
                run.measureCreation(topicCount, partitionCount, replicationFactor);
                for (int round = 0; round < roundCount; round++) {
                    run.measureChanges(duration, batchSize);
                    run.measureFailovers();
                }
                // These brokers are in one rack, so no partition loses two replicas.
                for (int round = 1; round <= roundCount; round++) {
                    run.measureBrokerCrash(round * EmulatedBroker.RACK_COUNT);
                }
                run.measureFullRestart();
            }
        }
    }
}
