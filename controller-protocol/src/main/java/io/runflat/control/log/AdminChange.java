package io.runflat.control.log;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An admin request that took effect in an entry, even without a record. Brokers order their own requests against it.
 *
 * @param connectionId the client connection of the request
 * @param ageMs a lower bound of the time from the client's send to the decision
 * @param resourceIds the changed resources, or null if they are unknown
 */
public record AdminChange(
        long connectionId, int ageMs, @Nullable List<Long> resourceIds) {
    /** Stands for an unknown client connection, or for several. */
    public static final long UNKNOWN_CONNECTION_ID = Long.MIN_VALUE;
}
