package io.runflat.storage.log;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.runflat.common.ClusterTime;
import io.runflat.common.RecordBatches;
import io.runflat.common.file.FileHandle;
import io.runflat.common.file.FileSystem;
import io.runflat.storage.CompactionState;
import io.runflat.storage.PartitionLog;
import io.runflat.storage.segment.Replacement;
import io.runflat.storage.segment.Segment;
import io.runflat.storage.wal.EntryHeader;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;

/** Writes segments without trailers, as releases 0.1.0 and 0.2.0 did. */
public final class OldSegments {
    private static final int HEADER_BYTES = 16;

    private OldSegments() {}

    /** Replaces the committed offsets of {@code batches}. The log reads the segment as an old one after a restart. */
    public static void replaceBatches(PartitionLog log, FileSystem fileSystem, Path directory, List<ByteBuf> batches)
            throws IOException {
        ByteBuf content = Unpooled.buffer().writeZero(HEADER_BYTES);
        batches.forEach(batch -> content.writeBytes(batch.duplicate()));
        long baseOffset = RecordBatches.getBaseOffset(batches.getFirst(), 0);
        Segment segment = new Segment(
                log.getPartitionId(),
                /* id= */ baseOffset + 1,
                baseOffset,
                RecordBatches.getEndOffset(batches.getLast(), 0),
                content.readableBytes(),
                content.readableBytes() - HEADER_BYTES,
                batches.stream()
                        .mapToLong(batch -> RecordBatches.getMaxTimestamp(batch, 0))
                        .max()
                        .orElseThrow(),
                batches.getFirst().readableBytes(),
                /* indexIntervalBytes= */ 1 << 20,
                /* createdMs= */ 0,
                ClusterTime.UNKNOWN_MS,
                CompactionState.NOT_COMPACTED,
                0,
                0,
                0,
                /* hasTrailers= */ false);
        Path path = directory.resolve("segments").resolve(segment.getBaseName() + ".log");
        try (FileHandle file = fileSystem.openFile(path, FileSystem.OpenMode.BUFFERED)) {
            file.write(ByteBuffer.wrap(content.array(), 0, content.readableBytes()), 0);
        }
        JournaledLog core = ((WalBackedLog) log).core;
        Replacement replacement = new Replacement(segment, 0, null);
        core.deleteSegmentsWhenDurable(core.state.replaceRange(replacement));
        core.journal.logMutation(EntryHeader.Type.REPLACE, replacement.encodeReplacement(Unpooled.buffer()));
    }
}
