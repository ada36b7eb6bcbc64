package io.runflat.server.node;

import io.runflat.common.CodeProbes;
import io.runflat.common.ScheduledTask;
import io.runflat.common.file.FileSystem;
import io.runflat.storage.DataDirectory;
import io.runflat.storage.directory.DataDirectories;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Opens the entries of {@code log.dirs} in parallel. Once one is open, it stops waiting for any that makes no progress.
 * The timeout is not for the whole recovery, which takes longer on a slow disk with a large WAL. Owned by the control
 * loop.
 */
final class DirectoryOpener {
    private static final Logger LOG = LoggerFactory.getLogger(DirectoryOpener.class);
    private static final long CHECK_INTERVAL_MS = 500;
    private static final long PROGRESS_TIMEOUT_MS = 15_000;

    private static final class Attempt {
        private final Path path;
        private final ProgressFileSystem fileSystem;
        private long stalledMs;
        private long waitedMs;
        private boolean hasEnded;
        private @Nullable DataDirectory directory;

        Attempt(Path path, FileSystem fileSystem) {
            this.path = path;
            this.fileSystem = new ProgressFileSystem(fileSystem);
        }
    }

    private final List<Attempt> attempts = new ArrayList<>();
    private final CompletableFuture<List<DataDirectory>> result = new CompletableFuture<>();
    private @Nullable ScheduledTask checkTask;

    private DirectoryOpener() {}

    /** Completes on the control loop. Fails with an {@link IOException} only if no directory opens. */
    static CompletableFuture<List<DataDirectory>> openDirectories(
            BrokerEnvironment environment, SplittableRandom random) {
        DirectoryOpener opener = new DirectoryOpener();
        environment.controlLoop().execute(() -> opener.startAttempts(environment, random));
        return opener.result;
    }

    @SuppressWarnings("FutureReturnValueIgnored") // handleResult receives the failures.
    private void startAttempts(BrokerEnvironment environment, SplittableRandom random) {
        checkTask = environment.controlLoop().schedulePeriodic(CHECK_INTERVAL_MS, this::checkProgress);
        for (BrokerEnvironment.Disk disk : environment.disks()) {
            Attempt attempt = new Attempt(disk.path(), disk.fileSystem());
            attempts.add(attempt);
            DataDirectories.open(
                            disk.path(),
                            disk.config(),
                            attempt.fileSystem,
                            environment.shardLoops(),
                            disk.loops(),
                            random.split(),
                            environment.allocator())
                    .whenComplete((directory, error) ->
                            environment.controlLoop().execute(() -> handleResult(attempt, directory, error)));
        }
    }

    @SuppressWarnings("FutureReturnValueIgnored") // Nothing waits for an unused directory.
    private void handleResult(Attempt attempt, @Nullable DataDirectory directory, @Nullable Throwable error) {
        attempt.fileSystem.stopTracking();
        if (error instanceof IOException) {
            LOG.error(
                    "Cannot open data directory {}, so its replicas are offline until a restart. Check its mount and permissions: {}",
                    attempt.path,
                    error.toString());
        } else if (error != null) {
            LOG.error(
                    "Recovery of data directory {} failed, so its replicas are offline until a restart. Keep its files and replace it with an empty directory if this recurs",
                    attempt.path,
                    error);
        }
        if (!attempt.hasEnded) {
            attempt.hasEnded = true;
            attempt.directory = directory;
            completeIfAllEnded();
        } else if (directory != null) {
            LOG.warn("Data directory {} responds again; restart the broker to use it", attempt.path);
            directory.close();
        }
    }

    private void checkProgress() {
        boolean hasOpenDirectory = !getOpenDirectories().isEmpty();
        for (Attempt attempt : attempts) {
            attempt.stalledMs =
                    attempt.fileSystem.takeProgress() || !hasOpenDirectory ? 0 : attempt.stalledMs + CHECK_INTERVAL_MS;
            if (!attempt.hasEnded
                    && hasOpenDirectory
                    && (attempt.waitedMs += CHECK_INTERVAL_MS) % (2 * PROGRESS_TIMEOUT_MS) == 0) {
                LOG.warn(
                        "The broker has waited {} ms for the recovery of data directory {}. Check the speed of its disk",
                        attempt.waitedMs,
                        attempt.path);
            }
            if (!attempt.hasEnded && attempt.stalledMs >= PROGRESS_TIMEOUT_MS) {
                CodeProbes.recordHit("server.directory_open_timed_out");
                LOG.error(
                        "Opening data directory {} made no progress for {} ms, so its replicas are offline. Check or replace the disk and restart the broker",
                        attempt.path,
                        attempt.stalledMs);
                attempt.hasEnded = true;
            }
        }
        completeIfAllEnded();
    }

    private void completeIfAllEnded() {
        if (attempts.stream().allMatch(attempt -> attempt.hasEnded)) {
            Objects.requireNonNull(checkTask).cancel();
            List<DataDirectory> directories = getOpenDirectories();
            if (directories.isEmpty()) {
                result.completeExceptionally(new IOException("No entry of log.dirs can be opened"));
            } else {
                result.complete(directories);
            }
        }
    }

    private List<DataDirectory> getOpenDirectories() {
        return attempts.stream()
                .map(attempt -> attempt.directory)
                .filter(Objects::nonNull)
                .toList();
    }
}
