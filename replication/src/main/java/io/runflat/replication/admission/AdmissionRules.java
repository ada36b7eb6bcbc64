package io.runflat.replication.admission;

import static io.runflat.replication.admission.Decision.LONG_WAIT_MS;
import static io.runflat.replication.admission.Decision.Reject.NOT_LEADER;
import static io.runflat.replication.admission.Decision.SHORT_WAIT_MS;

import io.netty.buffer.ByteBuf;
import io.runflat.common.CodeProbes;
import io.runflat.common.DirectoryHealth;
import io.runflat.common.RecordBatches;
import io.runflat.replication.AppendRequest;
import io.runflat.replication.PartitionError;
import io.runflat.replication.ProducerKind;
import io.runflat.replication.admission.Decision.Append;
import io.runflat.replication.admission.Decision.Reject;
import io.runflat.replication.admission.Decision.Wait;
import io.runflat.replication.leader.Leader;
import io.runflat.replication.state.ReplicaState;
import io.runflat.storage.PartitionLog;
import io.runflat.storage.ProducerHistory;
import io.runflat.storage.WalBypass;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides whether a batch is appended, is a duplicate, waits or is rejected. Changes neither the log nor any history.
 */
final class AdmissionRules {

    private static final long WARNING_INTERVAL_MS = 60_000;
    private static final Logger LOG = LoggerFactory.getLogger(AdmissionRules.class);

    private final ReplicaState replica;
    private final PartitionLog log;
    private final RetryOrdering ordering;
    private final DuplicateDetector duplicates;
    private final TransactionRules transactions;
    private final SequenceReuse sequenceReuse;
    private long nextWarningMs;

    AdmissionRules(
            ReplicaState replica,
            RetryOrdering ordering,
            DuplicateDetector duplicates,
            TransactionRules transactions,
            SequenceReuse sequenceReuse) {
        this.sequenceReuse = sequenceReuse;
        this.transactions = transactions;
        this.replica = replica;
        this.log = replica.getLog();
        this.ordering = ordering;
        this.duplicates = duplicates;
    }

    /**
     * Returns whether the batch continues a known producer and can be appended. {@link #decideBatch} then returns
     * {@link Append} too, if no batch waits.
     */
    boolean isOrdinaryAppend(AppendRequest request, Leader leader) {
        ByteBuf source = request.getSource();
        int index = request.getIndex();
        ProducerHistory producers = log.getProducerHistory();
        return ProducerKind.readKind(source, index) == ProducerKind.IDEMPOTENT
                && !request.violatesTopicRules()
                && leader.hasEnoughReplicas()
                && producers.classifyBatch(source, index) == ProducerHistory.NEXT_IN_SEQUENCE
                && (RecordBatches.getBaseSequence(source, index) > 0
                        || producers.containsProducer(RecordBatches.getProducerId(source, index)))
                && hasCapacity(request.getLength(), leader);
    }

    Decision decideBatch(IncomingBatch batch, @Nullable Leader leader, WaitingBatches earlier) {
        if (leader == null) {
            return ordering.decideWithoutLeader(batch);
        }
        Decision arrivalDecision = batch.kind == ProducerKind.TRANSACTIONAL
                ? transactions.checkBatch(batch, leader)
                : ordering.checkArrival(batch, leader);
        if (arrivalDecision != null) {
            return arrivalDecision;
        }
        long classification = duplicates.classifyBatch(batch);
        Decision repetitionDecision = duplicates.checkRepetition(batch, classification, leader, earlier);
        if (repetitionDecision != null) {
            return repetitionDecision;
        }
        if (batch.violatesTopicRules) {
            Decision decision = duplicates.searchUnknownProducer(batch, leader, earlier);
            return decision instanceof Append ? new Reject(PartitionError.TOPIC_RULE_VIOLATED) : decision;
        }
        if (!(batch.endsTransaction ? leader.canCommit() : leader.hasEnoughReplicas())) {
            // A leader that may have been replaced sends the client to refresh its metadata.
            return leader.isConfirmed() ? new Reject(PartitionError.NOT_ENOUGH_REPLICAS) : NOT_LEADER;
        }
        Decision gapDecision = classification == ProducerHistory.NEXT_IN_SEQUENCE
                ? checkOrder(batch, leader)
                : duplicates.checkGap(batch, classification, leader, earlier);
        Decision decision = gapDecision != null ? gapDecision : decideNewBatch(batch, leader, earlier);
        return decision instanceof Append ? duplicates.searchUnknownProducer(batch, leader, earlier) : decision;
    }

    /** Returns null unless {@code batch}, which is next in sequence, may have overtaken an earlier one. */
    private @Nullable Decision checkOrder(IncomingBatch batch, Leader leader) {
        return SequenceReuse.appliesTo(batch)
                ? sequenceReuse.checkBatch(batch, leader)
                : ordering.checkRetryOrder(batch);
    }

    private Decision decideNewBatch(IncomingBatch batch, Leader leader, WaitingBatches earlier) {
        if (!batch.kind.hasSequences()) {
            Decision handoverDecision = ordering.checkHandover(batch, leader);
            if (handoverDecision != null) {
                return handoverDecision;
            }
        } else if (duplicates.isFromUnknownProducer(batch)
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
        if (!earlier.containsReason(Wait.MEMORY) && hasCapacity(batch.length, leader)) {
            return new Append(leader);
        }
        // A client without sequences may retry in any order, so a slow disk delays its batches and does not reject
        // them.
        DirectoryHealth health = replica.getDirectory().getHealth();
        boolean mustKeepOrder = batch.origin != null
                && !batch.kind.hasSequences()
                && (health == DirectoryHealth.HEALTHY || health == DirectoryHealth.DEGRADED);
        if (batch.canWait(mustKeepOrder ? LONG_WAIT_MS : SHORT_WAIT_MS)) {
            return Wait.MEMORY;
        }
        CodeProbes.recordHit("replication.held_appends_refused");
        return new Reject(PartitionError.STORAGE_ERROR);
    }

    /** {@link Leader#hasEnoughReplicas} covers the disk space of a log that uses the reserve. */
    private boolean hasCapacity(int sizeBytes, Leader leader) {
        WalBypass bypass = log.getBypass();
        boolean hasMemory = bypass.isActive()
                ? bypass.hasCapacity(sizeBytes)
                : replica.getStore().hasMemoryCapacity(sizeBytes);
        return hasMemory
                && !log.exceedsUncommittedLimit(sizeBytes)
                && (leader.hasAppendSpace() || replica.getSpace().usesReserve());
    }
}
