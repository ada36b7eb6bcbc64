package io.runflat.storage.log;

import io.runflat.common.CodeProbes;
import io.runflat.common.EventLoop;
import io.runflat.storage.history.PageContent;
import io.runflat.storage.history.ProducerPage;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads pages of evicted producer rows. Concurrent requests for a page share a read. Owned by the shard's loop. */
final class ProducerPageLoader {
    private static final Logger LOGGER = LoggerFactory.getLogger(ProducerPageLoader.class);

    private final DirectoryServices services;
    private final EventLoop loop;
    private final Map<PageContent, List<Consumer<byte @Nullable []>>> callbacksByPage = new HashMap<>();

    ProducerPageLoader(DirectoryServices services, EventLoop loop) {
        this.services = services;
        this.loop = loop;
    }

    /**
     * {@code callback} runs in a later task, unless the directory stops. It gets null for an unreadable page, which
     * {@code log} has then forgotten.
     */
    void loadPage(LogState log, ProducerPage page, Consumer<byte @Nullable []> callback) {
        List<Consumer<byte @Nullable []>> callbacks =
                callbacksByPage.computeIfAbsent(page.content(), _ -> new ArrayList<>());
        callbacks.add(bytes -> {
            if (bytes == null && log.producers.forgetPage(page)) {
                CodeProbes.recordHit("storage.producer_page_lost");
                LOGGER.warn(
                        "The evicted rows of producers {} to {} of {} are missing or corrupt, so their batches are searched in the log. Check the disk if this recurs",
                        page.firstProducerId(),
                        page.lastProducerId(),
                        log.partitionId);
            }
            callback.accept(bytes);
        });
        if (callbacks.size() > 1) {
            return;
        }
        byte[] unwrittenBytes = page.content().getUnwrittenBytes();
        if (unwrittenBytes != null) {
            completeRead(page.content(), unwrittenBytes);
        } else {
            services.segmentReader().submitPageRead(page.content(), bytes -> completeRead(page.content(), bytes));
        }
    }

    private void completeRead(PageContent content, byte @Nullable [] bytes) {
        loop.execute(() ->
                Objects.requireNonNull(callbacksByPage.remove(content)).forEach(callback -> callback.accept(bytes)));
    }
}
