package io.runflat.workload.history;

import static io.runflat.workload.history.ViolationKind.DUPLICATE_RECORD;
import static io.runflat.workload.history.ViolationKind.INVALID_OFFSET;
import static io.runflat.workload.history.ViolationKind.INVENTED_COMMIT;
import static io.runflat.workload.history.ViolationKind.LOST_COMMIT;
import static io.runflat.workload.history.ViolationKind.LOST_RECORD;
import static io.runflat.workload.history.ViolationKind.OFFSET_GAP;
import static io.runflat.workload.history.ViolationKind.REORDERED_RECORD;
import static io.runflat.workload.history.ViolationKind.VANISHED_RECORD;

import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;

/** The checks that run once producers and groups have stopped. */
public final class FinalChecks {
    private static final int REMEMBERED_BATCH_COUNT = 5;

    private final History history;
    private final Violations violations;

    public FinalChecks(History history) {
        this.history = history;
        this.violations = history.getViolations();
    }

    /** Checks that the log, as the broker now bounds it, holds every record that was acknowledged or read. */
    public void checkLogBounds(int partition, long startOffset, long endOffset) {
        long observedEnd = history.tables.get(partition).getEndOffset();
        String bounds = " is outside the log's offsets [" + startOffset + ", " + endOffset + ")";
        if (!history.getSettings().hasRetention()) {
            reportMissing(partition, 0, Math.min(startOffset, observedEnd), bounds);
        }
        reportMissing(partition, endOffset, observedEnd, bounds);
    }

    /** Checks that retention explains the records that readers skipped. {@code startOffset} is read after they end. */
    public void checkSkippedRecords(int partition, long startOffset) {
        long assumedStart = history.assumedStartOffsets.get(partition);
        if (assumedStart > startOffset) {
            violations.addViolation(
                    OFFSET_GAP, partition, assumedStart, "a reader skipped to here; the log starts at " + startOffset);
        }
    }

    /** @param storedOffset the coordinator's offset, or 0 if it has none */
    public void checkCommittedOffset(ReadProgress group, int partition, long storedOffset) {
        if (storedOffset < group.getCommittedOffset(partition)) {
            String description = group.name + " committed offset " + group.getCommittedOffset(partition);
            violations.addViolation(LOST_COMMIT, partition, storedOffset, description);
        } else if (storedOffset > group.getDeliveredEnd(partition)) {
            String description = group.name + " read only to offset " + group.getDeliveredEnd(partition);
            violations.addViolation(INVENTED_COMMIT, partition, storedOffset, description);
        }
    }

    /**
     * Checks order and uniqueness per producer, and returns the number of legal duplicates.
     *
     * <p>Without idempotence a record may be stored twice, and a request that timed out on the client may be appended
     * after later ones, so order is required only among the acknowledged copies.
     */
    public long checkSequences(int partition) {
        OffsetTable table = history.tables.get(partition);
        List<SequenceScan> scans = Stream.generate(() -> new SequenceScan(partition))
                .limit(history.getSettings().producerCount())
                .toList();
        long endOffset = table.getEndOffset();
        long lastUnobservedOffset = -1;
        for (long offset = 0; offset < endOffset; offset++) {
            int entry = table.getEntry(offset);
            if (entry != OffsetTable.UNOBSERVED) {
                scans.get(OffsetTable.getProducer(entry)).checkEntry(offset, entry, lastUnobservedOffset);
            } else {
                lastUnobservedOffset = offset;
            }
        }
        for (History.SentRecord record : history.recordsWithoutOffset) {
            if (record.partition() == partition) {
                scans.get(record.producer()).checkRecordWithoutOffset(record);
            }
        }
        return scans.stream().mapToLong(scan -> scan.legalDuplicateCount).sum();
    }

    private void reportMissing(int partition, long fromOffset, long toOffset, String reason) {
        OffsetTable table = history.tables.get(partition);
        for (long offset = fromOffset; offset < toOffset; offset++) {
            int entry = table.getEntry(offset);
            if (entry != OffsetTable.UNOBSERVED) {
                ViolationKind kind = OffsetTable.isAcknowledged(entry) ? LOST_RECORD : VANISHED_RECORD;
                violations.addViolation(kind, partition, offset, OffsetTable.describeEntry(entry) + reason);
            }
        }
    }

    /** One producer's records in one partition, visited in offset order. */
    private final class SequenceScan {
        private final int partition;
        private final boolean isIdempotent = history.getSettings().isIdempotent();
        private final BitSet seenSequences = new BitSet();

        /** The sequences between two consecutive records that have no unobserved offset between them. */
        private final BitSet skippedSequences = new BitSet();

        private long previousOffset = -1;
        private long highestOrderedSequence = -1;
        private long legalDuplicateCount;

        SequenceScan(int partition) {
            this.partition = partition;
        }

        /** Only a record that five later ones follow may lack its offset, and it must be in the log. */
        void checkRecordWithoutOffset(History.SentRecord record) {
            String description = "record " + record.sequence() + " of producer " + record.producer()
                    + " was acknowledged without an offset";
            if (!isIdempotent || highestOrderedSequence - record.sequence() < REMEMBERED_BATCH_COUNT) {
                violations.addViolation(INVALID_OFFSET, partition, -1, description);
            } else if (skippedSequences.get(Math.toIntExact(record.sequence()))) {
                violations.addViolation(LOST_RECORD, partition, -1, description + " and is not in the log");
            }
        }

        void checkEntry(long offset, int entry, long lastUnobservedOffset) {
            int sequence = Math.toIntExact(OffsetTable.getSequence(entry, seenSequences.length()));
            boolean isDuplicate = seenSequences.get(sequence);
            if (lastUnobservedOffset <= previousOffset && sequence > seenSequences.length()) {
                skippedSequences.set(seenSequences.length(), sequence);
            }
            skippedSequences.clear(sequence);
            seenSequences.set(sequence);
            previousOffset = offset;
            if (isDuplicate && isIdempotent) {
                String description = OffsetTable.describeEntry(entry) + " is also at an earlier offset";
                violations.addViolation(DUPLICATE_RECORD, partition, offset, description);
                return;
            }
            legalDuplicateCount += isDuplicate ? 1 : 0;
            if (isIdempotent || OffsetTable.isAcknowledged(entry)) {
                if (sequence < highestOrderedSequence) {
                    String description = OffsetTable.describeEntry(entry) + " follows record " + highestOrderedSequence;
                    violations.addViolation(REORDERED_RECORD, partition, offset, description);
                }
                highestOrderedSequence = Math.max(highestOrderedSequence, sequence);
            }
        }
    }
}
