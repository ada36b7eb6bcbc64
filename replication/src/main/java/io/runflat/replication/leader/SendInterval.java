package io.runflat.replication.leader;

/**
 * Limits the packet rate to a follower whose acknowledgments are slow, as on a network that is short of packets. Other
 * connections send at the end of each cycle.
 */
final class SendInterval {
    private static final long MIN_NANOS = 1_000_000;
    private static final long MAX_NANOS = 4_000_000;
    private static final int MESSAGES_PER_ACKNOWLEDGMENT_DELAY = 3;

    private SendInterval() {}

    /**
     * Returns the earliest monotonic time of the next message. It is a multiple of 1, 2 or 4 ms, so the shards of a
     * thread send in the same cycle and share a packet.
     */
    static long computeNextSendNanos(long lastSendNanos, long acknowledgmentDelayNanos) {
        long maxIntervalNanos = Math.min(acknowledgmentDelayNanos / MESSAGES_PER_ACKNOWLEDGMENT_DELAY, MAX_NANOS);
        long intervalNanos = Long.highestOneBit(maxIntervalNanos / MIN_NANOS) * MIN_NANOS;
        return intervalNanos == 0 ? lastSendNanos : (Math.floorDiv(lastSendNanos, intervalNanos) + 1) * intervalNanos;
    }
}
