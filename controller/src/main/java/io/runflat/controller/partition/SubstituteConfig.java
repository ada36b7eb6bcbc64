package io.runflat.controller.partition;

/**
 * @param enabled whether new substitutes are assigned; existing ones are released in either case
 * @param returnDelayMs how long a recovered replica stays healthy before it takes its slot back. A restarted broker
 *     waits a tenth of it. The wait doubles with each flapping that fences the broker, up to twice this value.
 * @param gracePeriodMs the outage after which a replica is replaced permanently
 */
public record SubstituteConfig(boolean enabled, long returnDelayMs, long gracePeriodMs) {
    public static final SubstituteConfig DEFAULT = new SubstituteConfig(true, 10_000, 1_800_000);
}
