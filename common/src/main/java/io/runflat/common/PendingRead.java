package io.runflat.common;

/** One requester's wait for one load. Owned by the shard's event loop. */
public final class PendingRead {
    public enum State {
        WAITING,
        LOADED,
        FAILED,
        CANCELED
    }

    /** Stands for all of the broker's own readers. Its state never changes. */
    public static final PendingRead INTERNAL = new PendingRead(false);

    private final boolean isRepeated;
    private State state = State.WAITING;

    /** @param isRepeated whether an earlier load for this requester was evicted before the requester returned */
    public PendingRead(boolean isRepeated) {
        this.isRepeated = isRepeated;
    }

    public boolean isRepeated() {
        return isRepeated;
    }

    @SuppressWarnings("ReferenceEquality")
    public boolean isInternal() {
        return this == INTERNAL;
    }

    public State getState() {
        return state;
    }

    public boolean isWaiting() {
        return state == State.WAITING;
    }

    /** Only the first call has an effect. */
    public void endWait(State finalState) {
        if (isWaiting() && !isInternal()) {
            state = finalState;
        }
    }
}
