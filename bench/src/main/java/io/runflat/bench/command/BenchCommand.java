package io.runflat.bench.command;

import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code runflat bench}: load, faults and history checking. */
@Command(
        name = "bench",
        description = "Generate load, inject faults and check the history of any Kafka-protocol cluster.",
        synopsisSubcommandLabel = "COMMAND",
        subcommands = {
            RunCommand.class,
            VerifyCommand.class,
            MergeCommand.class,
            CompareCommand.class,
            OperationsCommand.class,
            ConnectionsCommand.class
        })
public final class BenchCommand {
    @Mixin
    HelpOption help;
}
