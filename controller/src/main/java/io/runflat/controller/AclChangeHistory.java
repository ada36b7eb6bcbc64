package io.runflat.controller;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.function.Predicate;

/**
 * The ACLs of recent creations, or the filters of recent deletions, in bounded memory. An evicted element matches every
 * request.
 *
 * @param <E> an ACL or a filter
 */
final class AclChangeHistory<E> {
    /** About 6,000 elements with short names. */
    private static final int MAX_CHARACTER_COUNT = 1 << 20;

    private record Change<E>(E element, int characterCount, RequestStamp stamp) {}

    private final Queue<Change<E>> changes = new ArrayDeque<>();
    private long characterCount;
    private long maxEvictedStartMs = Long.MIN_VALUE;

    void recordChanges(List<E> elements, RequestStamp stamp) {
        for (E element : elements) {
            Change<E> change = new Change<>(element, String.valueOf(element).length(), stamp);
            changes.add(change);
            characterCount += change.characterCount();
        }
        while (characterCount > MAX_CHARACTER_COUNT) {
            Change<E> evicted = changes.remove();
            characterCount -= evicted.characterCount();
            maxEvictedStartMs = Math.max(maxEvictedStartMs, evicted.stamp().latestStartMs());
        }
    }

    /**
     * Returns whether another connection may have requested a matching change after the timeout of the request of
     * {@code stamp}.
     */
    boolean hasNewerChange(RequestStamp stamp, Predicate<E> matchesElement) {
        return stamp.mayHaveTimedOutBefore(maxEvictedStartMs)
                || changes.stream()
                        .anyMatch(change ->
                                stamp.mayHaveTimedOutBefore(change.stamp().latestStartMs())
                                        && !Objects.equals(change.stamp().getConnectionId(), stamp.getConnectionId())
                                        && matchesElement.test(change.element()));
    }
}
