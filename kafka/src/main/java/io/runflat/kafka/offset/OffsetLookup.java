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
import io.runflat.kafka.connection.ClientConnection;
import io.runflat.kafka.record.RecordPosition;
import io.runflat.kafka.schedule.Workers;
import io.runflat.replication.Partition;
import io.runflat.replication.PartitionError;
import io.runflat.storage.BatchLookup;
import java.util.function.Consumer;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsPartitionResponse;
import org.apache.kafka.common.protocol.Errors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One attempt to answer one partition of a ListOffsets request. {@code timestamp} may be a special value. */
record OffsetLookup(
        Partition leader,
        LeaderCall call,
        long timestamp,
        boolean readsCommitted,
        short version,
        ListOffsetsPartitionResponse response,
        ClientConnection connection,
        LookupQueue queue) {
    private static final Logger LOG = LoggerFactory.getLogger(OffsetLookup.class);
    private static final int MIN_LEADER_EPOCH_VERSION = 4;
    private static final int EXPECTED_BATCH_DIVISOR = 16;
    private static final RecordPosition NO_RECORD = new RecordPosition(-1, -1, -1);

    void startLookup() {
        if (timestamp >= 0) {
            findBatch(leader.getLogStartOffset(), confirmLogEnd());
        } else if (timestamp == EARLIEST_TIMESTAMP) {
            findEarliestOffset();
        } else if (timestamp == EARLIEST_LOCAL_TIMESTAMP) {
            findEarliestOffsetFrom(leader.getLocalStartOffset());
        } else if (timestamp == EARLIEST_PENDING_UPLOAD_TIMESTAMP
                && leader.getTopic().config().isTiered()) {
            findEarliestOffsetFrom(leader.getRemoteEndOffset());
        } else if (timestamp == LATEST_TIERED_TIMESTAMP || timestamp == EARLIEST_PENDING_UPLOAD_TIMESTAMP) {
            long endOffset = leader.getRemoteEndOffset();
            completeLookup(endOffset > leader.getLogStartOffset() ? describeOffset(endOffset - 1) : NO_RECORD);
        } else if (timestamp != LATEST_TIMESTAMP && timestamp != MAX_TIMESTAMP) {
            call.completeWithError(Errors.UNSUPPORTED_VERSION);
        } else if (!confirmLogEnd()) {
            retryLookup();
        } else if (timestamp == LATEST_TIMESTAMP) {
            findLatestOffset();
        } else {
            findMaxBatch(leader.getLogStartOffset(), NO_RECORD);
        }
    }

    private void findLatestOffset() {
        long offset = readsCommitted ? leader.getReadBounds().lastStableOffset() : leader.getHighWatermark();
        if (offset == Partition.UNKNOWN_OFFSET) {
            retryLookup();
        } else {
            completeLookup(new RecordPosition(offset, -1, leader.getInfo().leaderEpoch()));
        }
    }

    /** Until the marker commits, the high watermark may be below offsets that clients have seen. */
    private boolean confirmLogEnd() {
        boolean epochMarkerCommitted = leader.isEpochMarkerCommitted();
        return epochMarkerCommitted && call.confirmLeadership(leader);
    }

    /** The confirmation may have arrived during the search, which has then missed the latest records. */
    private void repeatSearch() {
        if (confirmLogEnd()) {
            startLookup();
        } else {
            retryLookup();
        }
    }

    /** Waits briefly for a pending deletion, since a consumer that starts below it gets OFFSET_OUT_OF_RANGE. */
    private void findEarliestOffset() {
        if (hasUncommittedDeletion()) {
            leader.recordLogStartWait();
            if (call.tryScheduleRetry()) {
                return;
            }
        }
        long offset = leader.getCommittedLogStartOffset();
        if (offset == Partition.UNKNOWN_OFFSET) {
            retryLookup();
        } else {
            int epoch = hasUncommittedDeletion() ? -1 : leader.getEpochHistory().findEpochOfOffset(offset);
            completeLookup(new RecordPosition(offset, -1, epoch));
        }
    }

    private void findEarliestOffsetFrom(long offset) {
        if (offset > leader.getLogStartOffset()) {
            completeLookup(describeOffset(offset));
        } else {
            findEarliestOffset();
        }
    }

    private RecordPosition describeOffset(long offset) {
        return new RecordPosition(offset, -1, leader.getEpochHistory().findEpochOfOffset(offset));
    }

    private boolean hasUncommittedDeletion() {
        return leader.getCommittedLogStartOffset() < leader.getLogStartOffset();
    }

    /** A search has not seen the deleted records, which an election could restore until their deletion commits. */
    private void completeSearch(RecordPosition record) {
        if (hasUncommittedDeletion()) {
            leader.recordLogStartWait();
            retryLookup();
        } else if (!readsCommitted || record.offset() < leader.getStableOffset()) {
            completeLookup(record);
        } else if (confirmLogEnd()) {
            completeLookup(NO_RECORD);
        } else {
            retryLookup();
        }
    }

    /** Continues with the next batch if all matching records are below the log start offset. */
    private void findBatch(long fromOffset, boolean isEndConfirmed) {
        lookUpBatch(
                callback -> leader.findBatchByTimestamp(timestamp, fromOffset, callback),
                isEndConfirmed ? () -> completeSearch(NO_RECORD) : this::repeatSearch,
                (batch, startOffset) -> {
                    RecordPosition record = RecordPosition.findFirstRecord(batch, timestamp, startOffset);
                    return record != null
                            ? () -> completeSearch(record)
                            : () -> findBatch(RecordBatches.getEndOffset(batch, 0), isEndConfirmed);
                });
    }

    /** If a batch's maximum is below the log start offset, its other records compete with the later batches. */
    private void findMaxBatch(long fromOffset, RecordPosition earlierBest) {
        lookUpBatch(
                callback -> leader.findBatchWithMaxTimestamp(fromOffset, callback),
                () -> completeSearch(earlierBest),
                (batch, startOffset) -> {
                    RecordPosition record = RecordPosition.findMaxRecord(batch, startOffset);
                    boolean keepsEarlier = earlierBest.offset() >= startOffset;
                    RecordPosition previous = keepsEarlier ? earlierBest : NO_RECORD;
                    RecordPosition best = record == null || (keepsEarlier && record.timestamp() <= previous.timestamp())
                            ? previous
                            : record;
                    return record != null && record.timestamp() == RecordBatches.getMaxTimestamp(batch, 0)
                            ? () -> completeSearch(best)
                            : () -> findMaxBatch(RecordBatches.getEndOffset(batch, 0), best);
                });
    }

    /** Runs on a lookup worker, and returns the next step for the shard's event loop. */
    private interface BatchSearch {
        Runnable searchBatch(ByteBuf batch, long startOffset);
    }

    private void lookUpBatch(Consumer<Consumer<BatchLookup>> query, Runnable onNotFound, BatchSearch search) {
        // A search for the maximum keeps candidate batches during its reads, whereas others hold none until they end.
        long maxBatchBytes = leader.getTopic().config().maxMessageBytes();
        queueLookup(query, onNotFound, search, timestamp >= 0 ? maxBatchBytes / EXPECTED_BATCH_DIVISOR : maxBatchBytes);
    }

    /** A batch that exceeds {@code reservedBytes} and finds the pool full is dropped, and read again with its size. */
    private void queueLookup(
            Consumer<Consumer<BatchLookup>> query, Runnable onNotFound, BatchSearch search, long reservedBytes) {
        if (call.isComplete()) {
            return;
        }
        queue.addLookup(
                connection,
                call,
                reservedBytes,
                turn -> readBatch(query, turn, lookup -> {
                    if (lookup instanceof BatchLookup.Found found && turn.tryChargeBatch(found.batch().length)) {
                        searchOnWorker(search, Unpooled.wrappedBuffer(found.batch()), turn::endTurn);
                        return;
                    }
                    turn.endTurn();
                    if (lookup instanceof BatchLookup.Found found) {
                        queueLookup(query, onNotFound, search, found.batch().length);
                    } else if (lookup instanceof BatchLookup.NotFound) {
                        onNotFound.run();
                    } else {
                        call.completeWithError(Errors.KAFKA_STORAGE_ERROR);
                    }
                }));
    }

    /**
     * A stalled disk may never answer. A call that times out releases its memory, but keeps its turn so that reads do
     * not accumulate. A change of leader also ends the turn, and sends the client to the new leader.
     */
    private void readBatch(
            Consumer<Consumer<BatchLookup>> query, LookupQueue.Turn turn, Consumer<BatchLookup> callback) {
        if (!connection.getChannel().isOpen()) {
            call.completeWithError(Errors.OFFSET_NOT_AVAILABLE);
        }
        if (failIfNotLeader() || call.isComplete()) {
            turn.endTurn();
            return;
        }
        Runnable leaderListener = () -> {
            if (failIfNotLeader()) {
                turn.endTurn();
            }
        };
        leader.addListener(leaderListener);
        call.setCompletionListener(turn::releaseMemory);
        query.accept(lookup -> {
            leader.removeListener(leaderListener);
            call.setCompletionListener(() -> {});
            if (failIfNotLeader() || call.isComplete()) {
                turn.endTurn();
            } else {
                callback.accept(lookup);
            }
        });
    }

    private boolean failIfNotLeader() {
        boolean isReplaced =
                leader.isClosed() || leader.checkLeader(Partition.ANY_EPOCH) == PartitionError.NOT_LEADER_OR_FOLLOWER;
        if (isReplaced) {
            call.completeWithError(Errors.NOT_LEADER_OR_FOLLOWER);
        }
        return isReplaced;
    }

    private void searchOnWorker(BatchSearch search, ByteBuf batch, Runnable endTurn) {
        long startOffset = leader.getLogStartOffset();
        connection.getWorkers().createFlow(Workers.Kind.LOOKUP).execute(() -> {
            Runnable nextStep = runSearch(search, batch, startOffset);
            call.getLoop().execute(() -> {
                endTurn.run();
                nextStep.run();
            });
        });
    }

    private Runnable runSearch(BatchSearch search, ByteBuf batch, long startOffset) {
        try {
            return search.searchBatch(batch, startOffset);
        } catch (RuntimeException e) {
            LOG.error(
                    "Cannot read the stored batch that ends at offset {} of {}. Check the directory with `runflat log verify`",
                    RecordBatches.getEndOffset(batch, 0),
                    leader.getId(),
                    e);
            return () -> call.completeWithError(Errors.KAFKA_STORAGE_ERROR);
        }
    }

    private void retryLookup() {
        call.retryOrFail(Errors.OFFSET_NOT_AVAILABLE);
    }

    private void completeLookup(RecordPosition record) {
        call.completeWithResult(() -> response.setOffset(record.offset())
                .setTimestamp(record.timestamp())
                .setLeaderEpoch(version >= MIN_LEADER_EPOCH_VERSION ? record.leaderEpoch() : -1));
    }
}
