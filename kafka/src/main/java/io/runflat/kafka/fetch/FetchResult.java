package io.runflat.kafka.fetch;

import io.runflat.kafka.protocol.LeaderHint;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** One partition of a {@link FetchResponse}. A field of -1 is unknown or absent. */
final class FetchResult {
    final int partitionIndex;
    Errors error = Errors.NONE;
    long highWatermark = -1;
    long lastStableOffset = -1;
    long logStartOffset = -1;
    int divergingEpoch = -1;
    long divergingEndOffset = -1;
    int preferredReplicaId = -1;

    @Nullable
    LeaderHint hint;

    @Nullable
    BufferedRecords records;

    FetchResult(int partitionIndex) {
        this.partitionIndex = partitionIndex;
    }
}
