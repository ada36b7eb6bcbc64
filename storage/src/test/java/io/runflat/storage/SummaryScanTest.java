package io.runflat.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.runflat.common.ControlBatches;
import io.runflat.common.RecordBatches;
import io.runflat.storage.history.SummaryScan;
import org.junit.jupiter.api.Test;

class SummaryScanTest {
    private final SummaryScan scan = new SummaryScan(new OffsetRange(0, 12));

    @Test
    void partialScanDecidesTheBatchesBeforeTheOldestOpenTransaction() {
        scanData(1);
        scanData(2);
        assertThat(scan.getDecidedOffset()).isZero();

        scanControl(1, /* isCommit= */ false, 0);
        assertThat(scan.getDecidedOffset()).isOne();
        assertThat(scan.isAborted(1, 0)).isTrue();

        scanControl(2, /* isCommit= */ true, 1);
        assertThat(scan.getDecidedOffset()).isEqualTo(4);
    }

    @Test
    void controlBatchAfterALostRangeDecidesOnlyItsOwnTransaction() {
        scanData(1);
        scanData(2);
        scan.skipLostRange(10);
        scanControl(1, /* isCommit= */ false, 0);
        scanControl(2, /* isCommit= */ true, 8);

        assertThat(scan.isComplete()).isTrue();
        assertThat(scan.isAborted(1, 0)).isTrue();
        assertThat(scan.getDecidedOffset()).isOne();
    }

    /** The scan reads only the header, so a control batch without its flag stands for data. */
    private void scanData(long producerId) {
        ByteBuf batch = ControlBatches.writeBatch(Unpooled.buffer(), producerId, (short) 0, true, 1, 0, 0);
        RecordBatches.setAttributesAndMaxTimestamp(batch, 0, RecordBatches.TRANSACTIONAL_FLAG, 0);
        scanBatch(batch);
    }

    private void scanControl(long producerId, boolean isCommit, long firstOffset) {
        scanBatch(ControlBatches.writeBatch(Unpooled.buffer(), producerId, (short) 0, isCommit, 1, firstOffset, 0));
    }

    private void scanBatch(ByteBuf batch) {
        RecordBatches.setPosition(batch, 0, 1, scan.getNextOffset());
        scan.acceptBatches(batch, 0, batch.readableBytes(), scan.getNextOffset() + 1);
    }
}
