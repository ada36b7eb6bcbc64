package io.runflat.replication.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.runflat.common.MalformedDataException;
import io.runflat.common.PartitionId;
import io.runflat.common.RecordBatches;
import io.runflat.common.TopicId;
import io.runflat.storage.BatchLookup;
import io.runflat.storage.TimestampQuery;
import io.runflat.testkit.fuzz.FuzzTest;
import java.util.List;
import java.util.stream.Stream;

/** A peer's response to a lookup is malformed, has no batch, or has exactly one valid batch above the query's start. */
class LookupResponseFuzzTest extends FuzzTest {
    private static final long FROM_OFFSET = 5;
    private static final LookupRequest REQUEST =
            new LookupRequest(new PartitionId(new TopicId(1, 1), 0), new TimestampQuery.Maximum(FROM_OFFSET), 9);

    @Override
    protected List<byte[]> createSeeds() {
        return Stream.of(new BatchLookup.Failed(), new BatchLookup.NotFound(), createFound(4), createFound(0))
                .map(result -> ByteBufUtil.getBytes(LookupRequest.writeResponse(Unpooled.buffer(), result)))
                .toList();
    }

    private static BatchLookup createFound(long baseOffset) {
        ByteBuf batch = Unpooled.buffer();
        RecordBatches.writeEmptyBatch(batch, 0, baseOffset, 2);
        return new BatchLookup.Found(ByteBufUtil.getBytes(batch));
    }

    @Override
    protected void runInput(byte[] input) {
        BatchLookup result;
        try {
            result = LookupRequest.PROTOCOL.readResponse(Unpooled.wrappedBuffer(input), REQUEST);
        } catch (MalformedDataException e) {
            return;
        }
        if (result instanceof BatchLookup.Found(byte[] bytes)) {
            ByteBuf batch = Unpooled.wrappedBuffer(bytes);
            assertThat(RecordBatches.isValid(batch, 0, bytes.length)).isTrue();
            assertThat(RecordBatches.getSize(batch, 0)).isEqualTo(bytes.length);
            assertThat(RecordBatches.getEndOffset(batch, 0)).isGreaterThan(FROM_OFFSET);
        }
    }
}
