package io.runflat.metadata;

import io.runflat.common.WireTag;

/** Which ISR members a commit waits for, and thus whether any member can lead without an election by position. */
public enum CommitRule {
    /** Every ISR member, and every proposed one, has received each committed record. */
    @WireTag(0)
    ALL_MEMBERS,
    /** {@link PartitionInfo#getRequiredCopyCount} ISR members suffice, so the others may lack committed records. */
    @WireTag(1)
    QUORUM,
    /**
     * New commits follow {@link #ALL_MEMBERS}, but a member may lack earlier ones. Ends with the leader's confirmation
     * that none does. Until then, no replica is released and no reassignment completes.
     */
    @WireTag(2)
    LEAVING_QUORUM;

    public boolean allowsLaggingMembers() {
        return this != ALL_MEMBERS;
    }
}
