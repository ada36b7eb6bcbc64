package io.runflat.common.file;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;

/** An open file. Reads and writes are positional and may run on several threads. */
public interface FileHandle extends Closeable {
    /** Fills {@code destination} up to its limit or the end of the file, and returns the byte count. */
    int read(ByteBuffer destination, long position) throws IOException;

    /** Writes all remaining bytes of {@code source}. */
    void write(ByteBuffer source, long position) throws IOException;

    /** Makes the data and the size durable. After a failure, unsynced data is undefined even if a retry succeeds. */
    void sync() throws IOException;

    long getSize() throws IOException;

    void truncate(long size) throws IOException;

    /** Takes an exclusive lock until the handle closes. Returns false if another process holds it. */
    boolean tryLock() throws IOException;
}
