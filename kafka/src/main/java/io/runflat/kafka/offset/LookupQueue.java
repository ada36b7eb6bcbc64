package io.runflat.kafka.offset;

import io.runflat.common.EventLoop;
import io.runflat.kafka.network.MemoryBudget;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.Consumer;

/**
 * Admits the timestamp lookups of one shard. Each holds a copy of a batch until a worker has searched it, so few run at
 * once, and connections take turns. Owned by the shard's event loop.
 */
final class LookupQueue {
    private static final int MAX_ACTIVE_COUNT = 4;
    private static final long MEMORY_RETRY_MS = 5;

    /** {@code action} runs its argument once, on the loop, when it no longer holds a batch. */
    private record Lookup(LeaderCall call, long maxBatchBytes, Consumer<Runnable> action) {}

    private final EventLoop loop;
    private final MemoryBudget memory;

    /** In the order of their turns. */
    private final SequencedMap<Object, ArrayDeque<Lookup>> lookupsByConnection = new LinkedHashMap<>();

    private int activeCount;
    private int startCount;
    private boolean startScheduled;
    private boolean servesNewest;

    LookupQueue(EventLoop loop, MemoryBudget memory) {
        this.loop = loop;
        this.memory = memory;
    }

    /** {@code maxBatchBytes} is charged while the lookup is active. */
    void addLookup(Object connection, LeaderCall call, long maxBatchBytes, Consumer<Runnable> action) {
        ArrayDeque<Lookup> lookups = lookupsByConnection.get(connection);
        if (lookups == null) {
            lookups = new ArrayDeque<>();
            // Every second turn goes to a connection that had nothing waiting, so a single lookup does not wait a
            // round.
            if (servesNewest) {
                lookupsByConnection.putFirst(connection, lookups);
                servesNewest = false;
            } else {
                lookupsByConnection.putLast(connection, lookups);
            }
        }
        lookups.add(new Lookup(call, maxBatchBytes, action));
        scheduleStart(0);
    }

    /** Releases the lookups of calls that have timed out, also while a stalled disk holds all turns. */
    void removeCompleteCalls(Object connection) {
        ArrayDeque<Lookup> lookups = lookupsByConnection.get(connection);
        if (lookups != null && lookups.removeIf(lookup -> lookup.call().isComplete()) && lookups.isEmpty()) {
            lookupsByConnection.remove(connection);
        }
    }

    private void scheduleStart(long delayMs) {
        if (!startScheduled && activeCount < MAX_ACTIVE_COUNT && !lookupsByConnection.isEmpty()) {
            startScheduled = true;
            loop.scheduleMs(delayMs, this::startLookup);
        }
    }

    private void startLookup() {
        startScheduled = false;
        Map.Entry<Object, ArrayDeque<Lookup>> turn = lookupsByConnection.firstEntry();
        if (turn == null) {
            return;
        }
        Lookup lookup = turn.getValue().element();
        if (!memory.tryAddBytes(lookup.maxBatchBytes())) {
            scheduleStart(MEMORY_RETRY_MS);
            return;
        }
        turn.getValue().remove();
        lookupsByConnection.pollFirstEntry();
        if (!turn.getValue().isEmpty()) {
            lookupsByConnection.putLast(turn.getKey(), turn.getValue());
        }
        servesNewest = ++startCount % 2 == 0 || servesNewest;
        activeCount++;
        lookup.action().accept(() -> {
            activeCount--;
            memory.releaseBytes(lookup.maxBatchBytes());
            scheduleStart(0);
        });
        scheduleStart(0);
    }
}
