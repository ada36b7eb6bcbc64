package io.runflat.storage;

import java.util.Map;

/**
 * The state of a directory's budget for background work.
 *
 * @param bytesPerSecond infinite without live traffic
 * @param grantedBytes the total of each class since the directory was opened
 */
public record BackgroundLimit(double bytesPerSecond, Reason reason, Map<WorkClass, Long> grantedBytes) {
    /** What sets the limit. */
    public enum Reason {
        /** No recent appends, so nothing is limited. */
        NO_LIVE_TRAFFIC,
        /** Live traffic is not delayed. The limit is a multiple of the current use, and rises with it. */
        DEMAND,
        /** Appends waited too long for the WAL. */
        DISK_DELAY,
        /** The event loops ran late. */
        EVENT_LOOP_DELAY,
        /** Followers acknowledged late: the network or a peer is busy. */
        PEER_DELAY,
        /** The directory is degraded, or its flushes or checkpoints are behind. */
        WRITE_BACKLOG
    }
}
