package io.runflat.bench.command;

import io.runflat.bench.connections.ConnectionLoadOptions;
import io.runflat.bench.connections.ConnectionRun;
import io.runflat.bench.connections.ViolationException;
import io.runflat.local.ConsoleCommand;
import io.runflat.workload.report.Verdict;
import java.io.PrintWriter;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;

@Command(
        name = "connections",
        sortOptions = false,
        description = "Load one broker from many connections and idempotent producer IDs, and reconnect all at once."
                + " The exit code is 3 after a violation.")
final class ConnectionsCommand extends ConsoleCommand {
    @Mixin
    ConnectionLoadOptions options = new ConnectionLoadOptions();

    @Override
    protected int runCommand(PrintWriter out) {
        try {
            new ConnectionRun(options, out).runPhases();
            return ExitCode.OK;
        } catch (ViolationException e) {
            out.println("Violation: " + e.getMessage());
            return Verdict.VIOLATION_EXIT_CODE;
        }
    }
}
