package io.runflat.groups.model;

/**
 * The broker's settings for transactions.
 *
 * @param maxTimeoutMs {@code transaction.max.timeout.ms}
 * @param idExpirationMs {@code transactional.id.expiration.ms}
 * @param memoryBytes {@code transaction.memory.bytes}
 */
public record TransactionConfig(int maxTimeoutMs, long idExpirationMs, long memoryBytes) {
    /** Flink's sink asks for a timeout of one hour by default. */
    public static final TransactionConfig DEFAULTS = new TransactionConfig(3_600_000, 7 * 24 * 3_600_000L, 256 << 20);
}
