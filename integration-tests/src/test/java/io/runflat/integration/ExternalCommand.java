package io.runflat.integration;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.local.Waits;
import io.runflat.local.cluster.RunflatLauncher;
import java.io.File;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A child process whose output goes to files. Closing it kills it. */
final class ExternalCommand implements AutoCloseable {
    static final Path LAUNCHER = RunflatLauncher.findLauncher().executable();

    private static final Duration TIMEOUT = Duration.ofMinutes(4);

    private final List<String> command;
    private final Path outputFile;
    private final Path errorFile;
    private final Process process;

    /** An argument that is a list contributes each of its elements. */
    ExternalCommand(Path directory, Object... arguments) throws IOException {
        this(directory, /* keepsInputOpen= */ false, List.of(arguments));
    }

    private ExternalCommand(Path directory, boolean keepsInputOpen, List<?> arguments) throws IOException {
        command = flattenArguments(arguments).toList();
        BufferLeakCheck.addDirectory(directory);
        outputFile = Files.createTempFile(directory, "command", ".out");
        errorFile = Files.createTempFile(directory, "command", ".err");
        ProcessBuilder builder = new ProcessBuilder(command)
                .directory(directory.toFile())
                .redirectOutput(outputFile.toFile())
                .redirectError(errorFile.toFile());
        builder.environment().put("RUNFLAT_OPTS", String.join(" ", TestCluster.JVM_OPTIONS));
        process = builder.start();
        if (!keepsInputOpen) {
            process.getOutputStream().close();
        }
    }

    /** Starts a command that reads {@link #getInput} until the caller closes it. */
    static ExternalCommand startWithInput(Path directory, List<?> arguments) throws IOException {
        return new ExternalCommand(directory, /* keepsInputOpen= */ true, arguments);
    }

    static List<?> buildJavaCommand(String classPath, Class<?> mainClass) {
        Path java = Path.of(System.getProperty("java.home"), "bin", "java");
        return List.of(java, TestCluster.JVM_OPTIONS, "-cp", classPath, mainClass.getName());
    }

    /** Returns the test class path with Kafka's Java client 3.9. */
    static String getOlderClientClassPath() {
        String classPath = System.getProperty("java.class.path");
        String olderClassPath = Arrays.stream(classPath.split(File.pathSeparator))
                .map(entry -> Path.of(entry).getFileName().toString().startsWith("kafka-clients-")
                        ? System.getProperty("runflat.older.java.client")
                        : entry)
                .collect(Collectors.joining(File.pathSeparator));
        assertThat(olderClassPath).isNotEqualTo(classPath);
        return olderClassPath;
    }

    /** Runs the main class of one of Kafka's scripts, and returns its standard output. */
    static String runKafkaTool(Path directory, Class<?> mainClass, Object... arguments) throws IOException {
        return runCommand(
                directory, buildJavaCommand(System.getProperty("java.class.path"), mainClass), List.of(arguments));
    }

    /** Returns the standard output of a command that must succeed. */
    static String runCommand(Path directory, Object... arguments) throws IOException {
        try (ExternalCommand command = new ExternalCommand(directory, arguments)) {
            return command.expectExitCode(0).readOutput();
        }
    }

    ExternalCommand expectExitCode(int expectedCode) throws IOException {
        boolean hasExited = Waits.waitUntilExit(process, TIMEOUT);
        assertThat(hasExited ? process.exitValue() : null)
                .as("exit code of %s%n%s%s", command, readOutput(), readErrors())
                .isEqualTo(expectedCode);
        return this;
    }

    ExternalCommand expectExit() {
        assertThat(Waits.waitUntilExit(process, TIMEOUT))
                .as("%s has exited", command)
                .isTrue();
        return this;
    }

    int getExitCode() {
        return process.exitValue();
    }

    OutputStream getInput() {
        return process.getOutputStream();
    }

    /** Sends SIGTERM. */
    ExternalCommand requestStop() {
        process.destroy();
        return this;
    }

    String readOutput() throws IOException {
        return Files.readString(outputFile);
    }

    String readErrors() throws IOException {
        return Files.readString(errorFile);
    }

    @Override
    public void close() {
        process.destroyForcibly();
    }

    private static Stream<String> flattenArguments(Object argument) {
        return argument instanceof List<?> list
                ? list.stream().flatMap(ExternalCommand::flattenArguments)
                : Stream.of(argument.toString());
    }
}
