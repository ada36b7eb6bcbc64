package io.runflat.replication.follower;

import io.netty.buffer.ByteBuf;
import io.runflat.common.CodeProbes;
import io.runflat.common.LogPosition;
import io.runflat.common.MalformedDataException;
import io.runflat.common.RecordBatches;
import io.runflat.metadata.BrokerInfo;
import io.runflat.replication.protocol.ConnectionKind;
import io.runflat.replication.repair.LogComparison;
import io.runflat.replication.state.QuarantineCopy;
import io.runflat.replication.state.ReplicaState;
import io.runflat.replication.state.ShardContext;
import io.runflat.replication.state.Ticker;
import io.runflat.storage.EpochMarker;
import io.runflat.storage.HeldRange;
import io.runflat.storage.LogOutline;
import io.runflat.storage.LogRanges;
import io.runflat.storage.LogSnapshot;
import io.runflat.storage.OffsetRange;
import io.runflat.storage.OpenTransaction;
import io.runflat.storage.PartitionLog;
import io.runflat.storage.TransactionSpan;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A replica's follower role for one leader epoch. It holds at most one stream from the leader. */
public final class Follower implements LogComparison.Listener {
    private static final Logger LOG = LoggerFactory.getLogger(Follower.class);
    private static final long RESUBSCRIBE_DELAY_MS = 40;

    /** How much later than its leader a follower is assumed to apply an election, at most. */
    private static final long ELECTION_DELAY_MS = 200;

    /** The leader's clean offset can fall, when it backfills or repairs from a less compacted peer. */
    private static final long CLEAN_OFFSET_REFRESH_MS = 5_000;

    private static final LogSnapshot EMPTY_LOG = LogSnapshot.createEmpty(LogPosition.EMPTY);

    private final ReplicaState replica;
    private final ShardContext shard;
    private final PartitionLog log;
    private final ReplicationReceivers receivers;
    private final Runnable onAbsentRange;
    private final FollowerFlowControl flowControl;
    private final int leaderEpoch;
    private final Ticker.Task subscribeTask;

    private @Nullable InboundStream stream;
    private @Nullable LogComparison comparison;
    private @Nullable QuarantineCopy quarantineCopy;

    /** Below this offset, the records match the leader's even if their markers have no ID. */
    private long comparedOffset;

    /** Below this offset, this log has no batch that the leader needs for a repair. */
    private long verifiedOffset;

    /** From the last outline, which precedes every rollback. */
    private List<TransactionSpan> leaderTransactions = List.of();

    private int subscribedEpoch;
    private long subscribeTimeMs;
    private long electionDeadlineMs;
    private boolean stopped;
    private boolean admissionDeferred;

    public Follower(ReplicaState replica, ReplicationReceivers receivers, Runnable onAbsentRange) {
        this.onAbsentRange = onAbsentRange;
        this.replica = replica;
        this.shard = replica.getShard();
        this.log = replica.getLog();
        this.receivers = receivers;
        this.leaderEpoch = replica.getInfo().leaderEpoch();
        this.subscribeTask = shard.getTicker().createTask(this::onTick);
        this.flowControl = new FollowerFlowControl(replica);
        subscribe(getPreferredKind());
    }

    public void stop() {
        stopped = true;
        unsubscribe();
        if (comparison != null) {
            comparison.close();
        }
    }

    /** The leader admits a follower only on a report from the current partition epoch. */
    public void onPartitionEpochChanged() {
        flowControl.updateMembership();
        reportProgress();
    }

    /** Returns whether the leader seems to have resigned, and may already be directing its clients to this replica. */
    public boolean isElectionExpected() {
        return shard.getTimeMs() < electionDeadlineMs;
    }

    public boolean canServeReads(String clientRack) {
        BrokerInfo broker = shard.findBroker(shard.getBrokerId());
        return broker != null
                && !clientRack.isEmpty()
                && clientRack.equals(broker.rack())
                && broker.isHealthy(replica.getDirectory().getId())
                && isReceiving()
                && (stream == null || !stream.delaysReaders())
                && flowControl.isInIsr()
                && log.getEndEpoch() == leaderEpoch
                && replica.getInfo().isComplete(shard.getBrokerId())
                && replica.hasAppliedDeletedPrefixes()
                && shard.hasLease()
                && !shard.areReadsStopped();
    }

    /**
     * Without the leader's confirmation, a lease proves that this replica was still in the ISR. Unless members may lag,
     * it then has every committed record.
     */
    public boolean isCurrentAt(long timeNanos) {
        return (!replica.getInfo().commitRule().allowsLaggingMembers()
                        && shard.hasLeaseFromAfter(timeNanos)
                        && log.getCommittedOffset() == log.getEndOffset())
                || (stream != null && stream.confirmLogEndAfter(timeNanos));
    }

    private boolean isReceiving() {
        return stream != null && !stream.isSuspended();
    }

    boolean isStopped() {
        return stopped;
    }

    void requestTick() {
        subscribeTask.activate();
    }

    public void reportProgress() {
        if (stream != null) {
            stream.requestReport(true);
        }
    }

    void onData(InboundStream source, int epoch, long highWatermark, ByteBuf batches, int index, int length) {
        if (epoch < log.getEndEpoch() || epoch > leaderEpoch) {
            throw new MalformedDataException("Leader of " + replica + " in epoch " + leaderEpoch + " sent epoch "
                    + epoch + " after " + log.getEndPosition());
        }
        replica.recordLeaderHighWatermark(highWatermark);
        replica.recordCommonPrefix(Long.MAX_VALUE);
        comparedOffset = Long.MAX_VALUE;
        boolean hasEpochMarker = epoch > log.getEndEpoch();
        if (hasEpochMarker) {
            log.appendEpochMarker(epoch, source.getEpochMarkerId());
        }
        // Also before the batches, since it decides whether the first of them may use the reserve.
        replica.advanceHighWatermark(Math.min(highWatermark, log.getEndOffset()));
        boolean appendedAll = length == 0
                || (flowControl.shouldFollow() && appendBatches(batches, index, index + length, highWatermark));
        replica.advanceHighWatermark(Math.min(highWatermark, log.getEndOffset()));
        if (!appendedAll) {
            CodeProbes.recordHit("replication.follower_suspended");
            if (flowControl.isInIsr()) {
                source.suspendReceiving();
            } else {
                unsubscribe();
            }
            subscribeLater();
        } else if (hasEpochMarker || length > 0) {
            source.requestReport(false);
        }
    }

    private boolean appendBatches(ByteBuf batches, int startIndex, int endIndex, long highWatermark) {
        int index = startIndex;
        while (index < endIndex) {
            if (!RecordBatches.isValid(batches, index, endIndex)) {
                throw new MalformedDataException(
                        "Leader of " + replica + " sent an invalid batch after " + log.getEndPosition());
            }
            int size = RecordBatches.getSize(batches, index);
            boolean canSkip = log.getEndOffset() < highWatermark && !RecordBatches.isControl(batches, index);
            if (!flowControl.admitBatch(size, canSkip)) {
                return false;
            }
            // After the admission, because a closed log has ignored the marker.
            if (RecordBatches.getBaseOffset(batches, index) != log.getEndOffset()
                    || RecordBatches.getLeaderEpoch(batches, index) != log.getEndEpoch()) {
                throw new MalformedDataException(
                        "Leader of " + replica + " sent a batch that does not follow " + log.getEndPosition());
            }
            log.appendBatch(batches, index, size);
            index += size;
        }
        return true;
    }

    void onSnapshot(LogSnapshot snapshot) {
        if (replica.hasMissedForcedElection()
                && subscribedEpoch != LogPosition.NO_EPOCH
                && subscribedEpoch < snapshot.getFirstEpoch()) {
            // The leader's history is too short for a comparison, so any record may be a discarded one.
            replica.recordCommonPrefix(replica.findCommonPrefixEnd().orElse(0));
            unsubscribe();
            quarantineRecords(null);
        } else if (snapshot.start().offset() < log.getCommittedOffset()) {
            rejectLeader(snapshot.start());
        } else {
            LOG.info(
                    "Replica {} ends at {}, before the leader's log; continuing from {}",
                    replica,
                    log.getEndPosition(),
                    snapshot.start());
            resetLog(snapshot);
        }
    }

    /**
     * The leader has checked that this log is a prefix of its own. The data stays, since it may be one of only k
     * copies.
     */
    void onSkip(LogSnapshot snapshot, long absentBytes, long startOffset) {
        CodeProbes.recordHit("replication.tail_join");
        LOG.debug("Replica {} skips from {} to {}", replica, log.getEndPosition(), snapshot.start());
        replica.recordCommonPrefix(Long.MAX_VALUE);
        log.skipTo(snapshot, absentBytes, startOffset);
        replica.notifyListeners();
        onAbsentRange.run();
    }

    /** Precedes the leader's check of the position, and so the marker of the forced election. */
    void onLogOutline(LogOutline leaderLog) {
        if (!replica.hasMissedForcedElection() && replica.isAdmitted()) {
            return;
        }
        leaderTransactions = leaderLog.transactions();
        EpochMarker conflict = log.findConflictingEpochMarker(leaderLog.markers());
        if (conflict != null) {
            LOG.warn("Two metadata histories have assigned leader epoch {} of {}", conflict.epoch(), replica);
            unsubscribe();
            discardRecords(findLocalEnd(findCommonEpochEnd(leaderLog, conflict.epoch())));
        } else if (!replica.hasMissedForcedElection()) {
            discardEpochsOfLostHistory(leaderLog);
        } else if (HigherStartPolicy.shouldReplaceLog(replica, leaderLog)) {
            replaceLogWithHigherStart();
        } else {
            compareRecordsWithoutMarkerIds(leaderLog);
        }
    }

    /** This log may have the last good copy of a range that is corrupt on the leader, which a read makes it repair. */
    private void replaceLogWithHigherStart() {
        OffsetRange unverified = new OffsetRange(Math.max(verifiedOffset, log.getStartOffset()), log.getEndOffset());
        if (unverified.startOffset() >= unverified.endOffset()) {
            CodeProbes.recordHit("replication.log_with_higher_start_replaced");
            unsubscribe();
            quarantineRecords(null);
            return;
        }
        startComparison(unverified, LogComparison.GapPolicy.STOP, new LogComparison.Listener() {
            @Override
            public void onMatch(long offset) {
                comparison = null;
                verifiedOffset = offset;
                subscribeLater();
            }

            @Override
            public void onMismatch(long offset) {
                onMatch(unverified.endOffset());
            }
        });
    }

    /** Without IDs, equal markers may be those of two leaders, to which two metadata histories assigned one epoch. */
    private void compareRecordsWithoutMarkerIds(LogOutline leaderLog) {
        LogPosition commonEnd = findLocalEnd(findCommonEpochEnd(leaderLog, log.getEndEpoch() + 1));
        long startOffset = Math.max(comparedOffset, findIdentifiedEndOffset(leaderLog));
        if (commonEnd == null || Math.max(startOffset, log.getStartOffset()) >= commonEnd.offset()) {
            return;
        }
        startComparison(new OffsetRange(startOffset, commonEnd.offset()), LogComparison.GapPolicy.SKIP, this);
    }

    private void startComparison(
            OffsetRange range, LogComparison.GapPolicy gapPolicy, LogComparison.Listener listener) {
        unsubscribe();
        BrokerInfo leader = shard.findBroker(replica.getInfo().leader());
        if (leader == null) {
            subscribeLater();
            return;
        }
        comparison = new LogComparison(replica, leader, receivers.getTransport(), range, gapPolicy, listener);
        comparison.startComparison();
    }

    /** Returns this log's end of the last epoch whose marker has the same ID in both logs, or 0. */
    private long findIdentifiedEndOffset(LogOutline leaderLog) {
        for (EpochMarker marker : leaderLog.markers().reversed()) {
            if (marker.id() != EpochMarker.UNKNOWN_ID && marker.id() == log.findEpochMarkerId(marker.epoch())) {
                return Objects.requireNonNull(log.getEpochHistory().findEpochEnd(marker.epoch()))
                        .offset();
            }
        }
        return 0;
    }

    @Override
    public void onMatch(long offset) {
        comparison = null;
        comparedOffset = offset;
        subscribeLater();
    }

    @Override
    public void onMismatch(long offset) {
        LOG.warn(
                "The batch of {} at offset {} differs from the leader's, although their epochs match", replica, offset);
        comparison = null;
        comparedOffset = offset;
        discardRecords(
                offset <= log.getStartOffset()
                        ? null
                        : new LogPosition(log.getEpochHistory().findEpochOfOffset(offset - 1), offset));
    }

    /**
     * A lost log search may have assigned epochs above that of the forced election. Such a log has missed the election
     * if it shares only earlier epochs with the leader's.
     */
    private void discardEpochsOfLostHistory(LogOutline leaderLog) {
        if (log.findEpochMarkerId(leaderEpoch) != EpochMarker.UNKNOWN_ID) {
            return;
        }
        LogPosition commonEnd = findLocalEnd(findCommonEpochEnd(leaderLog, leaderEpoch));
        if (commonEnd != null && commonEnd.epoch() < replica.getInfo().forcedElectionEpoch()) {
            LOG.warn("A lost metadata history has assigned leader epoch {} of {}", log.getEndEpoch(), replica);
            unsubscribe();
            discardRecords(commonEnd);
        }
    }

    /**
     * Returns the leader's end of the last epoch below {@code epoch} that both logs have, or else a position below this
     * log's epochs. Another subscription cannot query it, because the conflicting outline precedes every response.
     */
    private LogPosition findCommonEpochEnd(LogOutline leaderLog, int epoch) {
        LogPosition leaderEnd = leaderLog.findEndBefore(epoch);
        LogPosition localEnd = log.getEpochHistory().findEpochEnd(leaderEnd.epoch());
        while (localEnd != null && localEnd.epoch() < leaderEnd.epoch()) {
            leaderEnd = leaderLog.findEndBefore(localEnd.epoch() + 1);
            localEnd = log.getEpochHistory().findEpochEnd(leaderEnd.epoch());
        }
        return leaderEnd;
    }

    /** Truncates by epoch history, never by the high watermark, and lets the leader check the new log end. */
    void onDiverged(LogPosition leaderEpochEnd) {
        stream = null;
        LogPosition target = findLocalEnd(leaderEpochEnd);
        if (replica.hasMissedForcedElection()) {
            if (target != null && target.epoch() < leaderEpochEnd.epoch()) {
                // The logs may diverge before the target. The leader answers this position with its end of that epoch.
                subscribe(getPreferredKind(), new LogPosition(target.epoch(), leaderEpochEnd.offset() + 1));
            } else {
                discardRecords(target);
            }
            return;
        }
        if (target != null && target.offset() >= log.getCommittedOffset()) {
            CodeProbes.recordHit("replication.truncation");
            LOG.debug("Truncating {} from {} to {}", replica, log.getEndPosition(), target);
            log.truncateTo(target);
        } else if (log.getCommittedOffset() == 0) {
            resetLog(EMPTY_LOG);
        } else {
            rejectLeader(leaderEpochEnd);
        }
        subscribe(getPreferredKind());
    }

    /** Returns the highest position of this log that is not above {@code leaderEpochEnd}, or null if there is none. */
    private @Nullable LogPosition findLocalEnd(LogPosition leaderEpochEnd) {
        LogPosition end = log.getEpochHistory().findEpochEnd(leaderEpochEnd.epoch());
        return end != null && end.compareTo(leaderEpochEnd) > 0 ? leaderEpochEnd : end;
    }

    /** Discards the records from {@code commonEnd} on, or all, even if they are committed. */
    private void discardRecords(@Nullable LogPosition commonEnd) {
        replica.recordCommonPrefix(commonEnd == null ? 0 : commonEnd.offset());
        quarantineRecords(findRollbackPosition(commonEnd));
    }

    /**
     * No purge has waited for a log that is not admitted, and another follower may have purged before the leader. So
     * such a log must be as clean as the leader's.
     */
    void onCompactionOffsets(long purgeOffset, long cleanOffset) {
        LogRanges ranges = log.getRanges();
        ranges.setPeerPurgeOffset(Math.max(purgeOffset, replica.isAdmitted() ? ranges.getPurgeOffset() : cleanOffset));
    }

    /**
     * Only the leader's message marks a range as stale, so it must be durably replaced before this replica can win an
     * election.
     */
    boolean isAdmissionDeferred() {
        LogRanges ranges = log.getRanges();
        boolean wasDeferred = admissionDeferred;
        admissionDeferred = (ranges.findStaleRange(0) != null || (wasDeferred && ranges.hasUndurableReplacement()))
                && !replica.isAdmitted();
        if (admissionDeferred && !wasDeferred) {
            CodeProbes.recordHit("replication.stale_admission_deferred");
            subscribeTimeMs = shard.getTimeMs() + CLEAN_OFFSET_REFRESH_MS;
            subscribeTask.activate();
        }
        return admissionDeferred;
    }

    private void resetLog(LogSnapshot snapshot) {
        CodeProbes.recordHit("replication.log_reset");
        log.resetTo(snapshot);
        replica.notifyListeners();
    }

    /**
     * Returns the end of the prefix that can stay, or null if there is none. A range that was compacted against records
     * above {@code matchingEnd} may lack the last surviving record of a key.
     */
    private @Nullable LogPosition findRollbackPosition(@Nullable LogPosition matchingEnd) {
        if (matchingEnd == null) {
            return null;
        }
        long offset = matchingEnd.offset();
        for (HeldRange held : log.getRanges().listHeldRanges()) {
            if (held.times().compaction().cleanOffset() > matchingEnd.offset()) {
                offset = Math.min(offset, held.range().startOffset());
            }
        }
        if (offset < log.getCommittedOffset() && offset <= log.getStartOffset()) {
            return null;
        }
        return offset == matchingEnd.offset()
                ? matchingEnd
                : new LogPosition(log.getEpochHistory().findEpochOfOffset(offset - 1), offset);
    }

    /** Moves the records from {@code position} on, or all, to the quarantine, and then subscribes again. */
    private void quarantineRecords(@Nullable LogPosition position) {
        long offset = position == null ? log.getStartOffset() : position.offset();
        if (offset < log.getEndOffset()) {
            LOG.warn(
                    "Moving {} of {} to the quarantine of {} after a forced election",
                    new OffsetRange(offset, log.getEndOffset()),
                    replica,
                    replica.getDirectory().getPath());
        }
        quarantineCopy =
                new QuarantineCopy(shard.getLoop(), replica.getDirectory(), log, offset, this::isStopped, isCopied -> {
                    List<OpenTransaction> reopened = listReopenedTransactions(offset);
                    quarantineCopy = null;
                    // Otherwise compaction or retention has changed the prefix, and the next attempt starts lower.
                    if (isCopied && Objects.equals(findRollbackPosition(position), position)) {
                        if (position == null) {
                            resetLog(EMPTY_LOG);
                        } else {
                            log.rollBackTo(position, reopened);
                        }
                    }
                    subscribeLater();
                });
        quarantineCopy.startCopy();
    }

    /**
     * The copy misses the control batches of remote, absent and corrupt ranges. The leader has the same batches below
     * {@code offset}, so it either lists such a transaction, or has the same outcome. This replica may be forced to
     * lead before it gets the leader's control batch.
     */
    private List<OpenTransaction> listReopenedTransactions(long offset) {
        return Stream.concat(
                        Objects.requireNonNull(quarantineCopy).listSplitTransactions().stream(),
                        leaderTransactions.stream()
                                .filter(span -> span.isOpenAt(offset))
                                .map(span -> new OpenTransaction(span.producerId(), span.firstOffset())))
                .distinct()
                .toList();
    }

    /** Only an operator's forced election allows discarding committed records. */
    private void rejectLeader(LogPosition leaderPosition) {
        CodeProbes.recordHit("replication.leader_lacks_committed_data");
        LOG.error(
                "The leader of {} agrees with this replica only up to {}, but offset {} was committed: more disks lost data than"
                        + " min.insync.replicas covers. This replica keeps its log in {} and does not follow",
                replica,
                leaderPosition,
                log.getCommittedOffset(),
                replica.getDirectory().getPath());
        stop();
    }

    void onStreamClosed(ConnectionKind previousKind, ConnectionKind nextKind) {
        if (previousKind == ConnectionKind.LIVE && nextKind == ConnectionKind.LIVE && flowControl.isInIsr()) {
            electionDeadlineMs = shard.getTimeMs() + ELECTION_DELAY_MS;
        }
        stream = null;
        subscribe(nextKind == ConnectionKind.CATCH_UP && isThrottled() ? ConnectionKind.THROTTLED : nextKind);
    }

    /** Moves a stream of a catch-up connection to another connection if a throttle has started or ended. */
    void checkThrottle(ConnectionKind currentKind) {
        if ((currentKind == ConnectionKind.THROTTLED) != isThrottled()) {
            unsubscribe();
            subscribeLater();
        }
    }

    void onConnectionLost() {
        stream = null;
        subscribeLater();
    }

    private void subscribe(ConnectionKind kind) {
        subscribe(kind, log.getEndPosition());
    }

    private void subscribe(ConnectionKind kind, LogPosition end) {
        if (stopped || quarantineCopy != null || comparison != null) {
            return;
        }
        BrokerInfo leader = shard.findBroker(replica.getInfo().leader());
        if (leader != null
                && (flowControl.isInIsr()
                        || flowControl.canMakeProgress()
                        || flowControl.needsLogComparison()
                        || flowControl.needsSkip())) {
            flowControl.recordSubscription();
            subscribedEpoch = end.epoch();
            stream = receivers.subscribe(leader, kind, this, replica, end);
        } else {
            subscribeLater();
        }
    }

    private void unsubscribe() {
        if (stream != null) {
            stream.unsubscribe();
            stream = null;
        }
    }

    private void subscribeLater() {
        // Parked fetches must return to the leader.
        replica.notifyListeners();
        subscribeTimeMs = shard.getTimeMs() + RESUBSCRIBE_DELAY_MS;
        subscribeTask.activate();
    }

    private boolean onTick() {
        if (stream != null && admissionDeferred && shard.getTimeMs() >= subscribeTimeMs) {
            unsubscribe();
            subscribe(getPreferredKind());
            subscribeTimeMs = shard.getTimeMs() + CLEAN_OFFSET_REFRESH_MS;
        }
        if (!isReceiving()
                && shard.getTimeMs() >= subscribeTimeMs
                && (stream == null || !flowControl.isInIsr() || flowControl.canMakeProgress())) {
            unsubscribe();
            subscribe(getPreferredKind());
        }
        boolean awaitsSpace = stream != null && stream.pollSpace();
        return (!isReceiving() || admissionDeferred || awaitsSpace) && !stopped;
    }

    private ConnectionKind getPreferredKind() {
        if (flowControl.isInIsr()) {
            return ConnectionKind.LIVE;
        }
        return isThrottled() ? ConnectionKind.THROTTLED : ConnectionKind.CATCH_UP;
    }

    /** The stream of an ISR member is never throttled. */
    private boolean isThrottled() {
        return !flowControl.isInIsr() && replica.isThrottled();
    }
}
