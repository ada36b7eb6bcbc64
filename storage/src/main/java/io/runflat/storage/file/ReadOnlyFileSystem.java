package io.runflat.storage.file;

import io.runflat.common.file.FileHandle;
import io.runflat.common.file.FileSystem;
import io.runflat.common.file.ForwardingFileSystem;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;

/** Opens every file without write access, rejects every change, and ignores syncs. */
public final class ReadOnlyFileSystem extends ForwardingFileSystem {
    public ReadOnlyFileSystem(FileSystem delegate) {
        super(delegate);
    }

    @Override
    public FileHandle openFile(Path file, OpenMode mode) throws IOException {
        return switch (mode) {
            case BUFFERED -> new ReadOnlyHandle(file, super.openFile(file, OpenMode.BUFFERED_READ));
            case BUFFERED_READ, DIRECT_READ -> new ReadOnlyHandle(file, super.openFile(file, mode));
            case DIRECT_WRITE, DIRECT_SYNC_WRITE -> throw createRejection(file);
        };
    }

    @Override
    public void createDirectories(Path directory) throws IOException {
        throw createRejection(directory);
    }

    @Override
    public void renameFile(Path source, Path target) throws IOException {
        throw createRejection(source);
    }

    @Override
    public void deleteIfExists(Path path) throws IOException {
        throw createRejection(path);
    }

    @Override
    public void syncDirectory(Path directory) {}

    @Override
    public void syncAncestors(Path directory) {}

    private static IOException createRejection(Path path) {
        return new IOException("Cannot change " + path + " through a read-only file system");
    }

    private record ReadOnlyHandle(Path path, FileHandle delegate) implements FileHandle {
        @Override
        public int read(ByteBuffer destination, long position) throws IOException {
            return delegate.read(destination, position);
        }

        @Override
        public void write(ByteBuffer source, long position) throws IOException {
            throw createRejection(path);
        }

        @Override
        public void sync() {}

        @Override
        public long getSize() throws IOException {
            return delegate.getSize();
        }

        @Override
        public void truncate(long size) throws IOException {
            throw createRejection(path);
        }

        @Override
        public boolean tryLock() throws IOException {
            throw createRejection(path);
        }

        @Override
        public void close() throws IOException {
            delegate.close();
        }
    }
}
