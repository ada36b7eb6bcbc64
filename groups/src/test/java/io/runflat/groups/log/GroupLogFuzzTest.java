package io.runflat.groups.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.runflat.common.MalformedDataException;
import io.runflat.common.RecordBatches;
import io.runflat.testkit.fuzz.FuzzMessage;
import io.runflat.testkit.fuzz.FuzzTest;
import java.util.ArrayList;
import java.util.List;

/** Applies arbitrary records of the offsets topic. A snapshot of the resulting store must restore the same store. */
class GroupLogFuzzTest extends FuzzTest {
    @Override
    protected List<byte[]> createSeeds() {
        ByteBuf batch = Unpooled.wrappedBuffer(ByteBufUtil.decodeHexDump(EntryBatchesTest.VERSION_1_BATCH));
        LogEntry.SnapshotChunk chunk = (LogEntry.SnapshotChunk) LogEntryBatches.decodeBatch(batch, 0);
        List<FuzzMessage> changes = new ArrayList<>();
        List<byte[]> seeds = new ArrayList<>();
        for (LogEntry.GroupChange change : chunk.changes()) {
            changes.add(encodeRecord(new LogEntry.Change(1, change)));
            seeds.add(FuzzMessage.encodeInput(changes.toArray(FuzzMessage[]::new)));
        }
        seeds.add(FuzzMessage.encodeInput(encodeRecord(chunk), encodeRecord(new LogEntry.ReadBarrier())));
        return seeds;
    }

    private static FuzzMessage encodeRecord(LogEntry entry) {
        return new FuzzMessage(
                0, ByteBufUtil.getBytes(LogEntryBatches.encodeBatch(entry, 0).skipBytes(RecordBatches.HEADER_SIZE)));
    }

    @Override
    protected void runInput(byte[] input) {
        GroupStore store = new GroupStore();
        FuzzMessage.decodeInput(input)
                .forEach(message -> decodeChanges(message.payload()).forEach(store::applyChange));

        FuzzMessage snapshot = encodeSnapshot(store);
        GroupStore restored = new GroupStore();
        decodeChanges(snapshot.payload()).forEach(restored::applyChange);
        assertThat(encodeSnapshot(restored).payload()).isEqualTo(snapshot.payload());
    }

    private static FuzzMessage encodeSnapshot(GroupStore store) {
        return encodeRecord(new LogEntry.SnapshotChunk(0, 0, true, store.exportChanges()));
    }

    private static List<LogEntry.GroupChange> decodeChanges(byte[] record) {
        ByteBuf batch = Unpooled.buffer();
        RecordBatches.writeEmptyBatch(batch, 1, 0, 1);
        batch.writeBytes(record).setInt(Long.BYTES, batch.writerIndex() - Long.BYTES - Integer.BYTES);
        try {
            return switch (LogEntryBatches.decodeBatch(batch, 0)) {
                case LogEntry.Change change -> List.of(change.change());
                case LogEntry.SnapshotChunk chunk -> chunk.changes();
                case LogEntry.ReadBarrier _ -> List.of();
            };
        } catch (MalformedDataException _) {
            return List.of();
        }
    }
}
