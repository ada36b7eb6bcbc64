package io.runflat.cli.operator;

import com.google.gson.Gson;
import com.google.gson.GsonBuilder;
import com.google.gson.JsonElement;
import io.runflat.common.MalformedDataException;
import io.runflat.local.CommandException;
import io.runflat.local.HelpOption;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.FileSystemException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Base of the operator commands. Standard output has only the result; progress and errors go to standard error. */
abstract class OperatorCommand implements Callable<Integer> {
    /** The command worked, and its response is negative: degraded, unsafe, corrupt or not confirmed. */
    static final int NEGATIVE_EXIT_CODE = 3;

    /** Partitions are offline, or work is unfinished. */
    static final int INCOMPLETE_EXIT_CODE = 4;

    static final String EXIT_CODE_HEADING = "Exit codes:%n";
    static final String FAILURE_DESCRIPTION = "1:Failed";
    static final String USAGE_DESCRIPTION = "2:Invalid arguments";

    private static final Gson JSON =
            new GsonBuilder().disableHtmlEscaping().serializeNulls().create();
    private static final int MAX_LISTED_ITEMS = 20;

    @Spec
    CommandSpec spec;

    @Mixin
    HelpOption help;

    @Option(names = "--json", description = "Print the result as JSON.")
    boolean isJson;

    /** Returns the exit code. */
    abstract int runCommand() throws IOException, InterruptedException;

    @Override
    public final Integer call() throws InterruptedException {
        try {
            int exitCode = runCommand();
            if (hasOutputFailed()) {
                throw new CommandException("Cannot write to standard output, so the output is incomplete");
            }
            return exitCode;
        } catch (CommandException | MalformedDataException | IOException e) {
            // The message of a FileSystemException is often only the path.
            String message = e instanceof FileSystemException ? e.toString() : String.valueOf(e.getMessage());
            printProgress("Error: " + message);
            printResult(Map.of("error", message), _ -> {});
            return ExitCode.SOFTWARE;
        }
    }

    /** Prints {@code result} as one line of JSON, or else runs {@code printText}. */
    final void printResult(Object result, Consumer<PrintWriter> printText) {
        PrintWriter output = spec.commandLine().getOut();
        if (isJson) {
            output.println(JSON.toJson(result));
        } else {
            printText.accept(output);
        }
    }

    /** Both streams swallow their errors. */
    final boolean hasOutputFailed() {
        return spec.commandLine().getOut().checkError() || System.out.checkError();
    }

    final void printProgress(String line) {
        spec.commandLine().getErr().println(line);
    }

    static JsonElement convertToJson(Object value) {
        return JSON.toJsonTree(value);
    }

    /** Prints the first items with an indent, and the count of the others. */
    static void printItems(PrintWriter output, List<?> items) {
        items.stream().limit(MAX_LISTED_ITEMS).forEach(item -> output.println("  " + item));
        if (items.size() > MAX_LISTED_ITEMS) {
            output.println("  and " + (items.size() - MAX_LISTED_ITEMS) + " more; --json lists all");
        }
    }

    static void printTable(PrintWriter output, List<String> header, List<? extends List<?>> rows) {
        List<List<?>> lines = new ArrayList<>(List.of(header));
        lines.addAll(rows);
        StringBuilder format = new StringBuilder();
        for (int column = 0; column < header.size(); column++) {
            int width = 1;
            for (List<?> line : lines) {
                width = Math.max(width, String.valueOf(line.get(column)).length());
            }
            format.append("%-").append(width + 2).append('s');
        }
        lines.forEach(line ->
                output.println(format.toString().formatted(line.toArray()).stripTrailing()));
    }
}
