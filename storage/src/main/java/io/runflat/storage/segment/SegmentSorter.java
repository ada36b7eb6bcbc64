package io.runflat.storage.segment;

import io.runflat.common.CodeProbes;
import io.runflat.common.file.DiskFullException;
import io.runflat.storage.WorkClass;
import io.runflat.storage.io.BackgroundBudget;
import io.runflat.storage.io.DirectoryContext;
import io.runflat.storage.memory.MemoryBudget;
import java.io.IOException;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;

/**
 * Moves referenced batches from the shared files to their segments' copy files. A pass reads those files once, in
 * order, and appends to the copy files of many segments. Owned by the background loop.
 *
 * <p>A <em>sort</em> does the second write of the small batches that a {@link io.runflat.storage.io.WriteDeferral} has
 * left in shared files, and uses only spare space. The segments that have a reader come first, and only they are sorted
 * during a deferral. A <em>collection</em> copies the oldest segments to free their files, so it may use the reserve.
 */
public final class SegmentSorter {
    private static final int OPERATIONS_PER_PUBLICATION = 8;

    /** A segment has a reader for this long after a read. Hundreds of readers that share the budget wait that long. */
    private static final long READER_TIMEOUT_MS = 30_000;

    private static final long INCOMPLETE_COPY_CHECK_INTERVAL_MS = 1_000;

    private static final Comparator<CopyFileWriter> READ_ORDER = Comparator.comparing(
                    CopyFileWriter::getNextRange, SharedRange.WRITE_ORDER)
            .thenComparingLong(CopyFileWriter::getSegmentId);

    private final DirectoryContext context;
    private final SegmentFiles files;
    private final SharedFiles sharedFiles;
    private final SegmentWriter writer;
    private final SharedFileWindow window;
    private final ReadBuffer readBuffer;
    private final SegmentOwner owner;

    /** The unpublished copies by segment ID. Each is in one of the three queues. */
    private final Map<Long, CopyFileWriter> copies = new HashMap<>();

    private final NavigableSet<CopyFileWriter> collectedCopies = new TreeSet<>(READ_ORDER);
    private final NavigableSet<CopyFileWriter> demandedCopies = new TreeSet<>(READ_ORDER);
    private final NavigableSet<CopyFileWriter> otherCopies = new TreeSet<>(READ_ORDER);

    /** The segment IDs of the copies whose newest batches may have been written after the window was read. */
    private final Set<Long> copiesAfterWindow = new HashSet<>();

    /** Whether the copies include all segments that were unsorted at one time, so that they free shared files. */
    private boolean isFullPass;

    private boolean stepPending;
    private boolean abortsSort;
    private boolean abortsCollection;
    private long nextIncompleteCopyCheckMs = Long.MIN_VALUE;

    /** The cost of the running step, which is charged before the next one. */
    private long stepCost;

    public SegmentSorter(
            DirectoryContext context,
            SegmentFiles files,
            SegmentWriter writer,
            MemoryBudget budget,
            SegmentOwner owner) {
        this.context = context;
        this.files = files;
        this.sharedFiles = files.getSharedFiles();
        this.writer = writer;
        this.owner = owner;
        this.readBuffer = new ReadBuffer(context.background().getLoop());
        this.window = new SharedFileWindow(context, budget, readBuffer);
    }

    /** Deletes unused shared files, and starts or resumes a pass. Called periodically. */
    public void sortIfDue() throws IOException {
        sharedFiles.getIncompleteCopies().releaseOrphanedFiles();
        sharedFiles.deleteUnusedFiles();
        checkIncompleteCopiesIfDue();
        if (demandedCopies.isEmpty() && otherCopies.isEmpty()) {
            abortsSort = false;
            isFullPass = false;
        }
        abortsCollection &= !collectedCopies.isEmpty();
        boolean mayAddCopies = !abortsSort && hasSpaceForSort();
        UnsortedSegments unsorted = sharedFiles.getUnsortedSegments();
        if (mayAddCopies && !isFullPass && !isPaused()) {
            unsorted.listSegments().forEach(segment -> addCopy(segment, otherCopies));
            isFullPass = !otherCopies.isEmpty() || !demandedCopies.isEmpty();
        }
        List<Segment> demanded = unsorted.listSegmentsReadSince(context.clock().getMonotonicMs() - READER_TIMEOUT_MS);
        if (mayAddCopies) {
            demanded.forEach(segment -> addCopy(segment, otherCopies));
        }
        otherCopies.addAll(demandedCopies);
        demandedCopies.clear();
        for (Segment segment : demanded) {
            CopyFileWriter copy = copies.get(segment.id());
            if (copy != null && otherCopies.remove(copy)) {
                demandedCopies.add(copy);
            }
        }
        startCollectionIfDue();
        if (!stepPending) {
            requestStep();
        }
    }

    /** Requires a stopped directory. */
    public void releaseBuffer() {
        window.releaseBuffer();
    }

    /** A sort needs the copy reserve before it frees a file, and must leave that reserve to a collection. */
    private boolean hasSpaceForSort() {
        return context.status().getSpareBytes() >= sharedFiles.getCopyReserveBytes();
    }

    /** Garbage is collected during a deferral too, and a pass does that with the fewest reads. */
    private boolean isPaused() {
        return context.deferral().isActive() && !sharedFiles.needsCollection();
    }

    /** Without the space for a sort, unsorted segments are collected instead, if they are the oldest. */
    private void startCollectionIfDue() throws IOException {
        boolean sorts = !hasSpaceForSort() && !context.status().isFull() && !isPaused();
        Segment oldest = abortsCollection || !collectedCopies.isEmpty() ? null : sharedFiles.findOldestSegment(sorts);
        if (oldest == null || copies.containsKey(oldest.id())) {
            return;
        }
        long remainingBytes = measureUsableBytes();
        for (Segment segment : sharedFiles.listSegmentsToCopyWith(oldest, sorts)) {
            remainingBytes -= segment.sharedBytes();
            // Nothing else frees the oldest file, so its segment may take any space.
            if (remainingBytes < 0 && !(segment.equals(oldest) && sharedFiles.needsCollection())) {
                break;
            }
            addCopy(segment, collectedCopies);
        }
    }

    /** The other half of the reserve stays for flushes and checkpoints. */
    private long measureUsableBytes() throws IOException {
        return context.fileSystem().getUsableBytes(context.path())
                - context.config().segments().reservedDiskBytes() / 2;
    }

    private void checkIncompleteCopiesIfDue() {
        if (context.clock().getMonotonicMs() >= nextIncompleteCopyCheckMs) {
            nextIncompleteCopyCheckMs = context.clock().getMonotonicMs() + INCOMPLETE_COPY_CHECK_INTERVAL_MS;
            for (Segment segment : sharedFiles.getIncompleteCopies().listSegments()) {
                if (!copies.containsKey(segment.id())) {
                    owner.listUndamagedExtents(
                            segment, extents -> context.background().submitTask(0, () -> completeCopy(extents)));
                }
            }
        }
    }

    /** The batches that the copy lacks were replaced by a repair, or are readable again. */
    private void completeCopy(List<Extent> extents) throws IOException {
        Segment segment = extents.getLast().segment();
        IncompleteCopies incompleteCopies = sharedFiles.getIncompleteCopies();
        if (copies.containsKey(segment.id()) || sharedFiles.containsSegment(segment)) {
            return;
        }
        if (extents.stream().noneMatch(incompleteCopies::mayLackBatchOf)) {
            incompleteCopies.releaseFiles(segment);
        } else if (collectedCopies.isEmpty() && segment.sharedBytes() <= measureUsableBytes()) {
            addCopy(extents, collectedCopies);
        }
    }

    private void addCopy(Segment segment, NavigableSet<CopyFileWriter> queue) {
        if (!copies.containsKey(segment.id())) {
            sharedFiles.sealSegment(segment);
            addCopy(List.of(Extent.coverSegment(segment)), queue);
        }
    }

    private void addCopy(List<Extent> extents, NavigableSet<CopyFileWriter> queue) {
        CopyFileWriter copy = new CopyFileWriter(context, files, writer, extents, owner);
        copies.put(copy.getSegmentId(), copy);
        queue.add(copy);
        copiesAfterWindow.add(copy.getSegmentId());
    }

    private void requestStep() {
        boolean hasSpareSpace =
                context.status().hasSpareSpace() && !context.status().isFull();
        abortsSort |= !hasSpareSpace && copies.size() > collectedCopies.size();
        stepPending = !collectedCopies.isEmpty()
                || !demandedCopies.isEmpty()
                || (!otherCopies.isEmpty() && (abortsSort || !isPaused()));
        if (!stepPending) {
            window.releaseBuffer();
            return;
        }

        long cost = stepCost;
        stepCost = 0;
        if (abortsSort || abortsCollection || (sharedFiles.needsCollection() && !hasSpareSpace)) {
            context.background().submitTask(0, this::runStep);
        } else if (sharedFiles.needsCollection() && !collectedCopies.isEmpty()) {
            // Paced like the flushes, but not queued behind one that waits for space.
            context.background().submitTask(context.scheduler().chargeWrite(cost), this::runStep);
        } else {
            WorkClass workClass = demandedCopies.isEmpty() ? WorkClass.SORT : WorkClass.DEMANDED_SORT;
            context.budget()
                    .requestBytes(workClass, cost, () -> context.background().submitTask(0, this::runStep));
        }
    }

    private void runStep() throws IOException {
        NavigableSet<CopyFileWriter> sortQueue = demandedCopies.isEmpty() ? otherCopies : demandedCopies;
        boolean collects = !collectedCopies.isEmpty() && (sortQueue.isEmpty() || !abortsSort);
        NavigableSet<CopyFileWriter> queue = collects ? collectedCopies : sortQueue;
        CopyFileWriter copy = queue.removeFirst();
        long previousBytes = copy.getWrittenBytes();
        boolean isAborted = (collects ? abortsCollection : abortsSort) || !copy.isNeeded();
        boolean isFinished = false;
        try {
            if (isAborted) {
                CodeProbes.recordHit("storage.sort_aborted");
                copy.deleteFile();
            }
            isFinished = isAborted || advanceCopy(copy);
        } catch (DiskFullException e) {
            context.status().recordDiskFull();
            abortsCollection |= collects;
            abortsSort = true;
        }
        if (collects) {
            sharedFiles.recordCollectedBytes(copy.getWrittenBytes() - previousBytes);
            if (isFinished) {
                sharedFiles.recordCollectedCopy(copy.getWrittenBytes(), !isAborted);
            }
        }
        if (isFinished) {
            copies.remove(copy.getSegmentId());
            copiesAfterWindow.remove(copy.getSegmentId());
        } else {
            queue.add(copy);
        }
        if (isFinished && !isAborted) {
            sharedFiles.deleteUnusedFiles();
            startCollectionIfDue();
        }
        requestStep();
    }

    /** Returns whether {@code copy} was published. */
    private boolean advanceCopy(CopyFileWriter copy) throws IOException {
        if (copy.isComplete()) {
            copy.publishFile();
            stepCost += OPERATIONS_PER_PUBLICATION * BackgroundBudget.computeOperationCost(0);
            return true;
        }

        if (copy.usesWindow() && window.isLoading()) {
            recordOperation(window.readNextRange());
        } else if (copy.usesWindow()
                && (!window.containsRange(copy.getNextRange()) || copiesAfterWindow.contains(copy.getSegmentId()))) {
            copiesAfterWindow.clear();
            window.moveTo(copy.getNextRange());
        } else {
            // The read of the references, and without the window also of the batches.
            recordOperation(copy.usesWindow() ? 0 : context.config().segments().ioBytes());
            copy.copyBatches(window, readBuffer, this::recordOperation);
        }
        return false;
    }

    private void recordOperation(int sizeBytes) {
        stepCost += BackgroundBudget.computeOperationCost(sizeBytes);
    }
}
