package io.runflat.storage.wal;

/**
 * Where the WAL stored the batches of one entry, which are consecutive in one chunk. It stays unknown unless the entry
 * becomes durable, in one piece, in a shared file. The WAL loop sets it once, and any thread may read it.
 */
public final class BatchLocation {

    public static final int NO_FILE = -1;

    private final long baseOffset;
    private final int chunkIndex;
    private volatile long endOffset;
    private int position;
    private volatile int fileIndex = NO_FILE;

    /** {@code chunkIndex} is the position of the first batch in its chunk. */
    public BatchLocation(long baseOffset, long endOffset, int chunkIndex) {
        this.baseOffset = baseOffset;
        this.endOffset = endOffset;
        this.chunkIndex = chunkIndex;
    }

    public long getBaseOffset() {
        return baseOffset;
    }

    public long getEndOffset() {
        return endOffset;
    }

    /** Requires that the entry is still open. */
    public void extendTo(long offset) {
        endOffset = offset;
    }

    /** The index of the shared file, or {@link #NO_FILE}. */
    public int getFileIndex() {
        return fileIndex;
    }

    /** Maps a position in the chunk to one in the file. Valid once {@link #getFileIndex} has returned an index. */
    public int getPosition(int batchChunkIndex) {
        return position + batchChunkIndex - chunkIndex;
    }

    void publishLocation(int sharedFileIndex, int filePosition) {
        position = filePosition;
        fileIndex = sharedFileIndex;
    }
}
