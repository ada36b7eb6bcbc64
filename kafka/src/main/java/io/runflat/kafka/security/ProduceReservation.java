package io.runflat.kafka.security;

/**
 * The bytes of one connection's waiting Produce requests that are already charged to {@code limit}. A request is due
 * when the bytes that were charged before it are repaid, so later requests cannot starve it. Owned by the connection's
 * loop.
 */
final class ProduceReservation {
    private static final double NANOS_PER_SECOND = 1e9;

    private final ClientQuotas quotas;
    private final ClientQuotas.Limit limit;
    private long reservedBytes;
    private long nextDueNanos;

    /** When all of {@link #reservedBytes} are repaid. */
    private long endNanos;

    ProduceReservation(ClientQuotas quotas, ClientQuotas.Limit limit) {
        this.quotas = quotas;
        this.limit = limit;
    }

    ClientQuotas.Limit getLimit() {
        return limit;
    }

    /** Increases the reservation to at least {@code totalBytes}. */
    void reserveBytes(long totalBytes, long nowNanos) {
        if (totalBytes > reservedBytes) {
            endNanos = nowNanos + quotas.getBucket(limit, nowNanos).chargeBytes(totalBytes - reservedBytes, nowNanos);
            if (reservedBytes == 0) {
                nextDueNanos = computeStartNanos(totalBytes);
            }
            reservedBytes = totalBytes;
        }
    }

    boolean hasReservedBytes() {
        return reservedBytes > 0;
    }

    /** Returns the time until the next request is due. */
    long getWaitNanos(long nowNanos) {
        return Math.max(nextDueNanos - nowNanos, 0);
    }

    /** Takes {@code byteCount} from the reservation, unless that is smaller. */
    boolean tryConsumeBytes(int byteCount) {
        if (byteCount > reservedBytes) {
            return false;
        }
        reservedBytes -= byteCount;
        nextDueNanos = computeStartNanos(reservedBytes);
        return true;
    }

    /** Refunds the bytes that no request has consumed. */
    void releaseBytes(long nowNanos) {
        if (reservedBytes > 0) {
            quotas.getBucket(limit, nowNanos).chargeBytes(-reservedBytes, nowNanos);
            reservedBytes = 0;
        }
    }

    private long computeStartNanos(long byteCount) {
        return endNanos - (long) Math.ceil((double) byteCount / limit.rate() * NANOS_PER_SECOND);
    }
}
