package io.runflat.bench.command;

import io.runflat.bench.controller.ControllerBenchCommand;
import io.runflat.bench.stress.StressCommand;
import io.runflat.cli.RunflatCommand;
import io.runflat.local.HelpOption;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code runflat bench}: load, faults and history checking. */
@Command(
        name = "bench",
        description = "Generate load, inject faults and check the history of any Kafka-protocol cluster.",
        synopsisSubcommandLabel = "COMMAND",
        subcommands = {
            RunCommand.class,
            VerifyHistoryCommand.class,
            MergeCommand.class,
            CompareCommand.class,
            OperationsCommand.class,
            ConnectionsCommand.class,
            StressCommand.class,
            ControllerBenchCommand.class
        })
public final class BenchCommand {
    @Mixin
    HelpOption help;

    /** The entry point that {@code bin/runflat} starts where the benchmark tools are installed. */
    public static void main(String[] arguments) {
        RunflatCommand.runAndExit(arguments, BenchCommand.class);
    }
}
