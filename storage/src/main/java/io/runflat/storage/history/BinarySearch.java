package io.runflat.storage.history;

import java.util.function.IntPredicate;

final class BinarySearch {
    private BinarySearch() {}

    /** {@code condition} holds for a suffix of the indexes. Returns {@code endIndex} if that is empty. */
    static int findFirstIndex(int startIndex, int endIndex, IntPredicate condition) {
        int low = startIndex;
        int high = endIndex;
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (condition.test(middle)) {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        return low;
    }
}
