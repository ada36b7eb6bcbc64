package io.runflat.server.process;

import io.runflat.common.Endpoint;
import io.runflat.server.config.ConfigException;
import io.runflat.server.config.Machine;
import io.runflat.server.config.NodeConfig;
import io.runflat.server.config.PropertiesFile;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Applies changed addresses of {@code controller.quorum.voters} to a running controller. Has its own thread, which may
 * wait for a disk.
 */
final class VoterReloader {
    private static final Logger LOG = LoggerFactory.getLogger(VoterReloader.class);
    private static final long INTERVAL_MS = 1_000;

    private final Path configFile;
    private final Map<Integer, Endpoint> voters;
    private final Machine machine = Machine.detectMachine();
    private final ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().daemon().name("voter-reload").factory());
    private volatile List<Integer> configuredIds;
    private @Nullable String lastError;

    /** @param voters the thread-safe map that the controller reads */
    VoterReloader(Path configFile, Map<Integer, Endpoint> voters) {
        this.configFile = configFile;
        this.voters = voters;
        configuredIds = List.copyOf(voters.keySet());
    }

    /** Returns the IDs in the last valid version of the file. */
    List<Integer> getConfiguredIds() {
        return configuredIds;
    }

    void start() {
        var _ = executor.scheduleWithFixedDelay(this::reloadVoters, INTERVAL_MS, INTERVAL_MS, TimeUnit.MILLISECONDS);
    }

    void close() {
        executor.shutdown();
    }

    private void reloadVoters() {
        try {
            Map<Integer, Endpoint> configured = NodeConfig.parseEntries(
                            PropertiesFile.readEntries(configFile, _ -> {}), machine, _ -> {})
                    .createControllerConfig()
                    .voters();
            List<Integer> ids = List.copyOf(configured.keySet());
            if (!ids.equals(configuredIds)) {
                configuredIds = ids;
                LOG.info("controller.quorum.voters now lists the IDs {}", ids);
            }
            // Other IDs take effect at the next start, and only as addresses: the metadata log decides the voters.
            configured.keySet().retainAll(voters.keySet());
            if (!voters.entrySet().containsAll(configured.entrySet())) {
                voters.putAll(configured);
                LOG.info("controller.quorum.voters is now {}", voters);
            }
            lastError = null;
        } catch (ConfigException e) {
            if (!Objects.equals(e.getMessage(), lastError)) {
                LOG.warn(
                        "Keeping controller.quorum.voters {}, because {} is invalid: {}",
                        voters,
                        configFile,
                        e.getMessage());
            }
            lastError = e.getMessage();
        }
    }
}
