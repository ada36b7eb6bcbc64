package io.runflat.integration;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.local.cluster.ClusterOptions;
import io.runflat.local.cluster.LocalCluster;
import io.runflat.local.cluster.Node;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** Local clusters that fit a machine with two cores. */
final class TestCluster {
    static final List<String> JVM_OPTIONS = Stream.concat(
                    Stream.of("-XX:MaxRAM=2g", "-XX:ActiveProcessorCount=2", "-XX:TieredStopAtLevel=1"),
                    BufferLeakCheck.JVM_OPTIONS.stream())
            .toList();

    private TestCluster() {}

    static ClusterOptions createOptions(Path directory, int brokerCount, int controllerCount) {
        BufferLeakCheck.addDirectory(directory);
        ClusterOptions options = new ClusterOptions(directory.resolve("cluster"))
                .setBrokerCount(brokerCount)
                .setControllerCount(controllerCount);
        JVM_OPTIONS.forEach(option -> options.addJvmOption(_ -> true, option));
        return options;
    }

    static void assertNoNodeHasCrashed(LocalCluster cluster) throws IOException {
        for (Node node : cluster.getNodes()) {
            assertThat(Files.readString(node.getLogFile()))
                    .as("log of %s", node.getName())
                    .doesNotContain("FATAL");
            assertThat(cluster.isServing(node.id()))
                    .as("%s is serving%n%s", node.getName(), cluster.readLog(node.id()))
                    .isTrue();
        }
    }
}
