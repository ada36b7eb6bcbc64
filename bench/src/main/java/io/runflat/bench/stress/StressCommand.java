package io.runflat.bench.stress;

import io.runflat.local.ConsoleCommand;
import io.runflat.local.Units;
import io.runflat.workload.report.Latency;
import io.runflat.workload.report.Verdict;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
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
                        + " latency. The exit code is 3 if a record is wrong, a write fails, a node exits or exceeds its memory,"
                        + " or a handler fails.")
public final class StressCommand extends ConsoleCommand {
    private static final String ROW_FORMAT = "%-32s %8s %8s %8s %12s %8s %9s %8s  %s%n";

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
                ? Arrays.stream(StressLoad.values())
                        .filter(load -> options.pairCount == 0 || load.isCombinable())
                        .map(StressLoad::getName)
                        .toList()
                : loadNames;
        Units.checkRange("--pairs", options.pairCount, 0, names.size() * (names.size() - 1) / 2);
        if (options.pairCount > 0) {
            names = selectPairs(names);
        }
        List<List<StressLoad>> runs = names.stream()
                .map(name -> Arrays.stream(name.split("\\+", -1))
                        .map(StressLoad::parseName)
                        .toList())
                .toList();
        out.printf(
                ROW_FORMAT,
                "Load",
                "p50 ms",
                "p99 ms",
                "max ms",
                "Responses",
                "Closed",
                "Degraded",
                "Peak MiB",
                "Result");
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
                    result.peakMemoryBytes() / Units.MIB,
                    result.failures().isEmpty() ? "passed" : "FAILED: " + String.join("; ", result.failures()));
            hasPassed &= result.failures().isEmpty();
        }
        return hasPassed ? 0 : Verdict.VIOLATION_EXIT_CODE;
    }

    private List<String> selectPairs(List<String> names) {
        List<String> pairs = new ArrayList<>();
        for (int index = 0; index < names.size(); index++) {
            for (String other : names.subList(index + 1, names.size())) {
                pairs.add(names.get(index) + "+" + other);
            }
        }
        Collections.shuffle(pairs, new SplittableRandom(options.seed));
        return pairs.subList(0, options.pairCount);
    }
}
