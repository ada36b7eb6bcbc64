package io.runflat.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.runflat.common.RecordBatches;
import io.runflat.storage.OffsetRange;
import io.runflat.storage.PartitionLog;
import io.runflat.storage.RangeData;
import io.runflat.storage.RangeEncoding;
import io.runflat.storage.RangeWriter;
import io.runflat.storage.ReadStatus;
import io.runflat.storage.StorageConfig;
import io.runflat.storage.WorkClass;
import io.runflat.storage.log.OldSegments;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A valid batch with another value stands for a misdirected block in a segment without trailers. */
class PeerAuditTest {
    private static final OffsetRange RANGE = new OffsetRange(0, 1_000);
    private static final List<Long> VALUES = LongStream.range(0, 1_500).boxed().toList();

    private final TestCluster cluster = new TestCluster();
    private final TestBroker first = cluster.getBroker(1);
    private final TestBroker second = cluster.getBroker(2);
    private final TestBroker third = cluster.getBroker(3);

    @BeforeEach
    void commitRecords() {
        VALUES.forEach(value -> cluster.waitForResult(first.append(value)));
    }

    @Test
    void replacesBatchesThatTwoPeersContradict() {
        writeForeignBatch(third, 40, -1);
        writeForeignBatch(third, 41, -2);
        writeForeignBatch(third, 900, -3);

        assertThat(auditRange(third)).isTrue();

        assertThat(third.readCommitted()).isEqualTo(VALUES);
    }

    @Test
    void keepsABatchThatOnePeerConfirms() {
        writeForeignBatch(second, 40, -1);
        writeForeignBatch(first, 41, -1);

        assertThat(auditRange(third)).isTrue();

        assertThat(third.readCommitted()).isEqualTo(VALUES);
    }

    @Test
    void neitherReplacesNorConfirmsABatchWithoutAMajority() {
        writeForeignBatch(first, 40, -1);
        writeForeignBatch(second, 40, -2);

        assertThat(auditRange(third)).isFalse();

        assertThat(third.readCommitted()).isEqualTo(VALUES);
    }

    @Test
    void needsAnUnreachablePeerOnlyForADifference() {
        second.crash();
        assertThat(auditRange(third)).isTrue();

        writeForeignBatch(first, 40, -1);

        assertThat(auditRange(third)).isFalse();
        assertThat(third.readCommitted()).isEqualTo(VALUES);
    }

    @Test
    void foreignBatchIsNotServedBeforeTheAudit() throws IOException {
        restartWithOldSegment(first, 40);

        assertThat(first.readCommitted()).isEqualTo(VALUES);
    }

    @Test
    void foreignBatchIsNotCopiedBeforeTheAudit() throws IOException {
        restartWithOldSegment(first, 40);
        AtomicReference<Long> value = new AtomicReference<>();

        cluster.waitUntil(() -> {
            first.getLog().getRanges().readRange(40, 41, RangeEncoding.BATCHES, WorkClass.BACKFILL, data -> {
                if (data instanceof RangeData.Records records) {
                    value.compareAndSet(null, records.data().getLong(RecordBatches.HEADER_SIZE));
                }
            });
            return value.get() != null;
        });

        assertThat(value.get()).isEqualTo(40);
    }

    @Test
    void readStopsAtABatchThatOnePeerContradictsUntilTheOtherResponds() throws IOException {
        third.crash();
        restartWithOldSegment(first, 40);

        assertThat(first.readRange(0, 40)).isEqualTo(VALUES.subList(0, 40));
        assertThatThrownBy(() -> first.readRange(40, 41)).hasMessageContaining("stopped at offset 40");
        assertThat(first.readRange(41, 1_500)).isEqualTo(VALUES.subList(41, 1_500));

        third.start();
        cluster.publishImage();
        assertThat(first.readCommitted()).isEqualTo(VALUES);
    }

    @Test
    void oldSegmentsOfAllReplicasAreReadableAlsoWithoutPeers() throws IOException {
        for (TestBroker broker : List.of(first, second, third)) {
            restartWithOldSegment(broker, -1);
        }
        assertThat(second.readCommitted()).isEqualTo(VALUES);

        second.crash();
        third.crash();
        assertThat(first.readCommitted()).isEqualTo(VALUES);
    }

    /** The scrub, which would rewrite the segment, does not run. */
    private void restartWithOldSegment(TestBroker broker, long foreignOffset) throws IOException {
        List<ByteBuf> batches = new ArrayList<>();
        for (long offset = 0; offset < 100; offset++) {
            PartitionLog log = broker.getLog();
            long batchOffset = offset;
            cluster.waitUntil(() -> ReadStatus.OK
                    == log.read(
                            batchOffset,
                            batchOffset + 1,
                            TestBroker.BATCH_SIZE,
                            true,
                            (source, index, length, _) ->
                                    batches.add(Unpooled.buffer().writeBytes(source, index, length))));
        }
        if (foreignOffset >= 0) {
            ByteBuf foreign = broker.createBatch(-1, RecordBatches.NO_PRODUCER_ID, -1, -1);
            RecordBatches.setPosition(foreign, 0, 0, foreignOffset);
            batches.set((int) foreignOffset, foreign);
        }
        OldSegments.replaceBatches(broker.getLog(), broker.fileSystem, broker.directory.getPath(), batches);
        cluster.scheduler.runForMs(1_000);
        broker.crash();
        broker.storageConfig = broker.storageConfig.withScrub(StorageConfig.Scrub.DISABLED);
        broker.start();
        cluster.electLeader(1, List.of(1, 2, 3));
    }

    private boolean auditRange(TestBroker broker) {
        AtomicReference<Boolean> result = new AtomicReference<>();
        broker.execute(() -> broker.getLog().getRanges().getAuditor().auditRange(RANGE, result::set));
        cluster.waitUntil(() -> result.get() != null);
        return result.get();
    }

    private void writeForeignBatch(TestBroker broker, long offset, long value) {
        ByteBuf batch = broker.createBatch(value, RecordBatches.NO_PRODUCER_ID, -1, -1);
        RecordBatches.setPosition(batch, 0, broker.getLog().getEpochHistory().findEpochOfOffset(offset), offset);
        AtomicReference<Boolean> isReplaced = new AtomicReference<>();
        broker.execute(() -> {
            RangeWriter writer = broker.getLog().getRanges().createWriter(offset, offset + 1, WorkClass.BACKFILL);
            writer.appendData(batch, () -> writer.commitRange(null, isReplaced::set));
        });
        cluster.waitUntil(() -> isReplaced.get() != null);
        assertThat(isReplaced.get()).isTrue();
    }
}
