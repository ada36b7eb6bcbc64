package io.runflat.storage.segment;

import io.runflat.common.file.DiskFullException;
import io.runflat.storage.io.DirectoryContext;
import java.io.IOException;
import java.util.function.BooleanSupplier;

/**
 * Collects garbage in shared files, which arises when their logs have different retention. It copies the referenced
 * batches of the oldest segment into that segment's copy file. Unlike the {@link SegmentSorter}, it needs space for
 * only one segment. Owned by the background loop.
 */
public final class SegmentCopier {

    private final DirectoryContext context;
    private final SegmentFiles files;
    private final SegmentWriter writer;
    private final BooleanSupplier isSorting;
    private final ReadBuffer readBuffer;
    private final CorruptionListener corruptionListener;
    private boolean running;

    public SegmentCopier(
            DirectoryContext context,
            SegmentFiles files,
            SegmentWriter writer,
            BooleanSupplier isSorting,
            CorruptionListener corruptionListener) {
        this.context = context;
        this.files = files;
        this.writer = writer;
        this.corruptionListener = corruptionListener;
        this.isSorting = isSorting;
        this.readBuffer = new ReadBuffer(context.background().getLoop());
    }

    public void collectGarbage() {
        files.getSharedFiles().deleteUnusedFiles();
        Segment segment = running ? null : files.getSharedFiles().findSegmentToCopy();
        if (segment != null
                && !(isSorting.getAsBoolean()
                        && segment.hasSmallReferences(context.config().sharing()))) {
            running = true;
            submitStep(new CopyFileWriter(
                    context, files, writer, segment, SegmentFiles.getTemporaryCopyPath(context), corruptionListener));
        }
    }

    /** On a full disk it aborts, since a retry would block the flushes behind it. A later tick starts again. */
    private void submitStep(CopyFileWriter copy) {
        context.background().submitPacedTask(() -> {
            try {
                runStep(copy);
            } catch (DiskFullException e) {
                context.status().recordDiskFull();
                abortCopy(copy);
            }
        });
    }

    private void runStep(CopyFileWriter copy) throws IOException {
        if (!copy.isNeeded()) {
            abortCopy(copy);
        } else if (!copy.isComplete()) {
            copy.copyBatches(null, readBuffer, context.scheduler()::recordWrite);
            context.scheduler().recordWrite(context.config().segments().ioBytes()); // The reads count like a write.
            submitStep(copy);
        } else {
            copy.publishFile();
            context.scheduler().recordSyncs(1);
            running = false;
            collectGarbage();
        }
    }

    private void abortCopy(CopyFileWriter copy) throws IOException {
        running = false;
        copy.deleteFile();
    }
}
