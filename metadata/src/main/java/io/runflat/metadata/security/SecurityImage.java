package io.runflat.metadata.security;

import java.util.Collections;
import java.util.SortedMap;

/**
 * Immutable. Successive images share each component that did not change, so readers key their caches by reference.
 *
 * @param quotas bytes per second
 */
public record SecurityImage(
        AclSet acls, SortedMap<ScramCredential.Key, ScramCredential> credentials, SortedMap<QuotaKey, Long> quotas) {
    public static final SecurityImage EMPTY =
            new SecurityImage(AclSet.EMPTY, Collections.emptySortedMap(), Collections.emptySortedMap());
}
