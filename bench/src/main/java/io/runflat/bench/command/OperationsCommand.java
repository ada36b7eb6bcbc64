package io.runflat.bench.command;

import io.runflat.bench.operations.OperationComparison;
import io.runflat.bench.operations.OperationOptions;
import io.runflat.local.ConsoleCommand;
import io.runflat.workload.report.ReportPrinter;
import java.io.PrintWriter;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;

@Command(
        name = "operations",
        sortOptions = false,
        abbreviateSynopsis = true,
        description =
                "Time codecs, record sizes, TLS, offset commits, rebalances, Metadata and transactions on Runflat and Apache Kafka alternately.")
final class OperationsCommand extends ConsoleCommand {
    @Mixin
    OperationOptions options = new OperationOptions();

    @Mixin
    ComparisonOptions compared = new ComparisonOptions();

    @Override
    protected int runCommand(PrintWriter out) {
        compared.validateOptions();
        OperationComparison comparison = new OperationComparison(options, new ReportPrinter(out));
        comparison.compareSystems(
                compared.createLaunchers(OperationComparison.BROKER_MEMORY_BYTES), compared.repetitionCount);
        return ExitCode.OK;
    }
}
