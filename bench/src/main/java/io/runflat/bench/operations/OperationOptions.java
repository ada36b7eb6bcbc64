package io.runflat.bench.operations;

import io.runflat.bench.Units;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import picocli.CommandLine.Option;

/** The options of {@code bench operations}. */
public final class OperationOptions {
    @Option(
            names = "--operations",
            paramLabel = "NAME",
            split = ",",
            description = "Operations of docs/benchmarking.md (default: all whose client is installed).")
    List<String> operationNames = new ArrayList<>();

    @Option(
            names = "--scale",
            paramLabel = "PERCENT",
            description = "Scales the record, request, member and topic counts (default: ${DEFAULT-VALUE}).")
    int scalePercent = 100;

    @Option(
            names = "--cpus",
            paramLabel = "LIST",
            description = "Pin the 3 brokers, then the controller, then the clients to these CPUs, such as 0-7.")
    Optional<String> cpuList = Optional.empty();

    @Option(
            names = "--broker-cores",
            paramLabel = "N",
            description = "CPUs of each pinned broker (default: ${DEFAULT-VALUE}).")
    int coresPerBroker = 2;

    @Option(
            names = "--dir",
            paramLabel = "D",
            description = "Where to create each cluster's temporary directory (default: ${DEFAULT-VALUE}).")
    Path parentDirectory = Path.of(System.getProperty("java.io.tmpdir"));

    @Option(names = "--node-property", paramLabel = "KEY=VALUE", description = "Extra property for every Runflat node.")
    Map<String, String> nodeProperties = new LinkedHashMap<>();

    void validateOptions() {
        Units.checkRange("--scale", scalePercent, 1, 1000);
        Units.checkRange("--broker-cores", coresPerBroker, 1, 1024);
    }
}
