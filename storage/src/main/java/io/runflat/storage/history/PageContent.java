package io.runflat.storage.history;

import io.runflat.storage.file.Checksums;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** The encoded rows of a {@link ProducerPage}: on the heap until they are written, and then in a file. Thread-safe. */
public final class PageContent {
    private final int sizeBytes;
    private final int checksum;
    private volatile byte @Nullable [] unwrittenBytes;
    private volatile long fileId;

    PageContent(byte[] bytes) {
        this.sizeBytes = bytes.length;
        this.checksum = computeChecksum(bytes);
        this.unwrittenBytes = bytes;
    }

    PageContent(int sizeBytes, int checksum, long fileId) {
        this.sizeBytes = sizeBytes;
        this.checksum = checksum;
        this.fileId = fileId;
    }

    public int getSizeBytes() {
        return sizeBytes;
    }

    /** Null once {@link #getFileId} is valid. */
    public byte @Nullable [] getUnwrittenBytes() {
        return unwrittenBytes;
    }

    public long getFileId() {
        return fileId;
    }

    public void recordWrite(long writtenFileId) {
        fileId = writtenFileId;
        unwrittenBytes = null;
    }

    public boolean matchesBytes(byte[] bytes) {
        return bytes.length == sizeBytes && computeChecksum(bytes) == checksum;
    }

    int getChecksum() {
        return checksum;
    }

    private static int computeChecksum(byte[] bytes) {
        return Checksums.computeChecksum(bytes.length, ByteBuffer.wrap(bytes), 0, bytes.length);
    }
}
