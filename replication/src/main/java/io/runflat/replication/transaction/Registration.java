package io.runflat.replication.transaction;

import io.runflat.common.ScheduledTask;
import io.runflat.replication.PartitionError;
import io.runflat.replication.TransactionalClient;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What one leader epoch knows about its partition's membership in one transaction. A batch is appended once this has a
 * number, and acknowledged once it has completed without an error.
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

    private final List<Consumer<PartitionError>> callbacks = new ArrayList<>(1);
    private long number = NO_NUMBER;
    private @Nullable PartitionError result;

    Registration(Key key) {
        this.key = key;
    }

    public boolean isGranted() {
        return number != NO_NUMBER;
    }

    /** Returns {@link PartitionError#NONE} also while there is no result. */
    public PartitionError getError() {
        return result == null ? PartitionError.NONE : result;
    }

    /** {@code callback} gets {@link PartitionError#NONE} once the coordinator has committed the registration. */
    public void awaitResult(Consumer<PartitionError> callback) {
        if (result == null) {
            callbacks.add(callback);
        } else {
            callback.accept(result);
        }
    }

    boolean isComplete() {
        return result != null;
    }

    /** Returns whether the control batch with {@code controlNumber} has ended this transaction. */
    boolean isEndedBy(long controlNumber) {
        return isGranted() && number <= controlNumber;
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
        callbacks.forEach(callback -> callback.accept(error));
        callbacks.clear();
    }
}
