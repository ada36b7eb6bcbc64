package io.runflat.kafka.memory;

import io.runflat.kafka.config.KafkaServerConfig;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.ToLongFunction;

/**
 * The budgets for the memory that client connections cause on one broker. Work that competes for memory has separate
 * pools, so that a pool that is exhausted delays only its own kind. docs/reference/limits.md describes each.
 * Thread-safe.
 */
public final class ClientMemory {
    public enum Pool {
        /** Direct memory: request frames, including the batches that wait for an append. */
        REQUESTS,

        /** The requests above 64 KiB that are admitted while {@link #REQUESTS} is exhausted. It counts them too. */
        LARGE_REQUEST_RESERVE,

        /** The same for smaller requests. */
        SMALL_REQUEST_RESERVE,

        /** Direct memory: Fetch responses until the socket has accepted them. */
        RESPONSES,

        /** Direct memory: the responses of all other APIs. */
        OTHER_RESPONSES,

        /** Heap: decoded requests, the work that they start, and their responses before encoding. */
        PRODUCE_HEAP,
        FETCH_HEAP,
        OTHER_HEAP,

        /** Heap: what fetch sessions keep between requests. */
        FETCH_SESSIONS,

        /** Heap: the rejected batches that connections remember, to keep the order of their retries. */
        REJECTIONS,
        /** Heap: the batches that timestamp lookups search. */
        LOOKUPS,

        /** Heap: encoded Metadata responses that clients share. */
        METADATA_CACHE
    }

    /** The pool, the unused parts of its read buffers, two reserves, and held batches of twice the pool. */
    private static final double REQUEST_PEAK_FACTOR = 6;

    /** Three times {@link Pool#RESPONSES}, and three times {@link Pool#OTHER_RESPONSES}. */
    private static final double RESPONSE_PEAK_FACTOR = 4.5;

    /** A pool admits one request or response beyond its limit, and a request's batches may be copied. */
    private static final double OVERSIZED_BUFFER_COUNT = 2;

    /** The tiny requests and responses that no pool delays. */
    private static final double DIRECT_BYTES_PER_CONNECTION = 8 * 1024;

    private final Map<Pool, ClientMemoryBudget> budgets = new EnumMap<>(Pool.class);
    private final AtomicLong heldBatchBytes = new AtomicLong();
    private final AtomicLong closedConnectionBytes = new AtomicLong();
    private final AtomicLong closedInputBytes = new AtomicLong();
    private final RequestReserve largeRequestReserve;
    private final RequestReserve smallRequestReserve;

    public ClientMemory(ToLongFunction<Pool> getLimitBytes) {
        for (Pool pool : Pool.values()) {
            budgets.put(pool, new ClientMemoryBudget(getLimitBytes.applyAsLong(pool)));
        }
        largeRequestReserve = new RequestReserve(Objects.requireNonNull(budgets.get(Pool.LARGE_REQUEST_RESERVE)));
        smallRequestReserve = new RequestReserve(Objects.requireNonNull(budgets.get(Pool.SMALL_REQUEST_RESERVE)));
    }

    public static long computeLimitBytes(Pool pool, KafkaServerConfig config, long heapBytes) {
        return switch (pool) {
            case REQUESTS, LARGE_REQUEST_RESERVE, SMALL_REQUEST_RESERVE -> config.requestMemoryBytes();
            case RESPONSES -> config.responseMemoryBytes();
            case OTHER_RESPONSES -> config.responseMemoryBytes() / 2;
            case PRODUCE_HEAP, FETCH_HEAP, OTHER_HEAP, FETCH_SESSIONS, REJECTIONS -> heapBytes / 8;
            case LOOKUPS, METADATA_CACHE -> heapBytes / 32;
        };
    }

    /** Returns the direct memory of all connections while every pool is exhausted, without the buffers of TLS. */
    public static double computePeakDirectBytes(
            long requestMemoryBytes, long responseMemoryBytes, int maxRequestBytes, int connectionCount) {
        return REQUEST_PEAK_FACTOR * requestMemoryBytes
                + RESPONSE_PEAK_FACTOR * responseMemoryBytes
                + OVERSIZED_BUFFER_COUNT * maxRequestBytes
                + DIRECT_BYTES_PER_CONNECTION * connectionCount;
    }

    public ClientMemoryBudget getBudget(Pool pool) {
        return Objects.requireNonNull(budgets.get(pool));
    }

    RequestReserve getReserve(int requestBytes) {
        return requestBytes <= ReadAdmission.SMALL_REQUEST_BYTES ? smallRequestReserve : largeRequestReserve;
    }

    /** The part of {@link Pool#REQUESTS} that is in a {@link HeldBatchMemory}. */
    AtomicLong getHeldBatchBytes() {
        return heldBatchBytes;
    }

    /** What {@link ClosedInputAdmission} has admitted for the connections that have not yet been released. */
    AtomicLong getClosedInputBytes() {
        return closedInputBytes;
    }

    /** The part of {@link Pool#REQUESTS} that closed connections retain while they wait for their quota. */
    public AtomicLong getClosedConnectionBytes() {
        return closedConnectionBytes;
    }
}
