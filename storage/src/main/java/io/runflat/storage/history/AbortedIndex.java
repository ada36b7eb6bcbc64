package io.runflat.storage.history;

import static io.runflat.common.Checks.checkFormat;
import static io.runflat.storage.history.BinarySearch.findFirstIndex;

import io.runflat.storage.AbortedBatches;
import io.runflat.storage.EpochHistory;
import io.runflat.storage.OffsetRange;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;

/**
 * The transactions of a log whose abort batches are committed, in pages by the offsets of those batches, and the
 * summaries that replace the oldest. Images share the pages.
 */
final class AbortedIndex implements AbortedBatches {
    /** The entry count that marks the summary of an unread range. */
    private static final int UNKNOWN_ENTRY_COUNT = Integer.MAX_VALUE;

    private final List<AbortedPage> pages = new ArrayList<>(0);

    /** For each page, the lowest first offset in it and in all later pages. It ends a search. */
    private final LongArrayList minFirstOffsets = new LongArrayList();

    private final List<Summary> summaries = new ArrayList<>(0);

    /** No summary can replace an entry whose abort batch is below this offset. */
    private long summarizedOffset;

    @Override
    public boolean isAborted(long producerId, long baseOffset) {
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

    @Override
    public @Nullable OffsetRange findSummary(long offset) {
        int index = countSummariesBelow(offset);
        return index == summaries.size()
                ? null
                : new OffsetRange(
                        summaries.get(index).startOffset(), summaries.get(index).endOffset());
    }

    @Override
    public boolean isInUnreadRange(long offset) {
        int index = countSummariesBelow(offset);
        return index < summaries.size()
                && summaries.get(index).startOffset() <= offset
                && summaries.get(index).entryCount() == UNKNOWN_ENTRY_COUNT;
    }

    List<AbortedPage> listPages() {
        return List.copyOf(pages);
    }

    /** Returns the entries whose first batch and abort batch are in different leader epochs. */
    Stream<AbortedTransaction> streamEntriesAcrossEpochs(EpochHistory epochs) {
        return pages.stream()
                .filter(page -> epochs.crossesEpochs(page.minFirstOffset, page.maxControlOffset))
                .flatMap(page -> page.listEntries().stream())
                .filter(entry -> epochs.crossesEpochs(entry.firstOffset(), entry.controlOffset()));
    }

    List<Summary> listSummaries() {
        return List.copyOf(summaries);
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

    void addSummary(Summary summary) {
        checkFormat(
                summarizedOffset <= summary.startOffset() && summary.startOffset() < summary.endOffset(),
                "Summary is empty or overlaps the previous one: summary=%s",
                summary);
        summaries.add(summary);
        summarizedOffset = summary.endOffset();
    }

    /** Adds a summary of {@code range}, or extends an adjacent one, since a transaction may span both. */
    void addUnreadRange(OffsetRange range) {
        boolean extendsLast = !summaries.isEmpty() && summaries.getLast().endOffset() == range.startOffset();
        long startOffset = extendsLast ? summaries.removeLast().startOffset() : range.startOffset();
        summaries.add(new Summary(startOffset, range.endOffset(), UNKNOWN_ENTRY_COUNT));
        summarizedOffset = range.endOffset();
    }

    /** Counts the entries that {@link #summarizeEntries} has not passed. */
    int countUnsummarizedEntries() {
        int count = 0;
        for (AbortedPage page : pages.subList(findPage(summarizedOffset), pages.size())) {
            count += page.countEntriesFrom(summarizedOffset);
        }
        return count;
    }

    /**
     * Passes at least one and at most {@code maxCount} of the oldest unsummarized entries, which must exist, and
     * returns their number. They extend the last summary or start a new one. An entry that starts before its summary
     * stays, so that a reader never needs more than one summary.
     */
    int summarizeEntries(int maxCount, int maxSummaryCount, Predicate<OffsetRange> fitsIntoSummary) {
        int pageIndex = findPage(summarizedOffset);
        List<AbortedTransaction> entries = pages.get(pageIndex).listEntries().stream()
                .filter(entry -> entry.controlOffset() >= summarizedOffset)
                .limit(maxCount)
                .toList();
        long firstEndOffset = entries.getFirst().controlOffset() + 1;
        boolean extendsLast = !summaries.isEmpty()
                && summaries.getLast().endOffset() == summarizedOffset
                && summaries.getLast().entryCount() < maxSummaryCount
                && fitsIntoSummary.test(new OffsetRange(summaries.getLast().startOffset(), firstEndOffset));
        Summary prefix = extendsLast ? summaries.removeLast() : new Summary(firstEndOffset, firstEndOffset, 0);
        int count = findFirstIndex(
                1,
                Math.min(entries.size(), maxSummaryCount - prefix.entryCount()),
                index -> !fitsIntoSummary.test(
                        new OffsetRange(prefix.startOffset(), entries.get(index).controlOffset() + 1)));
        summarizedOffset = entries.get(count - 1).controlOffset() + 1;
        if (prefix.startOffset() < summarizedOffset) {
            summaries.add(new Summary(prefix.startOffset(), summarizedOffset, prefix.entryCount() + count));
            removeEntries(
                    pageIndex,
                    pageIndex + 1,
                    entry -> entry.firstOffset() >= prefix.startOffset() && entry.controlOffset() < summarizedOffset);
        }
        return count;
    }

    /** Forgets the transactions whose abort batches are below {@code offset}. Returns their end, or 0 without any. */
    long removeEntriesBelow(long offset) {
        long endOffset = 0;
        int summaryCount = countSummariesBelow(offset);
        if (summaryCount < summaries.size() && summaries.get(summaryCount).startOffset() < offset) {
            endOffset = offset;
        } else if (summaryCount > 0) {
            endOffset = summaries.get(summaryCount - 1).endOffset();
        }
        summaries.subList(0, summaryCount).clear();
        if (pages.isEmpty() || pages.getFirst().minControlOffset >= offset) {
            return endOffset;
        }
        int pageCount = findFirstIndex(0, pages.size(), index -> pages.get(index).minControlOffset >= offset);
        // Only the last of these pages can have an entry that stays.
        pages.subList(0, pageCount - 1).clear();
        List<AbortedTransaction> removed = removeEntries(0, 1, entry -> entry.controlOffset() < offset);
        return Math.max(endOffset, removed.getLast().controlOffset() + 1);
    }

    /** Removes and returns the entries whose abort batches are at or above {@code offset}. */
    List<AbortedTransaction> removeEntriesFrom(long offset) {
        summaries.removeIf(summary -> summary.startOffset() >= offset);
        summaries.replaceAll(summary ->
                new Summary(summary.startOffset(), Math.min(summary.endOffset(), offset), summary.entryCount()));
        summarizedOffset = Math.min(summarizedOffset, offset);
        return removeEntries(findPage(offset), pages.size(), entry -> entry.controlOffset() >= offset);
    }

    /** Removes the matching entries of the pages between the indexes, and returns them in order. */
    private List<AbortedTransaction> removeEntries(
            int startIndex, int endIndex, Predicate<AbortedTransaction> matches) {
        List<AbortedPage> oldPages = listPages();
        List<AbortedTransaction> removed = new ArrayList<>();
        pages.clear();
        minFirstOffsets.clear();
        oldPages.subList(0, startIndex).forEach(this::addPage);
        for (AbortedPage page : oldPages.subList(startIndex, endIndex)) {
            for (AbortedTransaction entry : page.listEntries()) {
                if (matches.test(entry)) {
                    removed.add(entry);
                } else {
                    addEntry(entry);
                }
            }
        }
        oldPages.subList(endIndex, oldPages.size()).forEach(this::addPage);
        return removed;
    }

    private void lowerMinFirstOffsets(long firstOffset) {
        for (int index = pages.size() - 1; index >= 0 && minFirstOffsets.getLong(index) > firstOffset; index--) {
            minFirstOffsets.setLong(index, firstOffset);
        }
    }

    /** Returns the index of the first page with an abort batch at or above {@code offset}, or the page count. */
    private int findPage(long offset) {
        return findFirstIndex(0, pages.size(), index -> pages.get(index).maxControlOffset >= offset);
    }

    private int countSummariesBelow(long offset) {
        return findFirstIndex(0, summaries.size(), index -> summaries.get(index).endOffset() > offset);
    }
}
