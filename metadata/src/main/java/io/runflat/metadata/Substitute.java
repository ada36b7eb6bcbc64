package io.runflat.metadata;

import io.runflat.common.WireTag;

/** A replica on {@code brokerId} that shares the slot of the assigned replica on {@code originalId}. */
public record Substitute(int brokerId, int originalId, Role role) {
    public enum Role {
        /** Should be its slot's ISR member. Stores new records and does not backfill. */
        @WireTag(0)
        TEMPORARY,
        /** Should be its slot's ISR member. Backfills, and becomes the assigned replica once it is complete. */
        @WireTag(1)
        PERMANENT,
        /** Should leave the ISR and be released. */
        @WireTag(2)
        RETIRING
    }

    public boolean isRetiring() {
        return role == Role.RETIRING;
    }
}
