package io.runflat.workload.history;

import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * Checks one generation of a topic that is recreated under the same name. One producer writes the same number of
 * records to each partition, so a record's offset must equal its index. Owned by one thread.
 */
public final class GenerationChecker {
    private static final int VALUE_SIZE = 3 * Integer.BYTES;

    private final Violations violations;
    private final String topic;
    private final int generation;
    private final long[] nextOffsets;

    public GenerationChecker(Violations violations, String topic, int generation, int partitionCount) {
        this.violations = violations;
        this.topic = topic;
        this.generation = generation;
        this.nextOffsets = new long[partitionCount];
    }

    public byte[] createValue(int partition, int index) {
        return ByteBuffer.allocate(VALUE_SIZE)
                .putInt(generation)
                .putInt(partition)
                .putInt(index)
                .array();
    }

    public void checkAcknowledgment(int partition, int index, long offset) {
        if (offset != index) {
            addViolation(ViolationKind.OFFSET_CONFLICT, partition, offset, "acknowledged for record " + index);
        }
    }

    public void checkRecord(int partition, long offset, ByteBuffer value) {
        if (value.remaining() == VALUE_SIZE && value.getInt(value.position()) < generation) {
            String description = "read a record of generation " + value.getInt(value.position());
            addViolation(ViolationKind.DELETED_RECORD, partition, offset, description);
        } else if (!value.equals(ByteBuffer.wrap(createValue(partition, (int) offset)))) {
            addViolation(ViolationKind.OFFSET_CONFLICT, partition, offset, "read another record than was sent");
        } else if (offset != nextOffsets[partition]) {
            ViolationKind kind =
                    offset > nextOffsets[partition] ? ViolationKind.OFFSET_GAP : ViolationKind.OFFSET_REWIND;
            addViolation(kind, partition, offset, "expected offset " + nextOffsets[partition]);
        }
        nextOffsets[partition] = offset + 1;
    }

    /** Returns how many records below {@code endOffset} have not been read, over all partitions. */
    public long countUnread(long endOffset) {
        return Arrays.stream(nextOffsets)
                .map(offset -> Math.max(0, endOffset - offset))
                .sum();
    }

    private void addViolation(ViolationKind kind, int partition, long offset, String description) {
        violations.addViolation(
                kind, partition, offset, "generation " + generation + " of " + topic + ": " + description);
    }
}
