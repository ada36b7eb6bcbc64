package io.runflat.metadata;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Lets partitions share equal lists, of which a cluster has a few thousand. A hash collision evicts a list, so the
 * table has a fixed size. Thread-safe without a lock, because the fields of a list from {@link List#copyOf} are final.
 */
final class ListInterner {
    private static final int INDEX_BITS = 15;
    private static final @Nullable List<?>[] LISTS = new List<?>[1 << INDEX_BITS];

    private ListInterner() {}

    @SuppressWarnings("unchecked") // Equal lists have elements of the same type.
    static <T> List<T> internList(List<T> list) {
        if (list.isEmpty()) {
            return List.of();
        }
        // List.hashCode collides for small integers: [1, 32] and [2, 1].
        int hash = 0;
        for (int index = 0; index < list.size(); index++) {
            hash = (Integer.rotateLeft(hash, INDEX_BITS) + list.get(index).hashCode() + 1) * 0x9E3779B9;
        }
        int tableIndex = hash >>> (Integer.SIZE - INDEX_BITS);
        List<?> interned = LISTS[tableIndex];
        if (interned == null || !hasEqualElements(interned, list)) {
            interned = List.copyOf(list);
            LISTS[tableIndex] = interned;
        }
        return (List<T>) interned;
    }

    /** Unlike {@link List#equals}, it allocates no iterator. */
    @SuppressWarnings("ReferenceEquality")
    private static boolean hasEqualElements(List<?> first, List<?> second) {
        boolean isEqual = first.size() == second.size();
        for (int index = 0; first != second && isEqual && index < first.size(); index++) {
            isEqual = first.get(index).equals(second.get(index));
        }
        return isEqual;
    }
}
