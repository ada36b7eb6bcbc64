package io.runflat.storage.history;

import static io.runflat.common.Checks.checkFormat;

import io.runflat.common.TransactionalProducerIds;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The {@link ProducerPage}s of one table, whose intervals do not overlap, and the bounds of those that it has lost. */
final class EvictedPages {
    private final NavigableMap<Long, ProducerPage> pagesByFirstId = new TreeMap<>();
    private ExpiredProducers forgotten = ExpiredProducers.NONE;

    ExpiredProducers getForgotten() {
        return forgotten;
    }

    void addForgotten(ExpiredProducers producers) {
        forgotten = forgotten.addProducers(producers);
    }

    List<ProducerPage> listPages() {
        return pagesByFirstId.isEmpty() ? List.of() : List.copyOf(pagesByFirstId.values());
    }

    /** Returns the page whose interval contains {@code producerId}. */
    @Nullable
    ProducerPage findPage(long producerId) {
        Map.Entry<Long, ProducerPage> entry = pagesByFirstId.isEmpty() ? null : pagesByFirstId.floorEntry(producerId);
        return entry != null && producerId <= entry.getValue().lastProducerId() ? entry.getValue() : null;
    }

    /** Returns the page whose interval can grow to contain {@code producerId}, or null if it needs a new one. */
    @Nullable
    ProducerPage findTargetPage(long producerId) {
        Map.Entry<Long, ProducerPage> lower = pagesByFirstId.floorEntry(producerId);
        Map.Entry<Long, ProducerPage> higher = pagesByFirstId.higherEntry(producerId);
        boolean isTransactional = TransactionalProducerIds.isTransactional(producerId);
        if (lower != null && lower.getValue().isTransactional() == isTransactional) {
            return lower.getValue();
        }
        return higher != null && higher.getValue().isTransactional() == isTransactional ? higher.getValue() : null;
    }

    void addPage(ProducerPage page) {
        Map.Entry<Long, ProducerPage> lower = pagesByFirstId.floorEntry(page.lastProducerId());
        checkFormat(
                lower == null || lower.getValue().lastProducerId() < page.firstProducerId(),
                "Producer pages overlap: firstProducerId=%s, lastProducerId=%s",
                page.firstProducerId(),
                page.lastProducerId());
        pagesByFirstId.put(page.firstProducerId(), page);
    }

    /** Returns false if the table no longer has {@code page}. */
    boolean removePage(ProducerPage page) {
        return pagesByFirstId.remove(page.firstProducerId(), page);
    }

    void removeBatchesFrom(long offset) {
        pagesByFirstId.replaceAll((_, page) -> page.endOffset() <= offset
                ? page
                : new ProducerPage(page.firstProducerId(), page.lastProducerId(), offset, page.content()));
    }
}
