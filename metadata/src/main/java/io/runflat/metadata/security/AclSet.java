package io.runflat.metadata.security;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The ACLs of a cluster, indexed so that a decision costs one lookup per distinct prefix length. Immutable. */
public final class AclSet {
    public static final AclSet EMPTY = new AclSet(List.of());

    private final List<Acl> acls;
    private final Map<ResourcePattern, List<Acl>> aclsByPattern;
    private final int[] prefixLengths;

    public AclSet(Collection<Acl> acls) {
        this.acls = List.copyOf(acls);
        this.aclsByPattern = acls.stream().collect(Collectors.groupingBy(Acl::pattern));
        this.prefixLengths = acls.stream()
                .filter(acl -> acl.pattern().prefixed())
                .mapToInt(acl -> acl.pattern().name().length())
                .distinct()
                .toArray();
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
        List<Acl> candidates = new ArrayList<>(getPatternAcls(type, name, false));
        candidates.addAll(getPatternAcls(type, ResourcePattern.WILDCARD_NAME, false));
        for (int length : prefixLengths) {
            if (length <= name.length()) {
                candidates.addAll(getPatternAcls(type, name.substring(0, length), true));
            }
        }
        int allowedSet = candidates.isEmpty() && allowIfNoAcl ? ~0 : 0;
        int deniedSet = 0;
        for (Acl acl : candidates) {
            if (acl.matchesClient(principal, host)) {
                allowedSet |= acl.allowed() ? acl.operation().getAllowedSet() : 0;
                deniedSet |= acl.allowed() ? 0 : acl.operation().getDeniedSet();
            }
        }
        return allowedSet & ~deniedSet;
    }

    /** Returns whether {@code operation} is allowed on at least one topic name, which need not exist. */
    public boolean isAllowedOnAnyTopic(String principal, String host, AclOperation operation, boolean allowIfNoAcl) {
        // No literal ACL is expected for a name that ends in NUL, so it represents the rest of a prefix's names.
        String suffix = "\0";
        Stream<String> allowedNames = acls.stream()
                .filter(acl -> acl.allowed()
                        && acl.pattern().type() == ResourceType.TOPIC
                        && acl.matchesClient(principal, host))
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

    private List<Acl> getPatternAcls(ResourceType type, String name, boolean prefixed) {
        return aclsByPattern.getOrDefault(new ResourcePattern(type, name, prefixed), List.of());
    }
}
