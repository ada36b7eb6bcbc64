package io.runflat.workload.history;

import static io.runflat.workload.history.Transaction.UNKNOWN_OFFSET;

import io.runflat.workload.history.ProducerInstance.Lineage;
import io.runflat.workload.history.Transaction.SentRecord;
import io.runflat.workload.history.Transaction.State;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Checks what transactional producers and {@code read_committed} consumers observe in one topic. Each transactional ID
 * has a group of its own, with one offset. Thread-safe.
 *
 * <p>It permits what Kafka permits: transactions interleave, and become visible at different times in their partitions
 * and after the acknowledgment of their commit.
 */
public final class TransactionChecker {
    public static final long NO_GROUP_OFFSET = -1;

    private final Violations violations;
    private final List<TransactionalPartition> partitions;
    private final List<Transaction> transactions = new ArrayList<>();
    private final Map<String, Lineage> lineages = new HashMap<>();

    public TransactionChecker(int partitionCount, boolean isCompacted, Violations violations) {
        this.violations = violations;
        this.partitions = IntStream.range(0, partitionCount)
                .mapToObj(index -> new TransactionalPartition(index, isCompacted, violations))
                .toList();
    }

    /** Call before the producer's initialization. */
    public synchronized ProducerInstance createProducer(String transactionalId) {
        return new ProducerInstance(getLineage(transactionalId));
    }

    /** Call once, after the first initialization has returned. */
    public synchronized void recordInitialization(ProducerInstance producer) {
        producer.finishInitialization();
    }

    public synchronized Transaction beginTransaction(ProducerInstance producer) {
        transactions.add(new Transaction(transactions.size(), producer));
        return transactions.getLast();
    }

    /** Returns a stand-in for one record without a transaction, which is sent once. Its acknowledgment commits it. */
    public synchronized Transaction beginPlainWrite() {
        transactions.add(new Transaction(transactions.size(), null));
        transactions.getLast().state = State.COMMIT_REQUESTED;
        return transactions.getLast();
    }

    /** Call before the send. Returns the record's index, which identifies it together with the transaction's ID. */
    public synchronized int recordSend(Transaction transaction, int partition, long key) {
        SentRecord record = new SentRecord(transaction, partition, key);
        transaction.records.add(record);
        partitions.get(partition).addRecord(record);
        return record.index;
    }

    public synchronized void recordAcknowledgment(Transaction transaction, int recordIndex, long offset) {
        setOffset(transaction.records.get(recordIndex), offset, "an acknowledgment");
        if (transaction.producer == null) {
            recordCommit(transaction);
        }
    }

    /** Call before the transaction sends its ID as the offset of its group. */
    public synchronized void recordGroupOffset(Transaction transaction) {
        transaction.hasGroupOffset = true;
    }

    /** Call before each attempt to commit. An abort needs no call. */
    public synchronized void recordCommitRequest(Transaction transaction) {
        if (transaction.state == State.OPEN) {
            boolean isFenced = transaction.producer != null && transaction.producer.isFenced();
            transaction.state = isFenced ? State.FENCED : State.COMMIT_REQUESTED;
        }
    }

    /** Call when the commit of a transaction with a record or an offset has succeeded. */
    public synchronized void recordCommit(Transaction transaction) {
        transaction.isAcknowledged = true;
        markCommitted(transaction, "the acknowledgment of its commit");
    }

    /** {@code reader} has received the record with that transaction ID and index. */
    public synchronized void recordRead(String reader, int partition, long offset, int transactionId, int recordIndex) {
        List<SentRecord> records = transactionId >= 0 && transactionId < transactions.size()
                ? transactions.get(transactionId).records
                : List.of();
        if (recordIndex < 0 || recordIndex >= records.size() || records.get(recordIndex).partition != partition) {
            violations.addViolation(
                    ViolationKind.INVENTED_RECORD,
                    partition,
                    offset,
                    "%s read record %d of transaction %d".formatted(reader, recordIndex, transactionId));
            return;
        }
        SentRecord record = records.get(recordIndex);
        record.wasRead = true;
        setOffset(record, offset, reader);
        partitions.get(partition).raiseStableOffset(offset + 1);
        markCommitted(
                record.transaction, "a read by " + reader + " at offset " + offset + " of partition " + partition);
    }

    /** A reader has passed these offsets without a record, and none of them was below the log start. */
    public synchronized void recordOmission(int partition, long startOffset, long endOffset) {
        partitions.get(partition).addOmission(startOffset, endOffset);
    }

    /** No reader needs to see the records below {@code startOffset}. */
    public synchronized void recordLogStart(int partition, long startOffset) {
        partitions.get(partition).raiseStartOffset(startOffset);
    }

    /** Returns an offset above all acknowledged records. */
    public synchronized long getKnownEndOffset(int partition) {
        return partitions.get(partition).getKnownEndOffset();
    }

    /** Call before asking a leader for its last stable offset, and pass the result to {@link #checkStableOffset}. */
    public synchronized long getMinStableOffset(int partition) {
        return partitions.get(partition).getStableOffset();
    }

    public synchronized void checkStableOffset(int partition, long minOffset, long lastStableOffset) {
        if (lastStableOffset < minOffset) {
            violations.addViolation(
                    ViolationKind.STABLE_OFFSET_REGRESSION,
                    partition,
                    lastStableOffset,
                    "the last stable offset had reached " + minOffset);
        }
        partitions.get(partition).raiseStableOffset(lastStableOffset);
    }

    /** Call before a fetch with {@code require_stable}, and pass the result to {@link #checkGroupOffset}. */
    public synchronized long getMinGroupOffset(String transactionalId) {
        return getLineage(transactionalId).committedGroupOffset;
    }

    public synchronized void checkGroupOffset(String transactionalId, long minOffset, long offset) {
        if (offset < minOffset) {
            violations.addViolation(
                    ViolationKind.LOST_COMMIT,
                    "The group of %s has offset %d after the commit of %s"
                            .formatted(transactionalId, offset, transactions.get((int) minOffset)));
        }
        if (offset == NO_GROUP_OFFSET) {
            return;
        }
        Transaction transaction = offset >= 0 && offset < transactions.size() ? transactions.get((int) offset) : null;
        if (transaction == null
                || !transaction.hasGroupOffset
                || transaction.producer == null
                || !transaction.producer.lineage.transactionalId.equals(transactionalId)) {
            violations.addViolation(
                    ViolationKind.INVENTED_COMMIT, "The group of %s has offset %d".formatted(transactionalId, offset));
        } else {
            markCommitted(transaction, "a fetch of its group's offset");
        }
    }

    /**
     * Call after the producers have stopped, a reader has then reached the end of each partition, and each group's
     * offset has been checked after that. Every offset from the log start on must have had a reader.
     */
    public synchronized void checkCompleteHistory() {
        partitions.forEach(TransactionalPartition::checkRecords);
    }

    private void markCommitted(Transaction transaction, String evidence) {
        switch (transaction.state) {
            case OPEN ->
                violations.addViolation(
                        ViolationKind.UNCOMMITTED_READ, transaction + " has requested no commit before " + evidence);
            case FENCED ->
                violations.addViolation(
                        ViolationKind.FENCED_COMMIT, transaction + " was fenced, but has committed by " + evidence);
            case COMMIT_REQUESTED -> {
                transaction.state = State.COMMITTED;
                if (transaction.hasGroupOffset && transaction.producer != null) {
                    Lineage lineage = transaction.producer.lineage;
                    lineage.committedGroupOffset = Math.max(lineage.committedGroupOffset, transaction.id);
                }
            }
            case COMMITTED -> {}
        }
    }

    private void setOffset(SentRecord record, long offset, String observer) {
        if (offset < 0) {
            violations.addViolation(ViolationKind.INVALID_OFFSET, record.partition, offset, "reported by " + observer);
        } else if (record.offset == UNKNOWN_OFFSET) {
            record.offset = offset;
            partitions.get(record.partition).raiseKnownEndOffset(offset + 1);
        } else if (record.offset != offset) {
            violations.addViolation(
                    ViolationKind.DUPLICATE_RECORD,
                    record.partition,
                    offset,
                    observer + " reported " + record + ", which is at offset " + record.offset);
        }
    }

    private Lineage getLineage(String transactionalId) {
        return lineages.computeIfAbsent(transactionalId, Lineage::new);
    }
}
