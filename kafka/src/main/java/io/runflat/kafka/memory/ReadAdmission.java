package io.runflat.kafka.memory;

import io.runflat.kafka.memory.RequestReserve.Reservation;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether and how much one connection may read. While request memory is exhausted, a connection holds at most
 * {@link #TINY_REQUEST_BYTES} more, or one request that a {@link RequestReserve} has admitted. Owned by the
 * connection's loop.
 */
public final class ReadAdmission {
    /** A connection with nothing in flight may always receive this much, so {@code max.connections} bounds the sum. */
    public static final int TINY_REQUEST_BYTES = 2048;

    /** Requests up to this size have a reserve of their own, so that they do not wait for large ones. */
    static final int SMALL_REQUEST_BYTES = 64 * 1024;

    /** The interval between calls of {@link #pollStall}. */
    public static final long STALL_CHECK_INTERVAL_MS = 500;

    /** Checks are counted instead of time, so that a pause of the broker does not count against a client. */
    private static final int MAX_STALLED_CHECK_COUNT = 4;

    /** A frame that gets a smaller fraction of its missing bytes in those checks cannot complete before its timeout. */
    private static final int MISSING_BYTES_PER_REQUIRED_BYTE = 16;

    /** That fraction does not apply to the first checks, while the connection's rate may still grow. */
    private static final int SLOW_START_CHECK_COUNT = 8;

    /** A frame asks for a reservation after this many bytes, which include the fields that select its quota. */
    private static final int MIN_PREFIX_BYTES = 1024;

    /** Half of Linux's initial receive window. */
    private static final int MIN_WINDOW_BYTES = 32 * 1024;

    private final ClientMemory pools;
    private final ClientMemoryBudget memory;
    private final AtomicLong totalHeldBytes;
    private final HeldBatchMemory heldBatches;
    private final IntPredicate hasUnreadBytes;
    private final Runnable grantListener;

    /** For the frame that is being received. */
    private @Nullable Reservation frameReservation;

    /** For a complete frame whose bytes the broker may still hold. */
    private @Nullable Reservation heldReservation;

    /** Whether {@link #frameReservation} is granted and the frame has passed its quota. */
    private boolean isFrameAdmitted;

    /** These count only frames above {@link #TINY_REQUEST_BYTES}. */
    private boolean hasSeenPartialFrame;

    private boolean hasCompletedPartialFrame;
    private long observedCompletedCount;
    private int observedMissingBytes;
    private int checkCount;
    private int stalledCheckCount;

    /**
     * @param hasUnreadBytes returns whether the socket has that many bytes, or the rest of the incomplete frame
     * @param grantListener runs on any thread when a reserve admits the connection's request
     */
    public ReadAdmission(
            ClientMemory memory, HeldBatchMemory heldBatches, IntPredicate hasUnreadBytes, Runnable grantListener) {
        this.hasUnreadBytes = hasUnreadBytes;
        this.pools = memory;
        this.memory = memory.getBudget(ClientMemory.Pool.REQUESTS);
        this.totalHeldBytes = memory.getHeldBatchBytes();
        this.heldBatches = heldBatches;
        this.grantListener = grantListener;
    }

    /** Returns whether so many batches wait for an append that their connections must leave the rest to others. */
    public boolean hasAppendBacklog() {
        return totalHeldBytes.get() >= memory.getLimitBytes() / 2;
    }

    private boolean isAppendBacklogFull() {
        return totalHeldBytes.get() / 2 >= memory.getLimitBytes();
    }

    /**
     * {@code muteForQuota} is called when a reserve grants the frame. If it returns true, the frame waits for its quota
     * unread and without the reservation. Otherwise it must not wait for that quota later.
     */
    public boolean tryAdmitRead(
            boolean hasRequestsInFlight, int partialFrameSize, int receivedBytes, BooleanSupplier muteForQuota) {
        hasSeenPartialFrame |= partialFrameSize > TINY_REQUEST_BYTES;
        if (isFrameAdmitted) {
            return true;
        }
        if (hasGrant()) {
            return tryAdmitGrantedFrame(muteForQuota);
        }
        if (!heldBatches.isEmpty() && hasAppendBacklog()) {
            return false;
        }
        if (!memory.isExhausted()) {
            // The pool may have recovered after updateHeldReservation, and an idle connection has no further turn.
            releaseHeldReservation();
            return true;
        }
        if (hasRequestsInFlight) {
            return false;
        }
        // A reserve only resolves a deadlock of incomplete frames. Held batches leave the pool without it.
        if (partialFrameSize > SMALL_REQUEST_BYTES && isAppendBacklogFull()) {
            return false;
        }
        if (partialFrameSize <= TINY_REQUEST_BYTES || receivedBytes < MIN_PREFIX_BYTES) {
            return true;
        }
        if (frameReservation == null) {
            frameReservation = pools.getReserve(partialFrameSize).addReservation(partialFrameSize, grantListener);
            observedCompletedCount = frameReservation.getCompletedCount();
        }
        if (!frameReservation.isGranted() && isFrameBuffered(partialFrameSize)) {
            frameReservation.markBuffered();
        }
        return hasGrant() && tryAdmitGrantedFrame(muteForQuota);
    }

    /**
     * A large frame may exceed its socket's buffer. A filled window then suffices, if the client has completed such
     * frames before. No frame may exceed the part of the reserve for buffered requests.
     */
    private boolean isFrameBuffered(int frameBytes) {
        boolean needsOnlyWindow = hasCompletedPartialFrame && frameBytes > SMALL_REQUEST_BYTES;
        return frameBytes <= pools.getReserve(frameBytes).getBufferedLimitBytes()
                && hasUnreadBytes.test(needsOnlyWindow ? MIN_WINDOW_BYTES : frameBytes);
    }

    private boolean tryAdmitGrantedFrame(BooleanSupplier muteForQuota) {
        if (muteForQuota.getAsBoolean()) {
            releaseFrameReservation();
            return false;
        }
        isFrameAdmitted = true;
        checkCount = 0;
        observedMissingBytes = Integer.MAX_VALUE;
        return true;
    }

    /**
     * Returns whether the admitted frame has received less than {@link #TINY_REQUEST_BYTES} in the last
     * {@link #MAX_STALLED_CHECK_COUNT} checks, or too little to complete in time, and other requests wait for its
     * reserve.
     */
    public boolean pollStall(int missingFrameBytes) {
        int requiredBytes = ++checkCount <= SLOW_START_CHECK_COUNT
                ? TINY_REQUEST_BYTES
                : Math.max(TINY_REQUEST_BYTES, missingFrameBytes / MISSING_BYTES_PER_REQUIRED_BYTE);
        if (missingFrameBytes == 0 || observedMissingBytes - missingFrameBytes >= requiredBytes) {
            observedMissingBytes = missingFrameBytes;
            stalledCheckCount = 0;
            return false;
        }
        stalledCheckCount++;
        return isStalled() && frameReservation != null && frameReservation.hasWaitingRequests();
    }

    /** Returns by how much the buffer of the incomplete frame may exceed the bytes that have arrived. */
    public long getMaxAheadBytes() {
        return isFrameAdmitted ? Integer.MAX_VALUE : Math.max(0, memory.getLimitBytes() - memory.getUsedBytes());
    }

    /** {@code missingFrameBytes} is what the incomplete frame still lacks. */
    public int getMaxReadBytes(int missingFrameBytes) {
        if (!memory.isExhausted()) {
            return Integer.MAX_VALUE;
        }
        return Math.max(TINY_REQUEST_BYTES, isFrameAdmitted ? missingFrameBytes : 0);
    }

    /**
     * Returns whether the frame waits in a reserve's queue, and that queue has advanced since the previous call. A
     * queue of clients that do not complete their requests does not advance.
     */
    public boolean pollQueueProgress() {
        if (frameReservation == null || frameReservation.isGranted()) {
            return false;
        }
        long previousCount = observedCompletedCount;
        observedCompletedCount = frameReservation.getCompletedCount();
        return observedCompletedCount > previousCount;
    }

    public void recordCompleteFrame() {
        hasCompletedPartialFrame = hasSeenPartialFrame;
        if (frameReservation != null && isFrameAdmitted) {
            frameReservation.recordCompletion();
            releaseHeldReservation();
            heldReservation = frameReservation;
            frameReservation = null;
        }
        releaseFrameReservation();
    }

    /**
     * Ends the reservation of a complete frame once the pool covers the frame or its bytes are released. Otherwise
     * requests that wait for heap or for an append would accumulate without a limit. Copies of its batches keep it only
     * above the limit of the backlog, so that one blocked partition does not stop others earlier.
     */
    public void updateHeldReservation(BooleanSupplier mayHoldRequestBytes) {
        if (heldReservation == null || (!heldBatches.isEmpty() && isAppendBacklogFull())) {
            return;
        }
        if (!memory.isExhausted() || !mayHoldRequestBytes.getAsBoolean()) {
            releaseHeldReservation();
        }
    }

    public void releaseHeldReservation() {
        if (heldReservation != null) {
            heldReservation.releaseBytes(false);
            heldReservation = null;
        }
    }

    public void releaseFrameReservation() {
        if (frameReservation != null) {
            frameReservation.releaseBytes(isStalled());
            frameReservation = null;
        }
        isFrameAdmitted = false;
        stalledCheckCount = 0;
    }

    public boolean isFrameAdmitted() {
        return isFrameAdmitted;
    }

    private boolean isStalled() {
        return stalledCheckCount >= MAX_STALLED_CHECK_COUNT;
    }

    private boolean hasGrant() {
        return frameReservation != null && frameReservation.isGranted();
    }
}
