package io.runflat.kafka.fetch;

import io.runflat.common.CodeProbes;
import io.runflat.common.PartitionId;
import io.runflat.common.PendingRead;
import io.runflat.kafka.memory.ClientMemoryBudget;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The reads of a disk, the object store or a peer that one session has started on one shard. A read lasts until its
 * partition has advanced or the session closes, also if the client omits the partition for a while. Owned by the
 * shard's event loop.
 */
final class ColdReads {
    /** An estimate of the heap for one read, with its entries in the source's queue. */
    private static final int READ_HEAP_BYTES = 256;

    private static final int MAX_READ_COUNT = 256;
    private static final int LOW_MEMORY_READ_COUNT = 16;

    /** So many overdue reads of a source take no share of a response. Without a limit, a slow source's would grow. */
    private static final int MAX_EXEMPT_READ_COUNT = 8;

    /**
     * @param isScan whether it serves the scan of a summary of aborted transactions
     * @param costBytes how much of a response its result may take
     * @param startTimeMs from when a request counts its wait, which may be the start of an earlier read
     * @param overdueTimeMs from when this read itself may be stalled
     */
    record Read(
            Object source,
            boolean isScan,
            long offset,
            int costBytes,
            long startTimeMs,
            long overdueTimeMs,
            PendingRead handle) {}

    private final ClientMemoryBudget memory;

    /** Oldest first. A partition has one read per source. */
    private final Map<PartitionId, List<Read>> readsByPartition = new LinkedHashMap<>(0);

    private int readCount;

    ColdReads(ClientMemoryBudget memory) {
        this.memory = memory;
    }

    List<Read> listReads(PartitionId partitionId) {
        return readsByPartition.getOrDefault(partitionId, List.of());
    }

    @Nullable
    Read findRead(PartitionId partitionId, Object source, boolean isScan) {
        for (Read read : listReads(partitionId)) {
            if (read.source().equals(source) && read.isScan() == isScan) {
                return read;
            }
        }
        return null;
    }

    /** Omits the first overdue reads, so that a few stalled objects do not block the rest of their store. */
    long sumWaitingBytes(Object source, long nowMs) {
        long sumBytes = 0;
        int exemptCount = 0;
        for (Read read : listWaitingReads(source)) {
            if (nowMs >= read.overdueTimeMs() && exemptCount < MAX_EXEMPT_READ_COUNT) {
                exemptCount++;
            } else {
                sumBytes += read.costBytes();
            }
        }
        return sumBytes;
    }

    private List<Read> listWaitingReads(Object source) {
        return readsByPartition.values().stream()
                .flatMap(List::stream)
                .filter(read -> read.source().equals(source) && read.handle().isWaiting())
                .toList();
    }

    /**
     * Replaces the partition's previous read of {@code source}. Returns null if too many reads are waiting.
     *
     * @param waitMs how long the request waits for a read that is not repeated
     */
    @Nullable
    Read tryAddRead(
            PartitionId partitionId,
            Object source,
            boolean isScan,
            long offset,
            int costBytes,
            long nowMs,
            long waitMs) {
        Read previous = findRead(partitionId, source, isScan);
        if (previous == null && !tryReserveEntry()) {
            return null;
        }
        List<Read> reads = readsByPartition.computeIfAbsent(partitionId, _ -> new ArrayList<>(1));
        if (previous != null) {
            reads.remove(previous);
            previous.handle().endWait(PendingRead.State.CANCELED);
        }
        // Behind an overdue read of its source, a new one is overdue too.
        long oldestStartMs = listWaitingReads(source).stream()
                .mapToLong(Read::startTimeMs)
                .min()
                .orElse(nowMs);
        long startTimeMs = nowMs - oldestStartMs >= ReadWaitPolicy.SHORT_WAIT_MS ? oldestStartMs : nowMs;
        boolean isRepeated = false;
        if (previous != null) {
            // An evicted scan starts again at a lower offset.
            boolean isSameRead = isScan ? offset <= previous.offset() : offset == previous.offset();
            if (isSameRead && previous.handle().getState() == PendingRead.State.FAILED) {
                // A source that keeps failing delays one response, like one that stalls.
                startTimeMs = previous.startTimeMs();
                isRepeated = previous.handle().isRepeated();
            } else if (isSameRead && previous.handle().getState() == PendingRead.State.LOADED) {
                CodeProbes.recordHit("kafka.fetch_read_repeated");
                startTimeMs = nowMs;
                isRepeated = true;
            }
        }
        long overdueTimeMs =
                nowMs + (isRepeated ? ReadWaitPolicy.LONG_WAIT_MS : Math.max(waitMs, ReadWaitPolicy.SHORT_WAIT_MS));
        reads.add(new Read(source, isScan, offset, costBytes, startTimeMs, overdueTimeMs, new PendingRead(isRepeated)));
        return reads.getLast();
    }

    void cancelReads(@Nullable PartitionId partitionId) {
        List<Read> reads = readCount == 0 ? null : readsByPartition.remove(partitionId);
        if (reads != null) {
            reads.forEach(read -> read.handle().endWait(PendingRead.State.CANCELED));
            readCount -= reads.size();
            memory.releaseBytes((long) reads.size() * READ_HEAP_BYTES);
        }
    }

    void cancelAllReads() {
        List.copyOf(readsByPartition.keySet()).forEach(this::cancelReads);
    }

    /** A read that has ended only shows later that its result was evicted, so it yields its entry. */
    private boolean tryReserveEntry() {
        if (readCount >= (memory.isExhausted() ? LOW_MEMORY_READ_COUNT : MAX_READ_COUNT)) {
            PartitionId ended = readsByPartition.entrySet().stream()
                    .filter(entry -> entry.getValue().stream()
                            .noneMatch(read -> read.handle().isWaiting()))
                    .map(Map.Entry::getKey)
                    .findFirst()
                    .orElse(null);
            if (ended == null) {
                return false;
            }
            cancelReads(ended);
        }
        readCount++;
        memory.addBytes(READ_HEAP_BYTES);
        return true;
    }
}
