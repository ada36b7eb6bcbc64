package io.runflat.simulator.check;

import io.runflat.common.PartitionId;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** A batch that a producer created, and what has been observed of it. IDs ascend in the order of creation. */
public final class ProducedBatch {
    /** A batch can commit in several topics, if its topic is recreated, and without idempotence more than once. */
    record Commit(PartitionId partitionId, long offset) {}

    /** {@code large} means compressed, with more uncompressed bytes than a broker validates on an event loop. */
    record Content(int recordCount, int paddingSize, long timestampMs, boolean large) {}

    final int id;
    final BatchStream stream;
    final Content content;
    final BitSet durableBrokerIds = new BitSet();
    final List<Commit> commits = new ArrayList<>(1);

    /** One per producer epoch in which the batch was numbered. The last is current. */
    final List<byte[]> encodings = new ArrayList<>(1);

    /** No later than any write of the batch. */
    final long creationTimeMs;

    long lastConnectionId;
    int attemptCount;

    boolean mayBeOvertaken;
    boolean isExemptFromBarrier;

    /** The attempts whose error says that they were not appended. */
    int rejectionCount;

    ProducedBatch(int id, BatchStream stream, Content content, long creationTimeMs) {
        this.id = id;
        this.stream = stream;
        this.content = content;
        this.creationTimeMs = creationTimeMs;
    }

    /** A batch is encoded, and gets its sequence number, at its first attempt. */
    public boolean isEncoded() {
        return !encodings.isEmpty();
    }

    public ByteBuffer wrapBytes() {
        return ByteBuffer.wrap(encodings.getLast());
    }

    public void recordAttempt(long connectionId) {
        lastConnectionId = connectionId;
        attemptCount++;
    }

    /**
     * The retry is outside the promise of handovers: the connection was closing, the topic was new, or the client had
     * changed the leader.
     */
    public void permitOvertaking() {
        mayBeOvertaken = true;
    }

    /** The attempt is outside the assumptions of the handover barrier; see spec/forwarding.pml. */
    public void exemptFromBarrier() {
        isExemptFromBarrier = true;
    }

    public int getAttemptCount() {
        return attemptCount;
    }

    int getRecordCount() {
        return content.recordCount();
    }

    @Override
    public String toString() {
        return "batch " + id + " of " + stream;
    }
}
