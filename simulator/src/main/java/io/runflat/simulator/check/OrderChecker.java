package io.runflat.simulator.check;

import static io.runflat.simulator.check.SimulationViolations.checkPromise;

import io.runflat.common.PartitionId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Checks that the first copies of a producer's batches are stored in the order of their creation. */
final class OrderChecker {
    private static final long ANY_CONNECTION = -1;

    private record Scope(BatchStream stream, PartitionId partitionId, long connectionId) {}

    private record Position(ProducedBatch batch, long offset) {}

    private OrderChecker() {}

    /**
     * Idempotent producers always keep their order. Others keep it among the batches that they sent once and on the
     * same connection, and, if {@code retriesKeepOrder}, among all except those of
     * {@link ProducedBatch#permitOvertaking}.
     */
    static void checkOrder(List<ProducedBatch> batches, boolean retriesKeepOrder) {
        Map<Scope, Position> previousPositions = new HashMap<>();
        for (ProducedBatch batch : batches) {
            boolean totalOrder = batch.stream.isIdempotent() || (retriesKeepOrder && !batch.mayBeOvertaken);
            if (!totalOrder && batch.attemptCount > 1) {
                continue;
            }
            for (ProducedBatch.Commit commit : batch.commits) {
                if (!isFirstCopy(batch, commit)) {
                    continue;
                }
                Position position = new Position(batch, commit.offset());
                Position previous = previousPositions.put(
                        new Scope(
                                batch.stream,
                                commit.partitionId(),
                                totalOrder ? ANY_CONNECTION : batch.lastConnectionId),
                        position);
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
