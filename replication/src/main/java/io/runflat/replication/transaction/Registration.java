package io.runflat.replication.transaction;

import io.runflat.common.ScheduledTask;
import io.runflat.replication.PartitionError;
import io.runflat.replication.TransactionalClient;
import org.jspecify.annotations.Nullable;

/**
 * What one leader epoch knows about its partition's membership in one transaction. A batch is appended once the
 * coordinator has committed it.
 */
public final class Registration {
    private static final long NO_NUMBER = 0;

    /** What the batches of one registration have in common. */
    public record Key(long producerId, short producerEpoch, TransactionalClient client) {}

    final Key key;

    /** In the shard's time. It is the earliest deadline of the batches that depend on the result. */
    long deadlineMs = Long.MAX_VALUE;

    @Nullable
    ScheduledTask request;

    private long number = NO_NUMBER;
    private @Nullable PartitionError result;

    Registration(Key key) {
        this.key = key;
    }

    public boolean isCommitted() {
        return number != NO_NUMBER;
    }

    /** Returns {@link PartitionError#NONE} also while there is no result. */
    public PartitionError getError() {
        return result == null ? PartitionError.NONE : result;
    }

    /** Returns whether the control batch with {@code controlNumber} has ended this transaction. */
    boolean isEndedBy(long controlNumber) {
        return isCommitted() && number <= controlNumber;
    }

    void setNumber(long newNumber) {
        number = newNumber;
    }

    void completeWith(PartitionError error) {
        result = error;
        if (request != null) {
            request.cancel();
            request = null;
        }
    }
}
