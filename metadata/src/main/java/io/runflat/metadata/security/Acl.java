package io.runflat.metadata.security;

import java.util.Comparator;

/**
 * Allows or denies one operation.
 *
 * @param principal such as {@code User:alice}, or {@code User:*} for all
 * @param host a client's IP address in the format of {@code InetAddress.getHostAddress}, or {@code *} for all
 */
public record Acl(ResourcePattern pattern, String principal, String host, AclOperation operation, boolean allowed)
        implements Comparable<Acl> {
    public static final String WILDCARD = "*";
    public static final String USER_PREFIX = "User:";

    static final String ANY_USER = USER_PREFIX + WILDCARD;
    private static final Comparator<Acl> ORDER = Comparator.comparing(Acl::pattern)
            .thenComparing(Acl::principal)
            .thenComparing(Acl::host)
            .thenComparing(Acl::operation)
            .thenComparing(Acl::allowed);

    boolean matchesClient(String clientPrincipal, String clientHost) {
        return (principal.equals(clientPrincipal) || principal.equals(ANY_USER))
                && (host.equals(clientHost) || host.equals(WILDCARD));
    }

    @Override
    public int compareTo(Acl other) {
        return ORDER.compare(this, other);
    }
}
