package io.runflat.cli.operator;

import io.runflat.local.HelpOption;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code runflat partition}. */
@Command(
        name = "partition",
        description = "Recover offline partitions.",
        synopsisSubcommandLabel = "COMMAND",
        subcommands = ForceElectionCommand.class)
public final class PartitionCommand {
    @Mixin
    HelpOption help;
}
