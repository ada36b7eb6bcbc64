package io.runflat.workload.history;

import static io.runflat.workload.history.Transaction.UNKNOWN_OFFSET;

import io.runflat.workload.history.ProducerInstance.Lineage;
import io.runflat.workload.history.Transaction.SentRecord;
import io.runflat.workload.history.Transaction.State;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The records that were sent to one partition, and the checks that need all of them. */
final class TransactionalPartition {
    private final int index;
    private final boolean isCompacted;
    private final Violations violations;
    private final List<SentRecord> records = new ArrayList<>();

    /** The offsets that any reader has passed without a record. */
    private final BitSet omittedOffsets = new BitSet();

    private long startOffset;
    private long stableOffset;
    private long knownEndOffset;

    TransactionalPartition(int index, boolean isCompacted, Violations violations) {
        this.index = index;
        this.isCompacted = isCompacted;
        this.violations = violations;
    }

    void addRecord(SentRecord record) {
        records.add(record);
    }

    void addOmission(long fromOffset, long toOffset) {
        omittedOffsets.set(Math.toIntExact(fromOffset), Math.toIntExact(toOffset));
    }

    void raiseStartOffset(long offset) {
        startOffset = Math.max(startOffset, offset);
    }

    void raiseStableOffset(long offset) {
        stableOffset = Math.max(stableOffset, offset);
    }

    long getStableOffset() {
        return stableOffset;
    }

    void raiseKnownEndOffset(long offset) {
        knownEndOffset = Math.max(knownEndOffset, offset);
    }

    long getKnownEndOffset() {
        return knownEndOffset;
    }

    void checkRecords() {
        List<SentRecord> sorted = records.stream()
                .sorted(Comparator.comparingLong(record -> record.offset))
                .toList();
        for (int position = 1; position < sorted.size(); position++) {
            SentRecord record = sorted.get(position);
            if (record.offset != UNKNOWN_OFFSET && record.offset == sorted.get(position - 1).offset) {
                addViolation(ViolationKind.OFFSET_CONFLICT, record, "has the offset of " + sorted.get(position - 1));
            }
        }
        List<SentRecord> committed = sorted.stream()
                .filter(record -> record.transaction.state == State.COMMITTED)
                .toList();
        checkOrder(committed);
        checkVisibility(committed);
    }

    private void checkOrder(List<SentRecord> committed) {
        Map<Lineage, SentRecord> lastRecords = new HashMap<>();
        for (SentRecord record : committed) {
            ProducerInstance producer = record.transaction.producer;
            if (producer != null && record.offset != UNKNOWN_OFFSET) {
                SentRecord previous = lastRecords.put(producer.lineage, record);
                if (previous != null && record.wasSentBefore(previous)) {
                    addViolation(ViolationKind.REORDERED_RECORD, record, "follows " + previous);
                }
            }
        }
    }

    /** Only a committed record supersedes another, so one that an aborted record has replaced counts as missing. */
    private void checkVisibility(List<SentRecord> committed) {
        Map<Long, Long> lastOffsetsByKey = new HashMap<>();
        if (isCompacted) {
            committed.forEach(record -> lastOffsetsByKey.put(record.key, record.offset));
        }
        for (SentRecord record : committed) {
            boolean isOmitted = record.offset != UNKNOWN_OFFSET && omittedOffsets.get(Math.toIntExact(record.offset));
            // An acknowledgment without an offset leaves open whether the record is below the log start.
            boolean mayBeDeleted = startOffset > 0 && record.offset < startOffset;
            boolean isSuperseded = lastOffsetsByKey.getOrDefault(record.key, UNKNOWN_OFFSET) > record.offset;
            if (isSuperseded || (!isOmitted && (record.wasRead || mayBeDeleted))) {
                continue;
            }
            if (record.wasRead) {
                addViolation(ViolationKind.VANISHED_RECORD, record, "was given to one reader but not to another");
            } else if (record.transaction.isAcknowledged) {
                addViolation(ViolationKind.LOST_RECORD, record, "is not visible after an acknowledged commit");
            } else {
                addViolation(ViolationKind.PARTIAL_TRANSACTION, record, "is not visible, but another effect is");
            }
        }
    }

    private void addViolation(ViolationKind kind, SentRecord record, String description) {
        violations.addViolation(kind, index, record.offset, record + " " + description);
    }
}
