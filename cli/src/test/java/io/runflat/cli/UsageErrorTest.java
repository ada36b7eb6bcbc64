package io.runflat.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.JsonParser;
import java.io.PrintWriter;
import java.io.StringWriter;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine.ExitCode;

class UsageErrorTest {
    private final StringWriter standardOutput = new StringWriter();
    private final StringWriter standardError = new StringWriter();

    @ParameterizedTest
    @ValueSource(
            strings = {
                "log dump --json",
                "log dump directory --from-offset text --json",
                "cluster status --json --unknown-option"
            })
    void invalidArgumentsPrintAJsonError(String arguments) {
        assertThat(runCommand(arguments)).isEqualTo(ExitCode.USAGE);

        assertThat(standardOutput.toString()).hasLineCount(1);
        String message = JsonParser.parseString(standardOutput.toString())
                .getAsJsonObject()
                .get("error")
                .getAsString();
        assertThat(standardError.toString()).contains(message);
    }

    @Test
    void invalidArgumentsWithoutTheJsonOptionPrintOnlyToStandardError() {
        assertThat(runCommand("log dump")).isEqualTo(ExitCode.USAGE);

        assertThat(standardOutput.toString()).isEmpty();
        assertThat(standardError.toString()).contains("Usage:");
    }

    private int runCommand(String arguments) {
        return RunflatCommand.createCommandLine()
                .setOut(new PrintWriter(standardOutput))
                .setErr(new PrintWriter(standardError))
                .execute(arguments.split(" ", -1));
    }
}
