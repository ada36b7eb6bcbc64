package io.runflat.storage.wal;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Tracks which WAL files recovery would need (live) and which may be overwritten (free). Thread-safe. */
public final class WalFilePool {
    private static final int MIN_SPARE_FILE_COUNT = 8;

    private final int maxFileCount;
    private final Deque<WalFile> liveFiles;
    private final Deque<WalFile> freeFiles;
    private Runnable onFileTaken = () -> {};
    private @Nullable Runnable waitingWriter;
    private int nextIndex;

    /** {@code liveFiles} is in write order. */
    WalFilePool(int maxFileCount, List<WalFile> liveFiles, List<WalFile> freeFiles, int nextIndex) {
        this.maxFileCount = maxFileCount;
        this.liveFiles = new ArrayDeque<>(liveFiles);
        this.freeFiles = new ArrayDeque<>(freeFiles);
        this.nextIndex = nextIndex;
    }

    /** {@code listener} must only submit a task. */
    public synchronized void setFileTakenListener(Runnable listener) {
        onFileTaken = listener;
    }

    public synchronized int getFileCount() {
        return liveFiles.size() + freeFiles.size();
    }

    /** The live share of the maximum file count. */
    public synchronized double getLiveFraction() {
        return (double) liveFiles.size() / maxFileCount;
    }

    /** Starts early enough that the rest of the WAL takes the appends that arrive meanwhile. */
    public synchronized boolean needsCheckpoint(boolean diskFull) {
        return liveFiles.size() > 1 && (getLiveFraction() > 0.4 || (diskFull && freeFiles.isEmpty()));
    }

    /** Frees the files that precede the durable checkpoint's {@code cursor}. */
    public synchronized void releaseFilesBefore(WalCursor cursor) {
        if (liveFiles.contains(cursor.file())) {
            while (!liveFiles.getFirst().equals(cursor.file())) {
                addFreeFile(liveFiles.removeFirst());
            }
        }
    }

    /** Returns null and runs {@code onAvailable} later if no file is free. {@code onAvailable} must only submit a task. */
    synchronized @Nullable WalFile takeFile(Runnable onAvailable) {
        WalFile file = freeFiles.pollFirst();
        if (file == null) {
            waitingWriter = onAvailable;
        } else {
            liveFiles.add(file);
        }
        onFileTaken.run();
        return file;
    }

    synchronized int getFreeCount() {
        return freeFiles.size();
    }

    /** The spare files grow with the live ones, so an idle directory stays small and a busy one gets ahead. */
    synchronized boolean needsNewFile() {
        int spareCount = Math.min(MIN_SPARE_FILE_COUNT, maxFileCount / 2) + liveFiles.size();
        return getFileCount() < maxFileCount && freeFiles.size() < spareCount;
    }

    synchronized boolean isRunningOut() {
        return freeFiles.size() < Math.min(MIN_SPARE_FILE_COUNT / 2, liveFiles.size() + 1);
    }

    synchronized int allocateIndex() {
        return nextIndex++;
    }

    synchronized void addFreeFile(WalFile file) {
        freeFiles.add(file);
        if (waitingWriter != null) {
            waitingWriter.run();
            waitingWriter = null;
        }
    }
}
