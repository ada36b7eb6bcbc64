package io.runflat.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.abort;

import io.runflat.bench.operations.ExternalClient;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.PrintStream;

/** A missing client skips its tests, or fails them if the system property {@value #REQUIRE_PROPERTY} is true. */
final class InstalledClients {
    private static final String REQUIRE_PROPERTY = "runflat.require.clients";

    private InstalledClients() {}

    static void requireClient(ExternalClient client) {
        requireClient(client.name(), client.isInstalled());
    }

    static void requireClient(String client, boolean isInstalled) {
        if (isInstalled) {
            return;
        }
        String reason = "the client " + client + " is not installed; see docs/reference/compatibility.md";
        assertThat(Boolean.getBoolean(REQUIRE_PROPERTY)).withFailMessage(reason).isFalse();
        // Maven prints only a count of skipped tests, and redirects System.err to a file.
        new PrintStream(new FileOutputStream(FileDescriptor.err)).println("Skipping a test: " + reason);
        abort(reason);
    }
}
