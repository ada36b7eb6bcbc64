package io.runflat.workload.history;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What has been observed of one transaction. Guarded by its {@link TransactionChecker}. */
public final class Transaction {
    static final long UNKNOWN_OFFSET = -1;

    enum State {
        /** The client has not requested a commit, so no effect may be visible. */
        OPEN,
        /** The first commit request followed the initialization of a successor, so no effect may be visible. */
        FENCED,
        /** The outcome is unknown. A failed commit call leaves this state. */
        COMMIT_REQUESTED,
        /** The commit was acknowledged, or an effect was visible. */
        COMMITTED
    }

    /** One record that was sent in a transaction. */
    static final class SentRecord {
        final Transaction transaction;
        final int index;
        final int partition;
        final long key;
        long offset = UNKNOWN_OFFSET;
        boolean wasRead;

        SentRecord(Transaction transaction, int partition, long key) {
            this.transaction = transaction;
            this.index = transaction.records.size();
            this.partition = partition;
            this.key = key;
        }

        boolean wasSentBefore(SentRecord other) {
            return transaction.id == other.transaction.id ? index < other.index : transaction.id < other.transaction.id;
        }

        @Override
        public String toString() {
            return "record " + index + " of " + transaction;
        }
    }

    final int id;

    /** Null for a record without a transaction. */
    final @Nullable ProducerInstance producer;

    final List<SentRecord> records = new ArrayList<>();
    State state = State.OPEN;
    boolean isAcknowledged;
    boolean hasGroupOffset;

    Transaction(int id, @Nullable ProducerInstance producer) {
        this.id = id;
        this.producer = producer;
    }

    /** IDs ascend in the order in which transactions begin. A transaction commits its ID as its group's offset. */
    public int getId() {
        return id;
    }

    @Override
    public String toString() {
        return producer == null ? "plain write " + id : "transaction " + id + " of " + producer;
    }
}
