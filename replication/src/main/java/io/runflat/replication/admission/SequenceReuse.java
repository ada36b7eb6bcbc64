package io.runflat.replication.admission;

import io.runflat.common.CodeProbes;
import io.runflat.replication.AppendOrigin;
import io.runflat.replication.ClientActivity;
import io.runflat.replication.RejectionHistory.Rejection;
import io.runflat.replication.admission.Decision.Reject;
import io.runflat.replication.leader.Leader;
import io.runflat.replication.state.ReplicaState;
import io.runflat.storage.OffsetRange;
import io.runflat.storage.PartitionLog;
import io.runflat.storage.TransactionHistory;
import io.runflat.storage.TransactionalProducer;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a transaction's second batch from opening it. librdkafka reuses the sequences of a stored batch that it has
 * aborted without a response. Its second batch is then next in sequence, and a success would make it commit without the
 * first.
 *
 * <p>So a batch that opens a transaction within a producer epoch needs one of these proofs that it is the oldest:
 *
 * <ul>
 *   <li>Its connection has acknowledged the producer's last batch, and has rejected none since.
 *   <li>That batch is in a committed transaction.
 *   <li>It is at its third attempt; see {@link DuplicateDetector}.
 * </ul>
 */
final class SequenceReuse {
    /** Bounds the memory. An expired acknowledgment costs only retries. */
    private static final long ACKNOWLEDGMENT_RETENTION_MS = 60_000;

    private record Acknowledgment(ClientActivity client, long baseOffset, long timeMs) {}

    private final ReplicaState replica;

    /** By producer ID, in the order of their times. */
    private SequencedMap<Long, Acknowledgment> acknowledgments = new LinkedHashMap<>(0);

    SequenceReuse(ReplicaState replica) {
        this.replica = replica;
    }

    static boolean appliesTo(IncomingBatch batch) {
        return batch.profile.mayInferAcknowledgments()
                && batch.transactionalClient != null
                && !batch.transactionalClient.expectsRegistration();
    }

    void recordAcknowledgment(IncomingBatch batch, long baseOffset) {
        if (batch.origin == null) {
            return;
        }
        long nowMs = replica.getShard().getTimeMs();
        acknowledgments.putLast(
                batch.identity.producerId(), new Acknowledgment(batch.origin.client(), baseOffset, nowMs));
        while (nowMs - acknowledgments.firstEntry().getValue().timeMs > ACKNOWLEDGMENT_RETENTION_MS) {
            acknowledgments.pollFirstEntry();
        }
    }

    void clearAcknowledgments() {
        acknowledgments = new LinkedHashMap<>(0);
    }

    /** Returns null if {@code batch}, which is next in sequence, may be appended. */
    @Nullable
    Decision checkBatch(IncomingBatch batch, Leader leader) {
        AppendOrigin origin = batch.origin;
        long producerId = batch.identity.producerId();
        PartitionLog log = replica.getLog();
        TransactionalProducer producer = log.getTransactionHistory().findProducer(producerId);
        if (origin == null || (producer != null && producer.isOpen())) {
            return null;
        }
        long lastOffset = log.getProducerHistory().findLastBaseOffset(producerId, batch.identity.producerEpoch());
        if (lastOffset < 0
                || isAcknowledged(producerId, lastOffset, origin)
                || isCommitted(producerId, producer, lastOffset)) {
            return null;
        }
        Rejection attempts = origin.rejections().findAttempts(replica.getId(), batch.identity, leader.getEpoch());
        if (DuplicateDetector.isOldestBatch(attempts)) {
            return null;
        }
        CodeProbes.recordHit("replication.batch_after_abort_deferred");
        return Reject.NOT_LEADER;
    }

    private boolean isAcknowledged(long producerId, long baseOffset, AppendOrigin origin) {
        Acknowledgment acknowledgment = acknowledgments.get(producerId);
        return acknowledgment != null
                && acknowledgment.baseOffset == baseOffset
                && acknowledgment.client.equals(origin.client())
                && !origin.rejections().containsRejection(replica.getId(), producerId);
    }

    /** Returns false also if the index of aborted transactions does not cover {@code baseOffset}. */
    private boolean isCommitted(long producerId, @Nullable TransactionalProducer producer, long baseOffset) {
        PartitionLog log = replica.getLog();
        TransactionHistory history = log.getTransactionHistory();
        OffsetRange summary = history.findSummary(baseOffset);
        return (producer == null || producer.controlOffset() < log.getCommittedOffset())
                && baseOffset >= Math.max(log.getStartOffset(), history.getPurgeOffset())
                && (summary == null || baseOffset < summary.startOffset())
                && !history.isAborted(producerId, baseOffset);
    }
}
