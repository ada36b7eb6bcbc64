package io.runflat.coordinator;

import io.runflat.common.EventLoop;
import io.runflat.replication.Partition;
import io.runflat.replication.PartitionError;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Delays each read until the earlier writes have completed and the replica is known to have led after the read arrived.
 * A leader that was replaced without noticing therefore cannot return offsets that its successor has overwritten. A
 * read writes nothing, so it also works while the partition rejects writes. Owned by the shard's event loop.
 */
final class ReadQueue {
    private static final long POLL_INTERVAL_MS = 1;

    private record Read(long arrivalNanos, long earlierWriteCount, Consumer<CoordinatorError> callback) {}

    private final Partition partition;
    private final EventLoop loop;
    private final LogWriter<?> writer;
    private final long timeoutNanos;
    private final Queue<Read> reads = new ArrayDeque<>();
    private boolean pollScheduled;

    ReadQueue(Partition partition, EventLoop loop, LogWriter<?> writer, int timeoutMs) {
        this.partition = partition;
        this.loop = loop;
        this.writer = writer;
        this.timeoutNanos = TimeUnit.MILLISECONDS.toNanos(timeoutMs);
    }

    /** {@code callback} never runs inline, and receives {@link CoordinatorError#NONE} if the read may proceed. */
    void addRead(Consumer<CoordinatorError> callback) {
        reads.add(new Read(loop.getClock().getMonotonicNanos(), writer.getWriteCount(), callback));
        schedulePoll(0);
    }

    /** Like {@link #addRead}, for a request of {@code arrivalNanos} that waits for no write. */
    void addConfirmation(long arrivalNanos, Consumer<CoordinatorError> callback) {
        reads.add(new Read(arrivalNanos, 0, callback));
        schedulePoll(0);
    }

    private void schedulePoll(long delayMs) {
        if (!pollScheduled) {
            pollScheduled = true;
            loop.scheduleMs(delayMs, this::pollReads);
        }
    }

    private void pollReads() {
        pollScheduled = false;
        while (!reads.isEmpty()) {
            Read read = reads.element();
            CoordinatorError error;
            if (partition.isClosed() || partition.checkLeader(Partition.ANY_EPOCH) != PartitionError.NONE) {
                error = CoordinatorError.NOT_COORDINATOR;
            } else if (partition.confirmLeadershipAfter(read.arrivalNanos())
                    && writer.hasCompletedWrites(read.earlierWriteCount())) {
                error = CoordinatorError.NONE;
            } else if (loop.getClock().getMonotonicNanos() - read.arrivalNanos() >= timeoutNanos) {
                error = CoordinatorError.COORDINATOR_NOT_AVAILABLE;
            } else {
                schedulePoll(POLL_INTERVAL_MS);
                return;
            }
            reads.remove().callback().accept(error);
        }
    }
}
