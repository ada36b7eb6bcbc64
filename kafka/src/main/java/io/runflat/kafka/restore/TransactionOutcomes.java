package io.runflat.kafka.restore;

import io.netty.buffer.ByteBuf;
import io.runflat.common.ControlBatches;
import io.runflat.common.RecordBatches;
import io.runflat.common.store.ObjectStoreException;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;

/**
 * Reads ahead of a copy for the control batch that ends a transaction. It does not pass a gap, which may have that
 * batch: the producer's next one would then be that of a later transaction.
 */
final class TransactionOutcomes {
    enum Outcome {
        COMMITTED,
        ABORTED,
        UNKNOWN
    }

    private record Marker(long producerId, long offset, Outcome outcome) {}

    private final BatchCursor cursor;

    /** The markers between the last query and the cursor, in offset order. */
    private final Queue<Marker> markers = new ArrayDeque<>();

    private final Map<Long, Queue<Marker>> markersByProducerId = new HashMap<>();

    /** The cursor has stopped at a gap that ends here. */
    private long stopOffset = -1;

    TransactionOutcomes(BatchCursor.Source source) {
        this.cursor = new BatchCursor(source, 0);
    }

    /** {@code endOffset} is that of a transactional batch, and ascends from call to call. */
    Outcome findOutcome(long producerId, long endOffset) throws ObjectStoreException {
        while (!markers.isEmpty() && markers.element().offset() < endOffset) {
            markersByProducerId.computeIfPresent(markers.remove().producerId(), (_, queue) -> {
                queue.remove();
                return queue.isEmpty() ? null : queue;
            });
        }
        cursor.skipTo(Math.max(cursor.getOffset(), endOffset));
        while (!markersByProducerId.containsKey(producerId) && endOffset >= stopOffset) {
            switch (cursor.readStep()) {
                case null -> stopOffset = Long.MAX_VALUE;
                case BatchCursor.Step.Gap gap -> stopOffset = gap.range().endOffset();
                case BatchCursor.Step.Batch batch -> recordMarker(batch.bytes());
            }
        }
        Queue<Marker> found = markersByProducerId.get(producerId);
        return found == null ? Outcome.UNKNOWN : found.element().outcome();
    }

    private void recordMarker(ByteBuf batch) {
        if (RecordBatches.isControl(batch, 0)) {
            Marker marker = new Marker(
                    RecordBatches.getProducerId(batch, 0),
                    RecordBatches.getBaseOffset(batch, 0),
                    ControlBatches.isCommit(batch, 0) ? Outcome.COMMITTED : Outcome.ABORTED);
            markers.add(marker);
            markersByProducerId
                    .computeIfAbsent(marker.producerId(), _ -> new ArrayDeque<>())
                    .add(marker);
        }
    }
}
