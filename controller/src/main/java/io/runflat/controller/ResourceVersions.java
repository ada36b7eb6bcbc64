package io.runflat.controller;

import java.util.Arrays;
import java.util.Collection;

/**
 * The metadata version at which an admin request last changed each resource. A sender that knew this version has
 * compared its request with that change. Resources share the slots of a fixed table, and all start at the first version
 * of the term. Either makes a version too high, which costs only a resend.
 */
final class ResourceVersions {
    private static final int SLOT_COUNT = 1 << 16;

    private final long[] versions = new long[SLOT_COUNT];

    ResourceVersions(long initialVersion) {
        Arrays.fill(versions, initialVersion);
    }

    long getHighestVersion(Collection<Long> resourceIds) {
        return resourceIds.stream()
                .mapToLong(resourceId -> versions[getSlot(resourceId)])
                .max()
                .orElse(0);
    }

    void recordChange(Collection<Long> resourceIds, long version) {
        resourceIds.forEach(resourceId -> versions[getSlot(resourceId)] = version);
    }

    private static int getSlot(long resourceId) {
        return Math.floorMod(Long.hashCode(resourceId), SLOT_COUNT);
    }
}
