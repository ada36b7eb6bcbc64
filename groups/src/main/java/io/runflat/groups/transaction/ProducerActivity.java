package io.runflat.groups.transaction;

import io.runflat.common.ClusterTime;
import io.runflat.control.protocol.RequestOrigin;
import io.runflat.groups.log.StoredProducer;
import java.util.concurrent.TimeUnit;

/** What a coordinator knows about a transactional ID beyond the store. Owned by the shard's event loop. */
final class ProducerActivity {
    /** Bounds the decisions that an unavailable participant makes the store retain. */
    static final int MAX_UNDELIVERED_DECISIONS = 16;

    final TransactionContext context;
    final DecisionDelivery delivery;
    private final TransactionStarts starts;
    private long registrationNumber;
    private long registrationConnectionId;
    private long registrationNanos;

    ProducerActivity(TransactionContext context, TransactionStarts starts, DecisionDelivery delivery) {
        this.context = context;
        this.starts = starts;
        this.delivery = delivery;
    }

    /** Records that the connection's client waits for the addition of a participant to the ongoing transaction. */
    void recordRegistration(StoredProducer stored, RequestOrigin origin) {
        registrationNumber = stored.getNumber();
        registrationConnectionId = origin.connectionId();
        registrationNanos = origin.arrival().latestNanos();
    }

    /**
     * Returns whether a request cannot have been sent for an earlier transaction: its connection has added a
     * participant to the ongoing one, or is newer than its start. A client that has added one on another connection
     * since the request may have been sent has abandoned it, even if this connection is still open.
     */
    boolean followsStart(StoredProducer stored, RequestOrigin origin) {
        boolean isRegistered = registrationNumber == stored.getNumber();
        if (isRegistered && registrationConnectionId == origin.connectionId()) {
            return true;
        }
        boolean isOvertaken = isRegistered && registrationNanos - origin.getIdleStartNanos() > 0;
        return !isOvertaken && origin.minSendTimeNanos() - starts.getStartNanos(stored) > 0;
    }

    /** Returns the time until the timeout of the ongoing transaction. Both ages are lower bounds. */
    long getRemainingNanos(StoredProducer stored) {
        ClusterTime time = context.clock().getTime();
        long ageNanos = Math.max(
                context.getNowNanos() - starts.getStartNanos(stored),
                time == null ? 0 : TimeUnit.MILLISECONDS.toNanos(time.getMinAgeMs(stored.getUpdateTimeMs())));
        return TimeUnit.MILLISECONDS.toNanos(stored.getTimeoutMs()) - ageNanos;
    }

    boolean mustDelayStart(StoredProducer stored) {
        return !stored.isOngoing() && delivery.getUndeliveredCount() >= MAX_UNDELIVERED_DECISIONS;
    }

    boolean admitParticipants(int participantCount) {
        return context.memory()
                .admitGrowth((long) participantCount * StoredProducer.PARTICIPANT_BYTES, /* createsGroup= */ false);
    }
}
