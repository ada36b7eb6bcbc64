package io.runflat.groups.log;

import io.runflat.common.EventLoop;
import io.runflat.groups.model.GroupError;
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
public final class ReadQueue {
    private static final long POLL_INTERVAL_MS = 1;

    private record Read(long arrivalNanos, long earlierWriteCount, Consumer<GroupError> callback) {}

    private final Partition partition;
    private final EventLoop loop;
    private final LogWriter writer;
    private final long timeoutNanos;
    private final Queue<Read> reads = new ArrayDeque<>();
    private boolean pollScheduled;

    public ReadQueue(Partition partition, EventLoop loop, LogWriter writer, int timeoutMs) {
        this.partition = partition;
        this.loop = loop;
        this.writer = writer;
        this.timeoutNanos = TimeUnit.MILLISECONDS.toNanos(timeoutMs);
    }

    /** {@code callback} never runs inline, and receives {@link GroupError#NONE} if the read may proceed. */
    public void addRead(Consumer<GroupError> callback) {
        reads.add(new Read(loop.getClock().getMonotonicNanos(), writer.getWriteCount(), callback));
        schedulePoll(0);
    }

    /** Like {@link #addRead}, for a request of {@code arrivalNanos} that waits for no write. */
    public void addConfirmation(long arrivalNanos, Consumer<GroupError> callback) {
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
            GroupError error;
            if (partition.isClosed() || partition.checkLeader(Partition.ANY_EPOCH) != PartitionError.NONE) {
                error = GroupError.NOT_COORDINATOR;
            } else if (partition.confirmLeadershipAfter(read.arrivalNanos())
                    && writer.hasCompletedWrites(read.earlierWriteCount())) {
                error = GroupError.NONE;
            } else if (loop.getClock().getMonotonicNanos() - read.arrivalNanos() >= timeoutNanos) {
                error = GroupError.COORDINATOR_NOT_AVAILABLE;
            } else {
                schedulePoll(POLL_INTERVAL_MS);
                return;
            }
            reads.remove().callback().accept(error);
        }
    }
}
