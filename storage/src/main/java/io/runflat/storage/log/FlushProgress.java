package io.runflat.storage.log;

import io.runflat.storage.file.CompressionBackoff;
import org.jspecify.annotations.Nullable;

/** The flusher's state for one log, which has at most one flush queued or running. */
final class FlushProgress {
    static final long NOT_WAITING = Long.MIN_VALUE;

    private static final int MAX_UNSAMPLED_FLUSHES = 7;

    final CompressionBackoff compressionBackoff = new CompressionBackoff(MAX_UNSAMPLED_FLUSHES);

    boolean requested;
    long requiredEndOffset;
    long waitingSinceMs = NOT_WAITING;

    @Nullable
    Runnable onFlushed;
}
