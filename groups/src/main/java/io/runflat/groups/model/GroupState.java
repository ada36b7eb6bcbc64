package io.runflat.groups.model;

import io.runflat.common.WireTag;

public enum GroupState {
    /** No members. The group may have committed offsets. */
    @WireTag(0)
    EMPTY,
    /** Waiting for the members to join. */
    @WireTag(1)
    PREPARING_REBALANCE,
    /** Waiting for the leader's assignment to be committed. */
    @WireTag(2)
    COMPLETING_REBALANCE,
    @WireTag(3)
    STABLE,
    /** The group does not exist. */
    @WireTag(4)
    DEAD,
    /** Of the consumer group protocol: the target assignment is outdated. */
    @WireTag(5)
    ASSIGNING,
    /** Of the consumer group protocol: a member has not reached its target. */
    @WireTag(6)
    RECONCILING
}
