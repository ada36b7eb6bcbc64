package io.runflat.replication.leader;

import io.runflat.replication.PartitionError;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Requests that wait until a new log start offset is durable on every ISR member. */
final class PendingLogStarts {
    private record Request(long startOffset, long endOffset, long deadlineMs, Consumer<PartitionError> callback) {}

    private final List<Request> requests = new ArrayList<>();

    boolean isEmpty() {
        return requests.isEmpty();
    }

    /** {@code endOffset} is the log end at the time of the request. */
    void addRequest(long startOffset, long endOffset, long deadlineMs, Consumer<PartitionError> callback) {
        requests.add(new Request(startOffset, endOffset, deadlineMs, callback));
    }

    void completeDurable(ReplicaSet replicaSet) {
        completeMatching(
                request -> replicaSet.isStartOffsetDurable(request.startOffset(), request.endOffset()),
                PartitionError.NONE);
    }

    void failExpired(long nowMs) {
        completeMatching(request -> nowMs > request.deadlineMs(), PartitionError.REQUEST_TIMED_OUT);
    }

    void failAll(PartitionError error) {
        completeMatching(_ -> true, error);
    }

    private void completeMatching(Predicate<Request> condition, PartitionError result) {
        if (!requests.isEmpty()) {
            List<Request> completed = requests.stream().filter(condition).toList();
            requests.removeIf(condition);
            completed.forEach(request -> request.callback().accept(result));
        }
    }
}
