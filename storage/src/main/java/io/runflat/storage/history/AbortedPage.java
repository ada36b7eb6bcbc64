package io.runflat.storage.history;

import static io.runflat.common.Checks.checkFormat;

import io.netty.buffer.ByteBuf;
import io.runflat.storage.ElementCounts;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The aborted transactions whose abort batches are in one range of a log, sorted by producer ID and offset. Immutable
 * and never empty.
 */
final class AbortedPage {
    static final int MAX_ENTRY_COUNT = 256;

    private static final int PRODUCER_ID = 0;
    private static final int FIRST_OFFSET = 1;
    private static final int CONTROL_OFFSET = 2;
    private static final int ENTRY_WORDS = 3;
    static final int ENTRY_BYTES = ENTRY_WORDS * Long.BYTES;

    private final long[] words;
    final long minFirstOffset;
    final long minControlOffset;
    final long maxControlOffset;

    private AbortedPage(long[] words, long minFirstOffset, long minControlOffset, long maxControlOffset) {
        this.words = words;
        this.minFirstOffset = minFirstOffset;
        this.minControlOffset = minControlOffset;
        this.maxControlOffset = maxControlOffset;
    }

    static AbortedPage createPage(AbortedTransaction entry) {
        return new AbortedPage(
                new long[] {entry.producerId(), entry.firstOffset(), entry.controlOffset()},
                entry.firstOffset(),
                entry.controlOffset(),
                entry.controlOffset());
    }

    static AbortedPage decodePage(ByteBuf input) {
        long[] words = new long[ElementCounts.readCount(input, ENTRY_BYTES) * ENTRY_WORDS];
        checkFormat(words.length > 0, "Page of aborted transactions is empty");
        long minFirstOffset = Long.MAX_VALUE;
        long minControlOffset = Long.MAX_VALUE;
        long maxControlOffset = 0;
        for (int index = 0; index < words.length; index += ENTRY_WORDS) {
            long producerId = input.readLong();
            long firstOffset = input.readLong();
            long controlOffset = input.readLong();
            checkFormat(
                    0 <= firstOffset
                            && firstOffset < controlOffset
                            && (index == 0 || precedes(words, index - ENTRY_WORDS, producerId, controlOffset)),
                    "Aborted transaction is invalid or out of order: producerId=%s, firstOffset=%s, controlOffset=%s",
                    producerId,
                    firstOffset,
                    controlOffset);
            words[index + PRODUCER_ID] = producerId;
            words[index + FIRST_OFFSET] = firstOffset;
            words[index + CONTROL_OFFSET] = controlOffset;
            minFirstOffset = Math.min(minFirstOffset, firstOffset);
            minControlOffset = Math.min(minControlOffset, controlOffset);
            maxControlOffset = Math.max(maxControlOffset, controlOffset);
        }
        return new AbortedPage(words, minFirstOffset, minControlOffset, maxControlOffset);
    }

    void encodePage(ByteBuf output) {
        output.writeInt(getEntryCount());
        for (long word : words) {
            output.writeLong(word);
        }
    }

    int getEntryCount() {
        return words.length / ENTRY_WORDS;
    }

    int countEntriesFrom(long controlOffset) {
        return minControlOffset >= controlOffset
                ? getEntryCount()
                : (int) IntStream.range(0, getEntryCount())
                        .filter(entry -> words[entry * ENTRY_WORDS + CONTROL_OFFSET] >= controlOffset)
                        .count();
    }

    /** Returns a copy with {@code entry}, whose control offset is above all others. */
    AbortedPage addEntry(AbortedTransaction entry) {
        int index = findSuccessor(entry.producerId(), entry.controlOffset());
        long[] copy = new long[words.length + ENTRY_WORDS];
        System.arraycopy(words, 0, copy, 0, index);
        System.arraycopy(words, index, copy, index + ENTRY_WORDS, words.length - index);
        copy[index + PRODUCER_ID] = entry.producerId();
        copy[index + FIRST_OFFSET] = entry.firstOffset();
        copy[index + CONTROL_OFFSET] = entry.controlOffset();
        return new AbortedPage(
                copy, Math.min(minFirstOffset, entry.firstOffset()), minControlOffset, entry.controlOffset());
    }

    boolean containsBatch(long producerId, long baseOffset) {
        int index = findSuccessor(producerId, baseOffset);
        return index < words.length
                && words[index + PRODUCER_ID] == producerId
                && words[index + FIRST_OFFSET] <= baseOffset;
    }

    /** Returns the entries in the order of their control offsets. */
    List<AbortedTransaction> listEntries() {
        return IntStream.range(0, getEntryCount())
                .map(entry -> entry * ENTRY_WORDS)
                .mapToObj(index -> new AbortedTransaction(
                        words[index + PRODUCER_ID], words[index + FIRST_OFFSET], words[index + CONTROL_OFFSET]))
                .sorted(Comparator.comparingLong(AbortedTransaction::controlOffset))
                .toList();
    }

    /** Returns the word index of the first entry that does not precede {@code offset} of {@code producerId}. */
    private int findSuccessor(long producerId, long offset) {
        return ENTRY_WORDS
                * BinarySearch.findFirstIndex(
                        0, getEntryCount(), entry -> !precedes(words, entry * ENTRY_WORDS, producerId, offset));
    }

    private static boolean precedes(long[] words, int index, long producerId, long offset) {
        return words[index + PRODUCER_ID] < producerId
                || (words[index + PRODUCER_ID] == producerId && words[index + CONTROL_OFFSET] < offset);
    }
}
