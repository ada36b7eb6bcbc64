package io.runflat.replication.shard;

import io.runflat.common.BatchSink;
import io.runflat.common.DirectoryId;
import io.runflat.common.EventLoop;
import io.runflat.common.PartitionId;
import io.runflat.common.ReadRequester;
import io.runflat.metadata.CleanupPolicy;
import io.runflat.metadata.PartitionInfo;
import io.runflat.metadata.TopicConfig;
import io.runflat.metadata.TopicInfo;
import io.runflat.replication.AbortLookup;
import io.runflat.replication.AppendCallback;
import io.runflat.replication.AppendRequest;
import io.runflat.replication.AppendTimes;
import io.runflat.replication.Confirmation;
import io.runflat.replication.Partition;
import io.runflat.replication.PartitionError;
import io.runflat.replication.ReadBounds;
import io.runflat.replication.admission.AppendAdmission;
import io.runflat.replication.admission.BatchForwarder;
import io.runflat.replication.follower.Follower;
import io.runflat.replication.follower.ReplicationReceivers;
import io.runflat.replication.leader.Leader;
import io.runflat.replication.leader.ProposalBatcher;
import io.runflat.replication.leader.ReplicationSenders;
import io.runflat.replication.load.TrafficCounter;
import io.runflat.replication.remote.RemoteLookup;
import io.runflat.replication.remote.TieredLeader;
import io.runflat.replication.remote.TieredSegments;
import io.runflat.replication.remote.UploadImport;
import io.runflat.replication.repair.PeerReadCache;
import io.runflat.replication.repair.RangeFetchScheduler;
import io.runflat.replication.repair.RangeFetcher;
import io.runflat.replication.repair.ReplicaReader;
import io.runflat.replication.state.ReplicaState;
import io.runflat.replication.transaction.Participant;
import io.runflat.replication.transaction.TransactionChannel;
import io.runflat.storage.BatchLookup;
import io.runflat.storage.DeferralLevel;
import io.runflat.storage.EpochHistory;
import io.runflat.storage.LogConfig;
import io.runflat.storage.OffsetRange;
import io.runflat.storage.PartitionLog;
import io.runflat.storage.ProducerSummary;
import io.runflat.storage.ReadStatus;
import io.runflat.storage.RemoteHead;
import io.runflat.storage.RemoteLog;
import io.runflat.storage.TimestampQuery;
import io.runflat.storage.TransactionHistory;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One local replica. It replaces its role at every leader epoch and routes requests and storage events to it. */
final class Replica implements Partition, PartitionLog.Listener {
    /** Most handovers and elections take less. A deferred one, or one without a controller, has no bound. */
    private static final long CANDIDACY_MS = 1_000;

    private final ReplicaState state;
    private final PartitionLog log;
    private final ProposalBatcher proposals;
    private final ReplicationReceivers receivers;
    private final ReplicationSenders senders;
    private final BatchForwarder forwarder;
    private final TransactionChannel transactionChannel;
    private final RangeFetcher rangeFetcher;
    private final ReplicaReader reader;
    private final SummaryScans summaryScans;
    private final long openTimeNanos;

    /** Null until the first batch or change of the leader. */
    private @Nullable AppendAdmission admission;

    private @Nullable Leader leader;
    private @Nullable Follower follower;
    private @Nullable TieredLeader tieredLeader;
    /** Precedes the {@link #leader} of the same epoch. */
    private @Nullable UploadImport uploadImport;
    /** Present together with {@link #leader}. */
    private @Nullable TrafficCounter traffic;

    private final AppendTimes appendTimes = new AppendTimes();
    private long candidacyEndMs = Long.MIN_VALUE;
    private boolean closed;

    Replica(
            ReplicaState state,
            ProposalBatcher proposals,
            ReplicationReceivers receivers,
            ReplicationSenders senders,
            RangeFetchScheduler repairs,
            PeerReadCache peerReads,
            SummaryScans summaryScans,
            BatchForwarder forwarder,
            TransactionChannel transactionChannel) {
        this.state = state;
        this.log = state.getLog();
        this.openTimeNanos = state.getShard().getLoop().getClock().getMonotonicNanos();
        this.proposals = proposals;
        this.receivers = receivers;
        this.senders = senders;
        this.rangeFetcher = new RangeFetcher(state, repairs);
        this.summaryScans = summaryScans;
        this.reader = new ReplicaReader(state, rangeFetcher, peerReads, repairs);
        this.forwarder = forwarder;
        this.transactionChannel = transactionChannel;
        log.setListener(this);
        log.setExpiryListener(this::onRecordsExpired);
        applyConfig();
        startRole();
        rangeFetcher.requestRepair();
    }

    ReplicaState getState() {
        return state;
    }

    AppendAdmission getAdmission() {
        if (admission == null) {
            admission = new AppendAdmission(
                    state, reader, forwarder, transactionChannel, this::findLeader, this::mayBeElected);
        }
        return admission;
    }

    @Nullable
    Leader findLeader() {
        return leader;
    }

    @Nullable
    TrafficCounter findTraffic() {
        return traffic;
    }

    void pollLogStart() {
        rangeFetcher.pollLogStart();
    }

    /** Called after a change of the partition, or of the configuration of its topic. */
    void applyChange(boolean hasConfigChanged) {
        PartitionInfo previous = state.getInfo();
        boolean wasAdmitted = state.isAdmitted();
        boolean wasCandidate = isCandidate();
        state.updateInfo();
        if (isCandidate() && !wasCandidate) {
            startCandidacy();
        }
        PartitionInfo info = state.getInfo();
        if (hasConfigChanged || info.leader() != previous.leader()) {
            applyConfig();
        }
        if (hasConfigChanged) {
            startTieredLeader();
        }
        if (leader != null && info.leaderEpoch() == previous.leaderEpoch()) {
            leader.applyDeletedPrefixes();
        }
        if (info.partitionEpoch() == previous.partitionEpoch()) {
            return;
        }
        if (info.forcedElectionEpoch() != previous.forcedElectionEpoch() || (!wasAdmitted && state.isAdmitted())) {
            // A forced election may have discarded the peer that purged. An admitted log has no stale range.
            log.getRanges().setPeerPurgeOffset(0);
        }
        if (admission != null || info.leaderEpoch() != previous.leaderEpoch()) {
            getAdmission().onPartitionChanged(previous);
        }
        if (info.leaderEpoch() != previous.leaderEpoch()) {
            stopRole();
            startRole();
        } else if (leader != null) {
            leader.onPartitionEpochChanged();
            if (tieredLeader != null) {
                tieredLeader.onPartitionEpochChanged();
            }
        } else if (follower != null) {
            follower.onPartitionEpochChanged();
        }
        rangeFetcher.requestBackfill();
        decideWaitingBatches();
        state.notifyListeners();
    }

    /** A broker was fenced, restarted or changed its health or its damage. */
    void onBrokersChanged() {
        if (leader != null) {
            leader.onBrokersChanged();
        } else {
            // A follower may have to send its consumers to the leader.
            state.notifyListeners();
        }
        if (log.getDamage().findLostRange(0) != null) {
            // The replica becomes complete once its damage is in the metadata.
            onDurableAdvanced();
        }
        rangeFetcher.onBrokersChanged();
    }

    /** Ends the replica's role permanently and leaves its log as it is. */
    void close() {
        closed = true;
        stopRole();
        rangeFetcher.stop();
        state.closeRemoteLog();
        if (admission != null) {
            admission.onReplicaClosed();
        }
        state.notifyListeners();
    }

    void decideWaitingBatches() {
        if (admission != null) {
            admission.decideWaitingBatches();
        }
    }

    private void applyConfig() {
        TopicConfig config = state.getTopic().config();
        CleanupPolicy policy = config.getCleanupPolicy();
        boolean isTiered = state.findRemoteStore() != null;
        if (isTiered) {
            log.getRanges()
                    .getRemote()
                    .setLocalRetention(config.getLocalRetentionMs(), config.getLocalRetentionBytes());
        }
        log.setConfig(new LogConfig(
                policy.deletes() ? config.retentionMs() : LogConfig.UNLIMITED,
                policy.deletes() ? config.retentionBytes() : LogConfig.UNLIMITED,
                isTiered ? TieredSegments.getMaxSizeBytes(config) : config.segmentBytes(),
                isTiered ? TieredSegments.getMaxAgeMs(config) : Math.min(config.segmentMs(), policy.getMaxWaitMs()),
                policy.compacts() ? policy.minLagMs() : LogConfig.UNLIMITED,
                chooseDeferralLevel()));
    }

    /** Uploads, compaction and a new coordinator read every batch, and cannot wait for a sort. */
    private DeferralLevel chooseDeferralLevel() {
        TopicInfo topic = state.getTopic();
        if (state.findRemoteStore() != null
                || topic.config().getCleanupPolicy().compacts()
                || topic.name().equals(TopicInfo.OFFSETS_TOPIC_NAME)) {
            return DeferralLevel.NONE;
        }
        return state.getInfo().leader() == state.getShard().getBrokerId() ? DeferralLevel.ALL : DeferralLevel.FOLLOWERS;
    }

    /** Only the leader decides on a deletion. The other replicas adopt its log start. */
    private void onRecordsExpired(long endOffset) {
        if (leader != null) {
            leader.onRecordsExpired(endOffset);
        }
    }

    private void startRole() {
        int leaderId = state.getInfo().leader();
        if (leaderId == state.getShard().getBrokerId() && UploadImport.isRequired(state)) {
            uploadImport = new UploadImport(state, this::completeUploadImport);
            uploadImport.startImport();
        } else if (leaderId == state.getShard().getBrokerId()) {
            startLeader();
        } else if (leaderId != PartitionInfo.NO_BROKER) {
            follower = new Follower(state, receivers, rangeFetcher::requestBackfill);
        }
    }

    private void completeUploadImport() {
        uploadImport = null;
        startLeader();
        senders.onImageApplied();
        rangeFetcher.requestBackfill();
        decideWaitingBatches();
        state.notifyListeners();
    }

    private void startLeader() {
        leader = new Leader(state, proposals, senders);
        traffic = new TrafficCounter(state.getShard().getLoop().getClock().getMonotonicMs());
        getAdmission().onElected(leader);
        startTieredLeader();
    }

    private void startTieredLeader() {
        RemoteLog remoteLog = leader != null && state.findRemoteStore() != null ? state.findRemoteLog() : null;
        if (leader != null && remoteLog != null && tieredLeader == null) {
            tieredLeader = new TieredLeader(state, leader, remoteLog);
        }
    }

    private void stopRole() {
        if (uploadImport != null) {
            uploadImport.stopImport();
            uploadImport = null;
        }
        if (tieredLeader != null) {
            tieredLeader.stop();
            tieredLeader = null;
        }
        state.failBarrierWaiters();
        Leader previousLeader = leader;
        leader = null;
        traffic = null;
        if (previousLeader != null) {
            previousLeader.resign();
            getAdmission().onLeaderResigned();
        }
        if (follower != null) {
            follower.stop();
            follower = null;
        }
    }

    @Override
    public void onDurableAdvanced() {
        if (leader != null) {
            leader.onDurableAdvanced();
        } else if (follower != null) {
            follower.reportProgress();
        }
    }

    @Override
    public void onReadReady() {
        if (leader != null) {
            leader.onReadReady();
            decideWaitingBatches();
        }
        state.notifyListeners();
    }

    @Override
    public void onCorruptionFound(long startOffset, long endOffset) {
        rangeFetcher.requestRepair();
    }

    @Override
    public void onLostRangeAdded() {
        rangeFetcher.requestRepair();
    }

    @Override
    public void onBypassEnded() {
        // A leader that has dropped nothing is complete again.
        onDurableAdvanced();
        rangeFetcher.requestBackfill();
    }

    @Override
    public void onStaleRangeFound() {
        rangeFetcher.requestRepair();
    }

    @Override
    public PartitionId getId() {
        return state.getId();
    }

    @Override
    public TopicInfo getTopic() {
        return state.getTopic();
    }

    @Override
    public DirectoryId getDirectoryId() {
        return state.getDirectory().getId();
    }

    @Override
    public PartitionInfo getInfo() {
        return state.getInfo();
    }

    @Override
    public PartitionError checkLeader(int leaderEpoch) {
        int currentEpoch = state.getInfo().leaderEpoch();
        if (leaderEpoch != ANY_EPOCH && leaderEpoch != currentEpoch && !closed) {
            return leaderEpoch < currentEpoch
                    ? PartitionError.FENCED_LEADER_EPOCH
                    : PartitionError.UNKNOWN_LEADER_EPOCH;
        }
        return leader == null ? PartitionError.NOT_LEADER_OR_FOLLOWER : PartitionError.NONE;
    }

    @Override
    public boolean isLeadershipConfirmed() {
        return leader != null && leader.isConfirmed();
    }

    @Override
    public boolean confirmLeadershipAfter(long timeNanos) {
        return leader != null && leader.confirmAfter(timeNanos);
    }

    @Override
    public void awaitConfirmation(long timeNanos, long timeoutMs, Consumer<Confirmation> callback) {
        if (leader == null) {
            callback.accept(Confirmation.ROLE_CHANGED);
        } else {
            state.getBarrier(this::confirmRoleAfter).addWaiter(timeNanos, timeoutMs, callback);
        }
    }

    @Override
    public boolean confirmHighWatermarkAt(long timeNanos) {
        return confirmRoleAfter(computeConfirmationTimeNanos(timeNanos));
    }

    @Override
    public void awaitHighWatermarkAt(long timeNanos, long timeoutMs, Consumer<Confirmation> callback) {
        if (leader == null && follower == null) {
            callback.accept(Confirmation.ROLE_CHANGED);
        } else {
            state.getBarrier(this::confirmRoleAfter)
                    .addWaiter(computeConfirmationTimeNanos(timeNanos), timeoutMs, callback);
        }
    }

    private long computeConfirmationTimeNanos(long timeNanos) {
        return leader == null ? timeNanos : leader.computeConfirmationTimeNanos(timeNanos);
    }

    private boolean confirmRoleAfter(long timeNanos) {
        return confirmLeadershipAfter(timeNanos) || (follower != null && follower.isCurrentAt(timeNanos));
    }

    @Override
    public ReadBounds getReadBounds() {
        long committedStartOffset = getCommittedLogStartOffset();
        ReadBounds bounds = new ReadBounds(
                leader == null ? log.getStartOffset() : committedStartOffset,
                log.getCommittedOffset(),
                ReadBounds.computeLastStableOffset(getStableOffset(), log.getStartOffset(), committedStartOffset));
        return leader == null || leader.isEpochMarkerCommitted() ? bounds : bounds.removeHighWatermark();
    }

    @Override
    public boolean isLeadershipExpected() {
        return (isCandidate() && state.getShard().getLoop().getClock().getMonotonicMs() < candidacyEndMs)
                || (follower != null && follower.isElectionExpected());
    }

    /** For appends, which bound their own wait. */
    private boolean mayBeElected() {
        return isCandidate() || isLeadershipExpected();
    }

    private boolean isCandidate() {
        PartitionInfo info = state.getInfo();
        return !closed
                && (info.handoverTarget() == state.getShard().getBrokerId()
                        || (info.isInQuorumElection() && state.wasInIsr()));
    }

    /** The listeners then answer the requests that still wait for the election. */
    private void startCandidacy() {
        EventLoop loop = state.getShard().getLoop();
        candidacyEndMs = loop.getClock().getMonotonicMs() + CANDIDACY_MS;
        loop.scheduleMs(CANDIDACY_MS, state::notifyListeners);
    }

    @Override
    public boolean isEpochMarkerCommitted() {
        return leader != null && leader.isEpochMarkerCommitted();
    }

    @Override
    public boolean canServeFollowerReads(String clientRack) {
        return follower != null && follower.canServeReads(clientRack);
    }

    @Override
    public boolean delegateReads(int brokerId) {
        return leader != null && leader.delegateReads(brokerId);
    }

    @Override
    public boolean isClosed() {
        return closed;
    }

    @Override
    public long getLogStartOffset() {
        return log.getStartOffset();
    }

    @Override
    public long getLocalStartOffset() {
        long offset = log.getStartOffset();
        for (OffsetRange remote = log.getRanges().findRemoteRange(offset);
                remote != null;
                remote = log.getRanges().findRemoteRange(offset)) {
            offset = remote.endOffset();
        }
        return offset;
    }

    @Override
    public boolean mayNeedRemoteStore(TimestampQuery query) {
        return RemoteLookup.mayNeedStore(log, query);
    }

    @Override
    public long getRemoteEndOffset() {
        RemoteHead head = log.getRemoteHead();
        return head == null ? 0 : head.getEndOffset();
    }

    @Override
    public long getCommittedLogStartOffset() {
        return leader == null ? UNKNOWN_OFFSET : leader.getCommittedLogStartOffset();
    }

    @Override
    public void recordLogStartWait() {
        if (leader != null) {
            leader.onLogStartWait();
        }
    }

    @Override
    public long getHighWatermark() {
        return log.getCommittedOffset();
    }

    @Override
    public long getLogEndOffset() {
        return log.getEndOffset();
    }

    @Override
    public long getSizeBytes() {
        return log.getSizeBytes();
    }

    @Override
    public long countMissingOffsets() {
        return state.countMissingOffsets();
    }

    @Override
    public EpochHistory getEpochHistory() {
        return log.getEpochHistory();
    }

    @Override
    public List<ProducerSummary> listProducers() {
        return log.getProducerHistory().listProducers();
    }

    @Override
    public TransactionHistory getTransactionHistory() {
        return log.getTransactionHistory();
    }

    @Override
    public void requestAbort(long producerId) {
        Participant participant = getAdmission().findParticipant();
        if (participant != null) {
            participant.requestAbort(producerId);
        }
    }

    @Override
    public void append(AppendRequest request, AppendCallback callback) {
        appendTimes.recordAppend(this, state.getShard().getLoop().getClock().getMonotonicNanos());
        if (traffic != null) {
            traffic.recordBatch(request.getLength());
        }
        getAdmission().submitBatch(request, callback);
    }

    @Override
    public long getOpenTimeNanos() {
        return openTimeNanos;
    }

    @Override
    public long findEndOffsetBetween(long fromNanos, long toNanos) {
        return appendTimes.findEndOffsetBetween(this, fromNanos, toNanos);
    }

    @Override
    public AbortLookup lookUpAborts(long offset, ReadRequester requester) {
        return summaryScans.lookUpAborts(state, reader, offset, requester);
    }

    @Override
    public ReadStatus read(long offset, int maxBytes, boolean allowOversizedBatch, BatchSink sink) {
        if (closed) {
            return ReadStatus.FAILED;
        }
        OffsetRange stale = log.getRanges().findStaleRange(offset);
        if (stale != null && stale.startOffset() <= offset) {
            return ReadStatus.PENDING;
        }
        long endOffset = stale != null ? stale.startOffset() : log.getCommittedOffset();
        if (offset >= endOffset) {
            return ReadStatus.OK;
        }
        if (traffic != null) {
            traffic.recordRead();
        }
        return reader.read(offset, endOffset, maxBytes, allowOversizedBatch, sink);
    }

    @Override
    public @Nullable OffsetRange findLostRange(long offset) {
        return log.getDamage().findLostRange(offset);
    }

    @Override
    public void findBatchByTimestamp(long timestampMs, long fromOffset, Consumer<BatchLookup> callback) {
        if (closed) {
            callback.accept(new BatchLookup.Failed());
        } else {
            reader.findBatchByTimestamp(timestampMs, fromOffset, callback);
        }
    }

    @Override
    public void findBatchWithMaxTimestamp(long fromOffset, Consumer<BatchLookup> callback) {
        if (closed) {
            callback.accept(new BatchLookup.Failed());
        } else {
            reader.findBatchWithMaxTimestamp(fromOffset, callback);
        }
    }

    @Override
    public void advanceLogStartOffset(long offset, int timeoutMs, Consumer<PartitionError> callback) {
        if (leader == null) {
            callback.accept(PartitionError.NOT_LEADER_OR_FOLLOWER);
        } else {
            leader.advanceLogStartOffset(offset, timeoutMs, callback);
        }
    }

    @Override
    public void addListener(Runnable listener) {
        state.addListener(listener);
    }

    @Override
    public void removeListener(Runnable listener) {
        state.removeListener(listener);
    }
}
