package io.runflat.common.file;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/**
 * Blocking file operations, for I/O threads only. Thread-safe.
 *
 * <p>Creating, renaming or deleting an entry survives power loss only after {@link #syncDirectory} of its parent. A
 * missing file raises {@link java.nio.file.NoSuchFileException}, and a full disk {@link DiskFullException}.
 */
public interface FileSystem {
    /** The alignment of position, length and buffer address for direct I/O. */
    int BLOCK_SIZE = 4096;

    enum OpenMode {
        /** Page cache I/O without alignment rules. Creates a missing file. */
        BUFFERED,
        /** Read-only page cache I/O without alignment rules. */
        BUFFERED_READ,
        /** Read-only, O_DIRECT. */
        DIRECT_READ,
        /** O_DIRECT: writes are durable after {@link FileHandle#sync}. Creates a missing file. */
        DIRECT_WRITE,
        /** O_DIRECT and O_DSYNC: a write is durable when it returns. Creates a missing file. */
        DIRECT_SYNC_WRITE;

        public boolean isReadOnly() {
            return this == BUFFERED_READ || this == DIRECT_READ;
        }

        public boolean isDirect() {
            return this != BUFFERED && this != BUFFERED_READ;
        }
    }

    FileHandle openFile(Path file, OpenMode mode) throws IOException;

    void createDirectories(Path directory) throws IOException;

    /** Returns the entry names in ascending order. */
    List<String> listDirectory(Path directory) throws IOException;

    boolean exists(Path path) throws IOException;

    /** Atomically replaces {@code target}. */
    void renameFile(Path source, Path target) throws IOException;

    /** Deletes a file or an empty directory. */
    void deleteIfExists(Path path) throws IOException;

    void syncDirectory(Path directory) throws IOException;

    /** Makes the entries durable that {@link #createDirectories} may have created for {@code directory}. */
    default void syncAncestors(Path directory) throws IOException {
        for (Path parent = directory.getParent(); parent != null; parent = parent.getParent()) {
            syncDirectory(parent);
        }
    }

    /**
     * Makes all writes to the files of the volume that has {@code directory} durable. Returns false, without any
     * effect, where that is not supported. It never raises {@link DiskFullException}, because a failed sync must not be
     * retried.
     */
    default boolean trySyncVolume(Path directory) throws IOException {
        return false;
    }

    long getUsableBytes(Path directory) throws IOException;

    long getTotalBytes(Path directory) throws IOException;
}
