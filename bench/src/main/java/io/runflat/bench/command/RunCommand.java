package io.runflat.bench.command;

import io.runflat.bench.fault.FaultOptions;
import io.runflat.bench.fault.FaultScenario;
import io.runflat.bench.rig.Rig;
import io.runflat.bench.rig.RigOptions;
import io.runflat.local.CommandException;
import io.runflat.local.ConsoleCommand;
import io.runflat.local.LocalFiles;
import io.runflat.local.cluster.RunflatLauncher;
import io.runflat.workload.load.ClusterControl;
import io.runflat.workload.load.LoadRun;
import io.runflat.workload.report.ReportPrinter;
import io.runflat.workload.report.RunReport;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.Option;

@Command(
        name = "run",
        sortOptions = false,
        abbreviateSynopsis = true,
        description =
                "Apply an open-loop load, measure latency and check every record. The exit code is 3 after a violation.")
final class RunCommand extends ConsoleCommand {
    @Option(
            names = "--bootstrap-server",
            paramLabel = "HOST:PORT",
            description = "The cluster to load. Without it, a temporary local cluster is started.")
    Optional<String> bootstrapServers = Optional.empty();

    @Option(names = "--json", paramLabel = "FILE", description = "Write the report, with its histograms, as JSON.")
    Optional<Path> jsonFile = Optional.empty();

    @Mixin
    FaultScenario scenario = new FaultScenario();

    @Mixin
    RigOptions rig = new RigOptions();

    @Override
    protected int runCommand(PrintWriter out) {
        jsonFile.ifPresent(file -> LocalFiles.checkIsWritable("--json", file));
        ReportPrinter printer = new ReportPrinter(out);
        RunReport report = bootstrapServers
                .map(servers -> runOnRemoteCluster(servers, printer))
                .orElseGet(() -> Rig.runScenario(rig, RunflatLauncher.findLauncher(), scenario, printer));
        jsonFile.ifPresent(report::writeReport);
        return report.verdict().getExitCode();
    }

    private RunReport runOnRemoteCluster(String servers, ReportPrinter printer) {
        for (Object localOptions : List.of(new RigOptions(), new FaultOptions())) {
            for (OptionSpec option :
                    CommandSpec.forAnnotatedObject(localOptions).options()) {
                if (spec.commandLine().getParseResult().hasMatchedOption(option.longestName())) {
                    throw new CommandException(option.longestName() + " applies to a local cluster and excludes"
                            + " --bootstrap-server. Describe faults that you apply yourself with --window");
                }
            }
        }
        RunReport report = new LoadRun(scenario.getLoad(), servers, ClusterControl.REMOTE, printer).runLoad();
        printer.printReport(report);
        return report;
    }
}
