package io.runflat.kafka.offset;

import io.runflat.common.LogPosition;
import io.runflat.common.SocketPollTracker;
import io.runflat.control.protocol.ArrivalInterval;
import io.runflat.control.protocol.DeleteRecordsRequest.Deletion;
import io.runflat.control.protocol.Outcome;
import io.runflat.control.protocol.RequestOrigin;
import io.runflat.kafka.protocol.ControllerErrors;
import io.runflat.kafka.protocol.Partitions;
import io.runflat.metadata.TopicInfo;
import io.runflat.replication.Partition;
import io.runflat.replication.PartitionError;
import io.runflat.storage.OffsetRange;
import java.util.Objects;
import org.apache.kafka.common.message.DeleteRecordsResponseData.DeleteRecordsPartitionResult;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.DeleteRecordsRequest;
import org.jspecify.annotations.Nullable;

/** One partition's steps of a {@link DeleteRecordsApi} request. */
final class RecordDeletion {
    private final RequestOrigin origin;
    private final int timeoutMs;
    private final DeleteRecordsPartitionResult result;
    private final long offset;
    private @Nullable Deletion resolvedDeletion;

    RecordDeletion(long offset, RequestOrigin origin, int timeoutMs, DeleteRecordsPartitionResult result) {
        this.offset = offset;
        this.origin = origin;
        this.timeoutMs = timeoutMs;
        this.result = result;
    }

    boolean hasFailed() {
        return result.errorCode() != Errors.NONE.code();
    }

    void setError(Errors error) {
        result.setErrorCode(error.code());
    }

    /** The request goes to a leader, so its client expects no error that refers to the controller. */
    void setOutcome(Outcome outcome) {
        Errors error = ControllerErrors.convertError(outcome.error());
        setError(
                switch (error) {
                    case NOT_CONTROLLER -> Errors.REQUEST_TIMED_OUT;
                    case FENCED_LEADER_EPOCH -> Errors.NOT_LEADER_OR_FOLLOWER;
                    case UNKNOWN_TOPIC_ID -> Errors.UNKNOWN_TOPIC_OR_PARTITION;
                    default -> error;
                });
    }

    /** Requires that {@link #resolveOffset} has succeeded. */
    Deletion getResolvedDeletion() {
        return Objects.requireNonNull(resolvedDeletion);
    }

    void resolveOffset(Partition leader, LeaderCall call) {
        boolean deletesAll = offset == DeleteRecordsRequest.HIGH_WATERMARK;
        ArrivalInterval arrival = origin.arrival();
        // Appends within the resolution of the arrival are concurrent, or no busy partition would accept offset -1.
        long concurrencyEndNanos = arrival.earliestNanos() + SocketPollTracker.RESOLUTION_NANOS;
        long startOffset =
                deletesAll ? leader.findEndOffsetBetween(arrival.latestNanos(), concurrencyEndNanos) : offset;
        if (resolvedDeletion != null) {
            confirmLeadership(leader, call);
        } else if (leader.getOpenTimeNanos() > concurrencyEndNanos
                || (deletesAll && startOffset == Partition.UNKNOWN_OFFSET)) {
            // The client may have written further records since, or recreated the topic.
            call.completeWithError(Errors.REQUEST_TIMED_OUT);
        } else if (leader.getTopic().name().equals(TopicInfo.OFFSETS_TOPIC_NAME)) {
            call.completeWithError(Errors.INVALID_TOPIC_EXCEPTION);
        } else if (!mayDeleteRecords(leader, startOffset)) {
            call.completeWithError(Errors.POLICY_VIOLATION);
        } else if (!leader.isEpochMarkerCommitted()
                || (startOffset > leader.getHighWatermark() && !call.confirmLeadership(leader))) {
            call.retryOrFail(Errors.LEADER_NOT_AVAILABLE);
        } else if (startOffset < 0 || startOffset > leader.getHighWatermark()) {
            call.completeWithError(Errors.OFFSET_OUT_OF_RANGE);
        } else {
            LogPosition prefix =
                    new LogPosition(leader.getInfo().leaderEpoch(), Math.max(startOffset, leader.getLogStartOffset()));
            resolvedDeletion = new Deletion(leader.getId(), prefix);
            confirmLeadership(leader, call);
        }
    }

    /** A replaced leader may have too low a high watermark. An explicit offset does not depend on that. */
    private void confirmLeadership(Partition leader, LeaderCall call) {
        if (offset != DeleteRecordsRequest.HIGH_WATERMARK || call.confirmLeadership(leader)) {
            call.completeWithResult(() -> {});
        } else {
            call.retryOrFail(Errors.LEADER_NOT_AVAILABLE);
        }
    }

    void commitOffset(Partition leader, LeaderCall call) {
        LogPosition prefix = getResolvedDeletion().prefix();
        if (leader.getInfo().leaderEpoch() != prefix.epoch()) {
            // A forced election may have reused the offsets.
            call.completeWithError(Errors.NOT_LEADER_OR_FOLLOWER);
            return;
        }
        leader.advanceLogStartOffset(prefix.offset(), timeoutMs, error -> {
            if (error == PartitionError.NONE) {
                call.completeWithResult(() -> result.setLowWatermark(leader.getCommittedLogStartOffset()));
            } else {
                call.completeWithError(Partitions.convertError(error));
            }
        });
    }

    /** A topic that is only compacted keeps its keys, except where a lost range blocks its consumers. */
    private static boolean mayDeleteRecords(Partition leader, long startOffset) {
        OffsetRange lost = leader.findLostRange(leader.getLogStartOffset());
        return leader.getTopic().config().getCleanupPolicy().deletes()
                || (lost != null && lost.startOffset() < startOffset);
    }
}
