package io.runflat.storage.segment;

import io.runflat.common.CodeProbes;
import io.runflat.storage.io.DirectoryContext;
import io.runflat.storage.wal.SharedFileRange;
import io.runflat.storage.wal.WalFile;
import java.io.IOException;
import java.util.Comparator;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Deletes shared files in index order, once neither replay nor a segment needs them. It keeps no state per file: a
 * segment holds all files from the first one that it refers to. Owned by the background loop.
 */
public final class SharedFiles {
    private static final Comparator<Segment> BY_FIRST_FILE =
            Comparator.comparingInt(Segment::firstSharedIndex).thenComparingLong(Segment::id);

    private final DirectoryContext context;

    /** The latest description of each segment that needs shared files. */
    private final NavigableMap<Segment, Segment> dependentSegments = new TreeMap<>(BY_FIRST_FILE);

    private final UnsortedSegments unsortedSegments = new UnsortedSegments();
    private long referencedBytes;
    private volatile int sealedEndIndex;
    private int oldestIndex;
    private int firstLiveIndex;
    private boolean deleting;

    /** Whether compaction waits for space that only copies can free. It ends once the directory is no longer full. */
    private boolean collectionRequested;

    SharedFiles(DirectoryContext context) {
        this.context = context;
    }

    /** {@code range} is in the durable checkpoint. */
    public void setRange(SharedFileRange range) {
        oldestIndex = range.oldestIndex();
        firstLiveIndex = range.firstLiveIndex();
    }

    /** Makes all deletions durable, and returns the range for a checkpoint. */
    public SharedFileRange syncRange(int nextFirstLiveIndex) throws IOException {
        context.fileSystem().syncDirectory(context.path().resolve(WalFile.SHARED_DIRECTORY_NAME));
        return new SharedFileRange(oldestIndex, nextFirstLiveIndex);
    }

    /** Returns {@link Integer#MAX_VALUE} if no segment refers to a shared file. */
    public int findFirstReferencedIndex() {
        return dependentSegments.isEmpty()
                ? Integer.MAX_VALUE
                : dependentSegments.firstKey().firstSharedIndex();
    }

    /** The most that copies can add to the disk usage before they let a shared file be deleted. */
    public long getCopyReserveBytes() {
        return Math.min(referencedBytes, getSpanBytes());
    }

    /**
     * Returns the free space that copying the segments in order needs at its peak. If that much is free, it remains so
     * after each copy and deletion.
     */
    public long computePeakCopyBytes() {
        long copiedBytes = 0;
        long peakBytes = 0;
        for (Segment segment : dependentSegments.values()) {
            if (segment.canReference(firstLiveIndex, context.config().sharing())) {
                break;
            }
            copiedBytes += segment.sharedBytes();
            long deletedBytes = (long) (segment.firstSharedIndex() - oldestIndex)
                    * context.config().wal().fileBytes();
            peakBytes = Math.max(peakBytes, copiedBytes - deletedBytes);
        }
        return peakBytes;
    }

    /** Has segments copied regardless of the amount of garbage, while the directory is full. */
    public void requestCollection() {
        collectionRequested = true;
    }

    /** A file that replay no longer needs may be deleted at any time, so it gets no new reference. */
    boolean canReference(int fileIndex) {
        return fileIndex >= firstLiveIndex;
    }

    /** Returns whether a segment whose references start in this file gets no more of them. Thread-safe. */
    public boolean isSealed(int firstSharedIndex) {
        return firstSharedIndex < sealedEndIndex;
    }

    /** {@code segment} gets no more references, and nor does any segment whose references start no later. */
    void sealSegment(Segment segment) {
        sealedEndIndex = Math.max(sealedEndIndex, segment.firstSharedIndex() + 1);
    }

    /** Thread-safe. */
    public UnsortedSegments getUnsortedSegments() {
        return unsortedSegments;
    }

    public boolean containsSegment(Segment segment) {
        return dependentSegments.containsKey(segment);
    }

    void putSegment(Segment segment) {
        removeSegment(segment);
        dependentSegments.put(segment, segment);
        referencedBytes += segment.sharedBytes();
        if (segment.hasSmallReferences(context.config().sharing())) {
            unsortedSegments.addSegment(segment);
        }
    }

    void removeSegment(Segment segment) {
        Segment removed = dependentSegments.remove(segment);
        referencedBytes -= removed == null ? 0 : removed.sharedBytes();
        unsortedSegments.removeSegment(segment);
    }

    /**
     * Returns the segment that holds the oldest file, if there is too much garbage and it can get no more references.
     */
    @Nullable
    Segment findSegmentToCopy() {
        collectionRequested &= context.status().isFull();
        boolean isDue = collectionRequested || hasExcessGarbage();
        if (dependentSegments.isEmpty() || hasUnusedFile() || !isDue) {
            return null;
        }
        Segment oldest = dependentSegments.firstEntry().getValue();
        return oldest.canReference(firstLiveIndex, context.config().sharing()) ? null : oldest;
    }

    boolean hasExcessGarbage() {
        long retainedBytes =
                (long) (firstLiveIndex - oldestIndex) * context.config().wal().fileBytes();
        long limitBytes = context.status().isFull()
                ? Math.min(getSpanBytes(), context.config().sharing().maxGarbageBytes())
                : context.config().sharing().maxGarbageBytes();
        return retainedBytes - referencedBytes > limitBytes;
    }

    public void deleteUnusedFiles() {
        if (!deleting && hasUnusedFile()) {
            deleting = true;
            context.background().submitTask(0, this::deleteOldestFile);
        }
    }

    /** One file per task, so that other background work interleaves. */
    private void deleteOldestFile() throws IOException {
        deleting = false;
        CodeProbes.recordHit("storage.shared_file_deleted");
        context.fileSystem().deleteIfExists(context.path().resolve(WalFile.getSharedPath(oldestIndex)));
        oldestIndex++;
        deleteUnusedFiles();
    }

    private boolean hasUnusedFile() {
        return oldestIndex < Math.min(firstLiveIndex, findFirstReferencedIndex());
    }

    private long getSpanBytes() {
        return (long) context.config().sharing().spanFileCount()
                * context.config().wal().fileBytes();
    }
}
