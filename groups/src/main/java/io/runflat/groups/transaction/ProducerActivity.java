package io.runflat.groups.transaction;

import io.runflat.common.ClusterTime;
import io.runflat.groups.log.StoredProducer;
import java.util.concurrent.TimeUnit;

/** What a coordinator knows about a transactional ID beyond the store. Owned by the shard's event loop. */
final class ProducerActivity {
    /** Bounds the decisions that an unavailable participant makes the store retain. */
    static final int MAX_UNDELIVERED_DECISIONS = 16;

    final TransactionContext context;
    final DecisionDelivery delivery;
    final TransactionStarts starts;

    ProducerActivity(TransactionContext context, TransactionStarts starts, DecisionDelivery delivery) {
        this.context = context;
        this.starts = starts;
        this.delivery = delivery;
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
