package io.runflat.kafka.offset;

import io.runflat.control.protocol.RequestOrigin;
import io.runflat.kafka.protocol.Partitions;
import io.runflat.metadata.TopicInfo;
import io.runflat.replication.Partition;
import io.runflat.replication.PartitionError;
import io.runflat.storage.OffsetRange;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.message.DeleteRecordsResponseData.DeleteRecordsPartitionResult;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.DeleteRecordsRequest;

/**
 * One partition of a DeleteRecords request. It fixes the offset first, and then waits for a close that may follow the
 * request.
 */
final class RecordDeletion implements LeaderCall.Action {
    private final RequestOrigin origin;
    private final int timeoutMs;
    private final DeleteRecordsPartitionResult result;
    private long offset;

    RecordDeletion(long offset, RequestOrigin origin, int timeoutMs, DeleteRecordsPartitionResult result) {
        this.offset = offset;
        this.origin = origin;
        this.timeoutMs = timeoutMs;
        this.result = result;
    }

    @Override
    public void runAction(Partition leader, LeaderCall call) {
        boolean deletesAll = offset == DeleteRecordsRequest.HIGH_WATERMARK;
        long startOffset = deletesAll
                ? leader.findEndOffsetBetween(origin.arrival().latestNanos(), origin.getConcurrencyEndNanos())
                : offset;
        // Any other deletion proves the leadership by its commit.
        boolean dependsOnLogEnd = deletesAll || offset > leader.getHighWatermark();
        long nowNanos = call.getLoop().getClock().getMonotonicNanos();
        long ageNanos = nowNanos - origin.readTimeNanos();
        long timeoutNanos = TimeUnit.MILLISECONDS.toNanos(timeoutMs);
        long closeDelayNanos = Math.min(origin.getCloseDeadlineNanos() - nowNanos, timeoutNanos / 2 - ageNanos);
        if (!origin.isConnected().getAsBoolean()
                || ageNanos > timeoutNanos
                || leader.getOpenTimeNanos() > origin.getConcurrencyEndNanos()
                || (deletesAll && startOffset == Partition.UNKNOWN_OFFSET)) {
            // The client may have written further records since, or recreated the topic.
            call.completeWithError(Errors.REQUEST_TIMED_OUT);
        } else if (leader.getTopic().name().equals(TopicInfo.OFFSETS_TOPIC_NAME)) {
            call.completeWithError(Errors.INVALID_TOPIC_EXCEPTION);
        } else if (!mayDeleteRecords(leader, startOffset)) {
            call.completeWithError(Errors.POLICY_VIOLATION);
        } else if (!leader.isEpochMarkerCommitted() || (dependsOnLogEnd && !call.confirmLeadership(leader))) {
            call.retryOrFail(Errors.LEADER_NOT_AVAILABLE);
        } else if (startOffset < 0 || startOffset > leader.getHighWatermark()) {
            call.completeWithError(Errors.OFFSET_OUT_OF_RANGE);
        } else if (closeDelayNanos > 0) {
            offset = startOffset;
            call.getLoop().scheduleNanos(closeDelayNanos, call::startAttempt);
        } else {
            leader.advanceLogStartOffset(startOffset, timeoutMs, error -> {
                if (error == PartitionError.NONE) {
                    call.completeWithResult(() -> result.setLowWatermark(leader.getCommittedLogStartOffset()));
                } else {
                    call.completeWithError(Partitions.convertError(error));
                }
            });
        }
    }

    /** A topic that is only compacted keeps its keys, except where a lost range blocks its consumers. */
    private static boolean mayDeleteRecords(Partition leader, long startOffset) {
        OffsetRange lost = leader.findLostRange(leader.getLogStartOffset());
        return leader.getTopic().config().getCleanupPolicy().deletes()
                || (lost != null && lost.startOffset() < startOffset);
    }
}
