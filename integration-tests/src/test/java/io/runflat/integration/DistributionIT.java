package io.runflat.integration;

import static io.runflat.integration.ExternalCommand.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
class DistributionIT {
    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    @Test
    void archiveShipsValidSampleConfigurations() throws Exception {
        runCommand(directory, "tar", "--strip-components=1", "-xzf", System.getProperty("runflat.archive"));
        assertThat(directory.resolve("deploy/runflat@.service")).isRegularFile();
        assertThat(directory.resolve("deploy/Dockerfile")).isRegularFile();
        writePemFiles();

        for (String role : List.of("broker", "controller")) {
            Path sample = directory.resolve("deploy/" + role + ".properties");
            Files.writeString(sample, Files.readString(sample).replace("/etc/runflat", directory.toString()));
            try (var check =
                    new ExternalCommand(directory, directory.resolve("bin/runflat"), "server", "--check", sample)) {
                assertThat(check.expectExitCode(0).readErrors())
                        .as("warnings for %s", sample)
                        .isEmpty();
            }
        }
    }

    /** Writes the files that the samples name, from one self-signed certificate. */
    private void writePemFiles() throws Exception {
        String password = "test-password";
        runCommand(
                directory,
                Path.of(System.getProperty("java.home"), "bin", "keytool"),
                List.of("-genkeypair -keyalg EC -alias node -dname CN=runflat-node -keystore node.p12 -storepass"
                        .split(" ")),
                password);
        KeyStore store = KeyStore.getInstance(directory.resolve("node.p12").toFile(), password.toCharArray());
        String certificate =
                encodePem("CERTIFICATE", store.getCertificate("node").getEncoded());
        String key = encodePem(
                "PRIVATE KEY", store.getKey("node", password.toCharArray()).getEncoded());
        Files.writeString(directory.resolve("ca.pem"), certificate);
        Files.writeString(directory.resolve("node.pem"), key + certificate);
    }

    private static String encodePem(String label, byte[] bytes) {
        return "-----BEGIN %s-----%n%s%n-----END %s-----%n"
                .formatted(label, Base64.getMimeEncoder().encodeToString(bytes), label);
    }

    @Test
    void unpackedArchiveRunsAOneBrokerClusterThroughASymbolicLink() throws Exception {
        Path home = Files.createDirectory(directory.resolve("path with spaces"));
        runCommand(home, "tar", "--strip-components=1", "-xzf", System.getProperty("runflat.archive"));
        Path launcher = Files.createSymbolicLink(directory.resolve("runflat"), Path.of("path with spaces/bin/runflat"));
        List<Object> start =
                List.of(launcher, "cluster", "start", "--dir=data", "--brokers=1", "--controllers=1", "--base-port=0");
        List<Object> stop = List.of(launcher, "cluster", "stop", "--dir=data");
        List<String> values = JavaClients.createValues(200);
        try {
            JavaClients clients =
                    new JavaClients(runCommand(home, start).lines().toList().getLast());
            clients.produceValues("events", values.subList(0, 100), Map.of());
            assertThat(clients.consumeValues("events", "group", 100)).isEqualTo(values.subList(0, 100));

            runCommand(home, stop);
            runCommand(home, start);
            clients.produceValues("events", values.subList(100, 200), Map.of());
            assertThat(clients.consumeValues("events", "group", 100)).isEqualTo(values.subList(100, 200));
            assertThat(runCommand(home, launcher, "cluster", "status", "--dir=data"))
                    .contains("broker-1", "serving");
        } finally {
            runCommand(home, stop);
        }
    }
}
