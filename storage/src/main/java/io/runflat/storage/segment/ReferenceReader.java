package io.runflat.storage.segment;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.runflat.common.CodeProbes;
import io.runflat.common.RecordBatches;
import io.runflat.common.file.FileHandle;
import io.runflat.storage.EpochHistory;
import io.runflat.storage.file.Blocks;
import io.runflat.storage.io.BackgroundBudget;
import io.runflat.storage.io.DirectoryContext;
import io.runflat.storage.wal.WalFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** Reads and verifies the batches that the references of one segment describe, during one query. */
final class ReferenceReader {

    private final DirectoryContext context;
    private final Segment segment;
    private final EpochHistory epochs;
    private final ReadBuffer readBuffer;
    private final boolean hasSmallReferences;
    private final int readAheadBytes;
    private final long maxUnsortedReadCount;

    /** The result of the last read, if that was of the copy file. */
    private ByteBuffer copyWindow = ByteBuffer.allocate(0);

    private long copyWindowPosition;
    private int sharedReadCount;
    private boolean hasCopyFile;
    private boolean hasCorruptCopy;
    private @Nullable Path damagedSharedFile;

    /** No other reader may use {@code readBuffer}. */
    ReferenceReader(
            DirectoryContext context, Segment segment, EpochHistory epochs, ReadBuffer readBuffer, int readBytes) {
        this.context = context;
        this.segment = segment;
        this.epochs = epochs;
        this.readBuffer = readBuffer;
        this.hasSmallReferences = segment.hasSmallReferences(context.config().sharing());
        this.readAheadBytes = hasSmallReferences ? (int) Math.min(readBytes, segment.sharedBytes()) : 0;
        this.maxUnsortedReadCount = Math.max(1, readBytes / BackgroundBudget.computeOperationCost(0));
    }

    /** Each unsorted batch takes one operation, and a query may use only those for which it was charged. */
    boolean hasReachedReadLimit() {
        return hasSmallReferences && sharedReadCount >= maxUnsortedReadCount;
    }

    /** Returns null if the batch is corrupt or missing. The result is valid until the next call. */
    @Nullable
    ByteBuf readBatch(BatchReference reference) throws IOException {
        if (reference.fileIndex() == BatchReference.REPAIR_FILE) {
            return readSingleBatch(SegmentFiles.getPath(context, segment, Segment.REPAIR_SUFFIX), reference);
        }
        // The copy file comes first, since only it outlasts the shared file.
        ByteBuf batch = sharedReadCount == 0 || hasCopyFile ? readCopy(reference, hasSmallReferences) : null;
        if (batch != null) {
            CodeProbes.recordHit(hasSmallReferences ? "storage.sorted_batch_read" : "storage.copy_file_read");
            return batch;
        }

        // In this order, a concurrent move from the shared file to the copy file cannot hide the batch.
        Path sharedPath = context.path().resolve(WalFile.getSharedPath(reference.fileIndex()));
        batch = readSingleBatch(sharedPath, reference);
        CodeProbes.recordHit(hasSmallReferences ? "storage.unsorted_read" : "storage.shared_file_read");
        sharedReadCount++;
        hasCorruptCopy |= batch != null && hasCopyFile;
        batch = batch != null ? batch : readCopy(reference, false);
        damagedSharedFile = batch == null ? sharedPath : damagedSharedFile;
        return batch;
    }

    /** Returns whether a shared file had a batch that the copy file lacks. */
    boolean hasCorruptCopy() {
        return hasCorruptCopy;
    }

    /** The shared file of the last batch that was corrupt or missing, if any. */
    @Nullable
    Path getDamagedSharedFile() {
        return damagedSharedFile;
    }

    private @Nullable ByteBuf readSingleBatch(Path path, BatchReference reference) throws IOException {
        copyWindow = ByteBuffer.allocate(0);
        ByteBuffer blocks = readBlocks(path, reference.position(), reference.sizeBytes());
        return verifyBatch(blocks, reference.position() - Blocks.alignDown(reference.position()), reference);
    }

    /** An incomplete copy lets a reader follow the sorter. A batch that it lacks fails the verification. */
    private @Nullable ByteBuf readCopy(BatchReference reference, boolean allowsIncompleteCopy) throws IOException {
        long position = reference.copyPosition();
        if (position < copyWindowPosition
                || position + reference.sizeBytes() > copyWindowPosition + copyWindow.limit()) {
            Path path = SegmentFiles.getPath(context, segment, Segment.COPY_SUFFIX);
            int sizeBytes = Math.max(reference.sizeBytes(), readAheadBytes);
            copyWindow = readBlocks(path, position, sizeBytes);
            hasCopyFile = copyWindow.hasRemaining() || context.fileSystem().exists(path);
            if (allowsIncompleteCopy && !hasCopyFile) {
                copyWindow =
                        readBlocks(SegmentFiles.getPath(context, segment, Segment.SORT_SUFFIX), position, sizeBytes);
            }
            copyWindowPosition = Blocks.alignDown(position);
        }
        return verifyBatch(copyWindow, position - copyWindowPosition, reference);
    }

    /** Returns the blocks that contain the range, or those of them that exist. */
    private ByteBuffer readBlocks(Path path, long position, int sizeBytes) throws IOException {
        long blockPosition = Blocks.alignDown(position);
        ByteBuffer buffer = readBuffer.prepareBuffer((int) (Blocks.alignUp(position + sizeBytes) - blockPosition));
        try (FileHandle file = StoredFiles.openIfReadable(context.fileSystem(), path)) {
            if (file != null) {
                context.blockReader().readBlocks(file, path, buffer, blockPosition);
            }
        }
        return buffer.flip();
    }

    private @Nullable ByteBuf verifyBatch(ByteBuffer blocks, long index, BatchReference reference) {
        if (index + reference.sizeBytes() > blocks.limit()) {
            return null;
        }

        ByteBuf batch = Unpooled.wrappedBuffer(blocks.slice((int) index, reference.sizeBytes()));
        return isReferencedBatch(batch, reference, epochs) ? batch : null;
    }

    static boolean isReferencedBatch(ByteBuf batch, BatchReference reference, EpochHistory epochs) {
        return SegmentScanner.isExpectedBatch(batch, 0, batch.capacity(), reference.baseOffset(), epochs)
                && RecordBatches.getSize(batch, 0) == reference.sizeBytes()
                && RecordBatches.getEndOffset(batch, 0) == reference.endOffset()
                && RecordBatches.getChecksum(batch, 0) == reference.batchChecksum();
    }
}
