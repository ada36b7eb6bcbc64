package io.runflat.bench.command;

import io.runflat.local.ConsoleCommand;
import io.runflat.workload.load.ClientOptions;
import io.runflat.workload.load.HistoryVerifier;
import io.runflat.workload.report.ReportPrinter;
import io.runflat.workload.report.Verdict;
import java.io.PrintWriter;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "verify",
        description = "Check that a cluster still holds the records and committed offsets of a saved history.")
final class VerifyHistoryCommand extends ConsoleCommand {
    @Option(
            names = "--bootstrap-server",
            paramLabel = "HOST:PORT",
            required = true,
            description = "The cluster to check.")
    String bootstrapServers;

    @Option(names = "--history", paramLabel = "FILE", required = true, description = "From 'bench run --history'.")
    Path historyFile;

    @Mixin
    ClientOptions clients = new ClientOptions();

    @Override
    protected int runCommand(PrintWriter out) {
        Verdict verdict = HistoryVerifier.verifyHistoryFile(historyFile, bootstrapServers, clients);
        new ReportPrinter(out).printVerdict(verdict);
        return verdict.getExitCode();
    }
}
