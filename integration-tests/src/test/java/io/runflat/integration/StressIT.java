package io.runflat.integration;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the stress suite at a small scale, for its checks and not for its times. */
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
        assertPasses(loads, "--scale=5", "--jvm-option=-Xmx128m");
    }

    /** The seed selects two of these groups. The JVM's limits and the suite's check of resident memory are the cap. */
    @Test
    void seededLoadsFitOneGibibyteThroughARollingRestart() throws IOException {
        assertPasses(
                "max-connections+produce-burst+stalled-frames+slow-frames+throttled+unread-fetches",
                "producer-ids+transactions+aborts+group-state+rejections+client-ids",
                "max-requests+max-batches+max-topics+max-acls+admin-requests",
                "--pairs=1",
                "--seed=1",
                "--scale=5",
                "--memory=1GiB",
                "--restart");
    }

    private void assertPasses(String... arguments) throws IOException {
        List<String> command = new ArrayList<>(List.of(
                "stress",
                "--warm-up=1s",
                "--duration=6s",
                "--dir=" + directory,
                "--jvm-option=-XX:TieredStopAtLevel=1"));
        command.addAll(List.of(arguments));
        String output = ExternalCommand.runCommand(directory, ExternalCommand.LAUNCHER, "bench", command);

        assertThat(output).contains("passed").doesNotContain("FAILED");
    }
}
