package io.runflat.storage.segment;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.runflat.common.CodeProbes;
import io.runflat.common.RecordBatches;
import io.runflat.common.file.FileHandle;
import io.runflat.storage.EpochHistory;
import io.runflat.storage.file.Blocks;
import io.runflat.storage.io.DirectoryContext;
import io.runflat.storage.wal.WalFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** Reads and verifies the batches that the references of one segment describe. */
record ReferenceReader(DirectoryContext context, Segment segment, EpochHistory epochs, ReadBuffer readBuffer) {
    /** Returns null if the batch is corrupt or missing. The result is valid until the next call. */
    @Nullable
    ByteBuf readBatch(BatchReference reference) throws IOException {
        if (reference.fileIndex() == BatchReference.REPAIR_FILE) {
            return readFile(
                    SegmentFiles.getPath(context, segment, Segment.REPAIR_SUFFIX), reference.position(), reference);
        }
        // In this order, a concurrent move from the shared file to the copy file cannot hide the batch.
        Path sharedPath = context.path().resolve(WalFile.getSharedPath(reference.fileIndex()));
        ByteBuf batch = readFile(sharedPath, reference.position(), reference);
        CodeProbes.recordHit(batch != null ? "storage.shared_file_read" : "storage.copy_file_read");
        return batch != null
                ? batch
                : readFile(
                        SegmentFiles.getPath(context, segment, Segment.COPY_SUFFIX),
                        reference.copyPosition(),
                        reference);
    }

    private @Nullable ByteBuf readFile(Path path, long position, BatchReference reference) throws IOException {
        long blockPosition = Blocks.alignDown(position);
        int index = (int) (position - blockPosition);
        int endIndex = index + reference.sizeBytes();
        ByteBuffer buffer = readBuffer.getBatchBuffer().prepareBuffer((int) Blocks.alignUp(endIndex));
        try (FileHandle file = StoredFiles.openIfReadable(context.fileSystem(), path)) {
            if (file == null || context.blockReader().readBlocks(file, path, buffer, blockPosition) < endIndex) {
                return null;
            }
        }
        ByteBuf batch = Unpooled.wrappedBuffer(buffer.slice(index, reference.sizeBytes()));
        boolean isExpected = SegmentScanner.isExpectedBatch(batch, 0, batch.capacity(), reference.baseOffset(), epochs)
                && RecordBatches.getSize(batch, 0) == reference.sizeBytes()
                && RecordBatches.getEndOffset(batch, 0) == reference.endOffset()
                && RecordBatches.getChecksum(batch, 0) == reference.batchChecksum();
        return isExpected ? batch : null;
    }
}
