package io.runflat.kafka.offset;

import static org.apache.kafka.common.requests.ListOffsetsRequest.EARLIEST_LOCAL_TIMESTAMP;
import static org.apache.kafka.common.requests.ListOffsetsRequest.EARLIEST_PENDING_UPLOAD_TIMESTAMP;
import static org.apache.kafka.common.requests.ListOffsetsRequest.EARLIEST_TIMESTAMP;
import static org.apache.kafka.common.requests.ListOffsetsRequest.LATEST_TIERED_TIMESTAMP;
import static org.apache.kafka.common.requests.ListOffsetsRequest.LATEST_TIMESTAMP;
import static org.apache.kafka.common.requests.ListOffsetsRequest.MAX_TIMESTAMP;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.runflat.common.RecordBatches;
import io.runflat.kafka.record.RecordPosition;
import io.runflat.replication.Partition;
import io.runflat.storage.BatchLookup;
import java.util.concurrent.Executor;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsPartitionResponse;
import org.apache.kafka.common.protocol.Errors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One attempt to answer one partition of a ListOffsets request. {@code timestamp} may be a special value. */
record OffsetLookup(
        Partition leader,
        LeaderCall call,
        long timestamp,
        short version,
        ListOffsetsPartitionResponse response,
        Executor decompressionExecutor) {
    private static final Logger LOG = LoggerFactory.getLogger(OffsetLookup.class);
    private static final int MIN_LEADER_EPOCH_VERSION = 4;
    private static final int MIN_OFFSET_NOT_AVAILABLE_VERSION = 5;
    private static final RecordPosition NO_RECORD = new RecordPosition(-1, -1, -1);

    void startLookup() {
        // Until the marker commits, the high watermark may be below offsets that clients have seen.
        boolean markerCommitted = leader.isMarkerCommitted();
        if (timestamp >= 0) {
            findBatch(timestamp, leader.getLogStartOffset(), markerCommitted);
        } else if (timestamp == EARLIEST_TIMESTAMP || timestamp == EARLIEST_LOCAL_TIMESTAMP) {
            long offset = leader.getLogStartOffset();
            completeLookup(
                    new RecordPosition(offset, -1, leader.getEpochHistory().findEpochOfOffset(offset)));
        } else if (timestamp == LATEST_TIERED_TIMESTAMP || timestamp == EARLIEST_PENDING_UPLOAD_TIMESTAMP) {
            completeLookup(NO_RECORD);
        } else if (timestamp != LATEST_TIMESTAMP && timestamp != MAX_TIMESTAMP) {
            call.completeWithError(Errors.UNSUPPORTED_VERSION);
        } else if (!markerCommitted) {
            waitForMarker();
        } else if (timestamp == LATEST_TIMESTAMP) {
            completeLookup(new RecordPosition(
                    leader.getHighWatermark(), -1, leader.getInfo().leaderEpoch()));
        } else {
            leader.findBatchWithMaxTimestamp(lookup -> onBatchLookup(lookup, true));
        }
    }

    private void findBatch(long minTimestamp, long fromOffset, boolean markerCommitted) {
        if (leader.isClosed()) {
            call.completeWithError(Errors.NOT_LEADER_OR_FOLLOWER);
        } else {
            leader.findBatchByTimestamp(minTimestamp, fromOffset, lookup -> onBatchLookup(lookup, markerCommitted));
        }
    }

    private void onBatchLookup(BatchLookup lookup, boolean markerCommitted) {
        if (leader.isClosed()) {
            call.completeWithError(Errors.NOT_LEADER_OR_FOLLOWER);
            return;
        }
        switch (lookup) {
            case BatchLookup.Found found -> {
                long startOffset = leader.getLogStartOffset();
                decompressionExecutor.execute(
                        () -> searchBatch(Unpooled.wrappedBuffer(found.batch()), startOffset, markerCommitted));
            }
            case BatchLookup.NotFound _ when markerCommitted -> completeLookup(NO_RECORD);
            case BatchLookup.NotFound _ -> waitForMarker();
            case BatchLookup.Failed _ -> call.completeWithError(Errors.KAFKA_STORAGE_ERROR);
        }
    }

    /** Runs on a decompression thread. The search continues if all matching records are below the log start offset. */
    private void searchBatch(ByteBuf batch, long startOffset, boolean markerCommitted) {
        long minTimestamp = timestamp == MAX_TIMESTAMP ? RecordBatches.getMaxTimestamp(batch, 0) : timestamp;
        long endOffset = RecordBatches.getEndOffset(batch, 0);
        try {
            RecordPosition record = RecordPosition.findFirstRecord(batch, minTimestamp, startOffset);
            call.getLoop()
                    .execute(
                            record != null
                                    ? () -> completeLookup(record)
                                    : () -> findBatch(minTimestamp, endOffset, markerCommitted));
        } catch (RuntimeException e) {
            LOG.error(
                    "Cannot read the stored batch that ends at offset {} of {}. Check the directory with `runflat log verify`",
                    endOffset,
                    leader.getId(),
                    e);
            call.getLoop().execute(() -> call.completeWithError(Errors.KAFKA_STORAGE_ERROR));
        }
    }

    private void waitForMarker() {
        call.retryOrFail(
                version >= MIN_OFFSET_NOT_AVAILABLE_VERSION
                        ? Errors.OFFSET_NOT_AVAILABLE
                        : Errors.LEADER_NOT_AVAILABLE);
    }

    private void completeLookup(RecordPosition record) {
        call.completeWithResult(() -> response.setOffset(record.offset())
                .setTimestamp(record.timestamp())
                .setLeaderEpoch(version >= MIN_LEADER_EPOCH_VERSION ? record.leaderEpoch() : -1));
    }
}
