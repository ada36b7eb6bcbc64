package io.runflat.controller.balance;

import io.runflat.metadata.BalancerMode;

/**
 * @param intervalMs the time between load reports, and between plans. The balancer's other periods are multiples of it
 * @param minBrokerLoad in estimated processor cores; a broker below it needs no relief
 */
public record BalancerConfig(BalancerMode mode, int intervalMs, double minBrokerLoad) {
    /** The minimum load is that of about 1,500 small batches, or 10 MB, per second to a broker's leaders. */
    public static final BalancerConfig DEFAULT = new BalancerConfig(BalancerMode.ALL, 10_000, 0.02);
}
