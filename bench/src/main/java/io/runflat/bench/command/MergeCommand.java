package io.runflat.bench.command;

import io.runflat.local.ConsoleCommand;
import io.runflat.local.LocalFiles;
import io.runflat.workload.report.ReportPrinter;
import io.runflat.workload.report.RunReport;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "merge", description = "Pool the histograms and verdicts of all shards of a run.")
final class MergeCommand extends ConsoleCommand {
    @Parameters(paramLabel = "REPORT", arity = "1..*", description = "Each shard's output of 'bench run --json'.")
    List<Path> reportFiles;

    @Option(names = "--json", paramLabel = "FILE", description = "Write the merged report as JSON.")
    Optional<Path> jsonFile = Optional.empty();

    @Override
    protected int runCommand(PrintWriter out) {
        jsonFile.ifPresent(file -> LocalFiles.checkIsWritable("--json", file));
        RunReport merged = RunReport.mergeShards(
                reportFiles.stream().map(RunReport::readReport).toList());
        new ReportPrinter(out).printReport(merged);
        jsonFile.ifPresent(merged::writeReport);
        return merged.verdict().getExitCode();
    }
}
