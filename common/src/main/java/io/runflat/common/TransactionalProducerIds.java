package io.runflat.common;

/**
 * The layout of a transactional producer's ID: the bits {@code 011}, 14 bits for the index of its coordinator's
 * partition, and the low 47 bits of an allocated ID. A leader thus finds the coordinator from a batch header alone.
 */
public final class TransactionalProducerIds {
    private static final int PREFIX_SHIFT = 61;
    private static final long PREFIX = 0b011;
    private static final int INDEX_SHIFT = 47;

    /** Ordinary producer IDs stay below this one. */
    public static final long LOWEST_ID = PREFIX << PREFIX_SHIFT;

    public static final int MAX_COORDINATOR_COUNT = 1 << (PREFIX_SHIFT - INDEX_SHIFT);

    private TransactionalProducerIds() {}

    public static long createId(int coordinatorIndex, long allocatedId) {
        Checks.checkState(
                coordinatorIndex >= 0 && coordinatorIndex < MAX_COORDINATOR_COUNT,
                "A producer ID cannot hold coordinatorIndex=%s",
                coordinatorIndex);
        return LOWEST_ID | ((long) coordinatorIndex << INDEX_SHIFT) | (allocatedId & ((1L << INDEX_SHIFT) - 1));
    }

    public static boolean isTransactional(long producerId) {
        return producerId >= LOWEST_ID;
    }

    /** Returns the index of the coordinator's partition in the offsets topic. */
    public static int getCoordinatorIndex(long producerId) {
        return (int) (producerId >>> INDEX_SHIFT) & (MAX_COORDINATOR_COUNT - 1);
    }
}
