package io.runflat.integration;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.bench.fault.FaultScenario;
import io.runflat.local.cluster.LocalCluster;
import io.runflat.workload.load.ClientOptions;
import io.runflat.workload.load.HistoryVerifier;
import io.runflat.workload.report.RunReport;
import io.runflat.workload.report.Verdict;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * Idempotent producers, three tail groups, a replay, topic churn and transactions, through faults. The bench checks
 * every record and offset.
 */
@Timeout(600)
class MainJobIT {
    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    @Test
    void keepsRecordsAndOffsetsThroughAStallACrashAndAFullRestart() throws IOException {
        Path historyFile = directory.resolve("history");
        FaultScenario scenario = FaultScenario.parseArguments(
                "--rate=500",
                "--partitions=24",
                "--producers=2",
                "--groups=3",
                "--warm-up=2s",
                "--duration=15s",
                "--replay-at=2s",
                "--churn-topics=1",
                "--transactional-producers=2",
                "--compact-transactions",
                "--fault=stall,node=1,at=2s,for=2s",
                "--fault=kill,node=2,at=6s,for=2s",
                "--history=" + historyFile);
        try (LocalCluster cluster = LocalCluster.startCluster(TestCluster.createOptions(directory, 4, 3))) {
            StringWriter output = new StringWriter();
            RunReport report = scenario.runOnCluster(cluster, new PrintWriter(output));
            assertThat(report.verdict().hasPassed()).as("%s", output).isTrue();
            assertThat(report.traffic().failedCount()).as("%s", output).isZero();
            assertThat(report.traffic().recreationCount()).as("%s", output).isPositive();
            assertThat(report.measurements().transactions().commitLatency().count())
                    .as("%s", output)
                    .isPositive();
            TestCluster.assertNoNodeHasCrashed(cluster);

            cluster.killAllNodes();
            cluster.startAllNodes();
            Verdict verdict =
                    HistoryVerifier.verifyHistoryFile(historyFile, cluster.getBootstrapServers(), new ClientOptions());
            assertThat(verdict.hasPassed()).as("%s", verdict).isTrue();
            assertThat(verdict.readBackCount()).isGreaterThanOrEqualTo(500 * 15);
            TestCluster.assertNoNodeHasCrashed(cluster);
        }
    }
}
