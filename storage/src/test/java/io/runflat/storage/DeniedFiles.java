package io.runflat.storage;

import io.runflat.common.file.FileHandle;
import io.runflat.common.file.FileSystem;
import io.runflat.common.file.ForwardingFileSystem;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Path;
import java.util.Set;

/** Denies opening the files of a set, which may change. They can still be deleted, as with another owner. */
final class DeniedFiles extends ForwardingFileSystem {
    private final Set<Path> paths;

    DeniedFiles(FileSystem delegate, Set<Path> paths) {
        super(delegate);
        this.paths = paths;
    }

    void startDirectory(SimulatedStorage storage) {
        storage.directory = storage.scheduler.runUntilComplete(storage.beginOpen(this));
        storage.scheduler.runUntilComplete(storage.directory.start(SimulatedStorage.FORMATION_ID));
    }

    @Override
    public FileHandle openFile(Path file, OpenMode mode) throws IOException {
        if (paths.contains(file)) {
            throw new AccessDeniedException(file.toString());
        }
        return super.openFile(file, mode);
    }
}
