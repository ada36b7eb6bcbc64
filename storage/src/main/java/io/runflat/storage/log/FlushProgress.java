package io.runflat.storage.log;

import org.jspecify.annotations.Nullable;

/** The flusher's state for one log, which has at most one flush queued or running. */
final class FlushProgress {
    static final long NOT_WAITING = Long.MIN_VALUE;

    boolean requested;
    long waitingSinceMs = NOT_WAITING;

    @Nullable
    Runnable onFlushed;
}
