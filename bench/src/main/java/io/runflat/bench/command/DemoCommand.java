package io.runflat.bench.command;

import io.runflat.bench.Units;
import io.runflat.bench.cluster.RunflatLauncher;
import io.runflat.bench.fault.Scenario;
import io.runflat.bench.report.ReportPrinter;
import io.runflat.bench.rig.Rig;
import io.runflat.bench.rig.RigOptions;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.Optional;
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

    @Option(
            names = "--rate",
            paramLabel = "N",
            description = "Messages per second (default: 250 per core, at most 5,000).")
    Optional<Integer> requestedRate = Optional.empty();

    @Option(names = "--dir", paramLabel = "D", description = "Where to create the cluster's temporary directory.")
    Optional<Path> parentDirectory = Optional.empty();

    @Override
    int runCommand(PrintWriter out) {
        int coreCount = Runtime.getRuntime().availableProcessors();
        boolean isSmallMachine = coreCount < LARGE_MACHINE_CORE_COUNT;
        int rate = requestedRate.orElse(Math.min(MAX_RATE, RATE_PER_CORE * coreCount));
        Scenario scenario = Scenario.parseArguments(
                "--rate=" + rate,
                "--partitions=" + (isSmallMachine ? 6 : 60),
                "--producers=" + (isSmallMachine ? 1 : 4),
                "--warm-up=10s",
                "--duration=12s",
                "--replay-at=5s",
                "--fault=stall,node=1,at=5s,for=2s");
        RigOptions rig = new RigOptions();
        parentDirectory.ifPresent(rig::setParentDirectory);
        if (isSmallMachine) {
            rig.addJvmOption("-XX:TieredStopAtLevel=1");
        }
        ReportPrinter printer = new ReportPrinter(out);
        printer.printLine("""
                Runflat demo: %s messages/s of 1 KB, idempotent and acks=all, to 3 replicas and 3 consumer groups.
                After second 5, the disk of broker 1 stalls for 2 s while another consumer replays from offset 0.
                Latency is from the intended send time to delivery.
                """.formatted(Units.formatCount(rate)));
        return getExitCode(Rig.runScenario(rig, RunflatLauncher.findLauncher(), scenario, printer)
                .verdict());
    }
}
