package io.runflat.metadata.security;

import java.util.Collections;
import java.util.Set;
import java.util.SortedMap;

/**
 * Immutable. Successive images share each component that did not change, so readers key their caches by reference.
 *
 * @param quotas rates per second, in the unit of their {@link QuotaKey.Type}
 * @param deletedUsers the users of which a credential was deleted, whether or not they have one now
 * @param mayLackDeletedUsers whether the cluster was formed by a release that can have dropped deleted users
 */
public record SecurityImage(
        AclSet acls,
        SortedMap<ScramCredential.Key, ScramCredential> credentials,
        SortedMap<QuotaKey, Long> quotas,
        Set<String> deletedUsers,
        boolean mayLackDeletedUsers) {
    public static final SecurityImage EMPTY =
            new SecurityImage(AclSet.EMPTY, Collections.emptySortedMap(), Collections.emptySortedMap(), Set.of());

    public SecurityImage(
            AclSet acls,
            SortedMap<ScramCredential.Key, ScramCredential> credentials,
            SortedMap<QuotaKey, Long> quotas,
            Set<String> deletedUsers) {
        this(acls, credentials, quotas, deletedUsers, /* mayLackDeletedUsers= */ false);
    }
}
