package io.runflat.replication.compaction;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;

class KeyMapTest {
    private static final long SEED = 7;
    private static final int MAX_BYTES = 1 << 20;

    private final KeyMap map = new KeyMap(MAX_BYTES, SEED);

    @Test
    void distinguishesKeysWithTheSameHash() {
        Map<Integer, byte[]> keysByHash = new HashMap<>();
        byte[] first = null;
        byte[] second = null;
        for (long number = 0; first == null; number++) {
            second = encodeKey(number, Long.BYTES);
            first = keysByHash.put(KeyMap.computeHash(SEED, second, 0, second.length), second);
        }

        putOffset(first, 1);
        assertThat(findOffset(second)).isEqualTo(KeyMap.NOT_FOUND);
        putOffset(second, 2);
        assertThat(findOffset(first)).isEqualTo(1);
    }

    @Test
    void distinguishesALongKeyFromItsDigestAndFromItsPrefix() throws Exception {
        byte[] key = encodeKey(1, 1_000);
        putOffset(key, 1);
        putOffset(new byte[0], 2);

        assertThat(findOffset(MessageDigest.getInstance("SHA-256").digest(key))).isEqualTo(KeyMap.NOT_FOUND);
        assertThat(findOffset(encodeKey(1, 999))).isEqualTo(KeyMap.NOT_FOUND);
        assertThat(findOffset(key)).isEqualTo(1);
        assertThat(findOffset(new byte[0])).isEqualTo(2);
    }

    @Test
    void rejectsOnlyNewKeysAtItsLimit() {
        int keyCount = 0;
        while (putOffset(encodeKey(keyCount, 16), keyCount)) {
            keyCount++;
        }

        assertThat(keyCount).isBetween(MAX_BYTES / 50, MAX_BYTES / 33);
        for (int number = 0; number < keyCount; number++) {
            assertThat(findOffset(encodeKey(number, 16))).isEqualTo(number);
            assertThat(putOffset(encodeKey(number, 16), 0)).isTrue();
        }
    }

    private boolean putOffset(byte[] key, long offset) {
        return map.putOffset(key, 0, key.length, offset) != KeyMap.FULL;
    }

    private long findOffset(byte[] key) {
        return map.findOffset(key, 0, key.length);
    }

    private static byte[] encodeKey(long number, int length) {
        return ByteBuffer.allocate(length).putLong(number).array();
    }
}
