package io.runflat.replication;

import static io.runflat.replication.TestRecordFilter.encodeRecord;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.runflat.common.RecordBatches;
import io.runflat.metadata.TopicConfig;
import io.runflat.replication.protocol.RangeRequest;
import io.runflat.storage.AbsentRange;
import io.runflat.storage.LogRanges;
import io.runflat.storage.OffsetRange;
import io.runflat.storage.RangeData;
import io.runflat.storage.RangeEncoding;
import io.runflat.storage.RangeWriter;
import io.runflat.storage.WorkClass;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A backfill whose preferred peer sends data that the range writer rejects. */
class RejectedRangeTest {
    private static final int BATCH_OFFSET_COUNT = 10;
    private static final int LAST_OFFSET_DELTA_INDEX = 23;

    private final TestCluster cluster = new TestCluster();
    private final TestBroker first = cluster.getBroker(1);
    private final TestBroker second = cluster.getBroker(2);
    private final TestBroker third = cluster.getBroker(3);

    /**
     * Broker 2 still has the batch that crosses the end of the absent range. Broker 1 has a gap there, which can be
     * clipped.
     */
    @Test
    void continuesWithAPeerThatHasAnotherCompactionState() {
        second.compactionLoop.setStalled(true);
        List.of(first, second).forEach(broker -> broker.renewsLease = true);
        cluster.topicConfig = TopicConfig.create(
                Map.of("cleanup.policy", "compact", "segment.ms", "500", "min.cleanable.dirty.ratio", "0"), Map.of());
        cluster.isolate(3);
        cluster.commitIsr(1, 2);
        ByteBuf batch = first.createBatch(encodeRecord(0, 1), RecordBatches.NO_PRODUCER_ID, -1, -1);
        batch.setInt(LAST_OFFSET_DELTA_INDEX, BATCH_OFFSET_COUNT - 1);
        RecordBatches.setAttributesAndMaxTimestamp(batch, 0, (short) 0, first.process.getWallClockMs());
        assertThat(cluster.waitForResult(first.appendBatch(batch, 1)).error).isEqualTo(PartitionError.NONE);
        cluster.commitValues(encodeRecord(0, 2));
        third.getLog().skipTo(first.getLog().createCommittedSnapshot(), 1_000, 0);
        cluster.waitUntil(() -> first.getLog().getRanges().getCompactedEndOffset() > BATCH_OFFSET_COUNT);

        LogRanges ranges = third.getLog().getRanges();
        long readerOffset = BATCH_OFFSET_COUNT / 2;
        copyFromFirst(readerOffset, third.getLog().getEndOffset());
        cluster.scheduler.runForMs(1_000);
        assertThat(ranges.listAbsentRanges()).map(AbsentRange::range).containsExactly(new OffsetRange(0, readerOffset));

        cluster.network.unblockAllLinks();
        cluster.publishImage();
        cluster.scheduler.runForMs(30_000);

        assertThat(second.getLog().getRanges().getCompactedEndOffset()).isZero();
        assertThat(ranges.listAbsentRanges()).isEmpty();
        assertThat(third.getLog().getDamage().findLostRange(0)).isNull();
    }

    /** Copies what a fetch for a consumer at {@code offset} would. */
    private void copyFromFirst(long offset, long endOffset) {
        WorkClass workClass = RangeRequest.Purpose.READER.getWorkClass();
        first.getLog().getRanges().readRange(offset, endOffset, RangeEncoding.STORED, workClass, data -> {
            RangeData.Records records = (RangeData.Records) data;
            RangeWriter writer =
                    third.getLog().getRanges().createWriter(records.range().startOffset(), endOffset, workClass);
            writer.appendData(records.data(), () -> writer.commitRange(records.times(), _ -> {}));
        });
    }
}
