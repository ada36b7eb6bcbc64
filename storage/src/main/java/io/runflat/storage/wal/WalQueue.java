package io.runflat.storage.wal;

import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SequencedSet;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/**
 * The entries that wait for a frame. They leave in arrival order unless there is a backlog. Then half of the bytes
 * leave by self-clocked fair queueing between the logs, so a log with little data does not wait for the others. The
 * other half keeps the arrival order, which bounds the wait of any entry.
 *
 * <p>In both orders, an entry follows the earlier entries of its log. A barrier, a creation or a deletion follows all
 * earlier entries. Owned by the WAL loop, except that any shard may enqueue.
 */
final class WalQueue {
    /** @param finishTag the virtual time, in bytes per log, at which fair queueing completes {@code entry} */
    private record BacklogEntry(WalEntry entry, long finishTag, long sequence) {}

    private final Queue<List<WalEntry>> handOffs = new ConcurrentLinkedQueue<>();
    private Iterator<WalEntry> currentHandOff = Collections.emptyIterator();

    /** Both sets have the same entries, which arrived before those of {@link #currentHandOff}. */
    private final SequencedSet<BacklogEntry> backlogByArrival = new LinkedHashSet<>();

    private final SequencedSet<BacklogEntry> backlogByFinishTag =
            new TreeSet<>(Comparator.comparingLong(BacklogEntry::finishTag).thenComparingLong(BacklogEntry::sequence));

    /** Has the logs with an entry in the backlog. */
    private final Map<Long, Long> lastFinishTagsByLogId = new HashMap<>();

    private long nextSequence;
    private long virtualTime;
    /** The bytes taken by finish tag minus those taken in arrival order. */
    private long fairExcessBytes;

    void enqueueEntries(List<WalEntry> entries) {
        handOffs.add(entries);
    }

    boolean hasEntries() {
        return !backlogByArrival.isEmpty() || hasNewEntry();
    }

    /** Makes the entries that have arrived so far eligible for fair queueing. */
    void extendBacklog() {
        while (hasNewEntry()) {
            WalEntry entry = currentHandOff.next();
            BacklogEntry added = new BacklogEntry(entry, computeStartTag(entry) + entry.getSizeBytes(), nextSequence++);
            backlogByArrival.add(added);
            backlogByFinishTag.add(added);
            lastFinishTagsByLogId.put(entry.header.logId(), added.finishTag());
        }
    }

    @Nullable
    WalEntry pollEntry() {
        if (backlogByArrival.isEmpty()) {
            return hasNewEntry() ? currentHandOff.next() : null;
        }
        BacklogEntry next;
        if (fairExcessBytes < 0) {
            next = backlogByFinishTag.getFirst();
            virtualTime = next.finishTag();
            fairExcessBytes += next.entry().getSizeBytes();
        } else {
            next = backlogByArrival.getFirst();
            fairExcessBytes -= next.entry().getSizeBytes();
        }
        backlogByArrival.remove(next);
        backlogByFinishTag.remove(next);
        lastFinishTagsByLogId.remove(next.entry().header.logId(), next.finishTag());
        return next.entry();
    }

    private long computeStartTag(WalEntry entry) {
        return switch (entry.header.type()) {
            case BARRIER, CREATE, DELETE ->
                backlogByFinishTag.isEmpty()
                        ? virtualTime
                        : backlogByFinishTag.getLast().finishTag();
            default -> lastFinishTagsByLogId.getOrDefault(entry.header.logId(), virtualTime);
        };
    }

    private boolean hasNewEntry() {
        while (!currentHandOff.hasNext() && !handOffs.isEmpty()) {
            currentHandOff = handOffs.remove().iterator();
        }
        return currentHandOff.hasNext();
    }
}
