package io.runflat.coordinator;

import java.util.List;

/** The value of one record in a coordinator's log, whose state machine applies changes of type {@code C}. */
public sealed interface Entry<C> {
    /** Changes nothing. */
    record Empty<C>() implements Entry<C> {}

    /**
     * One part of the state that results from the entries below {@code snapshotOffset}. Other entries may lie between
     * that offset and the chunks, and between two chunks.
     */
    record SnapshotChunk<C>(long snapshotOffset, int index, boolean last, List<C> changes) implements Entry<C> {}

    /**
     * Takes effect only if it was appended in {@code leaderEpoch}, in which it was validated. An append can wait in a
     * queue while the leadership moves away and back.
     */
    record Change<C>(int leaderEpoch, C change) implements Entry<C> {}
}
