package io.runflat.kafka.codec;

import io.runflat.common.Clock;
import io.runflat.common.MalformedDataException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.protocol.ApiKeys;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the time for decoding one request, and the keys with one hash code, which would slow the handlers' maps.
 * {@link KeyScanner} bounds the codec's own tables.
 */
public final class CollisionGuard {
    private static final int MAX_INLINE_KEY_COUNT = 512;

    private static final int MAX_EQUAL_HASH_COUNT = 256;
    private static final long TIMEOUT_MS = 2_000;

    private final @Nullable Clock clock;
    private final long deadlineMs;
    private final Map<Integer, Integer> countsByHash = new HashMap<>();

    /** Null if a repetition counts as a collision. */
    private final @Nullable Set<Object> distinctKeys;

    private int keyCount;

    private CollisionGuard(@Nullable Clock clock, boolean countsRepetitions) {
        this.clock = clock;
        this.deadlineMs = clock == null ? 0 : clock.getMonotonicMs() + TIMEOUT_MS;
        this.distinctKeys = countsRepetitions ? null : new HashSet<>();
    }

    /** Sends a request with many keys to a worker. */
    public static CollisionGuard createInline() {
        return new CollisionGuard(null, true);
    }

    /** Rejects different strings with one hash code at once, and repeated keys. */
    public static CollisionGuard createForWorker(short apiKey, Clock clock) {
        boolean hasOnlyKeys = switch (ApiKeys.forId(apiKey)) {
            case PRODUCE,
                    OFFSET_FOR_LEADER_EPOCH,
                    OFFSET_DELETE,
                    DELETE_RECORDS,
                    ELECT_LEADERS,
                    DESCRIBE_LOG_DIRS,
                    CREATE_PARTITIONS,
                    JOIN_GROUP -> true;
            default -> false;
        };
        return new CollisionGuard(clock, hasOnlyKeys);
    }

    boolean isInline() {
        return clock == null;
    }

    /** {@code key} is a string or an ID that was just decoded. */
    <T> T recordKey(T key) {
        if (clock == null && ++keyCount > MAX_INLINE_KEY_COUNT) {
            throw new SizeLimitException("more than " + MAX_INLINE_KEY_COUNT + " strings and IDs");
        }
        if (clock != null && (distinctKeys == null || distinctKeys.add(key))) {
            countHash(countsByHash, key.hashCode());
        }
        return key;
    }

    static void countHash(Map<Integer, Integer> countsByHash, int hash) {
        if (countsByHash.merge(hash, 1, Integer::sum) > MAX_EQUAL_HASH_COUNT) {
            throw new MalformedDataException(
                    "request has more than " + MAX_EQUAL_HASH_COUNT + " names or IDs with one hash code");
        }
    }

    void checkTimeout() {
        if (clock != null && clock.getMonotonicMs() > deadlineMs) {
            throw new MalformedDataException("request is not decoded after " + TIMEOUT_MS + " ms");
        }
    }
}
