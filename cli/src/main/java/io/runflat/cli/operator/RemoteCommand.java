package io.runflat.cli.operator;

import io.runflat.local.HelpOption;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code runflat remote}. */
@Command(
        name = "remote",
        description = "Read the object store of tiered topics without changing it.",
        synopsisSubcommandLabel = "COMMAND",
        subcommands = RestoreCommand.class)
public final class RemoteCommand {
    @Mixin
    HelpOption help;
}
