package io.runflat.kafka.codec;

/**
 * Counts the steps of the codec's {@code ImplicitLinkedHashCollection}, each of which takes about 4 ns. It probes
 * linearly. To grow, it removes each element, and every removal reinserts the rest of that element's cluster.
 */
final class HashTableCost {
    /** A decoder sizes a table for at most this many elements. */
    private static final int MAX_PREALLOCATED_COUNT = 1_000;

    private HashTableCost() {}

    /** {@code hashes} are those of the elements, in the order in which a decoder adds them. */
    static long computeCost(int[] hashes) {
        long cost = 0;
        int slotCount = 2 * Math.min(hashes.length, MAX_PREALLOCATED_COUNT) + 1;
        for (; slotCount / 2 <= hashes.length; slotCount = 2 * slotCount + 1) {
            cost += computeTableCost(hashes, slotCount / 2 - 1, slotCount, true);
        }
        return cost + computeTableCost(hashes, hashes.length, slotCount, false);
    }

    private static long computeTableCost(int[] hashes, int elementCount, int slotCount, boolean grows) {
        int[] countsBySlot = new int[slotCount];
        for (int index = 0; index < elementCount; index++) {
            countsBySlot[(hashes[index] & Integer.MAX_VALUE) % slotCount]++;
        }
        // The first round finds the elements that wrap around. The table is at most half full, so it has a free slot.
        int pendingCount = 0;
        int freeSlot = 0;
        for (int step = 0; step < 2 * slotCount; step++) {
            pendingCount += countsBySlot[step % slotCount];
            freeSlot = pendingCount == 0 ? step % slotCount : freeSlot;
            pendingCount = Math.max(0, pendingCount - 1);
        }
        long cost = 0;
        long clusterLength = 0;
        long probeCount = 0;
        pendingCount = 0;
        for (int step = 1; step <= slotCount; step++) {
            pendingCount += countsBySlot[(freeSlot + step) % slotCount];
            if (pendingCount > 0) {
                clusterLength++;
                probeCount += --pendingCount;
            } else {
                cost += probeCount + (grows ? clusterLength * (clusterLength + probeCount / 3) : 0);
                clusterLength = 0;
                probeCount = 0;
            }
        }
        return cost;
    }
}
