package io.runflat.storage.segment;

import io.netty.buffer.ByteBuf;
import io.runflat.common.CodeProbes;
import io.runflat.common.file.DiskFullException;
import io.runflat.common.file.FileHandle;
import io.runflat.common.file.FileSystem;
import io.runflat.common.file.FileSystem.OpenMode;
import io.runflat.storage.EpochHistory;
import io.runflat.storage.file.BlockWriter;
import io.runflat.storage.history.EpochTable;
import io.runflat.storage.io.DirectoryContext;
import java.io.IOException;
import java.nio.file.Path;

/**
 * Collects garbage in shared files, which arises when their logs have different retention. It copies the referenced
 * batches of the oldest segment into that segment's copy file. The references already contain their positions there, so
 * neither the segment nor its log changes. Owned by the background loop.
 */
public final class SegmentCopier {
    /** Leader epochs are verified when the copy is read. */
    private static final EpochHistory NO_EPOCHS = new EpochTable(() -> 0);

    private final DirectoryContext context;
    private final FileSystem fileSystem;
    private final SegmentFiles files;
    private final SegmentWriter writer;
    private final ReadBuffer readBuffer;
    private final Path temporaryPath;
    private boolean running;

    public SegmentCopier(DirectoryContext context, SegmentFiles files, SegmentWriter writer) {
        this.context = context;
        this.fileSystem = context.fileSystem();
        this.files = files;
        this.writer = writer;
        this.readBuffer = new ReadBuffer(context.background().getLoop());
        this.temporaryPath = SegmentFiles.getTemporaryCopyPath(context);
    }

    public void collectGarbage() {
        files.getSharedFiles().deleteUnusedFiles();
        Segment segment = running ? null : files.getSharedFiles().findSegmentToCopy();
        if (segment != null) {
            running = true;
            submitStep(segment, IndexEntry.createFirstEntry(segment));
        }
    }

    /** On a full disk it aborts, since a retry would block the flushes behind it. A later tick starts again. */
    private void submitStep(Segment segment, IndexEntry start) {
        context.background().submitPacedTask(() -> {
            try {
                runStep(segment, start);
            } catch (DiskFullException e) {
                context.status().recordDiskFull();
                abortCopy();
            }
        });
    }

    private void runStep(Segment segment, IndexEntry start) throws IOException {
        if (!files.getSharedFiles().containsSegment(segment)) {
            abortCopy();
        } else if (start.offset() < segment.endOffset()) {
            submitStep(segment, copyBatches(segment, start));
        } else {
            publishCopy(segment);
        }
    }

    /** Returns where to continue. Corrupt data is skipped; a read reports it and has it repaired. */
    private IndexEntry copyBatches(Segment segment, IndexEntry start) throws IOException {
        int ioBytes = context.config().segments().ioBytes();
        try (FileHandle file = fileSystem.openFile(temporaryPath, OpenMode.DIRECT_WRITE);
                SegmentScanner scanner =
                        new SegmentScanner(context, Extent.coverSegment(segment), NO_EPOCHS, readBuffer, ioBytes)) {
            scanner.seekTo(start.offset(), start.position());
            for (long scannedBytes = 0; scannedBytes < ioBytes && !scanner.isAtEnd(); ) {
                if (!scanner.decodeNextBatch(true)) {
                    return scanner.findEndOfCorruption();
                }
                scannedBytes += scanner.getBatchBytes();
                BatchReference reference = scanner.getReference();
                if (reference != null && reference.fileIndex() != BatchReference.REPAIR_FILE) {
                    if (!scanner.loadBatch()) {
                        return scanner.findEndOfCorruption();
                    }
                    writeBatch(file, reference, scanner.getWindow());
                }
            }
            context.scheduler().recordWrite(ioBytes); // The reads count like a write.
            return new IndexEntry(scanner.getNextOffset(), scanner.getNextPosition(), Long.MIN_VALUE);
        }
    }

    private void writeBatch(FileHandle file, BatchReference reference, ByteBuf batch) throws IOException {
        BlockWriter output = writer.createWriter(file, reference.copyPosition());
        output.putBytes(batch.nioBuffer());
        output.finishWriting(Segment.PADDING);
    }

    private void publishCopy(Segment segment) throws IOException {
        try (FileHandle file = fileSystem.openFile(temporaryPath, OpenMode.DIRECT_WRITE)) {
            file.sync();
        }
        context.scheduler().recordSyncs(1);
        fileSystem.renameFile(temporaryPath, SegmentFiles.getPath(context, segment, Segment.COPY_SUFFIX));
        files.syncDirectory();
        CodeProbes.recordHit("storage.segment_copied");
        files.getSharedFiles().removeSegment(segment);
        running = false;
        collectGarbage();
    }

    private void abortCopy() throws IOException {
        running = false;
        fileSystem.deleteIfExists(temporaryPath);
    }
}
