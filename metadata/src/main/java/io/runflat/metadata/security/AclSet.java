package io.runflat.metadata.security;

import io.runflat.metadata.security.PatternRules.Grants;
import java.util.Collection;
import java.util.Collections;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The ACLs of a cluster, indexed so that a decision visits only the client's ACLs on the matching patterns. Immutable.
 */
public final class AclSet {
    public static final AclSet EMPTY = new AclSet(List.of());

    private final List<Acl> acls;
    private final Object version = new Object();
    private final Map<ResourcePattern, PatternRules> literalRules = new HashMap<>();
    private final Map<ResourceType, NavigableMap<String, PatternRules>> prefixedRules =
            new EnumMap<>(ResourceType.class);
    private final Map<String, List<Acl>> topicGrantsByPrincipal;

    public AclSet(Collection<Acl> acls) {
        this.acls = List.copyOf(acls);
        // In sorted order, a prefix precedes its extensions.
        acls.stream()
                .collect(Collectors.groupingBy(Acl::pattern, TreeMap::new, Collectors.toList()))
                .forEach(this::addPattern);
        this.topicGrantsByPrincipal = acls.stream()
                .filter(acl -> acl.allowed() && acl.pattern().type() == ResourceType.TOPIC)
                .collect(Collectors.groupingBy(Acl::principal));
    }

    /** Identifies this instance without retaining its ACLs. */
    public Object getVersion() {
        return version;
    }

    public List<Acl> getAcls() {
        return acls;
    }

    /**
     * Returns the {@linkplain AclOperation#getBit set} of operations that some ACL allows and none denies.
     *
     * @param allowIfNoAcl whether everything is allowed on a resource that has no ACL for any principal
     */
    public int computeAllowedOperations(
            String principal, String host, ResourceType type, String name, boolean allowIfNoAcl) {
        @Nullable
        PatternRules[] matches = {
            literalRules.get(new ResourcePattern(type, name, false)),
            literalRules.get(new ResourcePattern(type, ResourcePattern.WILDCARD_NAME, false)),
            findLongestPrefix(type, name)
        };
        boolean hasAcl = false;
        Grants grants = Grants.NONE;
        for (PatternRules rules : matches) {
            if (rules != null) {
                hasAcl = true;
                grants = grants.addGrants(rules.computeGrants(principal, host));
            }
        }
        return !hasAcl && allowIfNoAcl ? ~0 : grants.allowedSet() & ~grants.deniedSet();
    }

    /** Returns whether {@code operation} is allowed on at least one topic name, which need not exist. */
    public boolean isAllowedOnAnyTopic(String principal, String host, AclOperation operation, boolean allowIfNoAcl) {
        // No literal ACL is expected for a name that ends in NUL, so it represents the rest of a prefix's names.
        String suffix = "\0";
        Stream<String> allowedNames = Stream.of(principal, Acl.ANY_USER)
                .flatMap(grantee -> topicGrantsByPrincipal.getOrDefault(grantee, List.of()).stream())
                .filter(acl -> acl.matchesClient(principal, host))
                .map(acl -> acl.pattern().name() + (acl.pattern().prefixed() ? suffix : ""));
        return Stream.concat(Stream.of(suffix), allowedNames)
                .anyMatch(name -> (computeAllowedOperations(principal, host, ResourceType.TOPIC, name, allowIfNoAcl)
                                & operation.getBit())
                        != 0);
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof AclSet set && acls.equals(set.acls);
    }

    @Override
    public int hashCode() {
        return acls.hashCode();
    }

    private void addPattern(ResourcePattern pattern, List<Acl> patternAcls) {
        String name = pattern.name();
        if (pattern.prefixed()) {
            PatternRules rules = new PatternRules(name, patternAcls, findLongestPrefix(pattern.type(), name));
            prefixedRules.computeIfAbsent(pattern.type(), _ -> new TreeMap<>()).put(name, rules);
        } else {
            literalRules.put(pattern, new PatternRules(name, patternAcls, null));
        }
    }

    /** Every prefix of {@code name} is also a prefix of the greatest pattern that is not above {@code name}. */
    private @Nullable PatternRules findLongestPrefix(ResourceType type, String name) {
        Map.Entry<String, PatternRules> floor = prefixedRules
                .getOrDefault(type, Collections.emptyNavigableMap())
                .floorEntry(name);
        return floor == null ? null : floor.getValue().findLongestPrefix(name);
    }
}
