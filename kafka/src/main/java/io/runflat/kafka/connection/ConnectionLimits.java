package io.runflat.kafka.connection;

import io.runflat.kafka.memory.ClientMemory;
import io.runflat.kafka.memory.ClientMemoryBudget;
import io.runflat.kafka.schedule.Workers;

/** The limits and resources that all connections of a broker share. */
public record ConnectionLimits(
        int maxRequestBytes,
        long idleTimeoutMs,
        ClientMemory memory,
        Workers workers,
        CoordinatorEpochs coordinatorEpochs) {
    ClientMemoryBudget getBudget(ClientMemory.Pool pool) {
        return memory.getBudget(pool);
    }
}
