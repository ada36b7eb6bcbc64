package io.runflat.cli.operator;

import io.runflat.local.HelpOption;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code runflat log}. */
@Command(
        name = "log",
        description = "Read a broker's data directory without changing it.",
        synopsisSubcommandLabel = "COMMAND",
        subcommands = {DumpCommand.class, VerifyCommand.class})
public final class LogCommand {
    @Mixin
    HelpOption help;
}
