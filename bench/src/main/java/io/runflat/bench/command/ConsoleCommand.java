package io.runflat.bench.command;

import io.runflat.bench.BenchException;
import io.runflat.bench.report.Verdict;
import java.io.PrintWriter;
import java.util.concurrent.Callable;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** Base of the commands: adds {@code --help} and prints an expected failure as a message with exit code 1. */
abstract class ConsoleCommand implements Callable<Integer> {
    static final int VIOLATION_EXIT_CODE = 3;

    @Spec
    CommandSpec spec;

    @Mixin
    HelpOption help;

    /** Returns the exit code. */
    abstract int runCommand(PrintWriter out);

    static int getExitCode(Verdict verdict) {
        return verdict.hasPassed() ? ExitCode.OK : VIOLATION_EXIT_CODE;
    }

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
