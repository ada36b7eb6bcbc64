package io.runflat.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.runflat.common.RecordBatches;
import io.runflat.storage.OffsetRange;
import io.runflat.storage.RangeWriter;
import io.runflat.storage.WorkClass;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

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
    void keepsABatchWithoutAMajority() {
        writeForeignBatch(first, 40, -1);
        writeForeignBatch(second, 40, -2);

        assertThat(auditRange(third)).isTrue();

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
    @ExpectedToFail(value = "foreign-block-in-old-segment", withExceptions = AssertionError.class)
    void foreignBatchIsNotServedBeforeTheAudit() {
        writeForeignBatch(first, 40, -1);

        assertThat(first.readCommitted()).isEqualTo(VALUES);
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
