package io.runflat.storage.file;

import io.runflat.common.file.FileHandle;
import io.runflat.common.file.FileSystem;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

final class LocalFileHandle implements FileHandle {
    /** Closing any descriptor of a file releases the process's POSIX lock on it, so these stay open. */
    private static final Set<FileChannel> CHANNELS_OF_LOCKED_FILES = ConcurrentHashMap.newKeySet();

    private final FileChannel channel;
    private final boolean direct;

    LocalFileHandle(FileChannel channel, boolean direct) {
        this.channel = channel;
        this.direct = direct;
    }

    @Override
    public int read(ByteBuffer destination, long position) throws IOException {
        int totalBytes = 0;
        while (destination.hasRemaining()) {
            int readBytes = channel.read(destination, position + totalBytes);
            totalBytes += Math.max(readBytes, 0);
            // A direct read ends inside a block only at the end of the file, and cannot continue from there.
            if (readBytes <= 0 || (direct && readBytes % FileSystem.BLOCK_SIZE != 0)) {
                break;
            }
        }
        return totalBytes;
    }

    @Override
    public void write(ByteBuffer source, long position) throws IOException {
        try {
            long nextPosition = position;
            while (source.hasRemaining()) {
                nextPosition += channel.write(source, nextPosition);
            }
        } catch (IOException e) {
            throw LocalFileSystem.translateError(e);
        }
    }

    @Override
    public void sync() throws IOException {
        try {
            channel.force(false);
        } catch (IOException e) {
            throw LocalFileSystem.translateError(e);
        }
    }

    @Override
    public long getSize() throws IOException {
        return channel.size();
    }

    @Override
    public void truncate(long size) throws IOException {
        channel.truncate(size);
    }

    @Override
    public boolean tryLock() throws IOException {
        try {
            return channel.tryLock() != null;
        } catch (OverlappingFileLockException e) {
            CHANNELS_OF_LOCKED_FILES.add(channel);
            return false;
        }
    }

    @Override
    public void close() throws IOException {
        if (!CHANNELS_OF_LOCKED_FILES.contains(channel)) {
            channel.close();
        }
    }
}
