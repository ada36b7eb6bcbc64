package io.runflat.server.node;

import io.runflat.common.file.FileHandle;
import io.runflat.common.file.FileSystem;
import io.runflat.common.file.ForwardingFileSystem;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * Detects the progress of a directory's recovery: a completed read or write that it has not done before. A recovery
 * that waits for free space repeats the same ones. Thread-safe.
 */
final class ProgressFileSystem extends ForwardingFileSystem {
    private record Access(Path file, long position, int sizeBytes) {}

    private final AtomicBoolean hasProgressed = new AtomicBoolean();
    /** Null once the recovery has ended. */
    private volatile @Nullable Set<Access> accesses = ConcurrentHashMap.newKeySet();

    ProgressFileSystem(FileSystem delegate) {
        super(delegate);
    }

    /** Returns whether there was progress since the previous call. */
    boolean takeProgress() {
        return hasProgressed.getAndSet(false);
    }

    void stopTracking() {
        accesses = null;
    }

    @Override
    public FileHandle openFile(Path file, OpenMode mode) throws IOException {
        FileHandle handle = super.openFile(file, mode);
        return accesses == null ? handle : new TrackedHandle(file, handle);
    }

    private void recordAccess(Access access) {
        Set<Access> previous = accesses;
        if (previous != null && previous.add(access)) {
            hasProgressed.set(true);
        }
    }

    private final class TrackedHandle implements FileHandle {
        private final Path file;
        private final FileHandle delegate;

        TrackedHandle(Path file, FileHandle delegate) {
            this.file = file;
            this.delegate = delegate;
        }

        @Override
        public int read(ByteBuffer destination, long position) throws IOException {
            int sizeBytes = delegate.read(destination, position);
            recordAccess(new Access(file, position, sizeBytes));
            return sizeBytes;
        }

        @Override
        public void write(ByteBuffer source, long position) throws IOException {
            Access access = new Access(file, position, source.remaining());
            delegate.write(source, position);
            recordAccess(access);
        }

        @Override
        public void sync() throws IOException {
            delegate.sync();
        }

        @Override
        public long getSize() throws IOException {
            return delegate.getSize();
        }

        @Override
        public void truncate(long size) throws IOException {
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
