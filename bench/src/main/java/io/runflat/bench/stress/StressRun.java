package io.runflat.bench.stress;

import io.runflat.local.CommandException;
import io.runflat.local.LocalFiles;
import io.runflat.local.TemporaryDirectory;
import io.runflat.local.cluster.ClusterLayout;
import io.runflat.local.cluster.ClusterOptions;
import io.runflat.local.cluster.LocalCluster;
import io.runflat.local.cluster.RunflatLauncher;
import io.runflat.workload.latency.RunClock;
import io.runflat.workload.load.ClusterControl;
import io.runflat.workload.load.ClusterControl.FaultContext;
import io.runflat.workload.load.LoadOptions;
import io.runflat.workload.load.LoadRun;
import io.runflat.workload.load.LocalClusterMonitor;
import io.runflat.workload.report.Latency;
import io.runflat.workload.report.ReportPrinter;
import io.runflat.workload.report.RunReport;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine;

/**
 * Applies loads at once to a new cluster of three brokers, while {@link LoadRun} measures and checks a small client.
 */
record StressRun(StressOptions options, List<StressLoad> loads, PrintWriter out) {
    private static final int OPEN_FILE_LIMIT = 1_024;

    /** @param degradedCount how often a broker marked its directory as degraded */
    record Result(Latency latency, long responseCount, long closedCount, long degradedCount, List<String> failures) {}

    Result runLoads() {
        try (TemporaryDirectory directory =
                new TemporaryDirectory(options.parentDirectory, options.keepsFiles, out::println)) {
            LocalCluster cluster = directory
                    .getCleanup()
                    .acquireResource(
                            () -> LocalCluster.openCluster(createClusterOptions(directory.getPath())),
                            LocalCluster::close);
            return directory.runKeepingFilesOnFailure(
                    () -> measureLoads(cluster), result -> result.failures().isEmpty());
        }
    }

    private ClusterOptions createClusterOptions(Path directory) {
        ClusterOptions cluster = new ClusterOptions(directory)
                .setLauncher(options.launcher.map(RunflatLauncher::new).orElseGet(RunflatLauncher::findLauncher))
                .setBasePort(options.basePort)
                .setControllerCount(1)
                .setBrokerMemoryBytes(options.brokerMemoryBytes)
                .addJvmOption(_ -> true, "-XX:ActiveProcessorCount=2");
        options.jvmOptions.forEach(option -> cluster.addJvmOption(_ -> true, option));
        options.cpuList.ifPresent(cpus ->
                List.of(1, 2, 3, ClusterLayout.FIRST_CONTROLLER_ID).forEach(id -> cluster.setCpuList(id, cpus)));
        if (loads.contains(StressLoad.IDLE_CONNECTIONS)) {
            List.of(1, 2, 3)
                    .forEach(id -> cluster.addCommandPrefix(id, List.of("prlimit", "--nofile=" + OPEN_FILE_LIMIT)));
        }
        return cluster;
    }

    private Result measureLoads(LocalCluster cluster) {
        cluster.startAllNodes();
        List<String> failures = new ArrayList<>();
        Latency latency = Latency.EMPTY;
        try (StressContext context = new StressContext(cluster, options.scalePercent)) {
            try {
                loads.forEach(load -> load.prepareLoad(context));
                RunReport report = runCheckedClient(cluster, context);
                failures.addAll(report.verdict().examples());
                latency = report.measurements() == null
                        ? latency
                        : report.measurements().endToEnd();
                context.runFinalChecks();
            } catch (CommandException e) {
                failures.add(String.valueOf(e.getMessage()));
            }
            if (context.getResponseCount() == 0 && !loads.equals(List.of(StressLoad.NONE))) {
                failures.add("the load got no response");
            }
            for (String text : List.of("FATAL", "OutOfMemoryError", "report this as a bug", "Too many open files")) {
                if (countLogLines(cluster, text) > 0) {
                    failures.add("a log contains '" + text + "'");
                }
            }
            return new Result(
                    latency,
                    context.getResponseCount(),
                    context.getClosedCount(),
                    countLogLines(cluster, " is degraded"),
                    failures);
        }
    }

    private RunReport runCheckedClient(LocalCluster cluster, StressContext context) {
        // Beside EXPANSION, its records are large enough that their validation leaves the shards too.
        boolean usesWorkers = loads.contains(StressLoad.EXPANSION);
        LoadOptions load = CommandLine.populateCommand(
                new LoadOptions(),
                "--rate=" + (usesWorkers ? 20 : 500),
                "--record-size=" + (usesWorkers ? 270_000 : 1_000),
                "--compression=" + (usesWorkers ? "lz4" : "gzip"),
                "--partitions=6",
                "--producers=1",
                "--groups=1",
                "--group-members=1",
                "--warm-up=" + options.warmUp.toSeconds() + "s",
                "--duration=" + options.duration.toSeconds() + "s");
        ClusterControl control = new LocalClusterMonitor(cluster) {
            @Override
            public List<Runnable> createSchedules(FaultContext faults) {
                RunClock clock = faults.clock();
                return List.of(() -> {
                    clock.sleepUntil(clock.getMeasurementStartNs());
                    context.runClients(
                            () -> clock.sleepUntil(clock.getMeasurementStartNs() + options.duration.toNanos()));
                });
            }
        };
        ReportPrinter printer = new ReportPrinter(options.verbose ? out : new PrintWriter(Writer.nullWriter()));
        return new LoadRun(load, cluster.getBootstrapServers(), control, printer).runLoad();
    }

    private static long countLogLines(LocalCluster cluster, String text) {
        return cluster.getNodes().stream()
                .flatMap(node -> LocalFiles.readText(node.getLogFile()).lines())
                .filter(line -> line.contains(text))
                .count();
    }
}
