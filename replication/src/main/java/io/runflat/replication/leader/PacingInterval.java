package io.runflat.replication.leader;

/**
 * Derives from a shard's replication whether the broker's packets wait in queues. If so, fewer and larger packets save
 * more time than they wait for each other; see journal/decisions/packets-per-message.md.
 */
final class PacingInterval {
    /**
     * An acknowledgment on a network without queues takes up to this much longer than the fastest, for its WAL write.
     */
    private static final long FREE_DELAY_NANOS = 4_000_000;

    /** The intervals in both directions are part of the delay, so a factor of 2 or less would sustain itself. */
    private static final int DELAY_PER_INTERVAL = 3;

    private static final long MAX_NANOS = 2_000_000;

    private PacingInterval() {}

    /**
     * Uses the lower median, since one slow follower shows nothing about this broker.
     *
     * @param sortedDelaysNanos by how much each follower's recent acknowledgments were slower than its fastest
     */
    static long computeIntervalNanos(long[] sortedDelaysNanos) {
        long delayNanos = sortedDelaysNanos.length == 0 ? 0 : sortedDelaysNanos[(sortedDelaysNanos.length - 1) / 2];
        return Math.clamp((delayNanos - FREE_DELAY_NANOS) / DELAY_PER_INTERVAL, 0, MAX_NANOS);
    }
}
