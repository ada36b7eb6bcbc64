package io.runflat.groups.model;

public enum GroupState {
    /** No members. The group may have committed offsets. */
    EMPTY,
    /** Waiting for the members to join. */
    PREPARING_REBALANCE,
    /** Waiting for the leader's assignment to be committed. */
    COMPLETING_REBALANCE,
    STABLE,
    /** The group does not exist. */
    DEAD
}
