package io.runflat.lifecycle;

import io.runflat.common.DirectoryHealth;
import io.runflat.common.DirectoryId;
import io.runflat.common.EventLoop;
import io.runflat.common.PartitionId;
import io.runflat.common.ScheduledTask;
import io.runflat.control.log.VersionStamp;
import io.runflat.control.protocol.DirectoryStatus;
import io.runflat.storage.DataDirectory;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The data directories of a broker, as the control loop sees them. No method waits for a disk. */
final class BrokerDirectories {
    private static final Logger LOG = LoggerFactory.getLogger(BrokerDirectories.class);

    private static final long OPERATION_TIMEOUT_MS = 15_000;

    private final List<DataDirectory> directories;
    private final EventLoop loop;
    private final Set<DataDirectory> failedOperations = Collections.newSetFromMap(new IdentityHashMap<>());

    BrokerDirectories(List<DataDirectory> directories, EventLoop loop) {
        this.directories = List.copyOf(directories);
        this.loop = loop;
    }

    /** Leaves out a directory whose ID could not be read. */
    List<DirectoryStatus> getStatuses() {
        return directories.stream()
                .filter(directory -> !directory.getId().equals(DirectoryId.NONE))
                .map(this::getStatus)
                .toList();
    }

    private DirectoryStatus getStatus(DataDirectory directory) {
        List<PartitionId> damaged = directory.getDamagedPartitions();
        return new DirectoryStatus(
                directory.getId(),
                getHealth(directory),
                directory.getDurableSequence(),
                damaged.isEmpty() ? null : damaged);
    }

    List<DirectoryHealth> getHealths() {
        return directories.stream().map(this::getHealth).toList();
    }

    /** Thread-safe. {@code listener} runs on the control loop. */
    void addFailureListener(Runnable listener) {
        directories.forEach(directory -> directory.addFailureListener(() -> loop.execute(listener)));
    }

    boolean haveAllFailed() {
        return getUsableDirectories().isEmpty();
    }

    /** Returns the formation ID of the first directory that has one. */
    long getFormationId() {
        DataDirectory directory = findDirectoryOfOtherFormation(DataDirectory.NO_FORMATION_ID);
        return directory == null ? DataDirectory.NO_FORMATION_ID : directory.getFormationId();
    }

    @Nullable
    DataDirectory findDirectoryOfOtherFormation(long formationId) {
        return directories.stream()
                .filter(directory -> directory.getFormationId() != DataDirectory.NO_FORMATION_ID
                        && directory.getFormationId() != formationId)
                .findFirst()
                .orElse(null);
    }

    List<VersionStamp> getStamps() {
        return directories.stream()
                .map(directory -> VersionStamp.fromStoredValue(directory.getMetadataVersion()))
                .distinct()
                .toList();
    }

    void recordStamp(VersionStamp stamp) {
        getUsableDirectories().forEach(directory -> directory.recordMetadataVersion(stamp.toStoredValue()));
    }

    /** Writes the recorded stamp at once. {@code onProgress} runs on the control loop after each directory's write. */
    void syncStamp(Runnable onProgress) {
        for (DataDirectory directory : getUsableDirectories()) {
            var _ = directory.syncMetadataVersion().thenRun(() -> loop.execute(onProgress));
        }
    }

    /**
     * Returns the lowest version of the healthy directories, since any of them may be missing at the next start, or
     * without one the highest of the usable directories. A stalled or full directory thus delays no decision.
     */
    long getDurableVersion() {
        List<DataDirectory> usable = getUsableDirectories();
        return usable.stream()
                .filter(directory -> getHealth(directory) == DirectoryHealth.HEALTHY)
                .mapToLong(BrokerDirectories::getStoredVersion)
                .min()
                .orElseGet(() -> usable.stream()
                        .mapToLong(BrokerDirectories::getStoredVersion)
                        .max()
                        .orElse(0));
    }

    private static long getStoredVersion(DataDirectory directory) {
        return VersionStamp.fromStoredValue(directory.getMetadataVersion()).version();
    }

    List<Integer> getKnownBrokerIds() {
        return directories.stream()
                .flatMap(directory -> directory.getKnownBrokerIds().stream())
                .toList();
    }

    void recordKnownBrokerIds(List<Integer> brokerIds) {
        getUsableDirectories().forEach(directory -> directory.recordKnownBrokerIds(brokerIds));
    }

    void replaceIds(List<DirectoryId> directoryIds, Runnable onFinished) {
        List<DataDirectory> selected = getUsableDirectories().stream()
                .filter(directory -> directoryIds.contains(directory.getId()))
                .toList();
        for (DataDirectory directory : selected) {
            LOG.warn(
                    "Directory {} is an older copy; it gets a new ID and its replicas must catch up",
                    directory.getPath());
        }
        runOnEach(selected, DataDirectory::replaceId, onFinished);
    }

    void startAll(long formationId, Runnable onFinished) {
        runOnEach(getUsableDirectories(), directory -> directory.start(formationId), onFinished);
    }

    /** A directory whose operation fails counts as failed from then on. */
    @SuppressWarnings("FutureReturnValueIgnored") // The callbacks only submit tasks.
    private void runOnEach(
            List<DataDirectory> selected,
            Function<DataDirectory, CompletableFuture<Void>> operation,
            Runnable onFinished) {
        List<DataDirectory> pending = new ArrayList<>(selected);
        ScheduledTask timeout = loop.schedulePeriodic(OPERATION_TIMEOUT_MS, () -> handleTimeout(pending));
        Runnable countDown = new Countdown(selected.size() + 1, () -> {
            timeout.cancel();
            onFinished.run();
        });
        for (DataDirectory directory : selected) {
            operation
                    .apply(directory)
                    .whenComplete((_, failure) -> loop.execute(() -> {
                        if (failure != null) {
                            LOG.error(
                                    "Directory {} failed during start-up, so its replicas are offline. Repair or replace the disk and restart the broker",
                                    directory.getPath(),
                                    failure);
                            failedOperations.add(directory);
                        }
                        pending.remove(directory);
                        countDown.run();
                    }));
        }
        countDown.run();
    }

    /**
     * A write waits for free space or a stalled disk without a limit, which must not keep another directory offline.
     */
    private void handleTimeout(List<DataDirectory> pending) {
        boolean hasOtherDirectory = !pending.containsAll(getUsableDirectories());
        for (DataDirectory directory : pending) {
            String problem = "Writing the identity of " + directory.getPath() + " has not completed in "
                    + OPERATION_TIMEOUT_MS + " ms. Free space on that volume or check its disk";
            if (hasOtherDirectory) {
                directory.failDirectory(new IOException(problem));
            } else {
                LOG.warn("{}", problem);
            }
        }
    }

    private List<DataDirectory> getUsableDirectories() {
        return directories.stream()
                .filter(directory -> getHealth(directory) != DirectoryHealth.FAILED)
                .toList();
    }

    private DirectoryHealth getHealth(DataDirectory directory) {
        return failedOperations.contains(directory) ? DirectoryHealth.FAILED : directory.getHealth();
    }
}
