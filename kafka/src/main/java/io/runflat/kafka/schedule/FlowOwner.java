package io.runflat.kafka.schedule;

import java.util.function.LongConsumer;

/** What the flows of one connection share, in all {@link FairExecutor}s. Thread-safe. */
public final class FlowOwner {
    private final LongConsumer costListener;
    private volatile boolean hasBacklog;

    /** {@code costListener} receives the duration of each task in nanoseconds, on the thread that has run it. */
    public FlowOwner(LongConsumer costListener) {
        this.costListener = costListener;
    }

    /**
     * Sets whether more work waits outside the queues, as for a consumer that is behind the log end. Its flows then
     * yield like those whose queue never drains.
     */
    public void setBacklog(boolean value) {
        hasBacklog = value;
    }

    boolean hasBacklog() {
        return hasBacklog;
    }

    void recordCost(long costNanos) {
        costListener.accept(costNanos);
    }
}
