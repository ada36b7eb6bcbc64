package io.runflat.bench.command;

import io.runflat.bench.BenchException;
import java.io.PrintWriter;
import java.util.concurrent.Callable;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Base of the commands: adds {@code --help} and prints an expected failure as a message with exit code 1. */
abstract class ConsoleCommand implements Callable<Integer> {
    @Spec
    CommandSpec spec;

    @Option(
            names = {"-h", "--help"},
            usageHelp = true,
            description = "Show this help and exit.")
    boolean isHelpRequested;

    /** Returns the exit code. */
    abstract int runCommand(PrintWriter out);

    @Override
    public final Integer call() {
        try {
            return runCommand(spec.commandLine().getOut());
        } catch (BenchException e) {
            spec.commandLine().getErr().println("Error: " + e.getMessage());
            return ExitCode.SOFTWARE;
        }
    }
}
