package io.runflat.replication.admission;

import io.runflat.replication.RejectionHistory;
import io.runflat.replication.admission.Decision.Wait;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A partition's held batches, in arrival order. */
final class WaitingBatches {
    private final Set<Wait> reasons = EnumSet.noneOf(Wait.class);
    private final Set<@Nullable RejectionHistory> blockedConnections = new HashSet<>(0);
    private List<IncomingBatch> batches = new ArrayList<>(0);

    boolean isEmpty() {
        return batches.isEmpty();
    }

    boolean containsReason(Wait reason) {
        return reasons.contains(reason);
    }

    /** Returns whether an earlier batch of the same connection must be decided first. */
    boolean isBlocked(IncomingBatch batch) {
        return !blockedConnections.isEmpty() && blockedConnections.contains(batch.getConnection());
    }

    /** {@code reason} is null for a batch that only waits for earlier ones. */
    void addBatch(IncomingBatch batch, @Nullable Wait reason) {
        batches.add(batch);
        if (reason != null) {
            reasons.add(reason);
        }
        if (reason != Wait.PREDECESSOR) {
            blockedConnections.add(batch.getConnection());
        }
    }

    /** Notes that the responses to the producer's held batches now delay the response to {@code admitted}. */
    void markOvertaken(IncomingBatch admitted) {
        for (IncomingBatch batch : batches) {
            batch.delaysResponse |= batch.identity.producerId() == admitted.identity.producerId();
        }
    }

    List<IncomingBatch> removeAll() {
        List<IncomingBatch> removed = batches;
        batches = new ArrayList<>(0);
        reasons.clear();
        blockedConnections.clear();
        return removed;
    }
}
