package io.runflat.kafka.connection;

import io.runflat.control.protocol.RequestOrigin;
import org.apache.kafka.common.protocol.ApiKeys;

/**
 * The period in which the client can have sent the bytes of a connection's last read. It starts at the previous
 * response, unless that response may answer a delayed request: the bytes that the client pipelined behind such a
 * request are as old, and arrive before its close. Owned by the connection's loop.
 */
public final class ConnectionIdleTime {
    private long lastResponseNanos;
    private long firstReadNanos;
    private long lastReadNanos;
    private long startNanos;
    private long joinResponseNanos;
    private long minSendTimeNanos;

    /** The close deadline of the first read of this idle time. Reads before it do not start a new idle time. */
    private long closeDeadlineNanos;

    public ConnectionIdleTime(long acceptNanos) {
        lastResponseNanos = acceptNanos;
        closeDeadlineNanos = acceptNanos;
        joinResponseNanos = acceptNanos;
        minSendTimeNanos = acceptNanos;
    }

    public void recordRead(long nowNanos) {
        lastReadNanos = nowNanos;
        if (nowNanos - closeDeadlineNanos >= 0) {
            startNanos = lastResponseNanos;
            firstReadNanos = nowNanos;
            closeDeadlineNanos = RequestOrigin.computeCloseDeadlineNanos(nowNanos, getLengthNanos());
        }
    }

    /** A SyncGroup needs the generation from the JoinGroup response, so it proves that the client has received that. */
    public void recordRequest(ApiKeys apiKey) {
        if (apiKey == ApiKeys.SYNC_GROUP) {
            minSendTimeNanos = Math.max(minSendTimeNanos, joinResponseNanos);
        }
    }

    /** A consumer that has waited for one commit keeps the right to exit without waiting for its last one. */
    public void recordResponse(ApiKeys apiKey, long nowNanos) {
        lastResponseNanos = nowNanos;
        if (apiKey == ApiKeys.JOIN_GROUP) {
            joinResponseNanos = nowNanos;
        } else if (apiKey == ApiKeys.OFFSET_COMMIT) {
            minSendTimeNanos =
                    Math.max(minSendTimeNanos, nowNanos - closeDeadlineNanos >= 0 ? firstReadNanos : startNanos);
        }
    }

    /** See {@link RequestOrigin#minSendTimeNanos}. */
    public long getMinSendTimeNanos() {
        return minSendTimeNanos;
    }

    /** Returns the time from the start of the idle time to the last read. */
    public long getLengthNanos() {
        return lastReadNanos - startNanos;
    }

    long getLastReadNanos() {
        return lastReadNanos;
    }
}
