package io.runflat.metadata;

/** A replica on {@code brokerId} that shares the slot of the assigned replica on {@code originalId}. */
public record Substitute(int brokerId, int originalId, Role role) {
    /** The ordinal is the wire code. */
    public enum Role {
        /** Should be its slot's ISR member. Stores new records and does not backfill. */
        TEMPORARY,
        /** Should be its slot's ISR member. Backfills, and becomes the assigned replica once it is complete. */
        PERMANENT,
        /** Should leave the ISR and be released. */
        RETIRING
    }

    public boolean isRetiring() {
        return role == Role.RETIRING;
    }
}
