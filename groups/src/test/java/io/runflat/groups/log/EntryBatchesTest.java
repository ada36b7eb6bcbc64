package io.runflat.groups.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.runflat.common.PartitionId;
import io.runflat.common.RecordBatches;
import io.runflat.common.TopicId;
import io.runflat.common.codec.MessageCodec;
import io.runflat.groups.model.CommittedOffset;
import io.runflat.groups.model.GroupProtocol;
import io.runflat.groups.model.MemberIdentity;
import io.runflat.groups.model.MemberProfile;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class EntryBatchesTest {
    /** Existing logs hold this format, so it may only be extended. */
    static final String VERSION_1_BATCH =
            "000000000000000000000099ffffffff02bc3996ec000000000000000000000000001100000000000000"
                    + "11ffffffffffffffffffffffffffff00000001cc010000000201bc0104b601181a010c024202671c0274"
                    + "0270026d022a0a026d0102691802630268080a02080270020602071e040c02670269026e062002670218"
                    + "080402040608101202641416081002670208040204060a140267020c0804020406200c04026700";

    /** Adds one null component each to the membership and the offset, which earlier releases skip. */
    private static final String VERSION_3_BATCH =
            "00000000000000000000009bffffffff02e43e1016000000000000000000000000001100000000000000"
                    + "11ffffffffffffffffffffffffffff00000001d0010000000201c00104ba01181a010c024402671c0274"
                    + "0270026d022a0a026d0102691802630268080a02080270020602071e00040c02670269026e0622026702"
                    + "1a08040204060a10120264001416081002670208040204060a140267020c0804020406200c04026700";

    @Test
    void preservesFormatOfEveryChange() {
        LogEntry entry = createEntry(null, null);

        assertThat(ByteBufUtil.hexDump(LogEntryBatches.encodeBatch(entry, 17))).isEqualTo(VERSION_3_BATCH);
        for (String batch : List.of(VERSION_1_BATCH, VERSION_3_BATCH)) {
            assertThat(LogEntryBatches.decodeBatch(Unpooled.wrappedBuffer(ByteBufUtil.decodeHexDump(batch)), 0))
                    .usingRecursiveComparison()
                    .isEqualTo(entry);
        }
    }

    @Test
    void earlierReleasesDecodeNewEntries() {
        ByteBuf version1Batch = Unpooled.wrappedBuffer(ByteBufUtil.decodeHexDump(VERSION_1_BATCH));
        Version1Entry.BatchRecord expected = decodeVersion1Record(version1Batch);
        MessageCodec<Version1Entry> codec = MessageCodec.create(Version1Entry.class);

        for (LogEntry entry : List.of(createEntry(null, null), createEntry(18L, true))) {
            Version1Entry.BatchRecord actual = decodeVersion1Record(LogEntryBatches.encodeBatch(entry, 17));

            assertThat(actual.key()).isEqualTo(expected.key());
            assertThat(codec.encode(codec.decode(actual.value()))).isEqualTo(expected.value());
        }
    }

    private static Version1Entry.BatchRecord decodeVersion1Record(ByteBuf batch) {
        return MessageCodec.create(Version1Entry.BatchRecord.class).decode(batch.skipBytes(RecordBatches.HEADER_SIZE));
    }

    private static LogEntry createEntry(@Nullable Long generationStartMs, @Nullable Boolean isFromPredecessor) {
        PartitionId partitionId = new PartitionId(new TopicId(1, 2), 3);
        MemberProfile profile = new MemberProfile("c", "h", 4, 5, List.of(new GroupProtocol("p", new byte[] {6})));
        var member = new LogEntry.StoredMember(new MemberIdentity("m", "i"), profile, new byte[] {7});
        var offset = new LogEntry.StoredOffset(partitionId, new CommittedOffset(8, 9, "d", isFromPredecessor), 10, 11);
        return new LogEntry.SnapshotChunk(
                12,
                13,
                true,
                List.of(
                        new LogEntry.Membership("g", 14, "t", "p", "m", List.of(member), 15, generationStartMs),
                        new LogEntry.StaticMemberBinding("g", "i", "n"),
                        new LogEntry.OffsetCommit("g", List.of(offset)),
                        new LogEntry.OffsetDeletion("g", List.of(partitionId)),
                        new LogEntry.Expiration("g", List.of(new LogEntry.ExpiredOffset(partitionId, 16))),
                        new LogEntry.GroupDeletion("g")));
    }
}
