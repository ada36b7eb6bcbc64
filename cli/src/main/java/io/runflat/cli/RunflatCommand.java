package io.runflat.cli;

import io.runflat.bench.command.BenchCommand;
import io.runflat.bench.command.DemoCommand;
import io.runflat.cli.benchmark.ControllerBenchCommand;
import io.runflat.cli.operator.BrokerCommand;
import io.runflat.cli.operator.ClusterCommand;
import io.runflat.cli.operator.LogCommand;
import io.runflat.cli.operator.PartitionCommand;
import java.util.Objects;
import picocli.CommandLine;
import picocli.CommandLine.Command;

/** The entry point that {@code bin/runflat} starts. */
@Command(
        name = "runflat",
        description =
                "A replicated log broker that speaks the Kafka protocol and keeps its latency when a disk stalls.",
        mixinStandardHelpOptions = true,
        versionProvider = VersionProvider.class,
        synopsisSubcommandLabel = "COMMAND",
        subcommands = {
            DemoCommand.class,
            ClusterCommand.class,
            ServerCommand.class,
            BrokerCommand.class,
            PartitionCommand.class,
            LogCommand.class,
            BenchCommand.class,
            CommandLine.HelpCommand.class
        })
public final class RunflatCommand {
    private RunflatCommand() {}

    public static void main(String[] arguments) {
        Logging.configureForTool();
        CommandLine commandLine = new CommandLine(new RunflatCommand());
        // This benchmark speaks the internal protocol, which the bench module does not know.
        Objects.requireNonNull(commandLine.getSubcommands().get("bench")).addSubcommand(new ControllerBenchCommand());
        System.exit(commandLine.setExpandAtFiles(false).execute(arguments));
    }
}
