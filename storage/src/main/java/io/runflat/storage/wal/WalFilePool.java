package io.runflat.storage.wal;

import io.runflat.storage.StorageConfig;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tracks which WAL files recovery would need (live), which recycled files may be overwritten (free), and which shared
 * files are not yet used (spare). Thread-safe.
 */
public final class WalFilePool {
    private static final int MIN_SPARE_FILE_COUNT = 8;

    /** The free files of a directory without spare space. */
    static final int LOW_SPACE_FREE_FILE_COUNT = 2;

    private final int maxFileCount;
    private final int normalFileCount;
    private final Deque<WalFile> liveFiles;
    private final Deque<WalFile> freeFiles;
    private final Deque<WalFile> spareSharedFiles;

    /** The recycled files that this process has created without zeros, until their first use. */
    private final Set<WalFile> sparseFiles = new HashSet<>();

    private Runnable onFileTaken = () -> {};
    private @Nullable Runnable waitingWriter;
    private int nextIndex;
    private int sharedEndIndex;
    private boolean writerPrefersShared;

    /** {@code liveFiles} and the shared files in {@code unusedFiles} are in write order. */
    WalFilePool(
            StorageConfig.Wal config,
            List<WalFile> liveFiles,
            List<WalFile> unusedFiles,
            int nextIndex,
            int sharedEndIndex) {
        this.maxFileCount = config.maxFileCount();
        this.normalFileCount = config.normalFileCount();
        this.liveFiles = new ArrayDeque<>(liveFiles);
        this.freeFiles = new ArrayDeque<>();
        this.spareSharedFiles = new ArrayDeque<>();
        this.nextIndex = nextIndex;
        this.sharedEndIndex = sharedEndIndex;
        unusedFiles.forEach(file -> (file.shared() ? spareSharedFiles : freeFiles).add(file));
    }

    /** {@code listener} must only submit a task. */
    public synchronized void setFileTakenListener(Runnable listener) {
        onFileTaken = listener;
    }

    /** Counts the recycled files. */
    public synchronized int getFileCount() {
        return countLiveRecycledFiles() + freeFiles.size();
    }

    /** Returns the lowest index of a shared file that has, or can get, a frame at or after {@code cursor}. */
    public synchronized int findFirstSharedIndex(WalCursor cursor) {
        int passedCount = Math.max(0, List.copyOf(liveFiles).indexOf(cursor.file()));
        return Stream.concat(liveFiles.stream().skip(passedCount), spareSharedFiles.stream())
                .filter(WalFile::shared)
                .mapToInt(WalFile::index)
                .findFirst()
                .orElse(sharedEndIndex);
    }

    /** Returns the file that the writer took after {@code file}, which is live or {@link WalFile#NONE}. */
    synchronized WalFile getNextLiveFile(WalFile file) {
        List<WalFile> files = List.copyOf(liveFiles);
        return files.get(files.indexOf(file) + 1);
    }

    /** Returns the live, free and spare files. */
    synchronized List<WalFile> listFiles() {
        return Stream.of(liveFiles, freeFiles, spareSharedFiles)
                .flatMap(Deque::stream)
                .toList();
    }

    /** Returns false if {@code file} is not free. */
    synchronized boolean removeFreeFile(WalFile file) {
        return freeFiles.remove(file);
    }

    /**
     * Removes and returns the free files that a full directory does not keep. Logs would need the normal size again.
     */
    synchronized List<WalFile> removeSurplusFiles(boolean hasLogs) {
        List<WalFile> surplus = new ArrayList<>();
        while (freeFiles.size() > LOW_SPACE_FREE_FILE_COUNT && (!hasLogs || getFileCount() > normalFileCount)) {
            surplus.add(freeFiles.removeLast());
        }
        surplus.forEach(sparseFiles::remove);
        return surplus;
    }

    /** Removes and returns all spare files if {@code file} is among them. {@link #addSharedFiles} must follow. */
    synchronized List<WalFile> removeSpareFilesIncluding(WalFile file) {
        if (!spareSharedFiles.contains(file)) {
            return List.of();
        }
        List<WalFile> files = List.copyOf(spareSharedFiles);
        spareSharedFiles.clear();
        return files;
    }

    /** The live share of the normal file count, which may exceed 1. */
    public synchronized double getLiveFraction() {
        return (double) liveFiles.size() / normalFileCount;
    }

    /** Starts early enough that the rest of the WAL takes the appends that arrive meanwhile. */
    public synchronized boolean needsCheckpoint(boolean diskFull) {
        boolean gainsSpace = freeFiles.isEmpty() || countLiveRecycledFiles() < liveFiles.size();
        return liveFiles.size() > 1
                && (getLiveFraction() > StorageConfig.Wal.CHECKPOINT_FRACTION || (diskFull && gainsSpace));
    }

    /** Frees the files that precede the durable checkpoint's {@code cursor}. */
    public synchronized void releaseFilesBefore(WalCursor cursor) {
        if (liveFiles.contains(cursor.file())) {
            while (!liveFiles.getFirst().equals(cursor.file())) {
                WalFile file = liveFiles.removeFirst();
                if (!file.shared()) {
                    freeFiles.add(file);
                }
            }
            resumeWriter();
        }
    }

    /**
     * Returns null and runs {@code onAvailable} later if no file is free. {@code onAvailable} must only submit a task.
     */
    synchronized @Nullable WalFile takeFile(boolean prefersShared, Runnable onAvailable) {
        writerPrefersShared = prefersShared;
        Deque<WalFile> source = prefersShared && !spareSharedFiles.isEmpty() ? spareSharedFiles : freeFiles;
        WalFile file = liveFiles.size() < maxFileCount ? source.pollFirst() : null;
        if (file == null) {
            waitingWriter = onAvailable;
        } else {
            liveFiles.add(file);
        }
        onFileTaken.run();
        return file;
    }

    /** How many more files may become live before a checkpoint must free some. */
    synchronized int getRemainingCount() {
        return Math.max(0, maxFileCount - liveFiles.size());
    }

    synchronized int getFreeCount() {
        return freeFiles.size();
    }

    /** The spare files grow with the live ones, so an idle directory stays small and a busy one gets ahead. */
    synchronized boolean needsNewFile() {
        boolean mayGrow = !hasNormalSize() || freeFiles.size() < MIN_SPARE_FILE_COUNT;
        return mayGrow && getFileCount() < maxFileCount && freeFiles.size() < getSpareTargetCount();
    }

    /** From then on, the WAL grows only while a checkpoint is late. */
    synchronized boolean hasNormalSize() {
        return getFileCount() >= normalFileCount;
    }

    synchronized void markSparse(WalFile file) {
        sparseFiles.add(file);
    }

    /** Called when the writer has taken {@code file}. Returns whether its writes allocate space. */
    synchronized boolean removeSparseMark(WalFile file) {
        return sparseFiles.remove(file) || file.shared();
    }

    /** Returns whether new files must come faster than they have. */
    synchronized boolean isFarBelowSpareTarget() {
        return freeFiles.size() < Math.max(MIN_SPARE_FILE_COUNT, getSpareTargetCount() - MIN_SPARE_FILE_COUNT);
    }

    private int getSpareTargetCount() {
        return Math.min(MIN_SPARE_FILE_COUNT, maxFileCount / 2) + countLiveRecycledFiles();
    }

    synchronized boolean isRunningOut() {
        return freeFiles.size() < Math.min(MIN_SPARE_FILE_COUNT / 2, countLiveRecycledFiles() + 1);
    }

    synchronized int allocateIndex() {
        return nextIndex++;
    }

    synchronized void addFreeFile(WalFile file) {
        freeFiles.add(file);
        resumeWriter();
    }

    synchronized int getSharedEndIndex() {
        return sharedEndIndex;
    }

    synchronized int getNeededSharedCount() {
        int groupCount = Math.min(MIN_SPARE_FILE_COUNT, maxFileCount / 4);
        return writerPrefersShared && spareSharedFiles.size() < groupCount ? groupCount : 0;
    }

    synchronized void addSharedFiles(List<WalFile> files) {
        spareSharedFiles.addAll(files);
        sharedEndIndex = files.getLast().index() + 1;
        resumeWriter();
    }

    private int countLiveRecycledFiles() {
        return (int) liveFiles.stream().filter(file -> !file.shared()).count();
    }

    private void resumeWriter() {
        if (waitingWriter != null) {
            waitingWriter.run();
            waitingWriter = null;
        }
    }
}
