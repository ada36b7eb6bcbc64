package io.runflat.storage;

import io.runflat.common.file.FileHandle;
import io.runflat.common.file.FileSystem;
import io.runflat.common.file.ForwardingFileSystem;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;

/** Calls {@code listener} before each read of a file's content. An exception of the listener fails that read. */
final class ReadInterceptor extends ForwardingFileSystem {
    interface Listener {
        void onRead(Path file, long position, int sizeBytes) throws IOException;
    }

    private final Listener listener;

    ReadInterceptor(FileSystem delegate, Listener listener) {
        super(delegate);
        this.listener = listener;
    }

    /** Starts the directory of {@code storage} on this file system. */
    void startDirectory(SimulatedStorage storage) {
        storage.directory = storage.scheduler.runUntilComplete(storage.beginOpen(this));
        storage.scheduler.runUntilComplete(storage.directory.start(SimulatedStorage.FORMATION_ID));
    }

    @Override
    public FileHandle openFile(Path file, OpenMode mode) throws IOException {
        FileHandle handle = super.openFile(file, mode);
        return new FileHandle() {
            @Override
            public int read(ByteBuffer destination, long position) throws IOException {
                listener.onRead(file, position, destination.remaining());
                return handle.read(destination, position);
            }

            @Override
            public void write(ByteBuffer source, long position) throws IOException {
                handle.write(source, position);
            }

            @Override
            public void sync() throws IOException {
                handle.sync();
            }

            @Override
            public long getSize() throws IOException {
                return handle.getSize();
            }

            @Override
            public void truncate(long size) throws IOException {
                handle.truncate(size);
            }

            @Override
            public boolean tryLock() throws IOException {
                return handle.tryLock();
            }

            @Override
            public void close() throws IOException {
                handle.close();
            }
        };
    }
}
