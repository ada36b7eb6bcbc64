package io.runflat.kafka.fetch;

import io.runflat.common.Clock;
import io.runflat.common.PartitionId;
import io.runflat.common.PendingRead;
import io.runflat.common.ReadRequester;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Admits the {@link ColdReads} of one Fetch on one shard: per source only as many as one response can take, in the
 * order of the shard's queue. It reserves response space for those that the request waits for. Each pass visits all
 * waiting partitions, and computes the results anew. Owned like its {@link ShardFetch}.
 */
final class ColdReadAdmission implements ReadRequester {
    static final long NO_DEADLINE = Long.MIN_VALUE;

    /** The least that a read counts, which bounds their number. */
    private static final int MIN_COST_BYTES = 64 * 1024;

    /** A partition with records reads on only if its limit leaves as much as it has, or this. */
    private static final int FURTHER_READ_BYTES = 1 << 20;

    private final ColdReads reads;
    private final Clock clock;
    private final long arrivalMs;
    private final long waitMs;

    /** The first awaited partition of an empty response, whose batch may exceed the limits after records of others. */
    private @Nullable FetchSessionPartition oversizedPartition;

    private boolean hasRepeatedRead;

    // The state of a pass.
    private Set<Object> refusedSources = Set.of();
    private int headroomBytes;
    private boolean hasOtherReservations;
    private int reservedBytes;
    private long deadlineMs = NO_DEADLINE;
    private long repeatedReadDeadlineMs = NO_DEADLINE;
    private boolean hasWaitingRead;

    // The state of one call to the replica.
    private @Nullable FetchSessionPartition partition;
    private boolean isScan;
    private int freeBytes;
    private boolean isFirstInResponse;
    private boolean wasAsked;
    private @Nullable Object refusedSource;

    /** @param waitMs how long after its start the request waits for a read that is not repeated */
    ColdReadAdmission(ColdReads reads, Clock clock, long arrivalMs, long waitMs) {
        this.reads = reads;
        this.clock = clock;
        this.arrivalMs = arrivalMs;
        this.waitMs = waitMs;
    }

    /** @param liveBytes the part of the shard's limit that remains for records in memory */
    void startPass(int liveBytes, boolean hasReservationsOnOtherShards) {
        refusedSources = Set.of();
        headroomBytes = liveBytes;
        hasOtherReservations = hasReservationsOnOtherShards;
        reservedBytes = 0;
        deadlineMs = NO_DEADLINE;
        repeatedReadDeadlineMs = NO_DEADLINE;
        hasWaitingRead = false;
    }

    /** @param responseFreeBytes what the shard may still add to the response, including the reserved space */
    void startRead(FetchSessionPartition target, int responseFreeBytes, boolean isResponseEmpty) {
        partition = target;
        freeBytes = responseFreeBytes - headroomBytes;
        isFirstInResponse = isResponseEmpty && reservedBytes == 0 && !hasOtherReservations;
        wasAsked = false;
        refusedSource = null;
    }

    void setScan(boolean readsForScan) {
        isScan = readsForScan;
    }

    @Override
    public int getDemandBytes() {
        int partitionBytes = Objects.requireNonNull(partition).getRemainingBytes();
        return Math.max(Math.min(partitionBytes, freeBytes - reservedBytes), 0);
    }

    @Override
    public @Nullable PendingRead admitRead(Object source, long offset, int sizeBytes, int maxBatchBytes) {
        FetchSessionPartition target = Objects.requireNonNull(partition);
        PartitionId partitionId = Objects.requireNonNull(target.getPartitionId());
        wasAsked = true;
        ColdReads.Read read = reads.findRead(partitionId, source, isScan);
        if (read != null && read.offset() == offset && read.handle().isWaiting()) {
            return read.handle();
        }
        int costBytes = Math.max(Math.max(sizeBytes, maxBatchBytes), MIN_COST_BYTES);
        read = canStartRead(target, source, costBytes, maxBatchBytes)
                ? reads.tryAddRead(partitionId, source, isScan, offset, costBytes, clock.getMonotonicMs(), waitMs)
                : null;
        if (read != null) {
            hasRepeatedRead |= read.handle().isRepeated();
            return read.handle();
        }
        refusedSource = source;
        if (target.getRecordBytes() == 0 && !refusedSources.contains(source)) {
            // Smaller reads of later partitions must not overtake this one forever.
            refusedSources = new HashSet<>(refusedSources);
            refusedSources.add(source);
        }
        return null;
    }

    private boolean canStartRead(FetchSessionPartition target, Object source, int costBytes, int maxBatchBytes) {
        if (refusedSources.contains(source)
                || target.getRemainingBytes() < Math.min(target.getRecordBytes(), FURTHER_READ_BYTES)) {
            return false;
        }
        long waitingBytes = reads.sumWaitingBytes(source, clock.getMonotonicMs());
        boolean fitsLimits = maxBatchBytes <= target.getRemainingBytes()
                && costBytes <= freeBytes - Math.max(waitingBytes, reservedBytes);
        return fitsLimits || (waitingBytes == 0 && (isFirstInResponse || mayExceedLimits(target)));
    }

    /** Called after a read has returned {@code PENDING}. */
    void recordPendingRead() {
        PartitionId partitionId =
                Objects.requireNonNull(Objects.requireNonNull(partition).getPartitionId());
        boolean isWaiting = false;
        int awaitedBytes = 0;
        for (ColdReads.Read read : reads.listReads(partitionId)) {
            long endMs = Math.min(read.startTimeMs(), arrivalMs)
                    + (read.handle().isRepeated() ? ReadWaitPolicy.LONG_WAIT_MS : waitMs);
            isWaiting |= read.handle().isWaiting();
            if (read.handle().isWaiting() && endMs > clock.getMonotonicMs()) {
                deadlineMs = Math.max(deadlineMs, endMs);
                if (read.handle().isRepeated()) {
                    repeatedReadDeadlineMs = Math.max(repeatedReadDeadlineMs, endMs);
                }
                awaitedBytes = Math.max(awaitedBytes, read.costBytes());
            }
        }
        if (awaitedBytes > 0 && isFirstInResponse && oversizedPartition == null) {
            oversizedPartition = partition;
        }
        reservedBytes += Math.clamp(freeBytes - reservedBytes, 0, awaitedBytes);
        hasWaitingRead |= isWaiting;
        refusedSource = isWaiting ? null : refusedSource;
    }

    /** Called when the partition has advanced, or can no longer use its reads. */
    void cancelReads(FetchSessionPartition target) {
        reads.cancelReads(target.getPartitionId());
    }

    boolean mayExceedLimits(FetchSessionPartition target) {
        return target.equals(oversizedPartition) && target.getRecordBytes() == 0;
    }

    boolean hasUnservedOversizedPartition() {
        return oversizedPartition != null && mayExceedLimits(oversizedPartition);
    }

    /** Returns whether the last call to the replica needed a read that this class admits. */
    boolean wasAsked() {
        return wasAsked;
    }

    /** Returns the source whose turn the last partition waits for, if it waits for nothing else. */
    @Nullable
    Object findDeferringSource() {
        return refusedSource;
    }

    /** Returns whether this pass starts no further read of {@code source}. */
    boolean isDeferring(@Nullable Object source) {
        return source != null && refusedSources.contains(source);
    }

    int getReservedBytes() {
        return reservedBytes;
    }

    /** Returns until when the request waits for its reads, or {@link #NO_DEADLINE}. */
    long getDeadlineMs() {
        return deadlineMs;
    }

    /** Like {@link #getDeadlineMs}, for only the reads whose earlier result was evicted. */
    long getRepeatedReadDeadlineMs() {
        return repeatedReadDeadlineMs;
    }

    boolean hasWaitingRead() {
        return hasWaitingRead;
    }

    /** Returns whether a partition with data waits for its turn to start a read. */
    boolean hasDeferredRead() {
        return !refusedSources.isEmpty();
    }

    boolean hasRepeatedRead() {
        return hasRepeatedRead;
    }
}
