package io.runflat.kafka.network;

import io.runflat.kafka.schedule.Workers;

/** The limits and resources that all connections of a broker share. */
public record ConnectionLimits(int maxRequestBytes, long idleTimeoutMs, ClientMemory memory, Workers workers) {
    MemoryBudget getBudget(ClientMemory.Pool pool) {
        return memory.getBudget(pool);
    }
}
