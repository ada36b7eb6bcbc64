package io.runflat.local;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;

/** Runs short external programs, without a shell. */
public final class SystemCommands {
    private static final Duration TIMEOUT = Duration.ofMinutes(10);

    private SystemCommands() {}

    /** Returns the program's output; throws if its exit code is not 0. */
    public static String runCommand(Object... command) {
        List<String> arguments = Arrays.stream(command).map(Object::toString).toList();
        String description = String.join(" ", arguments);
        try {
            Path outputFile = Files.createTempFile("runflat-command", ".out");
            try {
                Process process = new ProcessBuilder(arguments)
                        .redirectErrorStream(true)
                        .redirectOutput(outputFile.toFile())
                        .start();
                if (!Waits.waitUntilExit(process, TIMEOUT)) {
                    process.destroyForcibly();
                    throw new CommandException(
                            "'" + description + "' did not end within " + TIMEOUT.toSeconds() + " s");
                }
                String output = new String(Files.readAllBytes(outputFile), UTF_8).strip();
                if (process.exitValue() != 0) {
                    throw new CommandException(
                            "'" + description + "' exited with code " + process.exitValue() + ": " + output);
                }
                return output;
            } finally {
                Files.delete(outputFile);
            }
        } catch (IOException e) {
            throw new CommandException("Cannot run '" + description + "'", e);
        }
    }

    public static boolean isInstalled(String program) {
        return Arrays.stream(System.getenv().getOrDefault("PATH", "").split(File.pathSeparator))
                .anyMatch(directory -> Files.isExecutable(Path.of(directory, program)));
    }
}
