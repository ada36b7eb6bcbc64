package io.runflat.integration;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.local.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Runs the scale benchmarks at a small size, for their checks and not for their times. */
@Timeout(300)
class ScaleBenchIT {
    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    @Test
    void keepsProducerStateThroughAReconnectOfAllClients() throws IOException {
        try (LocalCluster cluster = LocalCluster.startCluster(TestCluster.createOptions(directory, 1, 1))) {
            String output = runBench(
                    "connections",
                    "--bootstrap-server=" + cluster.getBootstrapServers(),
                    "--connections=200",
                    "--producer-ids=3000",
                    "--partitions=7",
                    "--rate=300",
                    "--duration=1s",
                    "--rounds=1");

            assertThat(output).contains("every record of 3000 producers is stored once");
            TestCluster.assertNoNodeHasCrashed(cluster);
        }
    }

    @Test
    void commitsChangesFailsOverAndMovesLeaderships() throws IOException {
        String output = runBench(
                "controller",
                "--dir=" + directory,
                "--brokers=6",
                "--partitions=60",
                "--topics=1",
                "--duration=1s",
                "--rounds=1",
                "--jvm-option=-XX:TieredStopAtLevel=1");

        assertThat(output).contains("SIGKILL", "SIGSTOP", "Move the 10 leaderships", "Restart all nodes");
    }

    /** 512 MiB is the heap of a controller with the documented 2 GiB. */
    @Test
    void controllersSurviveAFullRestartWithTheHighestPartitionCount() throws IOException {
        String output = runBench(
                "controller",
                "--dir=" + directory,
                "--brokers=12",
                "--partitions=200000",
                "--topics=5000",
                "--rounds=0",
                "--jvm-option=-Xmx512m");

        assertThat(output).contains("Restart all nodes");
    }

    private String runBench(String... arguments) throws IOException {
        return ExternalCommand.runCommand(directory, ExternalCommand.LAUNCHER, "bench", List.of(arguments));
    }
}
