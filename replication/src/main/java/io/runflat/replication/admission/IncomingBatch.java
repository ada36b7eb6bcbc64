package io.runflat.replication.admission;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.runflat.common.PartitionId;
import io.runflat.common.RecordBatches;
import io.runflat.replication.AppendCallback;
import io.runflat.replication.AppendOrigin;
import io.runflat.replication.AppendRequest;
import io.runflat.replication.BatchIdentity;
import io.runflat.replication.BatchSupport;
import io.runflat.replication.ClientProfile;
import io.runflat.replication.ForwardingPolicy;
import io.runflat.replication.PartitionError;
import io.runflat.replication.ProducerKind;
import io.runflat.replication.RejectionHistory;
import io.runflat.replication.RetryOrder;
import io.runflat.replication.TransactionalClient;
import io.runflat.replication.state.ShardContext;
import io.runflat.replication.transaction.Registration;
import io.runflat.storage.ProducerLookup;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One append, from its arrival to its result. It records every result in the connection's {@code RejectionHistory}. */
final class IncomingBatch implements AppendCallback {
    final PartitionId partitionId;
    final BatchIdentity identity;
    final int length;
    final int recordCount;
    final int timeoutMs;
    final AppendCallback callback;
    final @Nullable AppendOrigin origin;
    final ClientProfile profile;
    final BatchSupport support;
    final ProducerKind kind;
    final boolean violatesTopicRules;
    final boolean endsTransaction;
    final @Nullable TransactionalClient transactionalClient;

    /** In the shard's time. */
    final long arrivalTimeMs;

    private final ShardContext shard;
    private final RetryAnnouncer announcer;

    /** The caller's buffer, until {@link #copyBytes}. */
    ByteBuf source;

    int index;
    private boolean isCopied;

    /** The topic's limit of the batch size, which bounds the time of decoding the records for a comparison. */
    int maxComparedBytes;

    @Nullable
    StoredBatchSearch search;

    @Nullable
    ExpiredBatchSearch expiredSearch;

    @Nullable
    ProducerLookup producerLookup;

    @Nullable
    Registration registration;

    boolean hasStartedRegistration;

    /** Whether the batch has been accepted into a log, from which it can still be truncated. */
    private boolean hasPosition;

    /** Whether an earlier leader appended the batch, at the position in its header. */
    boolean wasAppended;

    /** Whether a leader before that one has also appended the batch, at a position that is no longer recorded. */
    boolean hasEarlierPosition;

    /**
     * Whether the batch was forwarded to a leader whose result has not arrived, so that any later leader may have it.
     */
    boolean hasUnknownPosition;

    /** Whether a leader, on this broker or another, has held or appended the batch. */
    boolean hasReachedLeader;

    /** Whether a later request of the same producer was admitted while this batch waited for its predecessor. */
    boolean delaysResponse;

    /** Null until a batch of this broker's client has its {@link #ingressEpoch}. */
    @Nullable
    Ingress ingress;

    int ingressEpoch;

    /** Whether the batch's connection has passed the {@link HandoverBarrier} with this ingress epoch. */
    boolean isOrdered;

    /** Whether the batch may have arrived before a flush that did not wait for it. */
    boolean hasMissedFlush;

    IncomingBatch(
            PartitionId partitionId,
            AppendRequest request,
            AppendCallback callback,
            ShardContext shard,
            RetryAnnouncer announcer) {
        this.announcer = announcer;
        this.partitionId = partitionId;
        this.source = request.getSource();
        this.index = request.getIndex();
        this.length = request.getLength();
        this.timeoutMs = request.getTimeoutMs();
        this.violatesTopicRules = request.violatesTopicRules();
        this.endsTransaction = request.endsTransaction();
        this.transactionalClient = request.getTransactionalClient();
        this.callback = callback;
        this.shard = shard;
        this.arrivalTimeMs = shard.getTimeMs();
        this.origin = request.getOrigin();
        this.profile = origin == null ? ClientProfile.NO_RETRIES : origin.profile();
        this.support = origin == null ? BatchSupport.UNACCOUNTED : origin.batches();
        this.kind = ProducerKind.readKind(source, index);
        if (callback instanceof ForwardedAppend forwarded) {
            this.identity =
                    new BatchIdentity(RecordBatches.NO_PRODUCER_ID, (short) -1, -1, forwarded.request.clientChecksum());
            this.wasAppended = forwarded.request.wasAppended();
            this.hasEarlierPosition = forwarded.request.hasEarlierPosition();
            this.ingressEpoch = forwarded.request.ingressEpoch();
            this.isOrdered = forwarded.request.isOrdered();
        } else {
            this.identity = BatchIdentity.readIdentity(source, index, length);
        }
        this.recordCount = RecordBatches.getLastOffsetDelta(source, index) + 1;
    }

    /** Returns null for the broker's own appends. */
    @Nullable
    RejectionHistory getConnection() {
        return origin == null ? null : origin.rejections();
    }

    boolean isForwardable() {
        return profile.forwarding() != ForwardingPolicy.NEVER && !kind.hasSequences();
    }

    /** Returns whether the batch has no sequence, and its client retries in reverse order. */
    boolean reversesRetries() {
        return profile.reversesRetries() && !kind.hasSequences();
    }

    boolean isForwarded() {
        return callback instanceof ForwardedAppend;
    }

    void copyBytes() {
        if (!isCopied) {
            source = support.copyBatch(source, index, length);
            index = 0;
            isCopied = true;
        }
    }

    @Nullable
    RetryOrder findRetryOrder() {
        return origin != null && reversesRetries() ? origin.rejections().findRetryOrder(partitionId) : null;
    }

    void recordArrival() {
        RetryOrder order = findRetryOrder();
        if (origin != null && order != null) {
            order.recordArrival(identity.checksum(), origin.arrivalTimeMs(), origin.responseTimeMs());
        }
    }

    boolean overtakesRetry() {
        return origin != null && origin.rejections().overtakesRetry(partitionId, identity, origin);
    }

    /** Returns whether the batch may still be held if its wait is limited to {@code limitMs}. */
    boolean canWait(long limitMs) {
        return !shard.areReadsStopped() && shard.getTimeMs() - arrivalTimeMs < Math.min(limitMs, timeoutMs);
    }

    private void releaseBytes() {
        if (isCopied) {
            support.releaseCopy(source);
        }
        source = Unpooled.EMPTY_BUFFER;
        isCopied = false;
    }

    /** Stops using the bytes. */
    void recordAcceptance() {
        hasPosition = true;
        releaseBytes();
        search = null;
        expiredSearch = null;
        producerLookup = null;
        if (origin != null) {
            origin.rejections().recordAcceptance(partitionId, identity);
            announcer.getOrders().recordAcceptance(this);
        }
    }

    /**
     * librdkafka retries NOT_LEADER_OR_FOLLOWER even with retries=0, and reports such a batch as not stored. So a batch
     * that may be stored gets REQUEST_TIMED_OUT instead.
     */
    void rejectBatch(PartitionError cause, int leaderEpoch) {
        boolean mayBeStored = isForwardable() && (hasPosition || wasAppended || hasUnknownPosition);
        PartitionError error = mayBeStored && cause == PartitionError.NOT_LEADER_OR_FOLLOWER
                ? PartitionError.REQUEST_TIMED_OUT
                : cause;
        releaseBytes();
        RetryOrder order = findRetryOrder();
        if (origin != null && order != null && error == PartitionError.EARLIER_BATCH_REJECTED) {
            order.recordOvertake(identity.checksum(), origin.arrivalTimeMs());
        }
        boolean isPermanent = error == PartitionError.INVALID_PRODUCER_EPOCH
                || error == PartitionError.TOPIC_RULE_VIOLATED
                || error == PartitionError.TRANSACTION_ABORTABLE
                || error == PartitionError.TRANSACTIONAL_ID_MISSING
                || error == PartitionError.INVALID_PRODUCER_ID_MAPPING;
        if (origin != null && isPermanent) {
            origin.rejections().recordPermanentError(partitionId, identity);
        } else if (origin != null) {
            origin.rejections().recordRejection(partitionId, identity, leaderEpoch, origin);
        }
        order = findRetryOrder();
        if (origin != null && order != null && order.getBatchCount() > 1) {
            CompletableFuture<Void> delivery =
                    announcer.announceOrder(partitionId, order.listChecksums(), origin.client());
            if (origin.client().isOutputClosed()) {
                // A stopping broker exits once its requests have completed.
                announcer.runAfter(delivery, () -> callback.failAppend(error));
                return;
            }
        }
        callback.failAppend(error);
    }

    /** The result of an accepted batch. If it has a sequence, that is in the log and its successors may follow. */
    @Override
    public void onAppendComplete(PartitionError error, long baseOffset, long logAppendTimeMs) {
        if (error == PartitionError.NONE || kind.hasSequences()) {
            callback.onAppendComplete(error, baseOffset, logAppendTimeMs);
        } else {
            rejectBatch(error, RejectionHistory.NO_EPOCH);
        }
    }
}
