package io.runflat.storage.log;

import static io.runflat.common.Checks.checkFormat;

import io.netty.buffer.Unpooled;
import io.runflat.common.CodeProbes;
import io.runflat.storage.ProducerLookup;
import io.runflat.storage.history.ProducerPage;
import io.runflat.storage.history.ProducerTable;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Pages are immutable, so one need not be read again while the table has it and has kept its row. */
final class EvictedRowLookup implements ProducerLookup {
    private final JournaledLog core;
    private final ProducerTable table;
    private final long producerId;
    private @Nullable ProducerPage checkedPage;
    private boolean isInCheckedPage;
    private boolean isReading;

    EvictedRowLookup(JournaledLog core, long producerId) {
        this.core = core;
        this.table = core.state.producers;
        this.producerId = producerId;
    }

    @Override
    public long getProducerId() {
        return producerId;
    }

    @Override
    public boolean isComplete() {
        ProducerPage page = table.findEvictedPage(producerId);
        return page == null || (page.equals(checkedPage) && (!isInCheckedPage || table.containsProducer(producerId)));
    }

    @Override
    public boolean resumeLookup(Runnable onRead) {
        if (isComplete()) {
            return true;
        }
        if (!isReading) {
            isReading = true;
            ProducerPage page = Objects.requireNonNull(table.findEvictedPage(producerId));
            core.shard.pageLoader.loadPage(core.state, page, bytes -> {
                isReading = false;
                if (bytes != null && !core.isClosed() && page.equals(table.findEvictedPage(producerId))) {
                    checkedPage = page;
                    restoreRow(page, bytes);
                }
                onRead.run();
            });
        }
        return false;
    }

    @Override
    public long getEndOffset() {
        return Objects.requireNonNull(table.findEvictedPage(producerId)).endOffset();
    }

    @Override
    public byte @Nullable [] encodeRow(long endOffset) {
        return table.encodeRow(producerId, endOffset);
    }

    @Override
    public void acceptRow(long endOffset, byte[] row) {
        ProducerPage page = table.findEvictedPage(producerId);
        if (page == null || page.endOffset() != endOffset || table.containsProducer(producerId) || core.isClosed()) {
            return;
        }
        if (row.length == 0) {
            isInCheckedPage = false;
        } else {
            ProducerPage received = ProducerPage.decodePage(Unpooled.wrappedBuffer(row));
            byte[] bytes = received.content().getUnwrittenBytes();
            checkFormat(
                    bytes != null && received.endOffset() <= endOffset,
                    "Producer row is missing or too new: endOffset=%s, maxEndOffset=%s",
                    received.endOffset(),
                    endOffset);
            restoreRow(received, Objects.requireNonNull(bytes));
        }
        checkedPage = page;
    }

    private void restoreRow(ProducerPage page, byte[] bytes) {
        int producerCount = table.getProducerCount();
        isInCheckedPage = table.restoreRow(producerId, page, bytes, core.shard.getTickTimeMs());
        if (table.getProducerCount() > producerCount) {
            CodeProbes.recordHit("storage.producer_row_restored");
            core.shard.producerExpirer.publishNewRow(core.state.partitionId.topicId());
        }
    }
}
