package io.runflat.kafka.network;

/** The limits that all connections of a broker share. */
public record ConnectionLimits(
        int maxRequestBytes,
        long idleTimeoutMs,
        MemoryBudget requestMemory,
        MemoryBudget responseMemory,
        RequestHeap requestHeap) {}
