package io.runflat.replication.leader;

import static io.runflat.replication.protocol.FollowerMessages.BEFORE_MARKER;

import io.netty.buffer.ByteBuf;
import io.runflat.common.Checks;
import io.runflat.common.CodeProbes;
import io.runflat.common.LogPosition;
import io.runflat.common.RecordBatches;
import io.runflat.control.protocol.AlterPartitionsRequest.Action;
import io.runflat.metadata.BrokerInfo;
import io.runflat.metadata.ClusterVersion;
import io.runflat.metadata.NetworkMinority;
import io.runflat.metadata.PartitionInfo;
import io.runflat.metadata.TopicInfo;
import io.runflat.replication.PartitionError;
import io.runflat.replication.protocol.ConnectionKind;
import io.runflat.replication.protocol.Subscription;
import io.runflat.replication.state.ReplicaState;
import io.runflat.replication.state.ShardContext;
import io.runflat.replication.state.Ticker;
import io.runflat.storage.EpochMarker;
import io.runflat.storage.PartitionLog;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A replica's leader role for one leader epoch: it appends, advances the high watermark and acknowledges. */
public final class Leader implements OutboundStream.Listener {
    /** Held appends resume after this long if the controller does not complete a handover. */
    public static final long DRAIN_TIMEOUT_MS = 400;

    private final ReplicaState replica;
    private final ShardContext shard;
    private final PartitionLog log;
    private final int epoch;
    private final ReplicaSet replicaSet = new ReplicaSet();
    private final ReplicaProgress self;
    private final ProposalBatcher batcher;
    private final IsrProposer proposer;
    private final IsrPolicy isrPolicy;
    private final FollowerStreams streams;
    private final PendingAppends pendingAppends;
    private final LogStartTracker logStart;
    private final ExpiryConfirmation expiry;
    private final WalBypassPolicy bypassPolicy;
    private final Handover handover;
    private final RackMonitor rackMonitor;
    private final HighWatermarkLease lease;
    private final long startTimeMs;
    private final Ticker.Task tickTask;
    private final Runnable confirmationTask = this::checkConfirmations;

    /** The end of the last batch without a producer ID, which a retry would duplicate. */
    private long drainOffset;

    private boolean epochMarkerCommitted;
    private boolean enoughMembers;
    private boolean enoughWritableMembers;
    private boolean followersHaveSpace;

    /** Whether a proposal that can still commit elects the handover target. */
    private boolean handoverProposed;

    private boolean resigned;

    /** Appends the epoch marker. */
    public Leader(ReplicaState replica, ProposalBatcher batcher, ReplicationSenders senders) {
        this.replica = replica;
        this.shard = replica.getShard();
        this.log = replica.getLog();
        this.epoch = replica.getInfo().leaderEpoch();
        this.batcher = batcher;
        this.proposer = new IsrProposer(replica, batcher, this::onPermitFree);
        this.logStart = new LogStartTracker(replica, replicaSet);
        this.expiry = new ExpiryConfirmation(replica, this::onExpiryConfirmed);
        this.isrPolicy = new IsrPolicy(replica, replicaSet, proposer, logStart);
        this.streams = new FollowerStreams(this, replica, replicaSet, senders);
        this.rackMonitor = new RackMonitor(replica, replicaSet, senders);
        this.pendingAppends = new PendingAppends(shard);
        this.lease = new HighWatermarkLease(replica, replicaSet, this::onEarlierLeasesEnded);
        this.startTimeMs = shard.getTimeMs();
        this.tickTask = shard.getTicker().createTask(this::onTick);
        replicaSet.applyInfo(replica.getInfo(), shard.getTimeMs());
        this.self = Objects.requireNonNull(replicaSet.findReplica(shard.getBrokerId()), "The leader is not a replica");
        this.bypassPolicy = new WalBypassPolicy(replica, self, isrPolicy, proposer);
        this.handover = new Handover(replica, isrPolicy, bypassPolicy, batcher);
        // The time distinguishes two copies of one directory.
        log.appendEpochMarker(
                epoch,
                EpochMarker.createId(replica.getDirectory().getId().value()
                        + shard.getLoop().getClock().getWallClockMs()));
        self.receivedOffset = log.getEndOffset();
        self.complete = replica.isComplete();
        applyDeletedPrefixes();
        onPartitionEpochChanged();
    }

    public int getEpoch() {
        return epoch;
    }

    public boolean isEpochMarkerCommitted() {
        return epochMarkerCommitted;
    }

    /** Returns whether the leader has a read lease, from the controller or from the ISR. */
    public boolean isConfirmed() {
        return !shard.areReadsStopped() && !isCutOff() && (shard.hasLease() || streams.isFollowedByIsr());
    }

    /** See {@link io.runflat.replication.Partition#confirmLeadershipAfter}. */
    public boolean confirmAfter(long timeNanos) {
        if (isConfirmed() && (streams.requireFollowersAfter(timeNanos) || shard.hasLeaseFromAfter(timeNanos))) {
            return true;
        }
        streams.addResponseListener(confirmationTask);
        return false;
    }

    /** Returns the argument of {@link #confirmAfter} that confirms the high watermark at {@code timeNanos}. */
    public long computeConfirmationTimeNanos(long timeNanos) {
        return HighWatermarkLease.computeConfirmationTimeNanos(shard, timeNanos);
    }

    /** See {@link io.runflat.replication.Partition#delegateReads}. */
    public boolean delegateReads(int brokerId) {
        ReplicaProgress follower = replicaSet.findReplica(brokerId);
        BrokerInfo broker = shard.findBroker(brokerId);
        if (follower == null || broker == null) {
            return false;
        }
        boolean canServe = epochMarkerCommitted
                && shard.hasLease()
                && follower.inIsr
                && follower.lag.isNearLogEnd()
                && follower.connectionKind == ConnectionKind.LIVE
                && replica.getInfo().isComplete(brokerId)
                && broker.isHealthy(replica.getInfo().getDirectoryId(brokerId))
                && !broker.hasDamagedReplica(replica.getId());
        follower.servesReads |= canServe;
        return canServe;
    }

    /**
     * Returns whether appends without a producer ID should wait, so that none is in doubt when the leadership moves.
     * Idempotent ones continue until the election, because the next leader recognizes their retries.
     */
    public boolean isDraining() {
        return handover.isDraining();
    }

    /** No handover starts before this call. */
    public void setTargetPreparation(TargetPreparation preparation) {
        handover.setPreparation(preparation);
    }

    /** Called when the {@link TargetPreparation} may have ended. */
    public void onTargetPrepared() {
        if (!resigned) {
            handover.updateState(!pendingAppends.isEmpty());
            proposeHandover();
            tickTask.activate();
        }
    }

    /** Called when a batch has no memory. Returns whether this call has started a bypass of the WAL. */
    public boolean startWalBypass() {
        boolean isStarted = bypassPolicy.startIfPossible();
        if (isStarted) {
            tickTask.activate();
        } else {
            handover.recordMemoryWait();
        }
        return isStarted;
    }

    /** See {@link ReplicationSender.StreamSource}. */
    public ReplicationSender.@Nullable Stream openStream(Subscription subscription, ReplicationSender sender) {
        return streams.openStream(subscription, sender);
    }

    /** When this epoch began, in the shard's time. */
    public long getStartTimeMs() {
        return startTimeMs;
    }

    /** Returns whether enough ISR members are up. Full ones count, since they store the end of a transaction. */
    public boolean canCommit() {
        return enoughMembers && !isCutOff();
    }

    /** See {@link io.runflat.replication.Shards#isCutOffFrom}. */
    private boolean isCutOff() {
        NetworkMinority minority = shard.getMinority();
        return shard.isIsolated() || (minority != null && minority.isCutOffFrom(replica.getInfo()));
    }

    /** Returns whether enough ISR members are up and not full. New records are rejected at once otherwise. */
    public boolean hasEnoughReplicas() {
        return canCommit() && (replica.getSpace().usesReserve() ? hasAppendSpace() : enoughWritableMembers);
    }

    /**
     * Returns whether this replica and enough other ISR members have {@link io.runflat.replication.state.AppendSpace}.
     */
    public boolean hasAppendSpace() {
        return followersHaveSpace && replica.getSpace().isAvailable();
    }

    /** Returns whether a running follower has reported that it has no space. */
    public boolean hasFollowerWithoutSpace() {
        return replicaSet.getReplicas().stream()
                .anyMatch(follower -> !follower.hasAppendSpace && !shard.isFenced(follower.brokerId));
    }

    private void countMembers() {
        enoughMembers = rackMonitor.checkRacks() && isrPolicy.canCommit();
        enoughWritableMembers = isrPolicy.hasEnoughReplicas();
        followersHaveSpace = isrPolicy.haveFollowersSpace();
    }

    @Override
    public void onSpaceChanged() {
        onBrokersChanged();
    }

    /** Appends a batch that was admitted, and returns its base offset. */
    public long appendBatch(ByteBuf source, int index, int length) {
        long baseOffset = log.getEndOffset();
        RecordBatches.setPosition(source, index, epoch, baseOffset);
        log.appendBatch(source, index, length);
        self.receivedOffset = log.getEndOffset();
        if (RecordBatches.getProducerId(source, index) == RecordBatches.NO_PRODUCER_ID) {
            drainOffset = log.getEndOffset();
        }
        streams.scheduleSend(length);
        return baseOffset;
    }

    /** Completes {@code append} once it is committed, or with a retriable error. */
    public void awaitCommit(PendingAppend append) {
        if (append.endOffset() <= log.getCommittedOffset()) {
            append.complete();
        } else {
            pendingAppends.addAppend(append);
            tickTask.activate();
        }
    }

    public void advanceLogStartOffset(long offset, int timeoutMs, Consumer<PartitionError> callback) {
        if (offset > log.getCommittedOffset()) {
            callback.accept(PartitionError.OFFSET_OUT_OF_RANGE);
            return;
        }
        changeLogStart(offset, timeoutMs, callback);
    }

    /**
     * The offsets below {@code endOffset} exceed the topic's retention limits. Until a deletion commits, they can be
     * neither read nor reported as deleted. So they stay while too few replicas are in sync, unless one needs the
     * space.
     */
    public void onRecordsExpired(long endOffset) {
        if (hasEnoughReplicas() || replica.hasBrokerWithFullDirectory()) {
            expiry.addExpiry(endOffset);
        }
    }

    private void onExpiryConfirmed(long endOffset) {
        if (!resigned) {
            changeLogStart(endOffset, 0, null);
        }
    }

    /** See {@link io.runflat.replication.Partition#getCommittedLogStartOffset}. */
    public long getCommittedLogStartOffset() {
        trackLogStart();
        return logStart.getCommittedOffset();
    }

    /**
     * Reads end at the committed offset, so none returns a deleted record before the marker commits the rest of the
     * prefix.
     */
    public void applyDeletedPrefixes() {
        long offset = Math.min(replica.findDeletedEndOffset(), log.getCommittedOffset());
        if (offset > log.getStartOffset()) {
            CodeProbes.recordHit("replication.deleted_prefix_applied");
            changeLogStart(offset, 0, null);
        }
    }

    /** See {@link io.runflat.replication.Partition#recordLogStartWait}. */
    public void onLogStartWait() {
        if (logStart.isWaitingForReplicas()) {
            storeLogStart();
        }
    }

    /** Returns whether each replica has durably stored this epoch's marker, and so has no other history. */
    public boolean haveAllReplicasJoined() {
        return replicaSet.getReplicas().stream().allMatch(member -> member.durableOffset != BEFORE_MARKER);
    }

    /** Asks the controller once to add the log start to {@link PartitionInfo#deletedPrefixes}. */
    public void storeLogStart() {
        if (shard.getImage().clusterVersion() >= ClusterVersion.DELETED_PREFIXES
                && !replica.getTopic().name().equals(TopicInfo.OFFSETS_TOPIC_NAME)) {
            batcher.submitDeletion(replica.getId(), new LogPosition(epoch, log.getStartOffset()));
        }
    }

    /** After a forced election, a follower may report a start above this log's. */
    private void adoptFollowerLogStart() {
        if (replica.getInfo().forcedElectionEpoch() < 0) {
            return;
        }
        for (ReplicaProgress member : replicaSet.getReplicas()) {
            long offset = Math.min(member.durableStartOffset, log.getCommittedOffset());
            if (offset > log.getStartOffset()) {
                changeLogStart(offset, 0, null);
            }
        }
    }

    private void trackLogStart() {
        if (logStart.hasUntrackedChange()) {
            changeLogStart(log.getStartOffset(), 0, null);
        }
    }

    private void changeLogStart(long offset, int timeoutMs, @Nullable Consumer<PartitionError> callback) {
        logStart.addChange(offset, timeoutMs, callback);
        long startOffset = Math.max(offset, log.getStartOffset());
        log.advanceStartOffset(offset, this, () -> onLogStartDurable(self, startOffset));
        streams.scheduleSend(0);
        tickTask.activate();
    }

    @Override
    public void onLogStartDurable(ReplicaProgress member, long startOffset) {
        member.durableStartOffset = Math.max(member.durableStartOffset, startOffset);
        adoptFollowerLogStart();
        logStart.commitChanges();
        if (!member.isMember()) {
            onFollowerReport(member);
        }
    }

    public void onDurableAdvanced() {
        self.durableOffset = log.getDurableEpoch() == epoch ? log.getDurableOffset() : BEFORE_MARKER;
        if (!self.complete && !log.getBypass().isActive() && replica.isComplete()) {
            self.complete = true;
            tickTask.activate();
        }
        advanceHighWatermark();
    }

    public void onReadReady() {
        trackLogStart();
        streams.scheduleSend(0);
    }

    @Override
    public void onFollowerReport(ReplicaProgress follower) {
        if (!follower.isMember() && !epochMarkerCommitted) {
            // The report of the previous leader ends the wait for its lease.
            advanceHighWatermark();
        }
        if (follower.isMember()) {
            advanceHighWatermark();
            if (follower.handoverPending) {
                proposeHandover();
            }
        } else if (isrPolicy.hasCaughtUp(follower)) {
            isrPolicy.proposeAdmissions();
            tickTask.activate();
        }
    }

    @Override
    public void onConfirmationRequest() {
        respondToConfirmationRequests();
        tickTask.activate();
    }

    /**
     * A follower's client needs the same evidence for the end of the log as the leader's. Returns whether a request
     * remains open.
     */
    private boolean respondToConfirmationRequests() {
        return streams.hasConfirmationRequest()
                && streams.respondToConfirmationRequests(
                        timeNanos -> epochMarkerCommitted && confirmAfter(computeConfirmationTimeNanos(timeNanos)));
    }

    private void checkConfirmations() {
        respondToConfirmationRequests();
        replica.scheduleBarrierCheck();
    }

    @Override
    public void requestTick() {
        tickTask.activate();
    }

    @Override
    public void onStreamLost() {
        isrPolicy.proposeRemovals();
        tickTask.activate();
    }

    /** Adopts a change of the ISR, the replicas or the handover target within this leader epoch. */
    public void onPartitionEpochChanged() {
        PartitionInfo info = replica.getInfo();
        proposer.settleProposal();
        handoverProposed = false;
        replicaSet.applyInfo(info, shard.getTimeMs()).forEach(streams::closeStream);
        bypassPolicy.updateState();
        handover.updateState(!pendingAppends.isEmpty());
        onBrokersChanged();
        advanceHighWatermark();
        proposeHandover();
    }

    /** A broker was fenced, restarted or changed its health. */
    public void onBrokersChanged() {
        countMembers();
        tickTask.activate();
    }

    public void resign() {
        resigned = true;
        log.getBypass().endBypass();
        proposer.settleProposal();
        replicaSet.getReplicas().forEach(streams::closeStream);
        pendingAppends.failAll(PartitionError.NOT_LEADER_OR_FOLLOWER);
        logStart.failRequests(PartitionError.NOT_LEADER_OR_FOLLOWER);
    }

    private void onEarlierLeasesEnded() {
        if (!resigned) {
            advanceHighWatermark();
        }
    }

    private void advanceHighWatermark() {
        long highWatermark = replicaSet.computeHighWatermark();
        if (highWatermark == BEFORE_MARKER || (!epochMarkerCommitted && !lease.awaitEarlierLeases())) {
            return;
        }
        boolean isHigher = highWatermark > log.getCommittedOffset();
        if (isHigher) {
            Checks.checkState(
                    highWatermark <= log.getEndOffset(),
                    "High watermark passes the log end: highWatermark=%s, endOffset=%s",
                    highWatermark,
                    log.getEndOffset());
            replica.advanceHighWatermark(highWatermark);
        }
        // A log that a shutdown has closed keeps its committed offset, which may be below the marker.
        if (!epochMarkerCommitted && log.getCommittedOffset() >= highWatermark) {
            epochMarkerCommitted = true;
            applyDeletedPrefixes();
            logStart.onEpochMarkerCommitted();
            tickTask.activate();
            adoptFollowerLogStart();
            respondToConfirmationRequests();
            replica.notifyListeners();
        }
        if (isHigher) {
            tickTask.activate();
            pendingAppends.completeUpTo(highWatermark);
            streams.sendHighWatermarkToReaders();
            proposeHandover();
        }
    }

    /**
     * The controller elects the target without comparing logs. So commits wait for it from before the proposal, which
     * lets it reach the high watermark, until the partition epoch changes.
     */
    private void proposeHandover() {
        PartitionInfo info = replica.getInfo();
        ReplicaProgress target = replicaSet.findReplica(info.handoverTarget());
        if (target == null || handoverProposed) {
            return;
        }
        boolean wasPending = target.handoverPending;
        boolean hasHighWatermark =
                !info.commitRule().allowsLaggingMembers() || target.receivedOffset >= log.getCommittedOffset();
        target.handoverPending = handover.shouldComplete(log.getCommittedOffset() >= drainOffset)
                && !proposer.hasOpenProposal()
                && (hasHighWatermark || target.lag.getStatus() == LagDetector.Status.IN_SYNC);
        if (target.handoverPending && hasHighWatermark) {
            handoverProposed = true;
            proposer.proposeChange(Action.COMPLETE_HANDOVER, info.isr(), List.of());
        } else if (wasPending && !target.handoverPending) {
            advanceHighWatermark();
        }
    }

    private void onPermitFree() {
        if (onTick()) {
            tickTask.activate();
        }
    }

    /** Returns whether anything still depends on time. */
    private boolean onTick() {
        if (resigned) {
            return false;
        }
        long nowMs = shard.getTimeMs();
        boolean followersBusy = streams.checkFollowers(nowMs, proposer.isWaiting());
        countMembers();
        if (!canCommit() && !pendingAppends.isEmpty()) {
            CodeProbes.recordHit("replication.not_enough_replicas_after_append");
            pendingAppends.failAll(
                    isConfirmed()
                            ? PartitionError.NOT_ENOUGH_REPLICAS_AFTER_APPEND
                            : PartitionError.NOT_LEADER_OR_FOLLOWER);
        }
        pendingAppends.failExpired(nowMs);
        logStart.commitChanges();

        PartitionInfo info = replica.getInfo();
        isrPolicy.proposeRemovals();
        isrPolicy.proposeRemovalForSpace();
        boolean isBypassing = bypassPolicy.updateState();
        handover.updateState(!pendingAppends.isEmpty());
        proposeHandover();
        if (info.isr().size() < info.replicas().size()) {
            isrPolicy.proposeAdmissions();
        }
        boolean completionPending = isrPolicy.proposeCompletions(handover.isStarted());
        boolean confirmationPending = respondToConfirmationRequests();
        return followersBusy
                || confirmationPending
                || (completionPending && !proposer.isWaiting())
                || isBypassing
                || handover.needsTick()
                || rackMonitor.needsTick()
                || !pendingAppends.isEmpty()
                || logStart.hasPendingChanges();
    }
}
