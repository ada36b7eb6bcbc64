package io.runflat.kafka.fetch;

import io.runflat.common.RecordBatches;
import io.runflat.kafka.fetch.ResultVerifier.Status;
import io.runflat.kafka.memory.ClientMemoryBudget;
import java.util.ArrayList;
import java.util.List;

/**
 * One Fetch request's reads and results on one shard. That shard owns it during a visit, and the owner of the
 * {@link FetchOperation} between visits.
 */
final class ShardFetch {
    /** What a read does to a partition's position in its shard's queue. */
    enum QueueAction {
        REMOVE,
        /** It has data, of which it got nothing. */
        KEEP,
        /** It got something, and waits for a further read. */
        MOVE_TO_END
    }

    private final ShardReader reader;
    private final RecordBuffer buffer;
    private final ColdReadAdmission admission;
    private final PartitionReader partitionReader;
    private final ResultVerifier verifier;
    private final ClientMemoryBudget memory;
    private final boolean isFullResponse;
    private final List<FetchSessionPartition> results = new ArrayList<>();

    private int limitBytes;
    private boolean allowsOversizedBatch;
    private boolean hadResponseRecords;
    private boolean reading;
    private boolean verifying;
    private int verifiedCount;

    /** The remaining wait for confirmations. At 0, a visit withholds the high watermarks that are unconfirmed. */
    private long confirmationTimeoutMs;

    /** Whether the idle partitions of a full response, which repeats their high watermarks, have no results yet. */
    private boolean lacksIdleResults;

    /** Whether records were read before a wait, during which they may have been deleted. */
    private boolean hasOldRecords;

    private Status status = Status.VERIFIED;
    private boolean failed;
    private boolean limited;
    private boolean diskReadPending;
    private boolean hasLiveRecords;

    ShardFetch(
            ShardReader reader,
            RecordBuffer buffer,
            ColdReadAdmission admission,
            RackRouter rackRouter,
            ResultVerifier verifier,
            ClientMemoryBudget memory,
            boolean isFullResponse) {
        this.reader = reader;
        this.buffer = buffer;
        this.admission = admission;
        this.partitionReader = new PartitionReader(buffer, rackRouter, admission, memory);
        this.verifier = verifier;
        this.memory = memory;
        this.isFullResponse = isFullResponse;
        this.lacksIdleResults = isFullResponse;
    }

    /**
     * @param hadRecords whether the response already has records
     * @param allowsOversize whether the first batch may exceed {@code maxAddedBytes} and its partition's limit
     */
    void prepareRead(int maxAddedBytes, boolean hadRecords, boolean allowsOversize, long timeoutMs) {
        hadResponseRecords = hadRecords;
        limitBytes = buffer.getSizeBytes() + maxAddedBytes;
        allowsOversizedBatch = allowsOversize;
        confirmationTimeoutMs = timeoutMs;
        reading = true;
        verifying = lacksIdleResults;
    }

    void prepareVerification(long timeoutMs) {
        confirmationTimeoutMs = timeoutMs;
        verifying = true;
    }

    /** Runs on the shard. Returns false if the visit needs another slice. */
    boolean runSlice() {
        if (reading && !reader.readPartitions(this)) {
            return false;
        }
        reading = false;
        return !verifying || verifySlice();
    }

    /** A full response lists every partition, so it needs their current offsets even when no more records fit. */
    boolean needsMorePartitions() {
        if (memory.isExhausted()) {
            limitBytes = Math.min(limitBytes, FetchOperation.LOW_MEMORY_RESPONSE_BYTES);
            // Each connection could otherwise exceed the pool by one batch of any size, or by that limit.
            allowsOversizedBatch &= !memory.hasReachedMultiple(2);
            limitBytes = memory.hasReachedMultiple(3) ? Math.min(limitBytes, buffer.getSizeBytes()) : limitBytes;
        }
        boolean isFull = (hadResponseRecords || buffer.getSizeBytes() > 0)
                && limitBytes - buffer.getSizeBytes() < RecordBatches.HEADER_SIZE;
        limited |= isFull;
        return !isFull || isFullResponse || admission.hasUnservedOversizedPartition();
    }

    /** Returns the bytes whose copying or skipping has occupied the shard. */
    int getProcessedBytes() {
        return buffer.getCopiedBytes() + partitionReader.getSkippedBytes();
    }

    QueueAction readPartition(ShardReader.Subscription subscription) {
        if (admission.isDeferring(subscription.getDeferringSource())) {
            return QueueAction.KEEP;
        }
        FetchSessionPartition partition = subscription.getPartition();
        var replica = subscription.attachReplica();
        partition.openResult(results);
        PartitionReader.Result result =
                partitionReader.readPartition(reader.getShard(), partition, replica, limitBytes, allowsOversizedBatch);
        failed |= result == PartitionReader.Result.FAILED;
        limited |= result == PartitionReader.Result.LIMITED;
        diskReadPending |= result == PartitionReader.Result.PENDING || result == PartitionReader.Result.COLD;
        hasLiveRecords |= result == PartitionReader.Result.COMPLETE && partition.getRecordBytes() > 0;
        if (replica != null && !verifying) {
            recordStatus(subscription, verifier.verifyRead(partition, replica));
        }
        subscription.setDeferringSource(result == PartitionReader.Result.COLD ? admission.findDeferringSource() : null);
        return switch (result) {
            case LIMITED -> partition.hasRecords() ? QueueAction.REMOVE : QueueAction.KEEP;
            case COLD -> partition.hasRecords() ? QueueAction.MOVE_TO_END : QueueAction.KEEP;
            case PENDING -> QueueAction.REMOVE;
            case COMPLETE, FAILED -> {
                admission.cancelReads(partition);
                yield QueueAction.REMOVE;
            }
        };
    }

    private boolean verifySlice() {
        if (lacksIdleResults) {
            lacksIdleResults = false;
            reader.openAllResults(results);
        }
        if (verifiedCount == 0) {
            status = Status.VERIFIED;
            hasOldRecords = false;
        }
        int endIndex = Math.min(results.size(), verifiedCount + ShardReader.SLICE_PARTITION_COUNT);
        for (; verifiedCount < endIndex; verifiedCount++) {
            FetchSessionPartition partition = results.get(verifiedCount);
            ShardReader.Subscription subscription = partition.getSubscription();
            if (subscription != null) {
                recordStatus(subscription, verifier.verifyResult(partition, subscription.attachReplica()));
                failed |= partition.hasFailed();
            }
        }
        if (verifiedCount < results.size()) {
            return false;
        }
        verifiedCount = 0;
        verifying = false;
        return true;
    }

    private void recordStatus(ShardReader.Subscription subscription, Status resultStatus) {
        if (resultStatus == Status.VERIFIED) {
            return;
        }
        if (confirmationTimeoutMs == 0) {
            verifier.withholdLogEnd(subscription.getPartition());
            return;
        }
        subscription.awaitHighWatermark(verifier.arrivalNanos(), confirmationTimeoutMs);
        if (resultStatus.compareTo(status) > 0) {
            status = resultStatus;
        }
    }

    /** Called before the request waits for more records. */
    void markRecordsOld() {
        hasOldRecords = buffer.getSizeBytes() > 0;
    }

    boolean needsVerification() {
        return hasOldRecords || lacksIdleResults || status != Status.VERIFIED;
    }

    boolean lacksIdleResults() {
        return lacksIdleResults;
    }

    boolean hasActiveUnconfirmedResult() {
        return status == Status.ACTIVE_UNCONFIRMED;
    }

    /** Returns whether the client must act on a result, or has a position above the log end. */
    boolean hasFailed() {
        return failed;
    }

    /** Returns whether more is available than the byte limits have admitted. */
    boolean isLimited() {
        return limited;
    }

    boolean isDiskReadPending() {
        return diskReadPending;
    }

    /** Returns whether records reach the end of their partition. */
    boolean hasLiveRecords() {
        return hasLiveRecords;
    }

    ColdReadAdmission getAdmission() {
        return admission;
    }

    RecordBuffer getBuffer() {
        return buffer;
    }

    List<FetchSessionPartition> getResults() {
        return results;
    }
}
