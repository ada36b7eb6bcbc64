package io.runflat.storage.directory;

import io.runflat.common.CodeProbes;
import io.runflat.common.DirectoryId;
import io.runflat.common.PartitionId;
import io.runflat.common.file.FileHandle;
import io.runflat.common.file.FileSystem;
import io.runflat.storage.io.DirectoryContext;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the files that recovery could not attribute to a log, and the records that a forced election discarded, since
 * they may be the last copy. Each directory ID has its own subdirectory. Owned by the background loop, except where
 * noted.
 *
 * <p>Discarded records are stored as Kafka record batches, in a file whose name ends with {@code _discarded.log}. The
 * copy pauses while the disk is nearly full, and retention then deletes only the prefix that the log shares with the
 * leader. If the leader's epoch history is too short to find that prefix, the whole log is copied. A shared file that a
 * surviving log refers to stays in place and follows that log's retention.
 */
final class Quarantine {
    private static final Logger LOGGER = LoggerFactory.getLogger(Quarantine.class);
    private static final String DIRECTORY_NAME = "quarantine";
    private static final Pattern INCIDENT_NAME = Pattern.compile("[0-9a-f]{16}");

    /** Ends the partition ID in the name of a segment's file. No other file name contains it. */
    private static final char PARTITION_END = '_';

    private final DirectoryContext context;
    private final FileSystem fileSystem;
    private final Path root;
    private final AtomicReference<@Nullable Supplier<Set<PartitionId>>> releaseRequest = new AtomicReference<>();

    /**
     * By the ID of their partition. The checkpoint and the WAL files belong to all partitions, and have an empty key.
     */
    private final Map<String, List<Path>> filesByPartition = new TreeMap<>();

    /** All files, including those written since the start, in the order of the next check for their existence. */
    private final SequencedSet<Path> knownFiles = new LinkedHashSet<>();

    private volatile int fileCount;

    Quarantine(DirectoryContext context) {
        this.context = context;
        this.fileSystem = context.fileSystem();
        this.root = context.path().resolve(DIRECTORY_NAME);
    }

    /** Durably moves those of {@code files} that exist. */
    void moveFiles(DirectoryId directoryId, List<Path> files) throws IOException {
        Path target = root.resolve(directoryId.toString());
        Set<Path> changedDirectories = new LinkedHashSet<>();
        for (Path file : files) {
            if (fileSystem.exists(file)) {
                if (changedDirectories.add(target)) {
                    createIncidentDirectory(target);
                }
                fileSystem.renameFile(file, target.resolve(file.getFileName()));
                changedDirectories.add(file.getParent());
            }
        }
        for (Path directory : changedDirectories) {
            fileSystem.syncDirectory(directory);
        }
    }

    /** Idempotent. The file ends with {@code data}, and is not released before the next start. */
    void writeFile(DirectoryId directoryId, String name, long position, ByteBuffer data) throws IOException {
        Path target = root.resolve(directoryId.toString());
        if (position == 0) {
            createIncidentDirectory(target);
        }
        long endPosition = position + data.remaining();
        try (FileHandle file = fileSystem.openFile(target.resolve(name), FileSystem.OpenMode.BUFFERED)) {
            file.write(data, position);
            file.truncate(endPosition);
            file.sync();
        }
        if (position == 0) {
            fileSystem.syncDirectory(target);
            knownFiles.add(target.resolve(name));
            countFiles();
        }
    }

    private void createIncidentDirectory(Path directory) throws IOException {
        fileSystem.createDirectories(directory);
        fileSystem.syncDirectory(root);
        fileSystem.syncDirectory(context.path());
    }

    private void countFiles() {
        fileCount = knownFiles.size();
    }

    /** Stops counting files that an operator has deleted. Each call checks only up to the next file that exists. */
    void removeDeletedFiles() throws IOException {
        while (!knownFiles.isEmpty() && !fileSystem.exists(knownFiles.getFirst())) {
            knownFiles.removeFirst();
        }
        if (!knownFiles.isEmpty()) {
            knownFiles.addLast(knownFiles.getFirst());
        }
        countFiles();
    }

    void loadFiles() throws IOException {
        if (!fileSystem.exists(root)) {
            return;
        }
        for (String incident : fileSystem.listDirectory(root)) {
            if (!INCIDENT_NAME.matcher(incident).matches()) {
                continue;
            }
            List<String> names = fileSystem.listDirectory(root.resolve(incident));
            if (names.isEmpty()) {
                fileSystem.deleteIfExists(root.resolve(incident));
            }
            for (String name : names) {
                filesByPartition
                        .computeIfAbsent(
                                name.substring(0, Math.max(0, name.indexOf(PARTITION_END))), _ -> new ArrayList<>())
                        .add(root.resolve(incident).resolve(name));
            }
        }
        filesByPartition.values().forEach(knownFiles::addAll);
        countFiles();
        if (fileCount > 0) {
            LOGGER.warn(
                    "{} has files that recovery could not use or that a forced election discarded. They are deleted once other replicas are known to hold their data. After a forced election they stay until you delete them",
                    root);
        }
    }

    /** The files that were found at start-up or written since, and have not been released or deleted. Thread-safe. */
    int getFileCount() {
        return fileCount;
    }

    /** Replaces the previous request. Thread-safe. */
    void requestRelease(Supplier<Set<PartitionId>> unconfirmedPartitions) {
        releaseRequest.set(unconfirmedPartitions);
    }

    /** Returns the paths to delete for the latest request. */
    List<Path> takeReleasedPaths() {
        Supplier<Set<PartitionId>> request = releaseRequest.getAndSet(null);
        if (request == null || filesByPartition.isEmpty()) {
            return List.of();
        }
        Set<String> retainedKeys =
                request.get().stream().map(PartitionId::toString).collect(Collectors.toSet());
        List<Path> released = new ArrayList<>();
        for (String key : List.copyOf(filesByPartition.keySet())) {
            if (key.isEmpty() ? retainedKeys.isEmpty() : !retainedKeys.contains(key)) {
                CodeProbes.recordHit("storage.quarantine_released");
                released.addAll(filesByPartition.remove(key));
            }
        }
        released.forEach(knownFiles::remove);
        countFiles();
        return released;
    }
}
