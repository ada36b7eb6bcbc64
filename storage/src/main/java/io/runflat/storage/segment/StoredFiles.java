package io.runflat.storage.segment;

import io.runflat.common.file.FileHandle;
import io.runflat.common.file.FileSystem;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Opens the files that an operator may restore from a backup. */
final class StoredFiles {
    private static final Logger LOGGER = LoggerFactory.getLogger(StoredFiles.class);

    private StoredFiles() {}

    /** Returns null if the file is missing or its permissions deny the read. Neither is a fault of the disk. */
    static @Nullable FileHandle openIfReadable(FileSystem fileSystem, Path path) throws IOException {
        try {
            return fileSystem.openFile(path, FileSystem.OpenMode.DIRECT_READ);
        } catch (NoSuchFileException e) {
            return null;
        } catch (AccessDeniedException e) {
            LOGGER.warn(
                    "Permission to read {} is denied, so it counts as missing. Make the broker's user its owner", path);
            return null;
        }
    }
}
