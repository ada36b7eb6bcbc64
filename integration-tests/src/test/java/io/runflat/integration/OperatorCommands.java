package io.runflat.integration;

import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import io.runflat.local.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** Runs {@code bin/runflat} as for a remote cluster, with a controller's properties as its configuration. */
record OperatorCommands(Path directory, LocalCluster cluster) {
    JsonObject runCommand(int expectedExitCode, Object... arguments) throws IOException {
        Path configFile = cluster.getNode(cluster.getControllerIds().getFirst()).getConfigFile();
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

    static JsonObject parseJson(String text) {
        return JsonParser.parseString(text).getAsJsonObject();
    }
}
