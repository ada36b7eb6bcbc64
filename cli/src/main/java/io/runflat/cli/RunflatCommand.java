package io.runflat.cli;

import io.runflat.cli.operator.BrokerCommand;
import io.runflat.cli.operator.ClusterCommand;
import io.runflat.cli.operator.LogCommand;
import io.runflat.cli.operator.MirrorCommand;
import io.runflat.cli.operator.PartitionCommand;
import io.runflat.cli.operator.RemoteCommand;
import io.runflat.cli.operator.UsageErrorHandler;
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
            RemoteCommand.class,
            MirrorCommand.class,
            AotCacheCommand.class,
            CommandLine.HelpCommand.class
        })
public final class RunflatCommand {
    private RunflatCommand() {}

    public static void main(String[] arguments) {
        runAndExit(arguments);
    }

    /** @param additionalCommands the classes of subcommands from outside the production archive */
    public static void runAndExit(String[] arguments, Class<?>... additionalCommands) {
        // Before the arguments are parsed, which takes longer than the start of the JVM.
        if (arguments.length == 2 && arguments[0].equals("server")) {
            ShutdownHook.installHook();
        }
        int exitCode;
        try {
            Logging.configureForTool();
            exitCode = createCommandLine(additionalCommands).execute(arguments);
        } finally {
            ShutdownHook.removeHook();
        }
        System.exit(exitCode);
    }

    static CommandLine createCommandLine(Class<?>... additionalCommands) {
        CommandLine commandLine = new CommandLine(new RunflatCommand());
        for (Class<?> command : additionalCommands) {
            commandLine.addSubcommand(command);
        }
        return commandLine
                .setExpandAtFiles(false)
                .setParameterExceptionHandler(new UsageErrorHandler(commandLine.getParameterExceptionHandler()));
    }
}
