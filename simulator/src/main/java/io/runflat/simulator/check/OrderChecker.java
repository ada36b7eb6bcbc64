package io.runflat.simulator.check;

import static io.runflat.simulator.check.SimulationViolations.checkPromise;

import io.runflat.common.PartitionId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;

/** Checks that the first copies of a producer's batches are stored in the order of their creation. */
final class OrderChecker {
    private static final long ANY_CONNECTION = -1;

    private record Scope(BatchStream stream, PartitionId partitionId, long connectionId) {}

    private record Position(ProducedBatch batch, long offset) {}

    private OrderChecker() {}

    /**
     * Idempotent producers always keep their order. Others keep it among the batches that they sent once: on one
     * connection always, and across connections except for those of {@link ProducedBatch#exemptFromBarrier}. If
     * {@code retriesKeepOrder}, they keep it among all except those of {@link ProducedBatch#permitOvertaking}.
     */
    static void checkOrder(List<ProducedBatch> batches, boolean retriesKeepOrder) {
        checkOrder(
                batches,
                batch -> batch.stream.isIdempotent() || (retriesKeepOrder && !batch.mayBeOvertaken),
                _ -> ANY_CONNECTION);
        Predicate<ProducedBatch> isSingleAttempt = batch -> !batch.stream.isIdempotent() && batch.attemptCount <= 1;
        checkOrder(batches, isSingleAttempt, batch -> batch.lastConnectionId);
        checkOrder(batches, isSingleAttempt.and(batch -> !batch.isExemptFromBarrier), _ -> ANY_CONNECTION);
    }

    private static void checkOrder(
            List<ProducedBatch> batches,
            Predicate<ProducedBatch> isChecked,
            ToLongFunction<ProducedBatch> getConnectionId) {
        Map<Scope, Position> previousPositions = new HashMap<>();
        for (ProducedBatch batch : batches) {
            if (!isChecked.test(batch)) {
                continue;
            }
            for (ProducedBatch.Commit commit : batch.commits) {
                if (!isFirstCopy(batch, commit)) {
                    continue;
                }
                Position position = new Position(batch, commit.offset());
                Position previous = previousPositions.put(
                        new Scope(batch.stream, commit.partitionId(), getConnectionId.applyAsLong(batch)), position);
                if (previous != null) {
                    checkPromise(
                            previous.offset() < commit.offset(),
                            "P5: %s is reordered: its offset is %d, and that of batch %d is %d",
                            batch,
                            commit.offset(),
                            previous.batch().id,
                            previous.offset());
                }
            }
        }
    }

    private static boolean isFirstCopy(ProducedBatch batch, ProducedBatch.Commit commit) {
        return batch.commits.stream()
                .noneMatch(
                        other -> other.partitionId().equals(commit.partitionId()) && other.offset() < commit.offset());
    }
}
