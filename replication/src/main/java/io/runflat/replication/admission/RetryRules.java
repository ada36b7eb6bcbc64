package io.runflat.replication.admission;

import io.runflat.common.CodeProbes;
import io.runflat.replication.AppendCallback;
import io.runflat.replication.BatchIdentity;
import io.runflat.replication.PartitionError;
import io.runflat.replication.admission.Decision.Append;
import io.runflat.replication.admission.Decision.Duplicate;
import io.runflat.replication.admission.Decision.Reject;
import io.runflat.replication.admission.Decision.Wait;
import io.runflat.replication.admission.StoredBatchSearch.Status;
import io.runflat.replication.leader.Leader;
import io.runflat.replication.state.ReplicaState;
import io.runflat.storage.BatchReader;
import io.runflat.storage.PartitionLog;
import io.runflat.storage.RememberedBatch;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * The part of {@link AdmissionRules} that compares an idempotent batch with the log, to decide whether it is a retry.
 */
final class RetryRules {
    private static final int MAX_SUSPENDED_COUNT = 64;
    private static final Reject TIMED_OUT = new Reject(PartitionError.REQUEST_TIMED_OUT);

    private final ReplicaState replica;
    private final PartitionLog log;
    private final BatchReader reader;
    private final Runnable resumeLater;

    /** The searches that have outlasted their requests. The next attempt continues them. */
    private final SequencedMap<BatchIdentity, ExpiredBatchSearch> suspendedSearches = new LinkedHashMap<>(0);

    RetryRules(ReplicaState replica, BatchReader reader, Runnable resumeLater) {
        this.reader = reader;
        this.replica = replica;
        this.log = replica.getLog();
        this.resumeLater = resumeLater;
    }

    static Decision rejectConflict() {
        CodeProbes.recordHit("replication.sequence_conflict");
        return new Reject(PartitionError.OUT_OF_ORDER_SEQUENCE_NUMBER);
    }

    /** The log has these sequences. Only a batch with the same content is a retry. */
    Decision decideRepeatedSequence(
            IncomingBatch batch, long classification, Leader leader, WaitingBatches earlier, boolean canWait) {
        boolean isRemembered = classification >= 0;
        StoredBatchSearch search = batch.search;
        if (search == null || search.leaderEpoch != leader.getEpoch()) {
            long knownOffset = isRemembered ? classification : StoredBatchSearch.UNKNOWN_OFFSET;
            search = new StoredBatchSearch(log, reader, batch, knownOffset, leader.getEpoch());
            batch.search = search;
        }
        // One search of each kind at a time bounds the partition's reads.
        Wait reason = isRemembered ? Wait.STORED_BATCH : Wait.LOG_SEARCH;
        Status status = earlier.containsReason(reason) ? Status.READING : search.resumeSearch();
        return switch (status) {
            case YIELDED, READING -> waitForSearch(status, reason, canWait);
            case FAILED -> TIMED_OUT;
            case NOT_FOUND -> decideRemovedBatch(batch, isRemembered, search, leader);
            case OTHER_CONTENT -> rejectConflict();
            case SAME_CONTENT -> {
                CodeProbes.recordHit(isRemembered ? "replication.duplicate_batch" : "replication.old_duplicate_batch");
                yield new Duplicate(leader, search.getBaseOffset(), search.getLogAppendTimeMs());
            }
        };
    }

    /**
     * The checksum excludes the timestamps, so it cannot tell an old retry from the same records after a restart of the
     * sequence. Only a client with unique sequences is therefore trusted beyond the last five batches.
     */
    private Decision decideRemovedBatch(
            IncomingBatch batch, boolean isRemembered, StoredBatchSearch search, Leader leader) {
        RememberedBatch original = isRemembered || batch.callback.hasUniqueSequences()
                ? log.getProducerHistory().findBatch(batch.source, batch.index)
                : null;
        if (original != null) {
            return new Duplicate(
                    leader, original.baseOffset(), Math.max(original.logAppendTimeMs(), search.getLogAppendTimeMs()));
        }
        boolean hasOtherChecksum =
                isRemembered || log.getProducerHistory().hasInheritedBatch(batch.source, batch.index);
        return hasOtherChecksum ? rejectConflict() : decideWithoutOriginal(batch, leader);
    }

    /** The log has later sequences of the batch's producer epoch, so the batch is never appended. */
    private static Decision decideWithoutOriginal(IncomingBatch batch, Leader leader) {
        if (!batch.callback.hasUniqueSequences()) {
            return rejectConflict();
        }
        CodeProbes.recordHit("replication.duplicate_without_offset");
        return new Duplicate(leader, AppendCallback.UNKNOWN_OFFSET, Decision.NO_TIMESTAMP);
    }

    /** Decides a batch of an unknown producer that is otherwise ready to be appended. */
    Decision decideUnknownProducer(IncomingBatch batch, Leader leader, WaitingBatches earlier, boolean canWait) {
        long endOffset = Math.min(
                log.getProducerHistory().findExpiredEndOffset(batch.identity.producerId()), log.getEndOffset());
        if (endOffset <= log.getStartOffset()) {
            return new Append(leader);
        }
        ExpiredBatchSearch search =
                batch.expiredSearch != null ? batch.expiredSearch : suspendedSearches.remove(batch.identity);
        if (search == null || search.leaderEpoch != leader.getEpoch()) {
            search = new ExpiredBatchSearch(log, reader, leader.getEpoch(), endOffset);
            search.skipOlderBatches(batch, replica.getTopic().config().logAppendTime(), resumeLater);
        }
        batch.expiredSearch = search;
        Status status = search.resumeSearch(batch, !earlier.containsReason(Wait.LOG_SEARCH));
        Decision decision = switch (status) {
            case YIELDED, READING ->
                waitForSearch(status, search.isLookupPending() ? Wait.TIMESTAMP_LOOKUP : Wait.LOG_SEARCH, canWait);
            case FAILED -> TIMED_OUT;
            case NOT_FOUND, OTHER_CONTENT -> decideByOrder(batch, search, leader);
            case SAME_CONTENT -> new Duplicate(leader, search.getBaseOffset(), search.getLogAppendTimeMs());
        };
        if (decision.equals(TIMED_OUT)) {
            suspendedSearches.put(batch.identity, search);
            if (suspendedSearches.size() > MAX_SUSPENDED_COUNT) {
                suspendedSearches.pollFirstEntry();
            }
        }
        return decision;
    }

    private static Decision decideByOrder(IncomingBatch batch, ExpiredBatchSearch search, Leader leader) {
        return switch (search.getOrder()) {
            case UNKNOWN, NEXT_IN_SEQUENCE -> new Append(leader);
            case REPEATED -> search.hasConflict() ? rejectConflict() : decideWithoutOriginal(batch, leader);
            case STALE_PRODUCER_EPOCH -> new Reject(PartitionError.INVALID_PRODUCER_EPOCH);
        };
    }

    private Decision waitForSearch(Status status, Wait reason, boolean canWait) {
        if (status == Status.YIELDED) {
            resumeLater.run();
        }
        return canWait ? reason : TIMED_OUT;
    }
}
