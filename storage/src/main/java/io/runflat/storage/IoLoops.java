package io.runflat.storage;

import io.runflat.common.EventLoop;
import java.util.List;

/**
 * The loops that run the blocking file operations of one data directory. The caller stops them after
 * {@link DataDirectory#close} and never interrupts them.
 *
 * @param walLoop writes WAL frames; its timers need sub-millisecond resolution
 * @param backgroundLoop runs recovery, segment flushes, checkpoints and deletions
 * @param readLoops run cold reads; two are enough for one volume
 * @param volumeSyncLoop syncs the whole volume, which also waits for the writes of other programs
 */
public record IoLoops(
        EventLoop walLoop, EventLoop backgroundLoop, List<EventLoop> readLoops, EventLoop volumeSyncLoop) {
    public IoLoops {
        readLoops = List.copyOf(readLoops);
        if (readLoops.isEmpty()) {
            throw new IllegalArgumentException("readLoops must not be empty");
        }
    }

    /** Syncs the volume on {@code backgroundLoop}, for a directory that serves no clients. */
    public IoLoops(EventLoop walLoop, EventLoop backgroundLoop, List<EventLoop> readLoops) {
        this(walLoop, backgroundLoop, readLoops, backgroundLoop);
    }
}
