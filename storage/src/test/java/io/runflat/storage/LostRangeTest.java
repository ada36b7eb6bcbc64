package io.runflat.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.runflat.common.MalformedDataException;
import io.runflat.storage.history.BatchSequence;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A log with ten batches, a lost range at offsets 10 to 19, and ten more batches. Timestamps equal offsets. */
final class LostRangeTest {
    private final SimulatedStorage storage = new SimulatedStorage(4).startDirectory();

    /** Enough further data moves the batches around the range from the tail to segments. */
    @ParameterizedTest
    @ValueSource(ints = {10, 500})
    void lostRangeIsNeitherServedNorSkipped(int laterBatchCount) {
        PartitionLog log = storage.createLog(0);
        List<TestBatch> earlier = appendBatches(log, 10);
        appendLostRange(log, 20, List.of());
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

    @Test
    void describesManySequencesInSeveralParts() {
        List<BatchSequence> sequences = LongStream.range(0, 1_100)
                .mapToObj(index -> new BatchSequence(2 * index, index % 300, (short) 3, 2 * (int) (index / 300), 2))
                .toList();
        PartitionLog log = storage.createLog(0);
        appendLostRange(log, 2_200, sequences);
        storage.waitUntilDurable(log);
        log.advanceCommittedOffset(2_200);
        storage.appendCommittedBatches(log, 200, 100);
        storage.restartAfterPowerLoss();

        LogDamage damage = storage.findLog(0).getDamage();
        LostRange first = damage.describeLostRange(0, 2_400);
        LostRange second = damage.describeLostRange(2_048, 2_400);
        assertThat(first.range()).isEqualTo(new OffsetRange(0, 2_048));
        assertThat(second.range()).isEqualTo(new OffsetRange(2_048, 2_200));
        assertThat(BatchSequence.decodeSequences(first)).isEqualTo(sequences.subList(0, 1_024));
        assertThat(BatchSequence.decodeSequences(second)).isEqualTo(sequences.subList(1_024, 1_100));
    }

    @Test
    void rejectsSequenceOutsideTheRange() {
        PartitionLog log = storage.createLog(0);
        List<BatchSequence> sequences =
                List.of(new BatchSequence(0, 7, (short) 0, 0, 1), new BatchSequence(10, 7, (short) 0, 1, 1));

        assertThatThrownBy(() -> appendLostRange(log, 10, sequences)).isInstanceOf(MalformedDataException.class);
        assertThat(log.getProducerHistory().containsProducer(7)).isFalse();
        assertThat(log.getEndOffset()).isZero();
    }

    private static void appendLostRange(PartitionLog log, long endOffset, List<BatchSequence> sequences) {
        log.appendLostRange(new LostRange(
                new OffsetRange(log.getEndOffset(), endOffset),
                endOffset - 1,
                ByteBufUtil.getBytes(BatchSequence.encodeSequences(sequences))));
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
        assertThat(storage.findByTimestamp(log, 15, 0)).isEqualTo(new BatchLookup.Failed(10));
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
