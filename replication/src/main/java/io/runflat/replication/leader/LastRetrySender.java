package io.runflat.replication.leader;

import io.netty.buffer.ByteBuf;
import io.runflat.replication.protocol.LeaderMessages;
import io.runflat.replication.state.LastRetries;

/** Copies the leader's {@link LastRetries} to one follower. */
final class LastRetrySender {
    private final LastRetries retries;
    private long sentVersion;

    LastRetrySender(LastRetries retries) {
        this.retries = retries;
    }

    void writeChanges(ByteBuf message, long streamId, long nowMs) {
        if (sentVersion != retries.getVersion()) {
            retries.listUnsentEntries(sentVersion, nowMs)
                    .forEach(retry -> LeaderMessages.writeLastRetry(message, streamId, retry));
            sentVersion = retries.getVersion();
        }
    }
}
