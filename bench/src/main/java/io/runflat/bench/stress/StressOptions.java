package io.runflat.bench.stress;

import io.runflat.local.Units;
import io.runflat.local.Units.DurationConverter;
import io.runflat.local.Units.SizeConverter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import picocli.CommandLine.Option;

final class StressOptions {
    @Option(
            names = "--duration",
            paramLabel = "TIME",
            converter = DurationConverter.class,
            description = "How long each load runs (default: 20s).")
    Duration duration = Duration.ofSeconds(20);

    @Option(
            names = "--warm-up",
            paramLabel = "TIME",
            converter = DurationConverter.class,
            description = "How long the checked client runs alone before (default: 15s).")
    Duration warmUp = Duration.ofSeconds(15);

    @Option(
            names = "--scale",
            paramLabel = "PERCENT",
            description = "Scales the loads' connections and partitions (default: ${DEFAULT-VALUE}).")
    int scalePercent = 100;

    @Option(
            names = "--memory",
            paramLabel = "SIZE",
            converter = SizeConverter.class,
            description = "Each broker's memory, of which a quarter is heap (default: 2GiB).")
    long brokerMemoryBytes = 2 * Units.GIB;

    @Option(
            names = "--enforce-memory",
            description = "Put each broker into a cgroup of that size. Needs cgroup v1, root, and --dir on a disk.")
    boolean enforcesMemory;

    @Option(
            names = "--restart",
            description = "Restart the brokers in turn after a third of the duration, and the controller at its end.")
    boolean restartsNodes;

    @Option(
            names = "--pairs",
            paramLabel = "N",
            description = "Run N random pairs of the loads, without repeating one, instead of each load alone.")
    int pairCount;

    @Option(names = "--seed", paramLabel = "N", description = "Selects the pairs (default: ${DEFAULT-VALUE}).")
    long seed = 1;

    @Option(
            names = "--cpus",
            paramLabel = "LIST",
            description = "The cores that all nodes share, such as 0-3. Run this command on others.")
    Optional<String> cpuList = Optional.empty();

    @Option(names = "--jvm-option", paramLabel = "OPTION", description = "A JVM option of every node.")
    List<String> jvmOptions = new ArrayList<>();

    @Option(names = "--launcher", paramLabel = "FILE", description = "The bin/runflat of another build to test.")
    Optional<Path> launcher = Optional.empty();

    @Option(names = "--base-port", paramLabel = "PORT", description = "The cluster's first port (default: free ports).")
    int basePort;

    @Option(names = "--dir", paramLabel = "D", description = "Where to create the temporary directories.")
    Path parentDirectory = Path.of(System.getProperty("java.io.tmpdir"));

    @Option(names = "--keep", description = "Keep the nodes' logs and data.")
    boolean keepsFiles;

    @Option(names = "--verbose", description = "Print the checked client's latency for each second.")
    boolean verbose;
}
