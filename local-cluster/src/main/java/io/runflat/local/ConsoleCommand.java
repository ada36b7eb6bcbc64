package io.runflat.local;

import java.io.PrintWriter;
import java.util.concurrent.Callable;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** Base of the commands: adds {@code --help} and prints an expected failure as a message with exit code 1. */
public abstract class ConsoleCommand implements Callable<Integer> {
    @Spec
    protected CommandSpec spec;

    @Mixin
    HelpOption help;

    /** Returns the exit code. */
    protected abstract int runCommand(PrintWriter out);

    @Override
    public final Integer call() {
        try {
            return runCommand(spec.commandLine().getOut());
        } catch (CommandException e) {
            spec.commandLine().getErr().println("Error: " + e.getMessage());
            return ExitCode.SOFTWARE;
        }
    }
}
