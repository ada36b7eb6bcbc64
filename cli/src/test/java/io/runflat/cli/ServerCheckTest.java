package io.runflat.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ServerCheckTest {
    @TempDir
    Path directory;

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            file                | 2 | file is not a directory
            disk,file/data      | 2 | file is not a directory
            dangling            | 2 | dangling is not a directory
            disk,link           | 2 | are the same directory
            disk/new,link/new   | 2 | are the same directory
            link/new,disk       | 2 | link/new is inside
            disk,link/new       | 2 | link/new is inside
            link,new/data,disk2 | 0 | Valid configuration
            """)
    void checkResolvesDataDirectories(String names, int expectedCode, String expectedText) throws IOException {
        Files.createFile(directory.resolve("file"));
        Files.createSymbolicLink(directory.resolve("link"), Files.createDirectory(directory.resolve("disk")));
        Files.createSymbolicLink(directory.resolve("dangling"), directory.resolve("missing"));
        String paths = Stream.of(names.split(","))
                .map(name -> directory.resolve(name).toString())
                .collect(Collectors.joining(","));
        StringWriter output = new StringWriter();

        int exitCode = runCheck("log.dirs=" + paths, output);

        assertThat(output.toString()).contains(expectedText);
        assertThat(exitCode).isEqualTo(expectedCode);
        assertThat(directory.resolve("new")).doesNotExist();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            log.message.timestamp.type          | LogAppendTime | true
            log.message.timestamp.type          | CreateTime    | false
            log.message.timestamp.before.max.ms | 1000          | true
            log.message.timestamp.after.max.ms  | 1000          | true
            log.retention.bytes                 | 1000000       | true
            log.retention.bytes                 | -1            | false
            """)
    void checkWarnsOfDefaultsThatChangeMirroredRecords(String name, String value, boolean expectsWarning)
            throws IOException {
        StringWriter output = new StringWriter();

        int exitCode = runCheck("log.dirs=%s%n%s=%s".formatted(directory.resolve("data"), name, value), output);

        assertThat(output.toString().contains("warning: " + name))
                .as("%s", output)
                .isEqualTo(expectsWarning);
        assertThat(exitCode).isZero();
    }

    private int runCheck(String additionalEntries, StringWriter output) throws IOException {
        Path configFile = Files.writeString(directory.resolve("node.properties"), """
                process.roles=broker
                node.id=1
                cluster.id=test
                controller.quorum.voters=100@localhost:9093
                """ + additionalEntries);
        return RunflatCommand.createCommandLine()
                .setOut(new PrintWriter(output))
                .setErr(new PrintWriter(output))
                .execute("server", "--check", configFile.toString());
    }
}
