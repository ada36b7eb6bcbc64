package io.runflat.kafka.produce;

import io.runflat.kafka.protocol.LeaderHint;
import java.util.List;
import org.apache.kafka.common.message.ProduceResponseData.BatchIndexAndErrorMessage;
import org.jspecify.annotations.Nullable;

/** The entry of one batch in a {@link ProduceResponse}. The thread that owns the batch fills it. */
class PartitionResult {
    final int partitionIndex;
    short errorCode;
    long baseOffset = -1;
    long logAppendTimeMs = -1;
    long logStartOffset = -1;
    List<BatchIndexAndErrorMessage> recordErrors = List.of();

    @Nullable
    String errorMessage;

    @Nullable
    LeaderHint hint;

    PartitionResult(int partitionIndex) {
        this.partitionIndex = partitionIndex;
    }
}
