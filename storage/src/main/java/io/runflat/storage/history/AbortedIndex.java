package io.runflat.storage.history;

import static io.runflat.common.Checks.checkFormat;

import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.LongArrayList;

/**
 * The transactions of a log whose abort batches are committed, in pages by the offsets of those batches. Images share
 * the pages.
 */
final class AbortedIndex {
    private final List<AbortedPage> pages = new ArrayList<>(0);

    /** For each page, the lowest first offset in it and in all later pages. It ends a search. */
    private final LongArrayList minFirstOffsets = new LongArrayList();

    List<AbortedPage> listPages() {
        return List.copyOf(pages);
    }

    /** The control offset of {@code entry} is above all others. */
    void addEntry(AbortedTransaction entry) {
        if (pages.isEmpty() || pages.getLast().getEntryCount() >= AbortedPage.MAX_ENTRY_COUNT) {
            addPage(AbortedPage.createPage(entry));
        } else {
            pages.set(pages.size() - 1, pages.getLast().addEntry(entry));
            lowerMinFirstOffsets(entry.firstOffset());
        }
    }

    void addPage(AbortedPage page) {
        checkFormat(
                pages.isEmpty() || pages.getLast().maxControlOffset < page.minControlOffset,
                "Pages of aborted transactions are not ascending: minControlOffset=%s",
                page.minControlOffset);
        pages.add(page);
        minFirstOffsets.addLong(Long.MAX_VALUE);
        lowerMinFirstOffsets(page.minFirstOffset);
    }

    boolean containsBatch(long producerId, long baseOffset) {
        for (int index = findPage(baseOffset);
                index < pages.size() && minFirstOffsets.getLong(index) <= baseOffset;
                index++) {
            AbortedPage page = pages.get(index);
            if (page.minFirstOffset <= baseOffset && page.containsBatch(producerId, baseOffset)) {
                return true;
            }
        }
        return false;
    }

    /** Removes the entries whose abort batches are below {@code offset}. Returns the end of those batches, or 0. */
    long removeEntriesBelow(long offset) {
        if (pages.isEmpty() || pages.getFirst().minControlOffset >= offset) {
            return 0;
        }
        int pageCount = findPage(offset);
        long endOffset = pageCount == 0 ? 0 : pages.get(pageCount - 1).maxControlOffset + 1;
        List<AbortedPage> laterPages = List.copyOf(pages.subList(pageCount, pages.size()));
        replacePages(List.of());
        for (AbortedPage page : laterPages) {
            if (page.minControlOffset >= offset) {
                addPage(page);
                continue;
            }
            for (AbortedTransaction entry : page.listEntries()) {
                if (entry.controlOffset() < offset) {
                    endOffset = entry.controlOffset() + 1;
                } else {
                    addEntry(entry);
                }
            }
        }
        return endOffset;
    }

    /** Removes and returns the entries whose abort batches are at or above {@code offset}. */
    List<AbortedTransaction> removeEntriesFrom(long offset) {
        int pageCount = findPage(offset);
        List<AbortedTransaction> entries = pages.subList(pageCount, pages.size()).stream()
                .flatMap(page -> page.listEntries().stream())
                .toList();
        replacePages(List.copyOf(pages.subList(0, pageCount)));
        entries.stream().filter(entry -> entry.controlOffset() < offset).forEach(this::addEntry);
        return entries.stream().filter(entry -> entry.controlOffset() >= offset).toList();
    }

    private void replacePages(List<AbortedPage> newPages) {
        pages.clear();
        minFirstOffsets.clear();
        newPages.forEach(this::addPage);
    }

    private void lowerMinFirstOffsets(long firstOffset) {
        for (int index = pages.size() - 1; index >= 0 && minFirstOffsets.getLong(index) > firstOffset; index--) {
            minFirstOffsets.setLong(index, firstOffset);
        }
    }

    /** Returns the index of the first page with an abort batch at or above {@code offset}, or the page count. */
    private int findPage(long offset) {
        int low = 0;
        int high = pages.size();
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (pages.get(middle).maxControlOffset < offset) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }
}
