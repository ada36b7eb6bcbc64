package io.runflat.replication.leader;

/**
 * The minimum time between two messages of a connection. A message costs its follower a wake-up, a WAL commit and a
 * report, and its commit costs each consumer a Fetch, so a busy connection sends fewer and larger ones.
 */
final class SendInterval {
    private static final long MAX_NANOS = 5_000_000;

    /**
     * Above four partitions with new data per millisecond, each message is larger than the last until the limit is
     * reached.
     */
    private static final long NANOS_PER_STREAM = 250_000;

    private static final long MAX_STREAM_NANOS = 4_000_000;

    private SendInterval() {}

    /**
     * @param streamCount the streams that had data in the previous message
     * @param isAwaitingResponse whether a message awaits its report. If none does, the producers may be waiting for
     *     this one.
     */
    static long computeNanos(long acknowledgmentDelayNanos, int streamCount, boolean isAwaitingResponse) {
        long streamNanos = isAwaitingResponse ? Math.min(streamCount * NANOS_PER_STREAM, MAX_STREAM_NANOS) : 0;
        return Math.clamp(acknowledgmentDelayNanos / 2, streamNanos, MAX_NANOS);
    }
}
