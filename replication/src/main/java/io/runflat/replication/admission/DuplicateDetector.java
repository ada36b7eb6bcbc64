package io.runflat.replication.admission;

import static io.runflat.replication.admission.Decision.LONG_WAIT_MS;
import static io.runflat.replication.admission.Decision.PREDECESSOR_WAIT_MS;
import static io.runflat.replication.admission.Decision.Reject.NOT_LEADER;

import io.runflat.common.CodeProbes;
import io.runflat.replication.AppendCallback;
import io.runflat.replication.AppendOrigin;
import io.runflat.replication.BatchIdentity;
import io.runflat.replication.PartitionError;
import io.runflat.replication.ProducerKind;
import io.runflat.replication.RejectionHistory.Rejection;
import io.runflat.replication.admission.Decision.Append;
import io.runflat.replication.admission.Decision.Duplicate;
import io.runflat.replication.admission.Decision.Reject;
import io.runflat.replication.admission.Decision.Wait;
import io.runflat.replication.admission.StoredBatchSearch.Status;
import io.runflat.replication.leader.Leader;
import io.runflat.replication.state.ReplicaState;
import io.runflat.replication.state.Ticker;
import io.runflat.storage.BatchReader;
import io.runflat.storage.PartitionLog;
import io.runflat.storage.ProducerHistory;
import io.runflat.storage.ProducerLookup;
import io.runflat.storage.RememberedBatch;
import io.runflat.storage.TransactionalProducer;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * Decides by the sequences of a batch, and by searches of the log, whether it is new, a retry or out of order.
 *
 * <p>A producer's evicted row is read first. One whose row is lost counts as expired below; see
 * {@link ProducerHistory#findExpiredEndOffset}.
 *
 * <p>The results for an idempotent producer's batch:
 *
 * <ul>
 *   <li>It is next in sequence, or starts a producer or an epoch at 0: appended.
 *   <li>It repeats one of the last five, with the same keys, values and headers: its original offset and
 *       {@code LogAppendTime}, once that is committed.
 *   <li>It repeats an older one, with the same bytes and timestamps: the same. The leader searches its log, reading at
 *       most 1 GiB.
 *   <li>It repeats one of the last five, whose original has been deleted, compacted or lost: the same, if the checksum
 *       is the same.
 *   <li>It repeats one that was among the last five at an election, and has been removed likewise: for the Java client
 *       the same, for 15 minutes after its next batch and on any later leader.
 *   <li>It repeats another older one, which has been removed likewise: for the Java client
 *       {@code DUPLICATE_SEQUENCE_NUMBER} once the log end is committed, which it reports as a success without an
 *       offset. It never reuses a sequence within an epoch.
 *   <li>It is the retry of an expired producer: the same, if a search of at most 1 GiB finds it. The search starts at
 *       the batch's timestamp and ends at the last offset of any expired producer.
 *   <li>It is such a retry, and the search finds only later batches of that producer: as for a removed older batch.
 *       After a later producer epoch, {@code INVALID_PRODUCER_EPOCH}.
 *   <li>It violates the topic's limit of size or timestamps, or lacks a required key: that error, unless it is a retry
 *       by the cases above.
 *   <li>It repeats a sequence with other content, or its original cannot be found:
 *       {@code OUT_OF_ORDER_SEQUENCE_NUMBER}.
 *   <li>It starts a producer on a topic at its limit: the retriable {@code THROTTLING_QUOTA_EXCEEDED}, or
 *       {@code NOT_ENOUGH_REPLICAS} before Produce version 11.
 *   <li>It has an older producer epoch: {@code INVALID_PRODUCER_EPOCH}.
 *   <li>It repeats a sequence with another base timestamp, and either that is 0 and has a successor, or the client is
 *       Java, librdkafka, kafka-python or franz-go: {@code OUT_OF_ORDER_SEQUENCE_NUMBER}: the client has restarted its
 *       sequences.
 *   <li>It continues an expired producer's last batch: appended, if the log has at most 16 MiB below the last offset of
 *       any expired producer.
 *   <li>It is out of sequence, and is the oldest of an unknown producer whose state can be lost: appended, unless the
 *       search finds it or a later batch.
 *   <li>It is out of sequence, and has been the oldest of any other producer for 2 s:
 *       {@code OUT_OF_ORDER_SEQUENCE_NUMBER}, if the leader has a read lease.
 *   <li>It is out of sequence otherwise: the retriable {@code NOT_LEADER_OR_FOLLOWER}.
 * </ul>
 *
 * <p>A batch counts as its producer's oldest at its third attempt on one connection and in one leader epoch, with no
 * earlier batch in between. For any other batch, a sequence error would make librdkafka store batches twice, and a
 * success would make it report the missing ones as delivered.
 */
public final class DuplicateDetector {
    /**
     * The second attempt would suffice, but librdkafka's threads can send a batch ahead of a retry when a leader
     * changes.
     */
    public static final int REQUIRED_ATTEMPT_COUNT = 3;

    /** Lets a deposed leader learn of its successor, which may have acknowledged the missing batches. */
    public static final long SEQUENCE_ERROR_DELAY_MS = 2_000;

    /** Later in an epoch, a sequence gap is not caused by the election. */
    private static final long ELECTION_PERIOD_MS = 500;

    /** Most predecessors arrive within this time after a handover. */
    private static final long MIN_PREDECESSOR_WAIT_MS = 15;

    private static final int MAX_SUSPENDED_COUNT = 64;
    private static final Reject TIMED_OUT = new Reject(PartitionError.REQUEST_TIMED_OUT);

    private final ReplicaState replica;
    private final PartitionLog log;
    private final BatchReader reader;
    private final Runnable resumeLater;

    /** The searches that have outlasted their requests. The next attempt continues them. */
    private final SequencedMap<BatchIdentity, ExpiredBatchSearch> suspendedSearches = new LinkedHashMap<>(0);

    DuplicateDetector(ReplicaState replica, BatchReader reader, Runnable resumeLater) {
        this.reader = reader;
        this.replica = replica;
        this.log = replica.getLog();
        this.resumeLater = resumeLater;
    }

    /** Returns the result of {@link ProducerHistory#classifyBatch}. */
    long classifyBatch(IncomingBatch batch) {
        batch.maxComparedBytes = replica.getTopic().config().maxMessageBytes();
        return log.getProducerHistory().classifyBatch(batch.source, batch.index);
    }

    /**
     * Returns null once it is known that the log has neither the sequences of the batch nor a later epoch of its
     * producer.
     */
    @Nullable
    Decision checkRepetition(IncomingBatch batch, long classification, Leader leader, WaitingBatches earlier) {
        Decision lookupDecision = awaitEvictedRow(batch, classification);
        if (lookupDecision != null) {
            return lookupDecision;
        }
        if (classification >= 0 || classification == ProducerHistory.OLD_DUPLICATE) {
            Decision decision =
                    decideRepeatedSequence(batch, classification, leader, earlier, batch.canWait(LONG_WAIT_MS));
            return decision instanceof Duplicate duplicate && repeatsEndedTransaction(batch, duplicate)
                    ? rejectConflict()
                    : decision;
        }
        if (classification == ProducerHistory.OVERLAPPING_SEQUENCE) {
            return rejectConflict();
        }
        return classification == ProducerHistory.STALE_PRODUCER_EPOCH
                ? new Reject(PartitionError.INVALID_PRODUCER_EPOCH)
                : null;
    }

    /** Returns {@link Append} unless the batch may be the retry of an expired producer. */
    Decision searchUnknownProducer(IncomingBatch batch, Leader leader, WaitingBatches earlier) {
        // A transactional producer does not expire during its transaction, and earlier ones get no retry.
        return batch.kind == ProducerKind.IDEMPOTENT && isFromUnknownProducer(batch)
                ? decideUnknownProducer(batch, leader, earlier, batch.canWait(LONG_WAIT_MS))
                : new Append(leader);
    }

    boolean isFromUnknownProducer(IncomingBatch batch) {
        return batch.kind.hasSequences() && !log.getProducerHistory().containsProducer(batch.identity.producerId());
    }

    /**
     * Returns null if a batch that is not next in sequence may be appended. The oldest batch of an unknown producer
     * may, if the partition can have lost its state. So may a batch whose predecessor is found in the log.
     *
     * <p>While an earlier batch is unacknowledged, only a retriable error is safe. After a sequence error, librdkafka
     * renumbers its unacknowledged batches of all partitions, which duplicates those that were appended. After a
     * success, it reports all earlier batches as delivered.
     */
    @Nullable
    Decision checkGap(IncomingBatch batch, long classification, Leader leader, WaitingBatches earlier) {
        boolean isUnknownProducer =
                classification == ProducerHistory.UNKNOWN_PRODUCER && ProducerStateLoss.mayContinue(replica, batch);
        // The previous leader may still be rejecting the predecessor.
        if (!isUnknownProducer
                && batch.arrivalTimeMs < leader.getStartTimeMs() + ELECTION_PERIOD_MS
                && canAwaitPredecessor(batch)) {
            return Wait.PREDECESSOR;
        }
        Decision searchDecision = searchUnknownProducer(batch, leader, earlier);
        if (!(searchDecision instanceof Append)) {
            return searchDecision;
        }
        if (isUnknownProducer && batch.expiredSearch != null && batch.expiredSearch.isNextInSequence()) {
            return null;
        }
        AppendOrigin origin = batch.origin;
        Rejection attempts = origin == null
                ? null
                : origin.rejections().findAttempts(replica.getId(), batch.identity, leader.getEpoch());
        if (origin == null || attempts == null || !isOldestBatch(attempts)) {
            CodeProbes.recordHit(isUnknownProducer ? "replication.unknown_producer" : "replication.new_sequence_gap");
            return NOT_LEADER;
        }
        if (isUnknownProducer) {
            CodeProbes.recordHit("replication.unknown_producer_accepted");
            return null;
        }
        if (origin.arrivalTimeMs() - attempts.firstTimeMs() < SEQUENCE_ERROR_DELAY_MS || !leader.isConfirmed()) {
            CodeProbes.recordHit("replication.sequence_error_deferred");
            return NOT_LEADER;
        }
        CodeProbes.recordHit("replication.sequence_error");
        return new Reject(PartitionError.OUT_OF_ORDER_SEQUENCE_NUMBER);
    }

    /** {@code attempts} are the batch's rejections before its current attempt. */
    static boolean isOldestBatch(@Nullable Rejection attempts) {
        return attempts != null && attempts.attemptCount() + 1 >= REQUIRED_ATTEMPT_COUNT;
    }

    /**
     * A held batch delays every later response of its connection, whereas its rejection delays one partition. The Java
     * producer also needs the response to one retry, of any partition, before it sends the next.
     */
    private boolean canAwaitPredecessor(IncomingBatch batch) {
        AppendOrigin origin = batch.origin;
        long nowMs = replica.getShard().getLoop().getClock().getMonotonicMs();
        boolean blocksConnection = origin != null
                && nowMs - origin.arrivalTimeMs() >= MIN_PREDECESSOR_WAIT_MS
                && origin.client().hasCommitSince(origin.arrivalTimeMs() + 1);
        return !blocksConnection && batch.canWait(batch.delaysResponse ? Ticker.INTERVAL_MS : PREDECESSOR_WAIT_MS);
    }

    /** Returns null if no evicted row can change {@code classification}. */
    private @Nullable Decision awaitEvictedRow(IncomingBatch batch, long classification) {
        long producerId = batch.identity.producerId();
        boolean needsRow = isFromUnknownProducer(batch);
        if (!(needsRow || classification == ProducerHistory.OLD_DUPLICATE)
                || !log.getProducerHistory().mayHaveEvictedBatches(producerId)) {
            return null;
        }
        if (needsRow && !replica.getStore().hasProducerCapacity(replica.getId().topicId())) {
            return new Reject(PartitionError.TOO_MANY_PRODUCERS);
        }
        if (batch.producerLookup == null) {
            batch.producerLookup = log.createProducerLookup(producerId);
        }
        ProducerLookup lookup = batch.producerLookup;
        if (lookup.isComplete()) {
            return null;
        }
        boolean asksPeers = needsRow
                && replica.hasDegradedDirectory()
                && replica.getReader().requestProducerRow(lookup, resumeLater);
        if (!asksPeers) {
            lookup.resumeLookup(resumeLater);
        }
        return batch.canWait(LONG_WAIT_MS) ? Wait.EVICTED_ROW : TIMED_OUT;
    }

    /**
     * KafkaJS and librdkafka reuse the sequence of a failed batch after an abort, without a new epoch. The original
     * then has the outcome of its own transaction, so it cannot stand in for a batch of a later one.
     */
    private boolean repeatsEndedTransaction(IncomingBatch batch, Duplicate duplicate) {
        if (batch.kind != ProducerKind.TRANSACTIONAL) {
            return false;
        }
        TransactionalProducer producer = log.getTransactionHistory().findProducer(batch.identity.producerId());
        // Only a client with unique sequences gets a duplicate without an offset.
        return producer == null
                || !producer.isOpen()
                || (duplicate.baseOffset() != AppendCallback.UNKNOWN_OFFSET
                        && duplicate.baseOffset() < producer.firstOffset());
    }

    private static Decision rejectConflict() {
        CodeProbes.recordHit("replication.sequence_conflict");
        return new Reject(PartitionError.OUT_OF_ORDER_SEQUENCE_NUMBER);
    }

    /** The log has these sequences. Only a batch with the same content is a retry. */
    private Decision decideRepeatedSequence(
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
        RememberedBatch original = isRemembered || batch.profile.hasUniqueSequences()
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
        if (!batch.profile.hasUniqueSequences()) {
            return rejectConflict();
        }
        CodeProbes.recordHit("replication.duplicate_without_offset");
        return new Duplicate(leader, AppendCallback.UNKNOWN_OFFSET, Decision.NO_TIMESTAMP);
    }

    /** Decides a batch of an unknown producer that is otherwise ready to be appended. */
    private Decision decideUnknownProducer(
            IncomingBatch batch, Leader leader, WaitingBatches earlier, boolean canWait) {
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
