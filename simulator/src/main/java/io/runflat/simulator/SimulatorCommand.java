package io.runflat.simulator;

import io.runflat.common.CodeProbes;
import io.runflat.simulator.ClusterSimulator.Result;
import io.runflat.simulator.cluster.Scenario;
import java.io.PrintWriter;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** Runs a range of seeds on all cores. Exits with 1 if any seed fails. */
@Command(name = "simulate", description = "Runs a simulated Runflat cluster under faults, once per seed.")
public final class SimulatorCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Option(names = "--seed", description = "The first seed (default: ${DEFAULT-VALUE}).")
    private long firstSeed = 1;

    @Option(names = "--count", description = "The number of consecutive seeds (default: ${DEFAULT-VALUE}).")
    private int seedCount = 1;

    @Option(names = "--threads", description = "The number of seeds that run at once (default: one per core).")
    private int threadCount = Runtime.getRuntime().availableProcessors();

    @Option(names = "--scenario", description = "One of ${COMPLETION-CANDIDATES} (default: drawn from each seed).")
    private @Nullable Scenario scenario;

    @Option(
            names = "--check-probes",
            description = "Also fail if the seeds miss a rare branch that so many must reach.")
    private boolean checkingProbes;

    @Option(names = "--tiered", description = "Add an object store with faults, and tier the workload's topics.")
    private boolean tiered;

    @Option(names = "--trace", description = "Print the log of all nodes, clients and faults. Needs --count 1.")
    private boolean tracing;

    @Option(names = "--help", usageHelp = true, description = "Show this help.")
    @SuppressWarnings("UnusedVariable") // Picocli reads it.
    private boolean helpRequested;

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new SimulatorCommand()).execute(arguments));
    }

    @Override
    public Integer call() throws InterruptedException, ExecutionException {
        if (seedCount < 1 || threadCount < 1 || (tracing && seedCount > 1)) {
            throw new ParameterException(
                    spec.commandLine(), "--count and --threads must be at least 1, and --trace needs --count 1");
        }
        PrintWriter output = spec.commandLine().getOut();
        long startNanos = System.nanoTime();
        Totals totals = new Totals();
        try (ExecutorService executor = Executors.newFixedThreadPool(threadCount)) {
            List<Future<Result>> runs = LongStream.range(firstSeed, firstSeed + seedCount)
                    .mapToObj(seed -> executor.submit(
                            () -> ClusterSimulator.runSeed(seed, scenario, tiered, tracing ? output::println : null)))
                    .toList();
            for (Future<Result> run : runs) {
                Result result = run.get();
                totals.addResult(result);
                printFailure(result, output);
            }
        }
        CodeProbes.getCounts().forEach((name, count) -> output.printf("%,14d  %s%n", count, name));
        List<String> missedProbes =
                checkingProbes ? RequiredProbes.findMissedProbes(seedCount, CodeProbes.getCounts()) : List.of();
        missedProbes.forEach(name -> output.printf("No seed reached %s%n", name));
        output.printf(
                "%,d seeds, %,d failed, in %,d s: %,d simulated s, %,d events, %,d acknowledged batches%n",
                seedCount,
                totals.failureCount,
                (System.nanoTime() - startNanos) / 1_000_000_000,
                totals.simulatedMs / 1_000,
                totals.eventCount,
                totals.acknowledgmentCount);
        return totals.failureCount == 0 && missedProbes.isEmpty() ? 0 : 1;
    }

    private void printFailure(Result result, PrintWriter output) {
        Throwable failure = result.failure();
        if (failure != null) {
            output.printf("Seed %d failed at %d ms: %s%n", result.seed(), result.simulatedMs(), failure);
            if (seedCount == 1) {
                failure.printStackTrace(output);
            }
        }
    }

    private static final class Totals {
        private long failureCount;
        private long simulatedMs;
        private long eventCount;
        private long acknowledgmentCount;

        void addResult(Result result) {
            failureCount += result.failure() == null ? 0 : 1;
            simulatedMs += result.simulatedMs();
            eventCount += result.eventCount();
            acknowledgmentCount += result.acknowledgmentCount();
        }
    }
}
