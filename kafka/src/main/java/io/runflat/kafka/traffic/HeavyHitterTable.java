package io.runflat.kafka.traffic;

import java.util.Arrays;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Counts bytes by key in fixed memory, without allocation. Not thread-safe.
 *
 * <p>A key hashes to one bucket, and each bucket runs the Space-Saving algorithm: a new key replaces the one with the
 * lowest weight and inherits that weight, but not its counts. So a count is never too high, and is too low by at most
 * 1/{@value #BUCKET_SIZE} of its bucket's bytes, whatever the number of keys.
 */
final class HeavyHitterTable<K> {
    private static final int BUCKET_SIZE = 8;
    private static final int BUCKET_BITS = 9;
    private static final int SLOT_COUNT = BUCKET_SIZE << BUCKET_BITS;
    private static final int FIBONACCI_MULTIPLIER = 0x9E3779B9;

    private final @Nullable Object[] keys = new Object[SLOT_COUNT];
    private final int[] hashes = new int[SLOT_COUNT];

    /**
     * The inherited weight, produced bytes and fetched bytes of each slot, adjacent so that they share a cache line.
     */
    private final long[] values = new long[3 * SLOT_COUNT];

    private long totalProducedBytes;
    private long totalFetchedBytes;

    void addBytes(K key, int producedBytes, int fetchedBytes) {
        int slot = acquireSlot(key);
        values[3 * slot + 1] += producedBytes;
        values[3 * slot + 2] += fetchedBytes;
        totalProducedBytes += producedBytes;
        totalFetchedBytes += fetchedBytes;
    }

    /** Visits each key and empties the table. Returns all bytes that were added, including those of replaced keys. */
    @SuppressWarnings("unchecked") // Only addBytes stores keys.
    ByteCounts drainCounts(BiConsumer<K, ByteCounts> visitor) {
        ByteCounts total = new ByteCounts(totalProducedBytes, totalFetchedBytes);
        for (int slot = 0; slot < SLOT_COUNT; slot++) {
            Object key = keys[slot];
            if (key != null) {
                visitor.accept((K) key, new ByteCounts(values[3 * slot + 1], values[3 * slot + 2]));
            }
        }
        Arrays.fill(keys, null);
        Arrays.fill(values, 0);
        totalProducedBytes = 0;
        totalFetchedBytes = 0;
        return total;
    }

    private int acquireSlot(K key) {
        int hash = key.hashCode();
        int firstSlot = ((hash * FIBONACCI_MULTIPLIER) >>> (Integer.SIZE - BUCKET_BITS)) * BUCKET_SIZE;
        int lightestSlot = firstSlot;
        for (int slot = firstSlot; slot < firstSlot + BUCKET_SIZE; slot++) {
            if (keys[slot] == null) {
                return assignSlot(slot, key, hash);
            }
            if (hashes[slot] == hash && key.equals(keys[slot])) {
                return slot;
            }
            if (getWeight(slot) < getWeight(lightestSlot)) {
                lightestSlot = slot;
            }
        }
        return assignSlot(lightestSlot, key, hash);
    }

    private int assignSlot(int slot, K key, int hash) {
        keys[slot] = key;
        hashes[slot] = hash;
        values[3 * slot] = getWeight(slot);
        values[3 * slot + 1] = 0;
        values[3 * slot + 2] = 0;
        return slot;
    }

    private long getWeight(int slot) {
        return values[3 * slot] + values[3 * slot + 1] + values[3 * slot + 2];
    }
}
