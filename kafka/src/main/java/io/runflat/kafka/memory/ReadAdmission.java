package io.runflat.kafka.memory;

import io.runflat.kafka.memory.RequestReserve.Reservation;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether and how much one connection may read. While request memory is exhausted, a connection holds at most
 * {@link #TINY_REQUEST_BYTES} more, or one request that a {@link RequestReserve} has admitted. Owned by the
 * connection's loop.
 */
public final class ReadAdmission {
    /** A connection with nothing in flight may always receive this much, so {@code max.connections} bounds the sum. */
    static final int TINY_REQUEST_BYTES = 2048;

    /** Requests up to this size have a reserve of their own, so that they do not wait for large ones. */
    static final int SMALL_REQUEST_BYTES = 64 * 1024;

    private final ClientMemory pools;
    private final ClientMemoryBudget memory;
    private final AtomicLong totalHeldBytes;
    private final HeldBatchMemory heldBatches;
    private final Runnable grantListener;

    /** For the frame that is being received. */
    private @Nullable Reservation frameReservation;

    /** For a complete frame whose bytes the broker may still hold. */
    private @Nullable Reservation heldReservation;

    private long observedCompletedCount;

    /** {@code grantListener} runs on any thread when a reserve admits the connection's request. */
    public ReadAdmission(ClientMemory memory, HeldBatchMemory heldBatches, Runnable grantListener) {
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

    public boolean tryAdmitRead(boolean hasRequestsInFlight, int partialFrameSize) {
        if (isFrameAdmitted()) {
            return true;
        }
        if (!heldBatches.isEmpty() && hasAppendBacklog()) {
            return false;
        }
        if (!memory.isExhausted()) {
            return true;
        }
        if (hasRequestsInFlight) {
            return false;
        }
        if (partialFrameSize <= TINY_REQUEST_BYTES) {
            return true;
        }
        // A reserve only resolves a deadlock of incomplete frames. Held batches leave the pool without it.
        boolean addsToBacklog =
                partialFrameSize > SMALL_REQUEST_BYTES && totalHeldBytes.get() / 2 >= memory.getLimitBytes();
        if (frameReservation == null && !addsToBacklog) {
            frameReservation = pools.getReserve(partialFrameSize).addReservation(partialFrameSize, grantListener);
            observedCompletedCount = frameReservation.getCompletedCount();
        }
        return isFrameAdmitted();
    }

    /** Returns whether the buffer of the incomplete frame may be larger than the bytes that have arrived. */
    public boolean canAllocateAhead() {
        return isFrameAdmitted() || !memory.isExhausted();
    }

    /** {@code missingFrameBytes} is what the incomplete frame still lacks. */
    public int getMaxReadBytes(int missingFrameBytes) {
        if (!memory.isExhausted()) {
            return Integer.MAX_VALUE;
        }
        return Math.max(TINY_REQUEST_BYTES, isFrameAdmitted() ? missingFrameBytes : 0);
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
        if (frameReservation != null && frameReservation.isGranted()) {
            frameReservation.recordCompletion();
            releaseHeldReservation();
            heldReservation = frameReservation;
            frameReservation = null;
        }
        releaseFrameReservation();
    }

    /**
     * Ends the reservation of a complete frame once the pool covers the frame or its bytes are released. Otherwise
     * requests that wait for a quota, for heap or for an append would accumulate without a limit.
     */
    public void updateHeldReservation(BooleanSupplier mayHoldRequestBytes) {
        if (heldReservation != null && (!memory.isExhausted() || !mayHoldRequestBytes.getAsBoolean())) {
            releaseHeldReservation();
        }
    }

    public void releaseHeldReservation() {
        if (heldReservation != null) {
            heldReservation.releaseBytes();
            heldReservation = null;
        }
    }

    public void releaseFrameReservation() {
        if (frameReservation != null) {
            frameReservation.releaseBytes();
            frameReservation = null;
        }
    }

    private boolean isFrameAdmitted() {
        return frameReservation != null && frameReservation.isGranted();
    }
}
