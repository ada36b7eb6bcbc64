package io.runflat.metadata;

import java.util.Locale;

/** What the controller moves without an operator's request. */
public enum BalancerMode {
    OFF,
    LEADERS,
    ALL;

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
