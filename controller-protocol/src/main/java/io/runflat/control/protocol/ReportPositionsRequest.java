package io.runflat.control.protocol;

import io.runflat.common.DirectoryId;
import io.runflat.common.LogPosition;
import io.runflat.common.PartitionId;
import io.runflat.common.WireTag;
import io.runflat.common.codec.EncodedBy;
import io.runflat.storage.EpochMarker;
import io.runflat.storage.OffsetRange;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A replica's answers to recovery elections. The controller keeps them only in memory, so a broker repeats them while a
 * partition is recovering.
 *
 * @param search present while a partition is in a log search
 */
@WireTag(3)
public record ReportPositionsRequest(
        int brokerId,
        long brokerEpoch,
        List<Reply> replies,
        @Nullable Search search) implements ControllerRequest<ReportPositionsRequest.Response> {
    public ReportPositionsRequest(int brokerId, long brokerEpoch, List<Reply> replies) {
        this(brokerId, brokerEpoch, replies, null);
    }

    /**
     * The responses include every log that this shard holds of a partition that is in a log search at
     * {@code metadataVersion}.
     *
     * @param knownBrokerIds includes the brokers that were registered in the last metadata that the sender had before
     *     the loss
     */
    public record Search(long metadataVersion, int shardIndex, int shardCount, List<Integer> knownBrokerIds) {}

    /**
     * @param position the log end after the replica applied {@code leaderEpoch}
     * @param logStartOffset null from a broker that does not report it
     * @param incomplete whether the log has absent ranges; null from a broker of version 1, whose logs have none
     * @param missingRanges cover the offsets that the log cannot read; null from a broker of version 1 or 2
     * @param discardedFrame whether the directory's recovery discarded a WAL frame that may have been durable
     * @param waitedMs for how long this incarnation has answered the election
     * @param markers those of the log's last epochs that start below its end offset; null unless the log precedes a log
     *     search or a forced election
     * @param wasInIsr whether this process has had the replica open while it was an ISR member; null from a broker
     *     before version 4
     * @param uploadedEnd where the log of a tiered topic would end after an import of the uploaded records that
     *     continue it; null until the broker has listed them, and before cluster version 5
     */
    @EncodedBy(ReplyCodec.class)
    public record Reply(
            PartitionId partitionId,
            int leaderEpoch,
            DirectoryId directoryId,
            LogPosition position,
            @Nullable Long logStartOffset,
            @Nullable Boolean incomplete,
            @Nullable List<OffsetRange> missingRanges,
            @Nullable Boolean discardedFrame,
            @Nullable Long waitedMs,
            @Nullable List<EpochMarker> markers,
            @Nullable Boolean wasInIsr,
            @Nullable LogPosition uploadedEnd) {
        public Reply(
                PartitionId partitionId,
                int leaderEpoch,
                DirectoryId directoryId,
                LogPosition position,
                @Nullable Long logStartOffset) {
            this(partitionId, leaderEpoch, directoryId, position, logStartOffset, null, null, null, null, null, null);
        }

        /** For a topic that is not tiered. */
        public Reply(
                PartitionId partitionId,
                int leaderEpoch,
                DirectoryId directoryId,
                LogPosition position,
                @Nullable Long logStartOffset,
                @Nullable Boolean incomplete,
                @Nullable List<OffsetRange> missingRanges,
                @Nullable Boolean discardedFrame,
                @Nullable Long waitedMs,
                @Nullable List<EpochMarker> markers,
                @Nullable Boolean wasInIsr) {
            this(
                    partitionId,
                    leaderEpoch,
                    directoryId,
                    position,
                    logStartOffset,
                    incomplete,
                    missingRanges,
                    discardedFrame,
                    waitedMs,
                    markers,
                    wasInIsr,
                    null);
        }
    }

    /** Release 0.3.0 appends a further component, so none can be added while that release is supported. */
    public record Response(ControllerError error) {}

    @Override
    public Response createErrorResponse(ControllerError error) {
        return new Response(error);
    }
}
