package io.runflat.storage.log;

import io.runflat.common.CodeProbes;
import io.runflat.storage.ProducerLookup;
import io.runflat.storage.history.ProducerPage;
import org.jspecify.annotations.Nullable;

/** Pages are immutable, so one need not be read again while the table has it and has kept its row. */
final class EvictedRowLookup implements ProducerLookup {
    private final JournaledLog core;
    private final long producerId;
    private @Nullable ProducerPage checkedPage;
    private boolean isInCheckedPage;
    private boolean isReading;

    EvictedRowLookup(JournaledLog core, long producerId) {
        this.core = core;
        this.producerId = producerId;
    }

    @Override
    public boolean resumeLookup(Runnable onRead) {
        ProducerPage page = core.state.producers.findEvictedPage(producerId);
        if (page == null
                || (page.equals(checkedPage)
                        && (!isInCheckedPage || core.state.producers.containsProducer(producerId)))) {
            return true;
        }
        if (!isReading) {
            isReading = true;
            core.shard.pageLoader.loadPage(core.state, page, bytes -> {
                isReading = false;
                if (bytes != null && !core.isClosed()) {
                    restoreRow(page, bytes);
                }
                onRead.run();
            });
        }
        return false;
    }

    private void restoreRow(ProducerPage page, byte[] bytes) {
        if (!page.equals(core.state.producers.findEvictedPage(producerId))) {
            return;
        }
        int producerCount = core.state.producers.getProducerCount();
        checkedPage = page;
        isInCheckedPage = core.state.producers.restoreRow(producerId, page, bytes, core.shard.getTickTimeMs());
        if (core.state.producers.getProducerCount() > producerCount) {
            CodeProbes.recordHit("storage.producer_row_restored");
            core.shard.producerExpirer.publishNewRow(core.state.partitionId.topicId());
        }
    }
}
