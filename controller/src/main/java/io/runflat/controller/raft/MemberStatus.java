package io.runflat.controller.raft;

import io.runflat.common.WireTag;
import io.runflat.control.log.LogSummary;
import io.runflat.control.log.MetadataLog.Position;
import org.jspecify.annotations.Nullable;

/**
 * What a member reports to the {@link StartupGate} of a starting peer.
 *
 * @param lastPosition the last entry of the log or snapshot, durable or not
 * @param appliedPosition an entry that is known to be committed
 * @param summary from protocol version 3; a running member of release 0.3.0 omits its unapplied entries
 */
record MemberStatus(
        StorageState storageState,
        long term,
        Position lastPosition,
        Position appliedPosition,
        @Nullable LogSummary summary) {
    MemberStatus(StorageState storageState, long term, Position lastPosition, Position appliedPosition) {
        this(storageState, term, lastPosition, appliedPosition, null);
    }

    enum StorageState {
        /** The directory was new or wiped, and the member has not caught up since. */
        @WireTag(0)
        UNINITIALIZED,
        /** The member found corrupt files and has not caught up since. */
        @WireTag(1)
        DAMAGED,
        /** No loss is known. The directory may still be an old copy. */
        @WireTag(2)
        INTACT
    }

    boolean isIntact() {
        return storageState == StorageState.INTACT;
    }

    @Override
    public String toString() {
        return storageState + " in term " + term + " up to " + lastPosition
                + (summary == null ? "" : " with " + summary.describeHistory());
    }
}
