package io.runflat.cli;

import io.runflat.local.ConsoleCommand;
import io.runflat.local.TemporaryDirectory;
import io.runflat.local.Units;
import io.runflat.local.Waits;
import io.runflat.local.cluster.ClusterOptions;
import io.runflat.local.cluster.LocalCluster;
import io.runflat.local.cluster.RunflatLauncher;
import io.runflat.workload.latency.FaultWindow;
import io.runflat.workload.latency.RunClock;
import io.runflat.workload.load.ClusterControl;
import io.runflat.workload.load.ClusterControl.FaultContext;
import io.runflat.workload.load.LoadOptions;
import io.runflat.workload.load.LoadRun;
import io.runflat.workload.load.LocalClusterMonitor;
import io.runflat.workload.report.ReportPrinter;
import io.runflat.workload.report.RunReport;
import io.runflat.workload.report.Verdict;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code runflat demo}: the main job on a temporary cluster, sized to the machine. */
@Command(
        name = "demo",
        description = "Run a temporary cluster under load through a 2 s disk stall, and verify every record.")
public final class DemoCommand extends ConsoleCommand {
    /** Below this core count, seven JVMs compiling at once would set the latency. */
    private static final int LARGE_MACHINE_CORE_COUNT = 8;

    private static final int RATE_PER_CORE = 250;
    private static final int MAX_RATE = 5000;
    private static final int STALLED_BROKER_ID = 1;
    private static final Duration STALL_START = Duration.ofSeconds(5);
    private static final Duration STALL_LENGTH = Duration.ofSeconds(2);

    @Option(
            names = "--rate",
            paramLabel = "N",
            description = "Messages per second (default: 250 per core, at most 5,000).")
    Optional<Integer> requestedRate = Optional.empty();

    @Option(names = "--dir", paramLabel = "D", description = "Where to create the cluster's temporary directory.")
    Path parentDirectory = Path.of(System.getProperty("java.io.tmpdir"));

    @Override
    protected int runCommand(PrintWriter out) {
        int coreCount = Runtime.getRuntime().availableProcessors();
        boolean isSmallMachine = coreCount < LARGE_MACHINE_CORE_COUNT;
        int rate = requestedRate.orElse(Math.min(MAX_RATE, RATE_PER_CORE * coreCount));
        LoadOptions load = CommandLine.populateCommand(
                new LoadOptions(),
                "--rate=" + rate,
                "--partitions=" + (isSmallMachine ? 6 : 60),
                "--producers=" + (isSmallMachine ? 1 : 4),
                "--warm-up=10s",
                "--duration=12s",
                "--replay-at=5s");
        load.validateOptions();
        ReportPrinter printer = new ReportPrinter(out);
        printer.printLine("""
                Runflat demo: %s messages/s of 1 KB, idempotent and acks=all, to 3 replicas and 3 consumer groups.
                After second 5, the disk of broker 1 stalls for 2 s while another consumer replays from offset 0.
                Latency is from the intended send time to delivery.
                """.formatted(Units.formatCount(rate)));
        try (TemporaryDirectory directory = new TemporaryDirectory(parentDirectory, false, printer::printLine)) {
            ClusterOptions options = new ClusterOptions(directory.getPath())
                    .setLauncher(RunflatLauncher.findLauncher())
                    .setBasePort(0)
                    .useDirectoryStore()
                    .setFaultInjection(true);
            if (isSmallMachine) {
                options.addJvmOption(_ -> true, "-XX:TieredStopAtLevel=1");
            }
            LocalCluster cluster = directory
                    .getCleanup()
                    .acquireResource(() -> LocalCluster.openCluster(options), LocalCluster::close);
            return directory
                    .runKeepingFilesOnFailure(() -> runLoad(cluster, load, printer), Verdict::hasPassed)
                    .getExitCode();
        }
    }

    private static Verdict runLoad(LocalCluster cluster, LoadOptions load, ReportPrinter printer) {
        printer.printLine("Starting 3 controllers and 3 brokers in " + cluster.getDirectory());
        cluster.startAllNodes();
        ClusterControl control = new LocalClusterMonitor(cluster) {
            @Override
            public List<Runnable> createSchedules(FaultContext context) {
                return List.of(() -> stallDisk(cluster, context));
            }
        };
        RunReport report = new LoadRun(load, cluster.getBootstrapServers(), control, printer).runLoad();
        printer.printReport(report);
        return report.verdict();
    }

    private static void stallDisk(LocalCluster cluster, FaultContext context) {
        RunClock clock = context.clock();
        clock.sleepUntil(clock.getMeasurementStartNs() + STALL_START.toNanos());
        FaultWindow window = context.windows().openWindow("stall", List.of(STALLED_BROKER_ID), clock.getNowNs());
        cluster.writeFaults(STALLED_BROKER_ID, Map.of("disk", "stall-writes"));
        Waits.sleepFor(STALL_LENGTH);
        cluster.clearFaults(STALLED_BROKER_ID);
        context.windows().startRecovery(window, clock.getNowNs());
    }
}
