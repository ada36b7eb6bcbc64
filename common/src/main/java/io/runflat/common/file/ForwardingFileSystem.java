package io.runflat.common.file;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** Passes every operation to another file system, so that a subclass overrides only those that it changes. */
public abstract class ForwardingFileSystem implements FileSystem {
    private final FileSystem delegate;

    protected ForwardingFileSystem(FileSystem delegate) {
        this.delegate = delegate;
    }

    @Override
    public FileHandle openFile(Path file, OpenMode mode) throws IOException {
        return delegate.openFile(file, mode);
    }

    @Override
    public void createDirectories(Path directory) throws IOException {
        delegate.createDirectories(directory);
    }

    @Override
    public List<String> listDirectory(Path directory) throws IOException {
        return delegate.listDirectory(directory);
    }

    @Override
    public boolean exists(Path path) throws IOException {
        return delegate.exists(path);
    }

    @Override
    public void renameFile(Path source, Path target) throws IOException {
        delegate.renameFile(source, target);
    }

    @Override
    public void deleteIfExists(Path path) throws IOException {
        delegate.deleteIfExists(path);
    }

    @Override
    public void syncDirectory(Path directory) throws IOException {
        delegate.syncDirectory(directory);
    }

    @Override
    public void syncAncestors(Path directory) throws IOException {
        delegate.syncAncestors(directory);
    }

    @Override
    public boolean trySyncVolume(Path directory) throws IOException {
        return delegate.trySyncVolume(directory);
    }

    @Override
    public long getUsableBytes(Path directory) throws IOException {
        return delegate.getUsableBytes(directory);
    }

    @Override
    public long getTotalBytes(Path directory) throws IOException {
        return delegate.getTotalBytes(directory);
    }
}
