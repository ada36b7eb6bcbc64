package io.runflat.common;

import java.util.HashSet;
import java.util.Set;

/** The requesters that wait for one load. Owned by the shard's event loop. */
public final class ReadWaiters {
    private final Set<PendingRead> reads = new HashSet<>(2);

    /** Canceled reads are removed at this size, so that they do not accumulate behind a stalled load. */
    private int purgeCount = 8;

    public void addRead(PendingRead read) {
        if (reads.add(read) && reads.size() >= purgeCount) {
            reads.removeIf(other -> !other.isWaiting());
            purgeCount = 2 * reads.size() + 8;
        }
    }

    public void addReads(ReadWaiters other) {
        other.reads.forEach(this::addRead);
    }

    public boolean hasWaitingRead() {
        return reads.stream().anyMatch(PendingRead::isWaiting);
    }

    public boolean hasWaitingClient() {
        return reads.stream().anyMatch(read -> read.isWaiting() && !read.isInternal());
    }

    public void completeReads(boolean isLoaded) {
        reads.forEach(read -> read.endWait(isLoaded ? PendingRead.State.LOADED : PendingRead.State.FAILED));
        reads.clear();
    }
}
