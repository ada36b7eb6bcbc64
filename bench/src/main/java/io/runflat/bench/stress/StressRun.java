package io.runflat.bench.stress;

import io.runflat.bench.rig.ControlGroup;
import io.runflat.local.CommandException;
import io.runflat.local.LocalFiles;
import io.runflat.local.TemporaryDirectory;
import io.runflat.local.Waits;
import io.runflat.local.cluster.ClusterLayout;
import io.runflat.local.cluster.ClusterOptions;
import io.runflat.local.cluster.LocalCluster;
import io.runflat.local.cluster.Node;
import io.runflat.local.cluster.RunflatLauncher;
import io.runflat.workload.history.ViolationKind;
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
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.stream.Stream;
import picocli.CommandLine;

/**
 * Applies loads at once to a new cluster of three brokers, while {@link LoadRun} measures and checks a small client.
 */
record StressRun(StressOptions options, List<StressLoad> loads, PrintWriter out) {
    private static final int OPEN_FILE_LIMIT = 1_024;
    private static final String CHECKED_TOPIC = "checked-client";
    private static final List<Integer> BROKER_IDS = List.of(1, 2, 3);

    /** Beside these loads, the checked client's requests need a reserve too. */
    private static final Set<StressLoad> REQUEST_MEMORY_LOADS = Set.of(
            StressLoad.MAX_REQUESTS,
            StressLoad.PRODUCE_BURST,
            StressLoad.STALLED_FRAMES,
            StressLoad.SLOW_FRAMES,
            StressLoad.THROTTLED);

    /**
     * @param degradedCount how often a broker marked its directory as degraded
     * @param peakMemoryBytes the highest anonymous resident memory of a broker
     */
    record Result(
            Latency latency,
            long responseCount,
            long closedCount,
            long degradedCount,
            long peakMemoryBytes,
            List<String> failures) {}

    Result runLoads() {
        try (TemporaryDirectory directory =
                new TemporaryDirectory(options.parentDirectory, options.keepsFiles, out::println)) {
            ClusterOptions clusterOptions = createClusterOptions(directory.getPath());
            if (options.enforcesMemory) {
                BROKER_IDS.forEach(id -> limitMemory(clusterOptions, id, directory));
            }
            LocalCluster cluster = directory
                    .getCleanup()
                    .acquireResource(() -> LocalCluster.openCluster(clusterOptions), LocalCluster::close);
            return directory.runKeepingFilesOnFailure(
                    () -> measureLoads(cluster), result -> result.failures().isEmpty());
        }
    }

    private void limitMemory(ClusterOptions cluster, int brokerId, TemporaryDirectory directory) {
        String name = directory.getPath().getFileName() + "-broker-" + brokerId;
        ControlGroup group = ControlGroup.createMemoryGroup(name, options.brokerMemoryBytes, directory.getCleanup())
                .orElseThrow(
                        () -> new CommandException("--enforce-memory needs a writable cgroup v1 memory controller"));
        cluster.addCommandPrefix(brokerId, group.getCommandPrefix());
    }

    private ClusterOptions createClusterOptions(Path directory) {
        ClusterOptions cluster = new ClusterOptions(directory)
                .setLauncher(options.launcher.map(RunflatLauncher::new).orElseGet(RunflatLauncher::findLauncher))
                .setBasePort(options.basePort)
                .setControllerCount(1)
                .setBrokerMemoryBytes(options.brokerMemoryBytes)
                // The launcher derives this from the machine.
                .addJvmOption(Node::isBroker, "-XX:MaxDirectMemorySize=" + options.brokerMemoryBytes / 4 * 3)
                .addJvmOption(_ -> true, "-XX:ActiveProcessorCount=2");
        options.jvmOptions.forEach(option -> cluster.addJvmOption(_ -> true, option));
        options.cpuList.ifPresent(cpus ->
                List.of(1, 2, 3, ClusterLayout.FIRST_CONTROLLER_ID).forEach(id -> cluster.setCpuList(id, cpus)));
        if (loads.contains(StressLoad.IDLE_CONNECTIONS)) {
            BROKER_IDS.forEach(id -> cluster.addCommandPrefix(id, List.of("prlimit", "--nofile=" + OPEN_FILE_LIMIT)));
        }
        if (loads.contains(StressLoad.MAX_ACLS)) {
            cluster.setProperty(
                            Node::isBroker,
                            "authorizer.class.name",
                            "org.apache.kafka.metadata.authorizer.StandardAuthorizer")
                    .setProperty(Node::isBroker, "allow.everyone.if.no.acl.found", "true");
        }
        return cluster;
    }

    private Result measureLoads(LocalCluster cluster) {
        cluster.startAllNodes();
        List<String> failures = new ArrayList<>();
        Latency latency = Latency.EMPTY;
        LongAccumulator peakMemoryBytes = new LongAccumulator(Math::max, 0);
        try (StressContext context = new StressContext(cluster, options.scalePercent);
                ScheduledExecutorService sampler = Executors.newSingleThreadScheduledExecutor()) {
            var _ = sampler.scheduleAtFixedRate(
                    () -> BROKER_IDS.forEach(id -> peakMemoryBytes.accumulate(cluster.getMemoryBytes(id))),
                    0,
                    100,
                    TimeUnit.MILLISECONDS);
            try {
                loads.forEach(load -> load.prepareLoad(context));
                RunReport report = runCheckedClient(cluster, context);
                failures.addAll(report.verdict().examples());
                if (report.traffic().failedCount() > 0) {
                    failures.add(report.traffic().failedCount() + " writes of the checked client failed");
                }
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
            if (peakMemoryBytes.get() > options.brokerMemoryBytes) {
                failures.add("a broker exceeded its memory");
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
                    peakMemoryBytes.get(),
                    failures);
        }
    }

    private RunReport runCheckedClient(LocalCluster cluster, StressContext context) {
        // Beside EXPANSION, its records are large enough that their validation leaves the shards too.
        boolean usesWorkers = loads.contains(StressLoad.EXPANSION);
        int recordBytes = loads.stream().anyMatch(REQUEST_MEMORY_LOADS::contains) ? 8_000 : 1_000;
        LoadOptions load = CommandLine.populateCommand(
                new LoadOptions(),
                "--rate=" + (usesWorkers ? 20 : 500_000 / recordBytes),
                "--record-size=" + (usesWorkers ? 270_000 : recordBytes),
                "--compression=" + (usesWorkers ? "lz4" : "gzip"),
                "--topic=" + CHECKED_TOPIC,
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
                    context.runClients(() -> {
                        if (options.restartsNodes) {
                            clock.sleepUntil(clock.getMeasurementStartNs() + options.duration.toNanos() / 3);
                            BROKER_IDS.forEach(id -> restartNode(context, id, faults));
                        }
                        clock.sleepUntil(clock.getMeasurementEndNs());
                    });
                    if (options.restartsNodes) {
                        restartNode(context, ClusterLayout.FIRST_CONTROLLER_ID, faults);
                    }
                });
            }
        };
        ReportPrinter printer = new ReportPrinter(options.verbose ? out : new PrintWriter(Writer.nullWriter()));
        return new LoadRun(load, cluster.getBootstrapServers(), control, printer).runLoad();
    }

    /** A node that has exited stays down, so that the run reports it. */
    private static void restartNode(StressContext context, int nodeId, FaultContext faults) {
        LocalCluster cluster = context.getCluster();
        if (!cluster.isRunning(nodeId)) {
            return;
        }
        String name = cluster.getNode(nodeId).getName();
        if (!cluster.stopNode(nodeId)) {
            faults.violations().addViolation(ViolationKind.UNAVAILABLE, name + " did not stop after SIGTERM");
        }
        cluster.startNode(nodeId);
        if (!Waits.waitUntil(StressContext.TIMEOUT, () -> isCheckedClientInSync(context))) {
            faults.violations()
                    .addViolation(ViolationKind.UNAVAILABLE, "replicas are out of sync after the restart of " + name);
        }
    }

    /** A description of all topics would be a large admin result, which a load may delay. */
    private static boolean isCheckedClientInSync(StressContext context) {
        return Stream.of(CHECKED_TOPIC, "__consumer_offsets")
                .flatMap(topic -> context.describeTopic(topic).partitions().stream())
                .allMatch(partition -> partition.isr().size() == BROKER_IDS.size());
    }

    private static long countLogLines(LocalCluster cluster, String text) {
        return cluster.getNodes().stream()
                .flatMap(node -> LocalFiles.readText(node.getLogFile()).lines())
                .filter(line -> line.contains(text))
                .count();
    }
}
