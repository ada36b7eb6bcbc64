package io.runflat.simulator.check;

import io.runflat.common.RecordBatches;
import java.util.List;

/** The batches of one producer for one partition index of a topic name, and their sequence numbers. */
public final class BatchStream {
    /** The partition's log in each topic that has had the name, oldest first. */
    final List<CommittedLog> logs;

    /** Where the last batch that is known to be committed ends, unless the topic was recreated. */
    long committedEndOffset = Long.MAX_VALUE;

    private final String description;
    private long producerId = RecordBatches.NO_PRODUCER_ID;
    private short producerEpoch = -1;
    private int nextSequence = -1;
    private boolean sequenceRestarted;

    BatchStream(List<CommittedLog> logs, String description) {
        this.logs = logs;
        this.description = description;
    }

    /** Continues at sequence 0, unless the stream already has this ID and epoch. */
    public void startEpoch(long newProducerId, short newEpoch) {
        if (newProducerId != producerId || newEpoch != producerEpoch) {
            producerId = newProducerId;
            producerEpoch = newEpoch;
            nextSequence = 0;
            sequenceRestarted = false;
        }
    }

    /** Reuses the sequence numbers of the current epoch for other records. */
    public void restartSequence() {
        sequenceRestarted |= nextSequence > 0;
        nextSequence = Math.min(nextSequence, 0);
    }

    /** Gives {@code batch} the next sequence number. It keeps its ID if it had another number before. */
    public void encodeBatch(ProducedBatch batch) {
        batch.encodings.add(BatchEncoding.encodeBatch(batch, producerId, producerEpoch, nextSequence));
        if (isIdempotent()) {
            nextSequence += batch.getRecordCount();
        }
    }

    void recordCommit(long endOffset) {
        committedEndOffset = committedEndOffset == Long.MAX_VALUE ? endOffset : Math.max(committedEndOffset, endOffset);
    }

    boolean isIdempotent() {
        return producerId != RecordBatches.NO_PRODUCER_ID;
    }

    /** Returns whether the producer or a recreation of the topic may have broken the sequence that a leader sees. */
    boolean maySkipSequences() {
        return sequenceRestarted || logs.size() > 1;
    }

    @Override
    public String toString() {
        return description;
    }
}
