package io.runflat.controller.raft;

import io.runflat.controller.log.MetadataLog.Position;

/**
 * What a member reports to the {@link StartupGate} of a starting peer.
 *
 * @param lastPosition the last entry of the log or snapshot, durable or not
 * @param appliedPosition an entry that is known to be committed
 */
record MemberStatus(StorageState storageState, long term, Position lastPosition, Position appliedPosition) {
    enum StorageState {
        /** The directory was new or wiped, and the member has not caught up since. */
        UNINITIALIZED,
        /** The member found corrupt files and has not caught up since. */
        DAMAGED,
        /** No loss is known. The directory may still be an old copy. */
        INTACT
    }

    boolean isIntact() {
        return storageState == StorageState.INTACT;
    }
}
