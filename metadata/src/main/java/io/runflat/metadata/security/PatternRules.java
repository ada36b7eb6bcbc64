package io.runflat.metadata.security;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The ACLs of one resource pattern, indexed by client. Immutable. */
final class PatternRules {
    private record Client(String principal, String host) implements Comparable<Client> {
        @Override
        public int compareTo(Client other) {
            int order = principal.compareTo(other.principal);
            return order != 0 ? order : host.compareTo(other.host);
        }
    }

    /** Two {@linkplain AclOperation#getBit sets} of operations. */
    record Grants(int allowedSet, int deniedSet) {
        static final Grants NONE = new Grants(0, 0);

        Grants addGrants(@Nullable Grants other) {
            return other == null ? this : new Grants(allowedSet | other.allowedSet, deniedSet | other.deniedSet);
        }
    }

    private final String name;
    private final @Nullable PatternRules parent;
    private final Map<Client, Grants> grantsByClient;

    /** {@code parent} is the longest other prefixed pattern that matches all names of this prefixed one. */
    PatternRules(String name, List<Acl> acls, @Nullable PatternRules parent) {
        this.name = name;
        this.parent = parent;
        this.grantsByClient = HashMap.newHashMap(acls.size());
        for (Acl acl : acls) {
            Grants grants = acl.allowed()
                    ? new Grants(acl.operation().getAllowedSet(), 0)
                    : new Grants(0, acl.operation().getDeniedSet());
            grantsByClient.merge(new Client(acl.principal(), acl.host()), grants, Grants::addGrants);
        }
    }

    /** Returns the longest of this pattern and its ancestors that is a prefix of {@code resourceName}. */
    @Nullable
    PatternRules findLongestPrefix(String resourceName) {
        PatternRules rules = this;
        while (rules != null && !resourceName.startsWith(rules.name)) {
            rules = rules.parent;
        }
        return rules;
    }

    /** Includes the grants of the ancestors. */
    Grants computeGrants(String principal, String host) {
        Grants grants = Grants.NONE;
        for (PatternRules rules = this; rules != null; rules = rules.parent) {
            grants = grants.addGrants(rules.grantsByClient.get(new Client(principal, host)))
                    .addGrants(rules.grantsByClient.get(new Client(principal, Acl.WILDCARD)))
                    .addGrants(rules.grantsByClient.get(new Client(Acl.ANY_USER, host)))
                    .addGrants(rules.grantsByClient.get(new Client(Acl.ANY_USER, Acl.WILDCARD)));
        }
        return grants;
    }
}
