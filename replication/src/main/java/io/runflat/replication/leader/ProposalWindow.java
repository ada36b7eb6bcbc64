package io.runflat.replication.leader;

import io.runflat.common.EventLoop;
import io.runflat.replication.state.CoalescedTask;
import java.util.ArrayDeque;

/**
 * Limits one shard's open proposals for which no commit waits. A broker's failure causes such proposals for most of its
 * partitions at once, and every node would process them ahead of the elections. The window grows by one with each
 * proposal that is settled while others wait, and starts again once all are settled.
 */
final class ProposalWindow {
    private static final int INITIAL_SIZE = 64;
    private static final int MAX_SIZE = 1_024;

    private final ArrayDeque<Runnable> waiters = new ArrayDeque<>();
    private final CoalescedTask resumeTask;
    private int size = INITIAL_SIZE;
    private int openCount;

    ProposalWindow(EventLoop loop) {
        this.resumeTask = new CoalescedTask(loop, this::resumeWaiters);
    }

    boolean tryAcquirePermit() {
        if (openCount == 0 && waiters.isEmpty()) {
            size = INITIAL_SIZE;
        }
        if (openCount >= size) {
            return false;
        }
        openCount++;
        return true;
    }

    /** {@code waiter} runs once, while a permit is free. */
    void addWaiter(Runnable waiter) {
        waiters.add(waiter);
    }

    void releasePermit() {
        openCount--;
        if (!waiters.isEmpty()) {
            size = Math.min(MAX_SIZE, size + 1);
            resumeTask.requestRun();
        }
    }

    private void resumeWaiters() {
        while (openCount < size && !waiters.isEmpty()) {
            waiters.remove().run();
        }
    }
}
