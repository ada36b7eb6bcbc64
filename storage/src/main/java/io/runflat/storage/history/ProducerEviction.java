package io.runflat.storage.history;

import static io.runflat.storage.history.RowArray.PRODUCER_ID;

import io.runflat.common.TransactionalProducerIds;
import io.runflat.storage.TransactionHistory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Moves the rows of idle producers into pages, one page per step. The table may change between the steps. Owned by the
 * shard's event loop.
 */
public final class ProducerEviction {
    private static final int MAX_STEP_ROW_COUNT = 2 * ProducerPage.MAX_ROW_COUNT;

    private final ProducerTable table;
    private final long[] producerIds;
    private final long cutoffMs;
    private final long committedOffset;
    private int nextIndex;

    /** See {@link ProducerTable#listIdleProducers}. */
    public ProducerEviction(ProducerTable table, long cutoffMs, long committedOffset, TransactionHistory transactions) {
        this.table = table;
        this.producerIds = table.listIdleProducers(cutoffMs, committedOffset, transactions);
        this.cutoffMs = cutoffMs;
        this.committedOffset = committedOffset;
    }

    public boolean isComplete() {
        return nextIndex == producerIds.length;
    }

    /** Returns the page that the next step replaces, or null if it only adds pages. */
    public @Nullable ProducerPage findNextPage() {
        return table.getPages().findTargetPage(producerIds[nextIndex]);
    }

    /** {@code pageBytes} is the content of {@link #findNextPage}. Returns the new pages, which are unwritten. */
    public List<ProducerPage> evictNextRows(byte[] pageBytes) {
        ProducerPage target = findNextPage();
        RowArray rows = target == null ? new RowArray() : target.decodeRows(pageBytes, _ -> true);
        long[] storedIds = IntStream.range(0, rows.getRowCount())
                .mapToLong(row -> rows.getWord(row, PRODUCER_ID))
                .toArray();
        boolean isTransactional = TransactionalProducerIds.isTransactional(producerIds[nextIndex]);
        int endIndex = Math.min(producerIds.length, nextIndex + MAX_STEP_ROW_COUNT);
        while (nextIndex < endIndex
                && TransactionalProducerIds.isTransactional(producerIds[nextIndex]) == isTransactional
                && Objects.equals(findNextPage(), target)) {
            long producerId = producerIds[nextIndex++];
            table.moveIdleRow(producerId, cutoffMs, committedOffset, rows, Arrays.binarySearch(storedIds, producerId));
        }
        if (rows.getRowCount() == storedIds.length) {
            return List.of();
        }
        if (target != null) {
            table.getPages().removePage(target);
        }
        List<ProducerPage> pages = createPages(rows);
        pages.forEach(table.getPages()::addPage);
        return pages;
    }

    /** A later row replaces an earlier one of its producer. The pages are equal, so that none stays nearly empty. */
    private static List<ProducerPage> createPages(RowArray rows) {
        TreeMap<Long, Integer> rowsByProducerId = new TreeMap<>();
        for (int row = 0; row < rows.getRowCount(); row++) {
            if (rows.getBatchCount(row) > 0) {
                rowsByProducerId.put(rows.getWord(row, PRODUCER_ID), row);
            }
        }
        List<Integer> sortedRows = List.copyOf(rowsByProducerId.values());
        int rowCount = sortedRows.size();
        int pageCount = Math.ceilDiv(rowCount, ProducerPage.MAX_ROW_COUNT);
        List<ProducerPage> pages = new ArrayList<>();
        for (int index = 0; index < pageCount; index++) {
            pages.add(ProducerPage.createPage(
                    rows, sortedRows.subList(index * rowCount / pageCount, (index + 1) * rowCount / pageCount)));
        }
        return pages;
    }
}
