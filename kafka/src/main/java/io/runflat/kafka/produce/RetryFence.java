package io.runflat.kafka.produce;

import io.runflat.common.CodeProbes;
import io.runflat.common.RecordBatches;
import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ApiError;

/**
 * Keeps a connection's pipelined batches from overtaking the retry of a refused batch. Idempotent producers need no
 * fence, because sequence numbers order their batches.
 *
 * <p>A fence ends when the refused batch arrives again, or with the first request that the client can have sent after
 * it saw the refusal. Blocked batches do not extend it, so a producer that never retries recovers. Single-threaded.
 *
 * @param <K> identifies a partition
 */
final class RetryFence<K> {
    static final ApiError BLOCKED_ERROR = new ApiError(
            Errors.NOT_ENOUGH_REPLICAS, "an earlier batch of this partition was refused and must be retried first");

    /** How long after a refusal is written that requests which were already in transit may arrive. */
    static final long TRANSIT_TIME_MS = 50;

    /** What a fence needs to know about a batch after its frame is released. */
    record Identity(boolean idempotent, int checksum) {
        private static final Identity IDEMPOTENT = new Identity(true, 0);

        static Identity readIdentity(BatchRange batch) {
            if (batch.length() < RecordBatches.HEADER_SIZE) {
                return new Identity(false, 0);
            }
            return RecordBatches.getProducerId(batch.frame(), batch.index()) == RecordBatches.NO_PRODUCER_ID
                    ? new Identity(false, RecordBatches.getChecksum(batch.frame(), batch.index()))
                    : IDEMPOTENT;
        }
    }

    private record Refusal(Identity batch, ProduceOperation operation) {}

    private final Map<K, Refusal> refusals = new HashMap<>();

    boolean isEmpty() {
        return refusals.isEmpty();
    }

    int getSize() {
        return refusals.size();
    }

    void addRefusal(K partition, Identity batch, ProduceOperation operation) {
        if (!batch.idempotent()) {
            refusals.putIfAbsent(partition, new Refusal(batch, operation));
        }
    }

    /** Ends the fences that do not apply to {@code next} and the requests after it. */
    void removeExpired(ProduceOperation next) {
        if (!refusals.isEmpty()) {
            long thresholdMs = next.getArrivalTimeMs() - TRANSIT_TIME_MS;
            refusals.values().removeIf(refusal -> refusal.operation().getResponseTimeMs() <= thresholdMs);
        }
    }

    boolean isBlocked(K partition, Identity batch) {
        Refusal refusal = batch.idempotent() ? null : refusals.get(partition);
        if (refusal == null) {
            return false;
        }
        if (refusal.batch().equals(batch)) {
            refusals.remove(partition);
            return false;
        }
        CodeProbes.recordHit("kafka.pipelined_batch_refused");
        return true;
    }
}
