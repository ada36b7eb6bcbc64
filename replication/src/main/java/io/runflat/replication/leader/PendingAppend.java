package io.runflat.replication.leader;

import io.runflat.replication.AppendCallback;
import io.runflat.replication.ClientActivity;
import io.runflat.replication.PartitionError;
import org.jspecify.annotations.Nullable;

/**
 * An accepted batch that succeeds once the high watermark reaches {@code endOffset}.
 *
 * @param deadlineMs in the shard's time
 * @param retryingClient the connection, if an error during a stall only makes it retry the batch without a duplicate
 */
public record PendingAppend(
        long baseOffset,
        long endOffset,
        long logAppendTimeMs,
        long deadlineMs,
        @Nullable ClientActivity retryingClient,
        AppendCallback callback) {
    void complete() {
        callback.onAppendComplete(PartitionError.NONE, baseOffset, logAppendTimeMs);
    }
}
