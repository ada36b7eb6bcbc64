package io.runflat.lifecycle;

import io.runflat.common.Clock;
import io.runflat.control.log.AdminChange;
import io.runflat.control.log.CommittedMetadata;
import io.runflat.control.ordering.AdminResources;
import io.runflat.control.ordering.ChangeHistory;
import io.runflat.control.protocol.ControllerRequest;
import io.runflat.control.protocol.RequestOrigin;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Compares the admin requests of a broker's clients with the admin changes in its metadata. The history is the broker's
 * own, so no controller election affects it. Belongs to the control loop.
 */
final class AdminRequestFilter {
    private static final int HISTORY_CAPACITY = 32_768;

    private final CommittedMetadata metadata;
    private final Clock clock;
    private final ChangeHistory history = new ChangeHistory();

    AdminRequestFilter(CommittedMetadata metadata, Clock clock) {
        this.metadata = metadata;
        this.clock = clock;
        metadata.setAdminChangeListener(this::recordChange);
    }

    ChangeHistory.Decision decideRequest(ControllerRequest<?> request, RequestOrigin origin) {
        return history.decideRequest(
                origin,
                AdminResources.listResources(request, metadata.getState()).checkedIds(),
                clock.getMonotonicNanos());
    }

    /** The change is acknowledged only after this call, so it is older than every request that follows that. */
    private void recordChange(AdminChange change) {
        long timeNanos = clock.getMonotonicNanos() - TimeUnit.MILLISECONDS.toNanos(change.ageMs());
        List<Long> resourceIds = change.resourceIds();
        if (resourceIds == null) {
            history.recordChangeOfAllResources(change.connectionId(), timeNanos);
        } else {
            history.recordChange(resourceIds, change.connectionId(), timeNanos, HISTORY_CAPACITY);
        }
    }
}
