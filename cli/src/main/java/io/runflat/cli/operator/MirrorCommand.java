package io.runflat.cli.operator;

import io.runflat.local.HelpOption;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code runflat mirror}. */
@Command(
        name = "mirror",
        description = "Check a copy that MirrorMaker 2 has made.",
        synopsisSubcommandLabel = "COMMAND",
        subcommands = MirrorCheckCommand.class)
public final class MirrorCommand {
    @Mixin
    HelpOption help;
}
