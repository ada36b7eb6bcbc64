package io.runflat.metadata.security;

import io.runflat.common.WireTag;
import java.util.Comparator;
import java.util.Locale;

/** One rate limit of the clients that {@code user} and {@code clientId} select. */
public record QuotaKey(Selector user, Selector clientId, Type type) implements Comparable<QuotaKey> {
    private static final Comparator<Selector> SELECTOR_ORDER =
            Comparator.comparing(Selector::match).thenComparing(Selector::name);
    private static final Comparator<QuotaKey> ORDER = Comparator.comparing(QuotaKey::user, SELECTOR_ORDER)
            .thenComparing(QuotaKey::clientId, SELECTOR_ORDER)
            .thenComparing(QuotaKey::type);

    public enum Type {
        @WireTag(0)
        PRODUCER_BYTE_RATE,
        @WireTag(1)
        CONSUMER_BYTE_RATE,
        /** Its rate is in nanoseconds of thread time per second. */
        @WireTag(2)
        REQUEST_PERCENTAGE;

        /** The stored rate that a value of 1 stands for. */
        public long getRateUnit() {
            return this == REQUEST_PERCENTAGE ? 10_000_000 : 1;
        }

        /** Returns {@code rate} in the unit of Kafka's setting. */
        public double convertToValue(long rate) {
            return (double) rate / getRateUnit();
        }

        public String getSettingName() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    /** In descending order of precedence. */
    public enum Match {
        /** The clients with one name. */
        @WireTag(0)
        EXACT,
        /** Each name has a limit of its own. */
        @WireTag(1)
        DEFAULT,
        /** All names share the limit. */
        @WireTag(2)
        OMITTED
    }

    /** {@code name} is empty unless {@code match} is {@code EXACT}. */
    public record Selector(Match match, String name) {
        public static Selector create(Match match, String name) {
            return new Selector(match, match == Match.EXACT ? name : "");
        }
    }

    @Override
    public int compareTo(QuotaKey other) {
        return ORDER.compare(this, other);
    }
}
