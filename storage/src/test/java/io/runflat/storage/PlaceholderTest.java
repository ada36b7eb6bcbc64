package io.runflat.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.runflat.common.RecordBatches;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A log with ten batches, a placeholder for offsets 10 to 19, and ten more batches. Timestamps equal offsets. */
final class PlaceholderTest {
    private final SimulatedStorage storage = new SimulatedStorage(4).startDirectory();

    /** Enough further data moves the placeholder from the tail to a segment. */
    @ParameterizedTest
    @ValueSource(ints = {10, 500})
    void placeholderIsNeitherServedNorSkipped(int laterBatchCount) {
        PartitionLog log = storage.createLog(0);
        List<TestBatch> earlier = appendBatches(log, 10);
        ByteBuf placeholder = Unpooled.buffer();
        RecordBatches.writePlaceholder(placeholder, 1, 10, 20, 19);
        log.appendBatch(placeholder, 0, placeholder.readableBytes());
        List<TestBatch> later = appendBatches(log, laterBatchCount);
        checkLog(earlier, later);

        storage.appendCommittedBatches(log, 1, 100); // Makes the committed offset durable.
        storage.restartAfterPowerLoss();
        checkLog(earlier, later);

        storage.findLog(0).advanceStartOffset(20, () -> {});
        storage.scheduler.runForMs(200);
        assertThat(storage.directory.getDamagedPartitions()).isEmpty();
        assertThat(storage.findLog(0).createSnapshot().start().offset()).isEqualTo(20);
    }

    private void checkLog(List<TestBatch> earlier, List<TestBatch> later) {
        PartitionLog log = storage.findLog(0);
        storage.scheduler.runForMs(200);
        assertThat(storage.directory.getDamagedPartitions()).hasSize(1);
        assertThat(storage.readToEnd(log, 0)).isEqualTo(TestBatch.encodeBatches(earlier));
        assertThat(storage.readOnce(log, 15, 1_000, Unpooled.buffer())).isEqualTo(ReadStatus.LOST);
        ByteBuf expected = TestBatch.encodeBatches(later);
        assertThat(storage.readToEnd(log, 20).slice(0, expected.readableBytes()))
                .isEqualTo(expected);
        assertThat(storage.findByTimestamp(log, 15, 0)).isEqualTo(new BatchLookup.Failed());
        assertThat(((BatchLookup.Found) storage.findByTimestamp(log, 20, 0)).batch())
                .isEqualTo(later.getFirst().toBytes());
    }

    private List<TestBatch> appendBatches(PartitionLog log, int count) {
        List<TestBatch> batches = new ArrayList<>();
        for (int index = 0; index < count; index++) {
            batches.add(TestBatch.createNext(log, 100, log.getEndOffset()));
            batches.getLast().appendTo(log);
            storage.waitUntilDurable(log);
            log.advanceCommittedOffset(log.getEndOffset());
        }
        return batches;
    }
}
