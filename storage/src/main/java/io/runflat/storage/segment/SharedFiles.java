package io.runflat.storage.segment;

import io.runflat.common.CodeProbes;
import io.runflat.storage.OffsetRange;
import io.runflat.storage.io.DirectoryContext;
import io.runflat.storage.wal.SharedFileRange;
import io.runflat.storage.wal.WalFile;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Deletes shared files in index order, once neither replay nor a segment needs them. It keeps no state per file: a
 * segment holds all files from the first one that it refers to, until it has a copy file. The files that the
 * {@link IncompleteCopies} need are skipped. Owned by the background loop.
 */
public final class SharedFiles {
    private static final Comparator<Segment> BY_FIRST_FILE =
            Comparator.comparingInt(Segment::firstSharedIndex).thenComparingLong(Segment::id);

    private final DirectoryContext context;

    /** The latest description of each segment that needs shared files. */
    private final NavigableMap<Segment, Segment> dependentSegments = new TreeMap<>(BY_FIRST_FILE);

    private final UnsortedSegments unsortedSegments = new UnsortedSegments();
    private final Set<Long> dependentIds = ConcurrentHashMap.newKeySet();
    private final IncompleteCopies incompleteCopies;
    private long referencedBytes;

    /** What collections have written, less the files that were deleted since. */
    private long collectedBytes;

    private long unpublishedBytes;
    private volatile int sealedEndIndex;
    private int oldestIndex;
    private int firstLiveIndex;
    private boolean deleting;

    /** Whether compaction waits for space that only copies can free. It ends once the directory is no longer full. */
    private boolean collectionRequested;

    SharedFiles(DirectoryContext context) {
        this.context = context;
        this.incompleteCopies = new IncompleteCopies(context, () -> oldestIndex);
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

    /** Returns whether a segment needs the file although it has a copy file. */
    public boolean isRetained(int fileIndex) {
        return incompleteCopies.isRetained(fileIndex);
    }

    IncompleteCopies getIncompleteCopies() {
        return incompleteCopies;
    }

    /** Bounds the shared files of references that cannot be read. */
    int getLastPossibleIndex(Segment segment) {
        return segment.firstSharedIndex() + context.config().sharing().spanFileCount() - 1;
    }

    /** A read has found a batch of {@code segment} in its shared file, but not in its copy file. */
    void retainFilesOfCorruptCopy(Segment segment) throws IOException {
        if (!incompleteCopies.containsSegment(segment) && !containsSegment(segment)) {
            incompleteCopies.retainFiles(
                    segment,
                    new IncompleteCopies.Omission(
                            new OffsetRange(0, Long.MAX_VALUE),
                            segment.firstSharedIndex(),
                            getLastPossibleIndex(segment)));
        }
    }

    void recordCollectedBytes(long sizeBytes) {
        collectedBytes += sizeBytes;
        unpublishedBytes += sizeBytes;
    }

    /** A copy that was not published is deleted. */
    void recordCollectedCopy(long sizeBytes, boolean isPublished) {
        unpublishedBytes -= sizeBytes;
        collectedBytes = Math.max(0, collectedBytes - (isPublished ? 0 : sizeBytes));
    }

    /** The most that a collection can still add to the disk usage before it lets a shared file be deleted. */
    public long getCopyReserveBytes() {
        return Math.max(0, Math.min(referencedBytes - unpublishedBytes, getSpanBytes() - collectedBytes));
    }

    /**
     * Returns the free space that copying the segments in order needs at its peak. If that much is free, it remains so
     * after each copy and deletion.
     */
    public long computePeakCopyBytes() {
        long copiedBytes = 0;
        long peakBytes = 0;
        for (Segment segment : dependentSegments.values()) {
            if (isGrowing(segment)) {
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

    /** Returns whether {@code segment} has references and no copy file. Thread-safe. */
    public boolean containsSegment(Segment segment) {
        return dependentIds.contains(segment.id());
    }

    void putSegment(Segment segment) {
        Segment previous = dependentSegments.put(segment, segment);
        dependentIds.add(segment.id());
        referencedBytes += segment.sharedBytes() - (previous == null ? 0 : previous.sharedBytes());
        unsortedSegments.removeSegment(segment);
        if (segment.hasSmallReferences(context.config().sharing())) {
            unsortedSegments.addSegment(segment);
        }
    }

    void removeSegment(Segment segment) {
        Segment removed = dependentSegments.remove(segment);
        if (removed != null) {
            dependentIds.remove(segment.id());
        }
        referencedBytes -= removed == null ? 0 : removed.sharedBytes();
        unsortedSegments.removeSegment(segment);
    }

    /**
     * Returns the segment that holds the oldest file, if a collection may copy it.
     *
     * @param sorts whether an unsorted segment is copied even without garbage
     */
    @Nullable
    Segment findOldestSegment(boolean sorts) {
        if (dependentSegments.isEmpty() || hasUnusedFile()) {
            return null;
        }
        Segment oldest = dependentSegments.firstEntry().getValue();
        return (sorts && unsortedSegments.containsSegment(oldest)) || (needsCollection() && !isGrowing(oldest))
                ? oldest
                : null;
    }

    /** Returns {@code oldest} and, if its files are read whole, the other segments that start in them, in order. */
    List<Segment> listSegmentsToCopyWith(Segment oldest, boolean sorts) {
        if (!unsortedSegments.containsSegment(oldest)) {
            return List.of(oldest);
        }
        return dependentSegments.values().stream()
                .takeWhile(segment -> segment.firstSharedIndex() <= getLastPossibleIndex(oldest))
                .filter(segment -> !isGrowing(segment) || (sorts && unsortedSegments.containsSegment(segment)))
                .toList();
    }

    private boolean isGrowing(Segment segment) {
        return segment.canReference(firstLiveIndex, context.config().sharing());
    }

    boolean needsCollection() {
        collectionRequested &= context.status().isFull();
        return collectionRequested || hasExcessGarbage();
    }

    private boolean hasExcessGarbage() {
        long retainedBytes =
                (long) (firstLiveIndex - oldestIndex) * context.config().wal().fileBytes();
        long limitBytes = context.status().isFull() || !context.status().hasSpareSpace()
                ? Math.min(getSpanBytes(), context.config().sharing().maxGarbageBytes())
                : context.config().sharing().maxGarbageBytes();
        return retainedBytes - referencedBytes > limitBytes;
    }

    void deleteUnusedFiles() {
        if (!deleting && hasUnusedFile()) {
            deleting = true;
            context.background().submitTask(0, this::deleteOldestFile);
        }
    }

    /** One file per task, so that other background work interleaves. */
    private void deleteOldestFile() throws IOException {
        deleting = false;
        CodeProbes.recordHit("storage.shared_file_deleted");
        if (!isRetained(oldestIndex)) {
            context.fileSystem().deleteIfExists(context.path().resolve(WalFile.getSharedPath(oldestIndex)));
        }
        collectedBytes = Math.max(0, collectedBytes - context.config().wal().fileBytes());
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
