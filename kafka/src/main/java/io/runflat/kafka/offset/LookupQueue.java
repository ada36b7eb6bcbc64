package io.runflat.kafka.offset;

import io.runflat.common.EventLoop;
import io.runflat.kafka.memory.ClientMemoryBudget;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.Consumer;

/**
 * Admits the timestamp lookups of one shard in one directory or in the object store. Each holds a copy of a batch until
 * a worker has searched it. Half of the turns go round robin, and half to the connection with the fewest lookups left.
 * Small requests therefore pass, and under overload some large ones complete instead of all timing out. Owned by the
 * shard's event loop.
 */
final class LookupQueue {
    private static final long MEMORY_RETRY_MS = 5;

    /** {@code action} ends its turn, on the loop, when it no longer holds a batch. */
    private record Lookup(LeaderCall call, long reservedBytes, Consumer<Turn> action) {}

    /** One active lookup. Its methods are idempotent. */
    final class Turn {
        private long chargedBytes;
        private boolean ended;

        private Turn(long chargedBytes) {
            this.chargedBytes = chargedBytes;
        }

        /** Raises the charge to {@code batchBytes}. Returns false if the pool has no room for that. */
        boolean tryChargeBatch(long batchBytes) {
            if (batchBytes > chargedBytes && !memory.tryAddBytes(batchBytes - chargedBytes)) {
                return false;
            }
            chargedBytes = Math.max(chargedBytes, batchBytes);
            return true;
        }

        /** For a lookup whose read is pending, and whose batch will be dropped. */
        void releaseMemory() {
            memory.releaseBytes(chargedBytes);
            chargedBytes = 0;
        }

        void endTurn() {
            if (!ended) {
                ended = true;
                activeCount--;
                releaseMemory();
                scheduleStart(0);
            }
        }
    }

    private final EventLoop loop;
    private final ClientMemoryBudget memory;
    private final int maxActiveCount;

    /** In the order of their turns. */
    private final SequencedMap<Object, ArrayDeque<Lookup>> lookupsByConnection = new LinkedHashMap<>();

    private int activeCount;
    private boolean startScheduled;
    private boolean servesShortest;

    LookupQueue(EventLoop loop, ClientMemoryBudget memory, int maxActiveCount) {
        this.maxActiveCount = maxActiveCount;
        this.loop = loop;
        this.memory = memory;
    }

    /** {@code reservedBytes} is charged while the lookup is active. */
    void addLookup(Object connection, LeaderCall call, long reservedBytes, Consumer<Turn> action) {
        lookupsByConnection
                .computeIfAbsent(connection, _ -> new ArrayDeque<>())
                .add(new Lookup(call, reservedBytes, action));
        scheduleStart(0);
    }

    /** Releases the lookups of calls that have timed out, also while a stalled disk blocks all active lookups. */
    void removeCompleteCalls(Object connection) {
        ArrayDeque<Lookup> lookups = lookupsByConnection.get(connection);
        if (lookups != null && lookups.removeIf(lookup -> lookup.call().isComplete()) && lookups.isEmpty()) {
            lookupsByConnection.remove(connection);
        }
    }

    private void scheduleStart(long delayMs) {
        if (!startScheduled && activeCount < maxActiveCount && !lookupsByConnection.isEmpty()) {
            startScheduled = true;
            loop.scheduleMs(delayMs, this::startLookup);
        }
    }

    private void startLookup() {
        startScheduled = false;
        if (lookupsByConnection.isEmpty()) {
            return;
        }
        Map.Entry<Object, ArrayDeque<Lookup>> turn = servesShortest
                ? Collections.min(
                        lookupsByConnection.entrySet(),
                        Comparator.comparingInt(entry -> entry.getValue().size()))
                : lookupsByConnection.firstEntry();
        Lookup lookup = turn.getValue().element();
        if (!memory.tryAddBytes(lookup.reservedBytes())) {
            scheduleStart(MEMORY_RETRY_MS);
            return;
        }
        turn.getValue().remove();
        if (turn.getValue().isEmpty()) {
            lookupsByConnection.remove(turn.getKey());
        } else {
            lookupsByConnection.putLast(turn.getKey(), turn.getValue());
        }
        servesShortest = !servesShortest;
        activeCount++;
        lookup.action().accept(new Turn(lookup.reservedBytes()));
        scheduleStart(0);
    }
}
