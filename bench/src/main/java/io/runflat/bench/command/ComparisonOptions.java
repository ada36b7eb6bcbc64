package io.runflat.bench.command;

import io.runflat.bench.compare.KafkaLauncher;
import io.runflat.local.CommandException;
import io.runflat.local.Units;
import io.runflat.local.cluster.NodeLauncher;
import io.runflat.local.cluster.RunflatLauncher;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import picocli.CommandLine.Option;

/** The systems that a command runs alternately. */
final class ComparisonOptions {
    static final String KAFKA = "kafka";

    @Option(
            names = "--systems",
            paramLabel = "NAME",
            split = ",",
            defaultValue = "runflat,kafka",
            description = "Any of runflat, kafka and baseline (default: ${DEFAULT-VALUE}).")
    List<String> systemNames;

    @Option(
            names = "--baseline-launcher",
            paramLabel = "FILE",
            description = "bin/runflat of another build, run as the system 'baseline'.")
    Optional<Path> baselineLauncher = Optional.empty();

    @Option(
            names = "--repeats",
            paramLabel = "N",
            description = "Runs per system and case (default: ${DEFAULT-VALUE}).")
    int repetitionCount = 3;

    @Option(
            names = "--cache-dir",
            paramLabel = "D",
            description = "Where Kafka's jars are kept (default: ${DEFAULT-VALUE}).")
    Path cacheDirectory = Path.of(System.getProperty("user.home"), ".cache", "runflat");

    @Option(names = "--kafka-property", paramLabel = "KEY=VALUE", description = "Extra property for every Kafka node.")
    Map<String, String> kafkaProperties = new LinkedHashMap<>();

    void validateOptions() {
        Units.checkRange("--repeats", repetitionCount, 1, 1000);
        if (baselineLauncher.isPresent() != systemNames.contains("baseline")) {
            throw new CommandException("--baseline-launcher and the name 'baseline' in --systems need each other");
        }
    }

    SequencedMap<String, NodeLauncher> createLaunchers(long brokerMemoryBytes) {
        SequencedMap<String, NodeLauncher> systems = new LinkedHashMap<>();
        systemNames.forEach(name -> systems.put(name, createLauncher(name, brokerMemoryBytes)));
        return systems;
    }

    private NodeLauncher createLauncher(String system, long brokerMemoryBytes) {
        return switch (system) {
            case "runflat" -> RunflatLauncher.findLauncher();
            case "baseline" -> new RunflatLauncher(baselineLauncher.orElseThrow());
            case KAFKA -> new KafkaLauncher(cacheDirectory, brokerMemoryBytes, kafkaProperties);
            default ->
                throw new CommandException("Unknown system '" + system + "'; expected runflat, kafka or baseline");
        };
    }
}
