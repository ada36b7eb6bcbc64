package io.runflat.bench.stress;

import io.runflat.local.ConsoleCommand;
import io.runflat.local.Units;
import io.runflat.workload.report.Latency;
import io.runflat.workload.report.Verdict;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code runflat bench stress}. It starts its own clusters and takes no address. */
@Command(
        name = "stress",
        sortOptions = false,
        description =
                "Apply each load to a new temporary cluster beside a small checked client, and print that client's"
                        + " latency. The exit code is 3 if a record is wrong, a node exits or a handler fails.")
public final class StressCommand extends ConsoleCommand {
    private static final String ROW_FORMAT = "%-20s %8s %8s %8s %12s %8s %9s  %s%n";

    @Parameters(paramLabel = "LOAD", description = "The loads (default: all). A+B applies both at once.")
    List<String> loadNames = new ArrayList<>();

    @Option(names = "--list", description = "Describe the loads.")
    boolean listsLoads;

    @Mixin
    StressOptions options = new StressOptions();

    @Override
    protected int runCommand(PrintWriter out) {
        if (listsLoads) {
            Arrays.stream(StressLoad.values())
                    .forEach(load -> out.printf("%-20s %s%n", load.getName(), load.getDescription()));
            return 0;
        }
        Units.checkRange("--scale", options.scalePercent, 1, 1_000);
        // The loads run on virtual threads. With all cores they would delay the checked client inside this process.
        System.setProperty(
                "jdk.virtualThreadScheduler.parallelism",
                String.valueOf(Math.ceilDiv(Runtime.getRuntime().availableProcessors(), 2)));
        List<String> names = loadNames.isEmpty()
                ? Arrays.stream(StressLoad.values()).map(StressLoad::getName).toList()
                : loadNames;
        List<List<StressLoad>> runs = names.stream()
                .map(name -> Arrays.stream(name.split("\\+", -1))
                        .map(StressLoad::parseName)
                        .toList())
                .toList();
        out.printf(ROW_FORMAT, "Load", "p50 ms", "p99 ms", "max ms", "Responses", "Closed", "Degraded", "Result");
        boolean hasPassed = true;
        for (int index = 0; index < runs.size(); index++) {
            StressRun.Result result = new StressRun(options, runs.get(index), out).runLoads();
            Latency latency = result.latency();
            out.printf(
                    ROW_FORMAT,
                    names.get(index),
                    latency.count() == 0 ? "" : Units.formatMillis(latency.p50Ms()),
                    latency.count() == 0 ? "" : Units.formatMillis(latency.p99Ms()),
                    latency.count() == 0 ? "" : Units.formatMillis(latency.maxMs()),
                    result.responseCount(),
                    result.closedCount(),
                    result.degradedCount(),
                    result.failures().isEmpty() ? "passed" : "FAILED: " + String.join("; ", result.failures()));
            hasPassed &= result.failures().isEmpty();
        }
        return hasPassed ? 0 : Verdict.VIOLATION_EXIT_CODE;
    }
}
