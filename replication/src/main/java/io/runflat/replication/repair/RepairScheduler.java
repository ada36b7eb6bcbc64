package io.runflat.replication.repair;

import io.runflat.common.EventLoop;
import io.runflat.common.PartitionId;
import io.runflat.metadata.BrokerInfo;
import io.runflat.transport.Transport;
import java.util.ArrayDeque;
import java.util.Queue;

/** Lets the damaged replicas of one shard take turns, which bounds the memory and the I/O of their repairs. */
public final class RepairScheduler {
    private static final int MAX_RUNNING_STEPS = 2;

    private final EventLoop loop;
    private final Transport transport;
    private final Queue<Runnable> queuedSteps = new ArrayDeque<>();
    private int runningCount;

    public RepairScheduler(EventLoop loop, Transport transport) {
        this.loop = loop;
        this.transport = transport;
    }

    RepairClient connectToPeer(BrokerInfo peer, PartitionId partitionId) {
        return new RepairClient(peer, partitionId, loop, transport);
    }

    /** {@code step} runs in a later task, and must lead to one call of {@link #completeStep}. */
    void submitStep(Runnable step) {
        queuedSteps.add(step);
        startSteps();
    }

    void completeStep() {
        runningCount--;
        startSteps();
    }

    private void startSteps() {
        while (runningCount < MAX_RUNNING_STEPS && !queuedSteps.isEmpty()) {
            runningCount++;
            loop.execute(queuedSteps.remove());
        }
    }
}
