package io.runflat.replication.leader;

import io.runflat.common.EventLoop;
import io.runflat.replication.state.CoalescedTask;
import java.util.ArrayDeque;

/**
 * Limits one shard's open proposals for which no commit waits. A broker's failure causes such proposals for most of its
 * partitions at once, and every node would process them ahead of the elections.
 */
final class ProposalWindow {
    static final int PERMIT_COUNT = 64;

    private final ArrayDeque<Runnable> waiters = new ArrayDeque<>();
    private final CoalescedTask resumeTask;
    private int freePermitCount = PERMIT_COUNT;

    ProposalWindow(EventLoop loop) {
        this.resumeTask = new CoalescedTask(loop, this::resumeWaiters);
    }

    boolean tryAcquirePermit() {
        if (freePermitCount == 0) {
            return false;
        }
        freePermitCount--;
        return true;
    }

    /** {@code waiter} runs once, while a permit is free. */
    void addWaiter(Runnable waiter) {
        waiters.add(waiter);
    }

    void releasePermit() {
        freePermitCount++;
        if (!waiters.isEmpty()) {
            resumeTask.requestRun();
        }
    }

    private void resumeWaiters() {
        while (freePermitCount > 0 && !waiters.isEmpty()) {
            waiters.remove().run();
        }
    }
}
