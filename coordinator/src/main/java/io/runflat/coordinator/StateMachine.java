package io.runflat.coordinator;

import java.util.List;

/** State that is a pure function of a sequence of changes of type {@code C}. It does no I/O and reads no clock. */
public interface StateMachine<C> {
    void applyChange(C change);

    /** Precedes the change at {@code offset} of the log. */
    void setAppliedOffset(long offset);

    /** Follows the changes of a snapshot, which reflects the log up to and including {@code offset}. */
    void completeSnapshot(long offset);

    /** Returns immutable changes that turn an empty state into this one. Equal states export equal lists. */
    List<C> exportChanges();

    /** An estimate. */
    long getHeapBytes();
}
