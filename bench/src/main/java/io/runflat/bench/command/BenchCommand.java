package io.runflat.bench.command;

import picocli.CommandLine.Command;

/** {@code runflat bench}: load, faults and history checking. */
@Command(
        name = "bench",
        description = "Generate load, inject faults and check the history of any Kafka-protocol cluster.",
        mixinStandardHelpOptions = true,
        subcommands = {RunCommand.class, VerifyCommand.class, MergeCommand.class, CompareCommand.class})
public final class BenchCommand {}
