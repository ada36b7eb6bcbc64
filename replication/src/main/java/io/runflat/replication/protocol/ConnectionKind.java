package io.runflat.replication.protocol;

import java.util.Locale;

/** Catch-up has its own connection, so that a backlog never queues ahead of live data. */
public enum ConnectionKind {
    LIVE(4 * 1024 * 1024),
    CATCH_UP(1024 * 1024),
    /** Catch-up under an operator's rates. The follower chooses it, and both ends delay its credit. */
    THROTTLED(512 * 1024);

    private final int windowBytes;

    ConnectionKind(int windowBytes) {
        this.windowBytes = windowBytes;
    }

    /** The leader's initial credit. It sends data only while its credit is positive. */
    public int getWindowBytes() {
        return windowBytes;
    }

    public String getServiceName(int leaderShardIndex) {
        return "replication-" + name().toLowerCase(Locale.ROOT) + "/" + leaderShardIndex;
    }
}
