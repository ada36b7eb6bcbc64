package io.runflat.replication.admission;

import io.runflat.common.CodeProbes;
import io.runflat.common.DirectoryHealth;
import io.runflat.common.LogPosition;
import io.runflat.common.RecordBatches;
import io.runflat.replication.AppendOrigin;
import io.runflat.replication.PartitionError;
import io.runflat.replication.RejectionHistory.Rejection;
import io.runflat.replication.RetryOrder;
import io.runflat.replication.admission.Decision.Append;
import io.runflat.replication.admission.Decision.Duplicate;
import io.runflat.replication.admission.Decision.Redirect;
import io.runflat.replication.admission.Decision.Reject;
import io.runflat.replication.admission.Decision.Wait;
import io.runflat.replication.leader.Leader;
import io.runflat.replication.state.ReplicaState;
import io.runflat.replication.state.Ticker;
import io.runflat.storage.BatchReader;
import io.runflat.storage.PartitionLog;
import io.runflat.storage.ProducerHistory;
import io.runflat.storage.WalBypass;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides whether a batch is appended, is a duplicate, waits or is rejected. Changes neither the log nor any history.
 */
public final class AdmissionRules {
    /**
     * The second attempt would suffice, but librdkafka's threads can send a batch ahead of a retry when a leader
     * changes.
     */
    public static final int REQUIRED_ATTEMPT_COUNT = 3;

    /** Lets a deposed leader learn of its successor, which may have acknowledged the missing batches. */
    public static final long SEQUENCE_ERROR_DELAY_MS = 2_000;

    /** Outlasts a handover. */
    private static final long SHORT_WAIT_MS = Leader.DRAIN_TIMEOUT_MS + 2 * Ticker.INTERVAL_MS;

    /** For a batch whose retry could be reordered, or would restart a search. Below the clients' request timeouts. */
    private static final long LONG_WAIT_MS = 20_000;

    /** Later in an epoch, a sequence gap is not caused by the election. */
    private static final long ELECTION_PERIOD_MS = 500;

    /** The Java producer's retry backoff, which a rejection would cost. */
    private static final long PREDECESSOR_WAIT_MS = 100;

    private static final long WARNING_INTERVAL_MS = 60_000;
    private static final Logger LOG = LoggerFactory.getLogger(AdmissionRules.class);
    private static final Reject NOT_LEADER = new Reject(PartitionError.NOT_LEADER_OR_FOLLOWER);

    private final ReplicaState replica;
    private final PartitionLog log;
    private final DirectBatches directBatches;
    private final HandoverBarrier barrier;
    private final BatchForwarder forwarder;
    private final BooleanSupplier isLeadershipExpected;
    private final RetryRules retryRules;
    private long nextWarningMs;

    /** {@code resumeLater} has the held batches decided again in a later task. */
    AdmissionRules(
            ReplicaState replica,
            DirectBatches directBatches,
            HandoverBarrier barrier,
            BatchForwarder forwarder,
            BooleanSupplier isLeadershipExpected,
            BatchReader reader,
            Runnable resumeLater) {
        this.replica = replica;
        this.log = replica.getLog();
        this.directBatches = directBatches;
        this.barrier = barrier;
        this.forwarder = forwarder;
        this.isLeadershipExpected = isLeadershipExpected;
        this.retryRules = new RetryRules(replica, reader, resumeLater);
    }

    Decision decideBatch(IncomingBatch batch, @Nullable Leader leader, WaitingBatches earlier) {
        Decision forwardingDecision = checkForwarding(batch, leader);
        if (forwardingDecision != null) {
            return forwardingDecision;
        }
        if (leader != null && !batch.reversesRetries() && batch.overtakesRetry()) {
            CodeProbes.recordHit("replication.pipelined_batch_refused");
            return new Reject(PartitionError.EARLIER_BATCH_REJECTED);
        }
        if (leader == null) {
            if (mustWaitForFormerLeaders(batch)) {
                return Wait.FORWARDED_BATCHES;
            }
            return isLeadershipExpected.getAsBoolean() && !batch.overtakesRetry() && canWait(batch, SHORT_WAIT_MS)
                    ? Wait.ELECTION
                    : new Redirect();
        }
        long classification = log.getProducerHistory().classifyBatch(batch.source, batch.index);
        if (classification >= 0 || classification == ProducerHistory.OLD_DUPLICATE) {
            return retryRules.decideRepeatedSequence(
                    batch, classification, leader, earlier, canWait(batch, LONG_WAIT_MS));
        }
        if (classification == ProducerHistory.OVERLAPPING_SEQUENCE) {
            return RetryRules.rejectConflict();
        }
        if (classification == ProducerHistory.STALE_PRODUCER_EPOCH) {
            return new Reject(PartitionError.INVALID_PRODUCER_EPOCH);
        }
        if (batch.callback.violatesTopicRules()) {
            Decision decision = searchUnknownProducer(batch, leader, earlier);
            return decision instanceof Append ? new Reject(PartitionError.TOPIC_RULE_VIOLATED) : decision;
        }
        if (!leader.hasEnoughReplicas()) {
            // A leader that may have been replaced sends the client to refresh its metadata.
            return leader.isConfirmed() ? new Reject(PartitionError.NOT_ENOUGH_REPLICAS) : NOT_LEADER;
        }
        Decision gapDecision = classification == ProducerHistory.NEXT_IN_SEQUENCE
                ? checkRetryOrder(batch)
                : checkGap(batch, classification, leader, earlier);
        Decision decision = gapDecision != null ? gapDecision : decideNewBatch(batch, leader, earlier);
        return decision instanceof Append ? searchUnknownProducer(batch, leader, earlier) : decision;
    }

    private boolean mustWaitForFormerLeaders(IncomingBatch batch) {
        return batch.origin != null
                && batch.isForwardable()
                && barrier.mustWait(batch.origin.client(), batch.arrivalTimeMs)
                && canWait(batch, LONG_WAIT_MS);
    }

    /** Returns {@link Append} unless the batch may be the retry of an expired producer. */
    private Decision searchUnknownProducer(IncomingBatch batch, Leader leader, WaitingBatches earlier) {
        return isFromUnknownProducer(batch)
                ? retryRules.decideUnknownProducer(batch, leader, earlier, canWait(batch, LONG_WAIT_MS))
                : new Append(leader);
    }

    private boolean isFromUnknownProducer(IncomingBatch batch) {
        return batch.identity.isIdempotent() && !log.getProducerHistory().containsProducer(batch.identity.producerId());
    }

    /** Returns null unless the batch was forwarded and cannot be appended now, or its client will get no response. */
    private @Nullable Decision checkForwarding(IncomingBatch batch, @Nullable Leader leader) {
        if (!(batch.callback instanceof ForwardedAppend forwarded)) {
            // The client retries a batch that has crossed the close of its connection.
            return batch.isForwardable()
                            && batch.origin != null
                            && batch.origin.client().isOutputClosed()
                    ? new Redirect()
                    : null;
        }
        if (replica.getInfo().leaderEpoch() < forwarded.request.leaderEpoch() && canWait(batch, SHORT_WAIT_MS)) {
            return Wait.ELECTION;
        }
        if (leader == null) {
            return NOT_LEADER;
        }
        long formerOffset = RecordBatches.getBaseOffset(batch.source, batch.index);
        if (batch.wasAppended && isInLog(batch)) {
            CodeProbes.recordHit("replication.forwarded_batch_in_log");
            return new Duplicate(leader, formerOffset, Decision.readLogAppendTime(batch.source, batch.index));
        }
        // Below the log start, the epoch history no longer shows whether the batch was committed.
        boolean mayBeStored = batch.hasEarlierPosition || (batch.wasAppended && formerOffset < log.getStartOffset());
        return mayBeStored
                        || forwarded.isOutdated(
                                leader.getEpoch(), replica.getShard().getAclVersion())
                        || directBatches.containsBatch(batch.identity.checksum())
                ? NOT_LEADER
                : null;
    }

    /** Batches at the same leader epoch and offset are identical. */
    private boolean isInLog(IncomingBatch batch) {
        int epoch = RecordBatches.getLeaderEpoch(batch.source, batch.index);
        LogPosition end = log.getEpochHistory().findEpochEnd(epoch);
        return end != null
                && end.epoch() == epoch
                && RecordBatches.getEndOffset(batch.source, batch.index) <= end.offset();
    }

    private Decision decideNewBatch(IncomingBatch batch, Leader leader, WaitingBatches earlier) {
        if (!batch.identity.isIdempotent()) {
            if (leader.isDraining()) {
                return canWait(batch, LONG_WAIT_MS) ? Wait.ELECTION : NOT_LEADER;
            }
            // A re-elected leader may still be forwarding an earlier batch, which must be stored first.
            if (forwarder.hasOpenPredecessor(batch) && canWait(batch, LONG_WAIT_MS)) {
                return Wait.FORWARDED_BATCHES;
            }
            if (mustWaitForFormerLeaders(batch)) {
                return Wait.FORWARDED_BATCHES;
            }
        } else if (isFromUnknownProducer(batch)
                && !replica.getStore().hasProducerCapacity(replica.getId().topicId())) {
            CodeProbes.recordHit("replication.new_producer_refused");
            if (replica.getShard().getTimeMs() >= nextWarningMs) {
                nextWarningMs = replica.getShard().getTimeMs() + WARNING_INTERVAL_MS;
                LOG.warn(
                        "{} refuses new producers, because its topic has reached its limit of producer IDs. Reuse"
                                + " producers instead of creating them often, or increase the broker's heap",
                        replica);
            }
            return new Reject(PartitionError.TOO_MANY_PRODUCERS);
        }
        if (!earlier.containsReason(Wait.MEMORY)
                && hasMemory(batch.length)
                && !log.exceedsUncommittedLimit(batch.length)) {
            return new Append(leader);
        }
        // A client without sequences may retry in any order, so a slow disk delays its batches and does not reject
        // them.
        DirectoryHealth health = replica.getDirectory().getHealth();
        boolean mustKeepOrder = batch.origin != null
                && !batch.identity.isIdempotent()
                && (health == DirectoryHealth.HEALTHY || health == DirectoryHealth.DEGRADED);
        if (canWait(batch, mustKeepOrder ? LONG_WAIT_MS : SHORT_WAIT_MS)) {
            return Wait.MEMORY;
        }
        CodeProbes.recordHit("replication.held_appends_refused");
        return new Reject(PartitionError.STORAGE_ERROR);
    }

    private boolean hasMemory(int sizeBytes) {
        WalBypass bypass = log.getBypass();
        return bypass.isActive()
                ? bypass.hasCapacity(sizeBytes)
                : replica.getStore().hasCapacity(sizeBytes);
    }

    /**
     * Returns null if a batch that is not next in sequence may be appended. The oldest batch of an unknown producer
     * may, if the partition can have lost its state. So may a batch whose predecessor is found in the log.
     *
     * <p>While an earlier batch is unacknowledged, only a retriable error is safe. After a sequence error, librdkafka
     * renumbers its unacknowledged batches of all partitions, which duplicates those that were appended. After a
     * success, it reports all earlier batches as delivered.
     */
    private @Nullable Decision checkGap(
            IncomingBatch batch, long classification, Leader leader, WaitingBatches earlier) {
        boolean isUnknownProducer = classification == ProducerHistory.UNKNOWN_PRODUCER
                && ProducerStateLoss.mayHaveLostState(replica, batch.identity.producerId());
        // The previous leader may still be rejecting the predecessor. The Java producer needs the response to one retry
        // before it sends the next, so the wait is shorter once it delays such a response.
        if (!isUnknownProducer
                && batch.arrivalTimeMs < leader.getStartTimeMs() + ELECTION_PERIOD_MS
                && canWait(batch, batch.delaysResponse ? Ticker.INTERVAL_MS : PREDECESSOR_WAIT_MS)) {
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
        if (origin == null || attempts == null || attempts.attemptCount() + 1 < REQUIRED_ATTEMPT_COUNT) {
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

    /**
     * Returns null unless the batch would overtake a rejected one of a client that reverses its retries. That client
     * sends its earlier batches only while this one is in flight, so it is held. The rejection then frees the
     * connection for the next attempt, by which their backoffs have ended.
     */
    private @Nullable Decision checkRetryOrder(IncomingBatch batch) {
        RetryOrder order = batch.findRetryOrder();
        if (order == null || batch.origin == null) {
            return null;
        }
        int checksum = batch.identity.checksum();
        if (order.hasMissingPredecessor(checksum, batch.origin.arrivalTimeMs())) {
            boolean isRetry = order.containsBatch(checksum);
            if (isRetry && canWait(batch, PREDECESSOR_WAIT_MS)) {
                return Wait.PREDECESSOR;
            }
            if (!isRetry || order.getMaxOvertakeCount() < REQUIRED_ATTEMPT_COUNT - 1) {
                CodeProbes.recordHit("replication.pipelined_batch_refused");
                return new Reject(PartitionError.EARLIER_BATCH_REJECTED);
            }
        }
        if (!order.hasHeldPredecessor(checksum)) {
            return null;
        }
        return canWait(batch, LONG_WAIT_MS) ? Wait.PREDECESSOR : new Reject(PartitionError.EARLIER_BATCH_REJECTED);
    }

    private boolean canWait(IncomingBatch batch, long limitMs) {
        long timeoutMs = batch.isForwarded() ? Math.min(batch.timeoutMs, ForwardedAppend.MAX_WAIT_MS) : batch.timeoutMs;
        return !replica.getShard().areReadsStopped()
                && replica.getShard().getTimeMs() - batch.arrivalTimeMs < Math.min(limitMs, timeoutMs);
    }
}
