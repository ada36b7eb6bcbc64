package io.runflat.storage.log;

import io.netty.buffer.ByteBufAllocator;
import io.runflat.common.EventLoop;
import io.runflat.storage.checkpoint.CheckpointReader;
import io.runflat.storage.checkpoint.CheckpointWriter;
import io.runflat.storage.file.Blocks;
import io.runflat.storage.io.DirectoryContext;
import io.runflat.storage.memory.MemoryBudget;
import io.runflat.storage.memory.ShardMemory;
import io.runflat.storage.segment.Extent;
import io.runflat.storage.segment.Segment;
import io.runflat.storage.segment.SegmentFiles;
import io.runflat.storage.segment.SegmentWriter;
import java.io.IOException;
import java.util.List;

/** Replaces the checkpoint of a new directory with one whose logs consist of given segments, all in epoch 1. */
public final class SyntheticCheckpoint {
    private SyntheticCheckpoint() {}

    public static void writeCheckpoint(DirectoryContext context, EventLoop loop, List<List<Segment>> segmentsByLog)
            throws IOException {
        MemoryBudget budget = new MemoryBudget(context.config().memory(), ByteBufAllocator.DEFAULT, 1);
        SegmentFiles files = new SegmentFiles(context, loop, 0);
        CheckpointReader reader =
                new CheckpointReader(context, new LogReplayer(budget, files, new SegmentWriter(context, files), 0));
        reader.restoreLogs();
        try (CheckpointWriter writer = new CheckpointWriter(context, Blocks.allocateBuffer(1 << 20))) {
            long logId = 0;
            for (List<Segment> segments : segmentsByLog) {
                LogState log = new LogState(segments.getFirst().partitionId(), ++logId, new ShardMemory(budget));
                log.appendEpochMarker(1, /* markerId= */ 1);
                segments.forEach(segment -> log.extents.addLast(Extent.coverSegment(segment)));
                log.tail.resetTo(segments.getLast().endOffset());
                writer.writeImage(LogCodec.createImage(log, 0));
            }
            writer.commitCheckpoint(reader.getSummary());
        }
    }
}
