package io.runflat.integration;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the stress suite at a small scale with heaps of 128 MiB, for its checks and not for its times. */
@Timeout(600)
class StressIT {
    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    @ParameterizedTest
    @ValueSource(
            strings = {
                "lookup-many+replay+expansion+metadata+describe+fetch-sessions+unread-responses+pipelining",
                "every-api+groups+topic-configs+wide-produce+create-partitions+delete-segments+reconnect",
                "max-replicas+idle-connections"
            })
    void checkedClientAndAllNodesSurvive(String loads) throws IOException {
        String output = ExternalCommand.runCommand(
                directory,
                ExternalCommand.LAUNCHER,
                "bench",
                List.of(
                        "stress",
                        loads,
                        "--scale=5",
                        "--jvm-option=-Xmx128m",
                        "--warm-up=1s",
                        "--duration=6s",
                        "--dir=" + directory,
                        "--jvm-option=-XX:TieredStopAtLevel=1"));

        assertThat(output).contains("passed").doesNotContain("FAILED");
    }
}
