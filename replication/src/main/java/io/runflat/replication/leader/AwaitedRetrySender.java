package io.runflat.replication.leader;

import io.netty.buffer.ByteBuf;
import io.runflat.replication.protocol.AwaitedRetry;
import io.runflat.replication.protocol.LeaderMessages;
import io.runflat.replication.state.AwaitedRetries;
import java.util.LinkedHashSet;
import java.util.Set;

/** Keeps one follower's {@link AwaitedRetries} equal to the leader's. */
final class AwaitedRetrySender {
    private static final long NOTHING_SENT = -1;

    private final AwaitedRetries retries;
    private final Set<Long> sentOffsets = new LinkedHashSet<>(0);
    private long sentChangeCount = NOTHING_SENT;

    AwaitedRetrySender(AwaitedRetries retries) {
        this.retries = retries;
    }

    void writeChanges(ByteBuf message, long streamId) {
        if (sentChangeCount == retries.getChangeCount()) {
            return;
        }
        if (sentChangeCount == NOTHING_SENT) {
            LeaderMessages.writeRetriesCleared(message, streamId);
        }
        sentChangeCount = retries.getChangeCount();
        for (long baseOffset : sentOffsets) {
            if (!retries.containsOffset(baseOffset)) {
                LeaderMessages.writeRetryRemoved(message, streamId, baseOffset);
            }
        }
        sentOffsets.removeIf(baseOffset -> !retries.containsOffset(baseOffset));
        for (AwaitedRetry entry : retries.getEntries()) {
            if (sentOffsets.add(entry.baseOffset())) {
                LeaderMessages.writeAwaitedRetry(message, streamId, entry);
            }
        }
    }
}
