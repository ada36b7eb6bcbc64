package io.runflat.replication.compaction;

import io.runflat.common.Digests;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The last offset of each key, in bounded memory. The hash only selects a slot: a match compares the whole key, or the
 * SHA-256 digest of a key that is longer than a digest. Confined to the compaction thread.
 */
final class KeyMap {
    static final long NOT_FOUND = -1;
    static final long FULL = -2;

    private static final int DIGEST_BYTES = 32;

    /** The length field of an entry that holds a digest, which therefore equals no short key. */
    private static final int DIGEST_TAG = DIGEST_BYTES + 1;

    private static final int ENTRY_HEADER_BYTES = Long.BYTES + Byte.BYTES;
    private static final int PAGE_BITS = 16;
    private static final int PAGE_BYTES = 1 << PAGE_BITS;
    private static final int MIN_SLOT_COUNT = 16;
    private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private final int maxBytes;
    private final long seed;
    private final MessageDigest sha256 = Digests.createSha256();

    /** Entries: offset, length, key. */
    private final List<byte[]> pages = new ArrayList<>();

    /** Linear probing. A slot has the hash above the entry's position, and is 0 if it is free. */
    private long[] slots = new long[MIN_SLOT_COUNT];

    /** Keeps the compiler from removing the reads of {@link #prefetchKeys}. */
    @SuppressWarnings("UnusedVariable")
    private long prefetchSum;

    private int keyCount;
    private int endPosition = 1;

    /** The key of the current operation, as it is stored. */
    private byte[] keyBytes = new byte[0];

    private int keyIndex;
    private int keyLength;
    private int keyTag;
    private int keyHash;

    /** A secret {@code seed} keeps clients from choosing keys that share a slot. */
    KeyMap(int maxBytes, long seed) {
        this.maxBytes = maxBytes;
        this.seed = seed;
    }

    /**
     * Returns the key's previous offset, {@link #NOT_FOUND}, or {@link #FULL} if it rejects a new key. An empty map
     * takes any key.
     */
    long putOffset(byte[] bytes, int index, int length, long offset) {
        selectKey(bytes, index, length);
        int position = (int) slots[findSlot()];
        long previousOffset = readOffset(position);
        if (position == 0) {
            if (!reserveEntry()) {
                return FULL;
            }
            position = addEntry();
        }
        LONGS.set(getPage(position), position & (PAGE_BYTES - 1), offset);
        return previousOffset;
    }

    long findOffset(byte[] bytes, int index, int length) {
        if (keyCount == 0) {
            return NOT_FOUND;
        }
        selectKey(bytes, index, length);
        return readOffset((int) slots[findSlot()]);
    }

    /** Loads the slots and entries of the keys in independent reads, so that their CPU cache misses overlap. */
    void prefetchKeys(byte[] bytes, int[] indexes, int[] lengths, int count) {
        int[] hashes = new int[count];
        for (int i = 0; i < count; i++) {
            hashes[i] = lengths[i] > DIGEST_BYTES ? 0 : computeHash(seed, bytes, indexes[i], lengths[i]);
        }
        long sum = 0;
        for (int hash : hashes) {
            sum += slots[hash & (slots.length - 1)];
        }
        int[] positions = new int[count];
        for (int i = 0; i < count; i++) {
            int slot = hashes[i] & (slots.length - 1);
            while (slots[slot] != 0 && (int) (slots[slot] >>> Integer.SIZE) != hashes[i]) {
                slot = (slot + 1) & (slots.length - 1);
            }
            positions[i] = (int) slots[slot];
        }
        for (int position : positions) {
            sum += readOffset(position);
        }
        prefetchSum = sum;
    }

    private long readOffset(int position) {
        return position == 0 ? NOT_FOUND : (long) LONGS.get(getPage(position), position & (PAGE_BYTES - 1));
    }

    private void selectKey(byte[] bytes, int index, int length) {
        if (length > DIGEST_BYTES) {
            sha256.update(bytes, index, length);
            keyBytes = sha256.digest();
            keyIndex = 0;
            keyLength = DIGEST_BYTES;
            keyTag = DIGEST_TAG;
        } else {
            keyBytes = bytes;
            keyIndex = index;
            keyLength = length;
            keyTag = length;
        }
        keyHash = computeHash(seed, keyBytes, keyIndex, keyLength);
    }

    static int computeHash(long seed, byte[] bytes, int startIndex, int length) {
        long hash = mixBits(seed + length);
        int index = startIndex;
        for (; index + Long.BYTES <= startIndex + length; index += Long.BYTES) {
            hash = mixBits(hash ^ (long) LONGS.get(bytes, index));
        }
        long lastBytes = 0;
        for (; index < startIndex + length; index++) {
            lastBytes = lastBytes << Byte.SIZE | (bytes[index] & 0xFF);
        }
        return (int) mixBits(mixBits(hash ^ lastBytes));
    }

    private static long mixBits(long value) {
        return value * MULTIPLIER ^ Math.unsignedMultiplyHigh(value, MULTIPLIER);
    }

    /** Returns the slot of the current key, or the free slot at which it belongs. */
    private int findSlot() {
        int mask = slots.length - 1;
        int slot = keyHash & mask;
        while (slots[slot] != 0 && !((int) (slots[slot] >>> Integer.SIZE) == keyHash && hasKey((int) slots[slot]))) {
            slot = (slot + 1) & mask;
        }
        return slot;
    }

    private boolean hasKey(int position) {
        byte[] page = getPage(position);
        int index = (position & (PAGE_BYTES - 1)) + ENTRY_HEADER_BYTES;
        return page[index - 1] == keyTag
                && Arrays.equals(page, index, index + keyLength, keyBytes, keyIndex, keyIndex + keyLength);
    }

    private boolean reserveEntry() {
        int slotCount = keyCount >= slots.length / 4 * 3 ? 2 * slots.length : slots.length;
        if (keyCount > 0 && (long) slotCount * Long.BYTES + endPosition + ENTRY_HEADER_BYTES + keyLength > maxBytes) {
            return false;
        }
        if (slotCount > slots.length) {
            long[] previousSlots = slots;
            slots = new long[slotCount];
            for (long entry : previousSlots) {
                if (entry != 0) {
                    int slot = (int) (entry >>> Integer.SIZE) & (slotCount - 1);
                    while (slots[slot] != 0) {
                        slot = (slot + 1) & (slotCount - 1);
                    }
                    slots[slot] = entry;
                }
            }
        }
        return true;
    }

    private int addEntry() {
        if (endPosition + ENTRY_HEADER_BYTES + keyLength > pages.size() * PAGE_BYTES) {
            endPosition = Math.max(1, pages.size() * PAGE_BYTES);
            pages.add(new byte[PAGE_BYTES]);
        }
        int position = endPosition;
        int index = (position & (PAGE_BYTES - 1)) + ENTRY_HEADER_BYTES;
        getPage(position)[index - 1] = (byte) keyTag;
        System.arraycopy(keyBytes, keyIndex, getPage(position), index, keyLength);
        slots[findSlot()] = (long) keyHash << Integer.SIZE | position;
        endPosition += ENTRY_HEADER_BYTES + keyLength;
        keyCount++;
        return position;
    }

    private byte[] getPage(int position) {
        return pages.get(position >>> PAGE_BITS);
    }
}
