package io.runflat.replication;

/** The result of a wait for proof that a replica or the metadata was still current after a given time. */
public enum Confirmation {
    CONFIRMED,
    /** The leader epoch has changed or the replica was closed. A new wait may succeed in the new role. */
    ROLE_CHANGED,
    TIMED_OUT
}
