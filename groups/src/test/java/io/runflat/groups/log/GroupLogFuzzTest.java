package io.runflat.groups.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.runflat.common.MalformedDataException;
import io.runflat.common.PartitionId;
import io.runflat.common.RecordBatches;
import io.runflat.common.TopicId;
import io.runflat.groups.model.CommittedOffset;
import io.runflat.groups.model.ProducerEpoch;
import io.runflat.testkit.fuzz.FuzzMessage;
import io.runflat.testkit.fuzz.FuzzTest;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Applies arbitrary records of the offsets topic. A snapshot of the resulting store must restore the same store. */
class GroupLogFuzzTest extends FuzzTest {
    @Override
    protected List<byte[]> createSeeds() {
        ByteBuf batch = Unpooled.wrappedBuffer(ByteBufUtil.decodeHexDump(EntryBatchesTest.VERSION_1_BATCH));
        LogEntry.SnapshotChunk chunk = (LogEntry.SnapshotChunk) LogEntryBatches.decodeBatch(batch, 0);
        List<FuzzMessage> changes = new ArrayList<>();
        List<byte[]> seeds = new ArrayList<>();
        for (LogEntry.GroupChange change : Stream.concat(chunk.changes().stream(), createTransactionChanges())
                .toList()) {
            changes.add(encodeRecord(new LogEntry.Change(1, change)));
            seeds.add(FuzzMessage.encodeInput(changes.toArray(FuzzMessage[]::new)));
        }
        seeds.add(FuzzMessage.encodeInput(encodeRecord(chunk), encodeRecord(new LogEntry.ReadBarrier())));
        return seeds;
    }

    private static Stream<LogEntry.GroupChange> createTransactionChanges() {
        PartitionId partitionId = new PartitionId(new TopicId(1, 1), 0);
        var first = new PendingOffsetStore.Transaction(new ProducerEpoch(7, (short) 0), 1);
        var second = new PendingOffsetStore.Transaction(new ProducerEpoch(7, (short) 1), 2);
        var offsets = List.of(new LogEntry.StoredOffset(partitionId, new CommittedOffset(5, -1, ""), 0, -1));
        var spareId = new TransactionChange.AllocatedId(8, 1);
        return Stream.of(
                createUpdate(
                        0,
                        new TransactionChange.ProducerInitialized(
                                1, 1, false, new TransactionChange.AllocatedId(7, 1))),
                createUpdate(1, new TransactionChange.ParticipantsAdded(List.of(partitionId), 0)),
                new LogEntry.PendingOffsets("group", first, offsets),
                createUpdate(1, new TransactionChange.TransactionDecided(TransactionChange.Outcome.COMMIT, spareId)),
                new LogEntry.PendingOffsets("group", second, offsets),
                new LogEntry.OffsetsDecided(first, true),
                new LogEntry.DecidedNumbersAged(),
                createUpdate(2, new TransactionChange.ProducerRetired(spareId)),
                createUpdate(3, new TransactionChange.DecisionsDelivered(Map.of(partitionId, 1L))),
                new LogEntry.OffsetsOrphaned(second));
    }

    private static LogEntry.GroupChange createUpdate(long number, TransactionChange change) {
        return new LogEntry.TransactionUpdate(
                "payments", 7, number, 0, change, new LogEntry.BaseState(-2, (short) 0, 0, 1, false, 1, List.of()));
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
