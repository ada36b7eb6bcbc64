package io.runflat.bench.command;

import io.runflat.bench.load.ClientOptions;
import io.runflat.bench.load.HistoryVerifier;
import io.runflat.bench.report.ReportPrinter;
import io.runflat.bench.report.Verdict;
import java.io.PrintWriter;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "verify",
        description = "Check that a cluster still holds the records and committed offsets of a saved history.")
final class VerifyCommand extends ConsoleCommand {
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
    int runCommand(PrintWriter out) {
        Verdict verdict = HistoryVerifier.verifyHistoryFile(historyFile, bootstrapServers, clients);
        new ReportPrinter(out).printVerdict(verdict);
        return getExitCode(verdict);
    }
}
