package io.runflat.server.fault;

import io.runflat.common.file.FileHandle;
import io.runflat.common.file.FileSystem;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;

/** Passes each operation through a {@link FaultyDisk} first. */
record FaultyFileSystem(FileSystem delegate, FaultyDisk disk) implements FileSystem {
    @Override
    public FileHandle openFile(Path file, OpenMode mode) throws IOException {
        if (!mode.isReadOnly() && !delegate.exists(file)) {
            disk.admitWrite(0, true);
        } else {
            disk.admitRead();
        }
        return new FaultyFileHandle(delegate.openFile(file, mode), disk);
    }

    @Override
    public void createDirectories(Path directory) throws IOException {
        disk.admitWrite(0, !delegate.exists(directory));
        delegate.createDirectories(directory);
    }

    @Override
    public List<String> listDirectory(Path directory) throws IOException {
        disk.admitRead();
        return delegate.listDirectory(directory);
    }

    @Override
    public boolean exists(Path path) throws IOException {
        disk.admitRead();
        return delegate.exists(path);
    }

    @Override
    public void renameFile(Path source, Path target) throws IOException {
        disk.admitMetadataWrite();
        delegate.renameFile(source, target);
    }

    @Override
    public void deleteIfExists(Path path) throws IOException {
        disk.admitMetadataWrite();
        delegate.deleteIfExists(path);
    }

    @Override
    public void syncDirectory(Path directory) throws IOException {
        disk.admitMetadataWrite();
        delegate.syncDirectory(directory);
    }

    @Override
    public void syncAncestors(Path directory) throws IOException {
        disk.admitMetadataWrite();
        delegate.syncAncestors(directory);
    }

    @Override
    public boolean trySyncVolume(Path directory) throws IOException {
        disk.admitMetadataWrite();
        return delegate.trySyncVolume(directory);
    }

    @Override
    public long getUsableBytes(Path directory) throws IOException {
        return disk.isFull() ? 0 : delegate.getUsableBytes(directory);
    }

    @Override
    public long getTotalBytes(Path directory) throws IOException {
        return delegate.getTotalBytes(directory);
    }

    private record FaultyFileHandle(FileHandle delegate, FaultyDisk disk) implements FileHandle {
        @Override
        public int read(ByteBuffer destination, long position) throws IOException {
            disk.admitRead();
            return delegate.read(destination, position);
        }

        @Override
        public void write(ByteBuffer source, long position) throws IOException {
            disk.admitWrite(source.remaining(), disk.isFull() && position + source.remaining() > delegate.getSize());
            delegate.write(source, position);
        }

        @Override
        public void sync() throws IOException {
            disk.admitMetadataWrite();
            delegate.sync();
        }

        @Override
        public long getSize() throws IOException {
            return delegate.getSize();
        }

        @Override
        public void truncate(long size) throws IOException {
            disk.admitMetadataWrite();
            delegate.truncate(size);
        }

        @Override
        public boolean tryLock() throws IOException {
            return delegate.tryLock();
        }

        @Override
        public void close() throws IOException {
            delegate.close();
        }
    }
}
