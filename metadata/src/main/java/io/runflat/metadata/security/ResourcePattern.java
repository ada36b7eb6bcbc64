package io.runflat.metadata.security;

import java.util.Comparator;

/** The resources of one type that have {@code name}, or start with it if {@code prefixed}. */
public record ResourcePattern(ResourceType type, String name, boolean prefixed) implements Comparable<ResourcePattern> {
    public static final String CLUSTER_NAME = "kafka-cluster";
    static final String WILDCARD_NAME = "*";

    private static final Comparator<ResourcePattern> ORDER = Comparator.comparing(ResourcePattern::type)
            .thenComparing(ResourcePattern::name)
            .thenComparing(ResourcePattern::prefixed);

    public boolean matchesName(String resourceName) {
        return prefixed ? resourceName.startsWith(name) : name.equals(resourceName) || name.equals(WILDCARD_NAME);
    }

    @Override
    public int compareTo(ResourcePattern other) {
        return ORDER.compare(this, other);
    }
}
