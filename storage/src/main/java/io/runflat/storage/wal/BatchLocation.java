package io.runflat.storage.wal;

/**
 * Where the WAL stored one large batch. It stays unknown unless the batch becomes durable, in one piece, in a shared
 * file. The WAL loop sets it once, and any thread may read it.
 */
public final class BatchLocation {
    public static final int NO_FILE = -1;

    private final long baseOffset;
    private int position;
    private volatile int fileIndex = NO_FILE;

    public BatchLocation(long baseOffset) {
        this.baseOffset = baseOffset;
    }

    public long getBaseOffset() {
        return baseOffset;
    }

    /** The index of the shared file, or {@link #NO_FILE}. */
    public int getFileIndex() {
        return fileIndex;
    }

    /** Valid once {@link #getFileIndex} has returned an index. */
    public int getPosition() {
        return position;
    }

    void publishLocation(int sharedFileIndex, int filePosition) {
        position = filePosition;
        fileIndex = sharedFileIndex;
    }
}
