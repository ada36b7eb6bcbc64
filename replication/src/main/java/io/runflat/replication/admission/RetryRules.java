package io.runflat.replication.admission;

import io.runflat.common.CodeProbes;
import io.runflat.replication.BatchIdentity;
import io.runflat.replication.PartitionError;
import io.runflat.replication.admission.Decision.Append;
import io.runflat.replication.admission.Decision.Duplicate;
import io.runflat.replication.admission.Decision.Reject;
import io.runflat.replication.admission.Decision.Wait;
import io.runflat.replication.admission.StoredBatchSearch.Status;
import io.runflat.replication.leader.Leader;
import io.runflat.replication.protocol.LastRetry;
import io.runflat.replication.state.ReplicaState;
import io.runflat.storage.PartitionLog;
import io.runflat.storage.RememberedBatch;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * The part of {@link AdmissionRules} that compares an idempotent batch with the log, to decide whether it is a retry.
 */
final class RetryRules {
    private static final int MAX_SUSPENDED_COUNT = 64;
    private static final Reject TIMED_OUT = new Reject(PartitionError.REQUEST_TIMED_OUT);

    private final ReplicaState replica;
    private final PartitionLog log;
    private final Runnable resumeLater;

    /** The searches that have outlasted their requests. The next attempt continues them. */
    private final SequencedMap<BatchIdentity, ExpiredBatchSearch> suspendedSearches = new LinkedHashMap<>(0);

    RetryRules(ReplicaState replica, Runnable resumeLater) {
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
            search = new StoredBatchSearch(log, batch, knownOffset, leader.getEpoch());
            batch.search = search;
            if (isRemembered && sendsOldRetries(batch)) {
                recordRetry(batch, leader);
            }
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
     * sequence. The Java producer, which alone sends such retries, never restarts it within an epoch.
     */
    private Decision decideRemovedBatch(
            IncomingBatch batch, boolean isRemembered, StoredBatchSearch search, Leader leader) {
        RememberedBatch original = isRemembered || sendsOldRetries(batch) ? findOriginal(batch) : null;
        return original == null
                ? rejectConflict()
                : new Duplicate(
                        leader,
                        original.baseOffset(),
                        Math.max(original.logAppendTimeMs(), search.getLogAppendTimeMs()));
    }

    private static boolean sendsOldRetries(IncomingBatch batch) {
        return batch.origin != null && batch.origin.reversesRetries();
    }

    private void recordRetry(IncomingBatch batch, Leader leader) {
        RememberedBatch original = findOriginal(batch);
        if (original != null) {
            replica.getLastRetries()
                    .addEntry(
                            leader.getEpoch(),
                            new LastRetry(batch.identity, original),
                            replica.getShard().getTimeMs());
        }
    }

    private @Nullable RememberedBatch findOriginal(IncomingBatch batch) {
        RememberedBatch original = replica.getLastRetries().findOriginal(batch.identity);
        return original != null ? original : log.getProducerHistory().findBatch(batch.source, batch.index);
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
            search = new ExpiredBatchSearch(log, leader.getEpoch(), endOffset);
            search.skipOlderBatches(batch, replica.getTopic().config().logAppendTime(), resumeLater);
        }
        batch.expiredSearch = search;
        Status status = search.resumeSearch(batch, !earlier.containsReason(Wait.LOG_SEARCH));
        Decision decision = switch (status) {
            case YIELDED, READING ->
                waitForSearch(status, search.isLookupPending() ? Wait.TIMESTAMP_LOOKUP : Wait.LOG_SEARCH, canWait);
            case FAILED -> TIMED_OUT;
            case NOT_FOUND, OTHER_CONTENT -> new Append(leader);
            case SAME_CONTENT -> new Duplicate(leader, search.getBaseOffset(), search.getLogAppendTimeMs());
        };
        if (decision instanceof Reject) {
            suspendedSearches.put(batch.identity, search);
            if (suspendedSearches.size() > MAX_SUSPENDED_COUNT) {
                suspendedSearches.pollFirstEntry();
            }
        }
        return decision;
    }

    private Decision waitForSearch(Status status, Wait reason, boolean canWait) {
        if (status == Status.YIELDED) {
            resumeLater.run();
        }
        return canWait ? reason : TIMED_OUT;
    }
}
