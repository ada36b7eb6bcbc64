package io.runflat.bench.operations;

import io.runflat.bench.rig.NodeOptions;
import io.runflat.local.Units;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options of {@code bench operations}. */
public final class OperationOptions {
    @Option(
            names = "--operations",
            paramLabel = "NAME",
            split = ",",
            description = "Operations of docs/development/benchmarking.md (default: all whose client is installed).")
    List<String> operationNames = new ArrayList<>();

    @Option(
            names = "--scale",
            paramLabel = "PERCENT",
            description = "Scales the record, request, member and topic counts (default: ${DEFAULT-VALUE}).")
    int scalePercent = 100;

    @Mixin
    NodeOptions nodes = new NodeOptions();

    void validateOptions() {
        Units.checkRange("--scale", scalePercent, 1, 1000);
        nodes.validateOptions();
    }
}
