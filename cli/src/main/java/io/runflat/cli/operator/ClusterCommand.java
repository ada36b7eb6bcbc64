package io.runflat.cli.operator;

import io.runflat.local.HelpOption;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code runflat cluster}. */
@Command(
        name = "cluster",
        description = "Inspect or rebalance a cluster, or start and stop one on this machine.",
        synopsisSubcommandLabel = "COMMAND",
        subcommands = {
            LocalClusterCommands.Start.class,
            StatusCommand.class,
            TopCommand.class,
            RebalanceCommand.class,
            LocalClusterCommands.Stop.class
        })
public final class ClusterCommand {
    @Mixin
    HelpOption help;
}
