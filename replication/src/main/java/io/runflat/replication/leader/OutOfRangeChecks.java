package io.runflat.replication.leader;

import io.runflat.replication.state.ReplicaState;
import io.runflat.replication.state.Ticker;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.LongPredicate;

/**
 * The fetch offsets above the log end that wait for a confirmation of the leadership. A client may have read them from a
 * successor, and would reset its position if a replaced leader called them out of range. The confirmation can outlast a request.
 */
final class OutOfRangeChecks {
    private static final int MAX_OFFSET_COUNT = 1_024;
    private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

    private final ReplicaState replica;
    private final LongPredicate confirmLeadershipAfter;
    private final Map<Long, Long> arrivalNanosByOffset = new HashMap<>();

    OutOfRangeChecks(ReplicaState replica, LongPredicate confirmLeadershipAfter) {
        this.replica = replica;
        this.confirmLeadershipAfter = confirmLeadershipAfter;
    }

    boolean confirmOffset(long offset) {
        long nowNanos = replica.getShard().getLoop().getClock().getMonotonicNanos();
        arrivalNanosByOffset.values().removeIf(arrivalNanos -> nowNanos - arrivalNanos > TIMEOUT_NANOS);
        if (confirmLeadershipAfter.test(arrivalNanosByOffset.getOrDefault(offset, nowNanos))) {
            arrivalNanosByOffset.remove(offset);
            return true;
        }
        if (arrivalNanosByOffset.size() < MAX_OFFSET_COUNT
                && arrivalNanosByOffset.putIfAbsent(offset, nowNanos) == null) {
            replica.getShard().getLoop().scheduleMs(Ticker.INTERVAL_MS, replica::notifyListeners);
        }
        return false;
    }
}
