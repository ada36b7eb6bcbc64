package io.runflat.metadata.security;

import io.runflat.common.WireTag;
import org.jspecify.annotations.Nullable;

/** Selects ACLs to describe or delete. A null component matches every value. */
public record AclFilter(
        @Nullable ResourceType resourceType,
        @Nullable String resourceName,
        PatternType patternType,
        @Nullable String principal,
        @Nullable String host,
        @Nullable AclOperation operation,
        @Nullable Boolean allowed) {
    /** In the order of Kafka's codes, which start at 1. */
    public enum PatternType {
        /** Patterns of either type whose name is {@code resourceName}. */
        @WireTag(0)
        ANY,
        /** Every pattern that applies to the resource {@code resourceName}. */
        @WireTag(1)
        MATCH,
        @WireTag(2)
        LITERAL,
        @WireTag(3)
        PREFIXED
    }

    public boolean matchesAcl(Acl acl) {
        return matchesValue(resourceType, acl.pattern().type())
                && matchesPattern(acl.pattern())
                && matchesValue(principal, acl.principal())
                && matchesValue(host, acl.host())
                && matchesValue(operation, acl.operation())
                && matchesValue(allowed, acl.allowed());
    }

    private boolean matchesPattern(ResourcePattern pattern) {
        return switch (patternType) {
            case ANY -> matchesValue(resourceName, pattern.name());
            case MATCH -> resourceName == null || pattern.matchesName(resourceName);
            case LITERAL -> !pattern.prefixed() && matchesValue(resourceName, pattern.name());
            case PREFIXED -> pattern.prefixed() && matchesValue(resourceName, pattern.name());
        };
    }

    private static boolean matchesValue(@Nullable Object expected, Object actual) {
        return expected == null || expected.equals(actual);
    }
}
