package io.runflat.storage;

import io.runflat.common.LogPosition;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * The content of a log at one moment. Immutable.
 *
 * @param batches includes those below the start offset
 * @param baseOffset the offset of the last reset, or 0
 */
record LogModel(List<LogPosition> markers, List<TestBatch> batches, long baseOffset) {
    static final LogModel EMPTY = new LogModel(List.of(), List.of(), 0);

    LogPosition getEndPosition() {
        return new LogPosition(
                markers.isEmpty() ? LogPosition.NO_EPOCH : markers.getLast().epoch(),
                batches.isEmpty() ? baseOffset : batches.getLast().getEndOffset());
    }

    LogModel withMarker(int epoch) {
        LogPosition marker = new LogPosition(epoch, getEndPosition().offset());
        return new LogModel(Stream.concat(markers.stream(), Stream.of(marker)).toList(), batches, baseOffset);
    }

    LogModel withBatch(TestBatch batch) {
        return new LogModel(
                markers, Stream.concat(batches.stream(), Stream.of(batch)).toList(), baseOffset);
    }

    LogModel truncateTo(LogPosition position) {
        return new LogModel(
                markers.stream()
                        .filter(marker -> marker.epoch() <= position.epoch())
                        .toList(),
                batches.stream()
                        .filter(batch -> batch.baseOffset() < position.offset())
                        .toList(),
                baseOffset);
    }

    /** Returns the end of each prefix that ends at or above {@code offset}, ascending. */
    List<LogPosition> listPositionsFrom(long offset) {
        List<LogPosition> positions = new ArrayList<>(markers);
        batches.forEach(batch -> positions.add(new LogPosition(batch.epoch(), batch.getEndOffset())));
        return positions.stream()
                .filter(position -> position.offset() >= offset)
                .sorted()
                .toList();
    }

    boolean containsPosition(LogPosition position) {
        return position.equals(LogPosition.EMPTY)
                || listPositionsFrom(position.offset()).contains(position);
    }

    List<TestBatch> listBatchesOfProducer(long producerId) {
        return batches.stream()
                .filter(batch -> batch.producerId() == producerId)
                .toList();
    }

    int getNextSequence(long producerId) {
        return listBatchesOfProducer(producerId).stream()
                .mapToInt(TestBatch::recordCount)
                .sum();
    }
}
