package io.runflat.storage.history;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

final class AbortedIndexTest {
    private static final int ABORT_COUNT = 50_000;
    private static final int SUMMARY_ENTRY_COUNT = 1_000;

    @Test
    void summariesReplaceTheAbortsOfFewProducers() {
        assertThat(countRemainingEntries(10)).isLessThan(ABORT_COUNT / 10);
    }

    @Test
    @ExpectedToFail(value = "overlapping-aborts-stay-on-the-heap", withExceptions = AssertionError.class)
    void summariesReplaceTheAbortsOfManyConcurrentProducers() {
        assertThat(countRemainingEntries(2 * SUMMARY_ENTRY_COUNT)).isLessThan(ABORT_COUNT / 10);
    }

    /** The producers take turns, and each aborts one transaction and starts the next. */
    private static int countRemainingEntries(int producerCount) {
        AbortedIndex index = new AbortedIndex();
        for (long number = 0; number < ABORT_COUNT; number++) {
            index.addEntry(
                    new AbortedTransaction(number % producerCount, 2 * number + 1, 2 * (number + producerCount)));
        }
        while (index.countUnsummarizedEntries() > 0) {
            index.summarizeEntries(Integer.MAX_VALUE, SUMMARY_ENTRY_COUNT, _ -> true);
        }
        return index.listPages().stream().mapToInt(AbortedPage::getEntryCount).sum();
    }
}
