package io.runflat.workload.history;

import static io.runflat.workload.history.ViolationKind.LOST_COMMIT;
import static io.runflat.workload.history.ViolationKind.OFFSET_GAP;
import static io.runflat.workload.history.ViolationKind.OFFSET_REWIND;

import java.nio.ByteBuffer;
import java.util.function.IntToLongFunction;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Checks the records that one consumer receives. Owned by that consumer's thread. */
public final class ReadChecker {
    private static final long NEWLY_ASSIGNED = -1;

    private final History history;
    private final ReadProgress progress;
    private final boolean maySkipDeletedRecords;
    private final long[] positions;
    private final long[] committedAtAssignment;

    private @Nullable RetentionWindow retention;
    private IntToLongFunction fetchStartOffset = _ -> 0;

    /** @param readsOldRecords whether retention, if the topic has it, may legally overtake this reader */
    public ReadChecker(History history, ReadProgress progress, boolean readsOldRecords) {
        this.history = history;
        this.progress = progress;
        this.maySkipDeletedRecords = readsOldRecords && history.getSettings().hasRetention();
        this.positions = new long[history.getSettings().partitionCount()];
        this.committedAtAssignment = new long[positions.length];
    }

    /**
     * A gap is then {@link ViolationKind#EXPIRED_UNREAD} if its records were old enough to expire and the broker
     * confirms their deletion. {@code startOffsetSource} queries a partition's log start, and returns 0 if that fails.
     */
    public void enableExpiryCheck(RetentionWindow window, IntToLongFunction startOffsetSource) {
        retention = window;
        fetchStartOffset = startOffsetSource;
    }

    /** After a rebalance, reading may resume anywhere from the last acknowledged commit to the delivered end. */
    public void recordAssignment(int partition) {
        positions[partition] = NEWLY_ASSIGNED;
        committedAtAssignment[partition] = progress.getCommittedOffset(partition);
    }

    /**
     * Returns the offset to commit, or a negative value if there is none. A reader that has no record since its
     * assignment repeats the commit at which it resumed, because the response to that one may have been lost. It never
     * commits beyond the records that its group has received.
     */
    public long getPosition(int partition, LongSupplier resumeOffsetSource) {
        long deliveredEnd = progress.getDeliveredEnd(partition);
        if (positions[partition] != NEWLY_ASSIGNED || progress.getCommittedOffset(partition) >= deliveredEnd) {
            return positions[partition];
        }
        long resumeOffset = resumeOffsetSource.getAsLong();
        return resumeOffset <= deliveredEnd ? resumeOffset : NEWLY_ASSIGNED;
    }

    /** Returns whether the record is valid and was delivered to this reader's group for the first time. */
    public boolean checkRecord(int partition, long offset, @Nullable ByteBuffer key, @Nullable ByteBuffer value) {
        long deliveredEnd = progress.deliveredEnds.getAndAccumulate(partition, offset + 1, Math::max);
        if (offset != positions[partition]) {
            checkDiscontinuity(partition, offset, deliveredEnd);
        }
        positions[partition] = offset + 1;
        return history.recordRead(progress.name, partition, offset, key, value) && offset >= deliveredEnd;
    }

    private void checkDiscontinuity(int partition, long offset, long deliveredEnd) {
        boolean isNewlyAssigned = positions[partition] == NEWLY_ASSIGNED;
        long expected = isNewlyAssigned ? deliveredEnd : positions[partition];
        Violations violations = history.getViolations();
        if (offset > expected && maySkipDeletedRecords) {
            history.assumedStartOffsets.getAndAccumulate(partition, offset, Math::max);
        } else if (offset > expected) {
            reportGap(partition, offset, expected);
        } else if (!isNewlyAssigned) {
            violations.addViolation(OFFSET_REWIND, partition, offset, progress.name + " expected offset " + expected);
        } else if (offset < committedAtAssignment[partition]) {
            violations.addViolation(
                    LOST_COMMIT,
                    partition,
                    offset,
                    progress.name + " resumed below its committed offset " + committedAtAssignment[partition]);
        }
    }

    private void reportGap(int partition, long offset, long expected) {
        ViolationKind kind = OFFSET_GAP;
        String description = progress.name + " expected offset " + expected;
        if (retention != null && retention.hasUnexpiredRecordBelow(partition, offset)) {
            description += "; a skipped record is younger than retention.ms";
        } else if (retention != null) {
            long startOffset = fetchStartOffset.applyAsLong(partition);
            kind = startOffset >= offset ? ViolationKind.EXPIRED_UNREAD : OFFSET_GAP;
            description += "; the log starts at " + startOffset;
        }
        history.getViolations().addViolation(kind, partition, offset, description);
    }
}
