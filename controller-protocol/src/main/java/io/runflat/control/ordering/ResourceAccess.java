package io.runflat.control.ordering;

import java.nio.charset.StandardCharsets;
import java.util.Collection;
import java.util.UUID;

/**
 * The resources of one request. Two requests conflict if one checks a resource that the other changes.
 *
 * @param checkedIds the resources whose later change the request must not overwrite
 * @param changedIds the resources that the request changes, or confirms without a difference
 */
public record ResourceAccess(Collection<Long> checkedIds, Collection<Long> changedIds) {
    /** Returns a hash of {@code resourceName}. A collision only makes two requests conflict. */
    public static long computeResourceId(String resourceName) {
        return UUID.nameUUIDFromBytes(resourceName.getBytes(StandardCharsets.UTF_8))
                .getMostSignificantBits();
    }
}
