package io.runflat.integration;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.JsonArray;
import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import io.runflat.local.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Predicate;

/** Runs {@code bin/runflat} as for a remote cluster. */
record OperatorCommands(Path directory, Path configFile) {
    /** Uses a controller's properties as the configuration. */
    OperatorCommands(Path directory, LocalCluster cluster) {
        this(directory, cluster.getNode(cluster.getControllerIds().getFirst()).getConfigFile());
    }

    JsonObject runCommand(int expectedExitCode, Object... arguments) throws IOException {
        return parseJson(runWithoutCluster(expectedExitCode, List.of(arguments), "--command-config", configFile));
    }

    String runWithoutCluster(int expectedExitCode, Object... arguments) throws IOException {
        try (var command = new ExternalCommand(directory, ExternalCommand.LAUNCHER, List.of(arguments), "--json")) {
            return command.expectExitCode(expectedExitCode).readOutput();
        }
    }

    JsonObject waitUntilHealthy() throws IOException {
        return runCommand(0, "cluster", "status", "--wait=60s");
    }

    /** Returns the first result of {@code cluster status} that meets {@code condition}, whatever the health. */
    JsonObject waitForStatus(Predicate<JsonObject> condition) throws IOException {
        long deadlineNanos = System.nanoTime() + JavaClients.TIMEOUT.toNanos();
        while (true) {
            try (var command = new ExternalCommand(
                    directory,
                    ExternalCommand.LAUNCHER,
                    "cluster",
                    "status",
                    "--json",
                    "--command-config",
                    configFile)) {
                JsonObject status = parseJson(command.expectExit().readOutput());
                if (!status.has("error") && condition.test(status)) {
                    return status;
                }
                assertThat(deadlineNanos - System.nanoTime())
                        .as("time left; the status is %s", status)
                        .isPositive();
            }
        }
    }

    static JsonObject parseJson(String text) {
        return JsonParser.parseString(text).getAsJsonObject();
    }

    /** Waits until each partition that has substitutes has three ISR members, all of them running. */
    void waitUntilSubstitutedIsrsAreFull(LocalCluster cluster) throws IOException {
        waitForStatus(status -> {
            JsonArray partitions = status.getAsJsonArray("substitutedPartitions");
            return !partitions.isEmpty()
                    && partitions.asList().stream().allMatch(partition -> countRunningMembers(cluster, partition) == 3);
        });
    }

    private static long countRunningMembers(LocalCluster cluster, JsonElement partition) {
        return partition.getAsJsonObject().getAsJsonArray("isr").asList().stream()
                .filter(brokerId -> cluster.isRunning(brokerId.getAsInt()))
                .count();
    }
}
