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
 * Does the second write of the small batches that a {@link io.runflat.storage.io.WriteDeferral} has left in shared
 * files. A pass reads those files once, in order, and appends to the copy files of all unsorted segments. The segments
 * that have a reader come first, and only they are sorted during a deferral. Owned by the background loop.
 */
public final class SegmentSorter {
    private static final int OPERATIONS_PER_PUBLICATION = 8;

    /** A segment has a reader for this long after a read. Hundreds of readers that share the budget wait that long. */
    private static final long READER_TIMEOUT_MS = 30_000;

    private static final Comparator<CopyFileWriter> READ_ORDER = Comparator.comparing(
                    CopyFileWriter::getNextRange, SharedRange.WRITE_ORDER)
            .thenComparingLong(CopyFileWriter::getSegmentId);

    private final DirectoryContext context;
    private final SegmentFiles files;
    private final SharedFiles sharedFiles;
    private final SegmentWriter writer;
    private final SharedFileWindow window;
    private final ReadBuffer readBuffer;
    private final CorruptionListener corruptionListener;

    /** The incomplete copies by segment ID. Each is in one of the two queues. */
    private final Map<Long, CopyFileWriter> copies = new HashMap<>();

    private final NavigableSet<CopyFileWriter> demandedCopies = new TreeSet<>(READ_ORDER);
    private final NavigableSet<CopyFileWriter> otherCopies = new TreeSet<>(READ_ORDER);

    /** The segment IDs of the copies whose newest batches may have been written after the window was read. */
    private final Set<Long> copiesAfterWindow = new HashSet<>();

    /** Whether the copies include all segments that were unsorted at one time, so that they free shared files. */
    private boolean isFullPass;

    private boolean stepPending;
    private boolean aborting;

    /** The cost of the running step, which the background budget grants before the next one. */
    private long stepCost;

    public SegmentSorter(
            DirectoryContext context,
            SegmentFiles files,
            SegmentWriter writer,
            MemoryBudget budget,
            CorruptionListener corruptionListener) {
        this.context = context;
        this.files = files;
        this.sharedFiles = files.getSharedFiles();
        this.writer = writer;
        this.corruptionListener = corruptionListener;
        this.readBuffer = new ReadBuffer(context.background().getLoop());
        this.window = new SharedFileWindow(context, budget, readBuffer);
    }

    /** Returns whether a pass is progressing, which also collects the garbage in its shared files. */
    public boolean isSorting() {
        return stepPending && isFullPass;
    }

    /** Starts or resumes a pass. Called periodically. */
    public void sortIfDue() {
        if (copies.isEmpty()) {
            aborting = false;
            isFullPass = false;
        }
        // A pass needs the copy reserve before it frees a file. Using that space must not fill the directory.
        boolean mayAddCopies = !aborting && context.status().getSpareBytes() >= sharedFiles.getCopyReserveBytes();
        UnsortedSegments unsorted = sharedFiles.getUnsortedSegments();
        if (mayAddCopies && !isFullPass && !isPaused()) {
            unsorted.listSegments().forEach(this::addCopy);
            isFullPass = !copies.isEmpty();
        }
        List<Segment> demanded = unsorted.listSegmentsReadSince(context.clock().getMonotonicMs() - READER_TIMEOUT_MS);
        if (mayAddCopies) {
            demanded.forEach(this::addCopy);
        }
        otherCopies.addAll(demandedCopies);
        demandedCopies.clear();
        for (Segment segment : demanded) {
            CopyFileWriter copy = copies.get(segment.id());
            if (copy != null && otherCopies.remove(copy)) {
                demandedCopies.add(copy);
            }
        }
        if (!stepPending) {
            requestStep();
        }
    }

    /** Requires a stopped directory. */
    public void releaseBuffer() {
        window.releaseBuffer();
    }

    private void addCopy(Segment segment) {
        if (!copies.containsKey(segment.id())) {
            sharedFiles.sealSegment(segment);
            CopyFileWriter copy = new CopyFileWriter(
                    context,
                    files,
                    writer,
                    segment,
                    SegmentFiles.getPath(context, segment, Segment.SORT_SUFFIX),
                    corruptionListener);
            copies.put(segment.id(), copy);
            otherCopies.add(copy);
            copiesAfterWindow.add(segment.id());
        }
    }

    /** Garbage is collected during a deferral too, and a pass does that with the fewest reads. */
    private boolean isPaused() {
        return context.deferral().isActive() && !sharedFiles.hasExcessGarbage();
    }

    private void requestStep() {
        aborting |= !copies.isEmpty()
                && (!context.status().hasSpareSpace() || context.status().isFull());
        stepPending = !demandedCopies.isEmpty() || (!otherCopies.isEmpty() && (aborting || !isPaused()));
        if (!stepPending) {
            window.releaseBuffer();
            return;
        }

        WorkClass workClass = demandedCopies.isEmpty() ? WorkClass.SORT : WorkClass.DEMANDED_SORT;
        context.budget()
                .requestBytes(workClass, stepCost, () -> context.background().submitTask(0, this::runStep));
        stepCost = 0;
    }

    private void runStep() throws IOException {
        NavigableSet<CopyFileWriter> queue = demandedCopies.isEmpty() ? otherCopies : demandedCopies;
        CopyFileWriter copy = queue.removeFirst();
        boolean isFinished = false;
        try {
            isFinished = advanceCopy(copy);
        } catch (DiskFullException e) {
            context.status().recordDiskFull();
            aborting = true;
        }
        if (isFinished) {
            copies.remove(copy.getSegmentId());
        } else {
            queue.add(copy);
        }
        requestStep();
    }

    /** Returns whether {@code copy} has left the pass. */
    private boolean advanceCopy(CopyFileWriter copy) throws IOException {
        if (aborting || !copy.isNeeded()) {
            CodeProbes.recordHit("storage.sort_aborted");
            copy.deleteFile();
            return true;
        }
        if (copy.isComplete()) {
            copy.publishFile();
            CodeProbes.recordHit("storage.segment_sorted");
            stepCost += OPERATIONS_PER_PUBLICATION * BackgroundBudget.computeOperationCost(0);
            sharedFiles.deleteUnusedFiles();
            return true;
        }

        if (window.isLoading()) {
            recordOperation(window.readNextRange());
        } else if (!window.containsRange(copy.getNextRange()) || copiesAfterWindow.contains(copy.getSegmentId())) {
            copiesAfterWindow.clear();
            window.moveTo(copy.getNextRange());
        } else {
            recordOperation(0); // The read of the references.
            copy.copyBatches(window, readBuffer, this::recordOperation);
        }
        return false;
    }

    private void recordOperation(int sizeBytes) {
        stepCost += BackgroundBudget.computeOperationCost(sizeBytes);
    }
}
