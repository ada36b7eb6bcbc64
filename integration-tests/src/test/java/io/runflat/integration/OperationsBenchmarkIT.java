package io.runflat.integration;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Each operation checks its own result, so this also covers every codec and record size in the installed clients. */
@Timeout(300)
class OperationsBenchmarkIT {
    @Test
    void runsEveryOperationAtASmallScale(@TempDir Path directory) throws IOException {
        String output = ExternalCommand.runCommand(
                directory,
                ExternalCommand.LAUNCHER,
                "bench",
                "operations",
                "--systems=runflat",
                "--repeats=1",
                "--scale=1",
                "--dir",
                directory);
        assertThat(output)
                .contains("| java-tls: consume |", "| rebalance: 2 members join |", "| metadata: 8 requests |");
    }
}
