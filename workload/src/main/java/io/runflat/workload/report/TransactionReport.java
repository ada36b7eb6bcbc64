package io.runflat.workload.report;

/**
 * The transactions of the measured period. Both latencies count from a transaction's intended start.
 *
 * @param abortedCount those that their producer aborted, or that were fenced on purpose
 * @param failedCount those that ended with an error, and may have committed
 * @param commitLatency until the commit returned
 * @param visibilityLatency until a {@code read_committed} consumer had a record
 */
public record TransactionReport(long abortedCount, long failedCount, Latency commitLatency, Latency visibilityLatency) {
    TransactionReport mergeWith(TransactionReport other) {
        return new TransactionReport(
                abortedCount + other.abortedCount,
                failedCount + other.failedCount,
                commitLatency.mergeWith(other.commitLatency),
                visibilityLatency.mergeWith(other.visibilityLatency));
    }
}
