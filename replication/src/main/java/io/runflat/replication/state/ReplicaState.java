package io.runflat.replication.state;

import io.runflat.common.DirectoryHealth;
import io.runflat.common.LogPosition;
import io.runflat.common.PartitionId;
import io.runflat.metadata.BrokerInfo;
import io.runflat.metadata.BrokerSetting;
import io.runflat.metadata.PartitionInfo;
import io.runflat.metadata.ReplicaCondition;
import io.runflat.metadata.TopicInfo;
import io.runflat.storage.AbsentRange;
import io.runflat.storage.DataDirectory;
import io.runflat.storage.LogStore;
import io.runflat.storage.PartitionLog;
import io.runflat.storage.RemoteHead;
import io.runflat.storage.RemoteLog;
import io.runflat.storage.RemoteLogStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The part of a replica that outlives its roles: log, metadata and listeners. The log's committed offset is the high
 * watermark.
 */
public final class ReplicaState {
    private final ShardContext shard;
    private final DataDirectory directory;
    private final LogStore store;
    private final PartitionLog log;
    private final UnsequencedProducers unsequencedProducers = new UnsequencedProducers();
    private final StaleReaders staleReaders;
    private final AppendSpace space;
    private final ShardTopics.Entry topicEntry;
    private PartitionInfo info;
    private boolean wasInIsr;
    private int previousLeaderId = PartitionInfo.NO_BROKER;
    private int resignedEpoch = Integer.MIN_VALUE;
    private long leaderHighWatermark;
    private @Nullable LogPosition firstLeaderPosition;
    /** The forced election for which {@link #commonPrefixEndOffset} holds. */
    private int comparedElectionEpoch = -1;

    private long commonPrefixEndOffset;
    private List<Runnable> listeners = new ArrayList<>(0);
    /** While the listeners run, a change replaces the list, since a listener may add or remove listeners. */
    private boolean listenersRunning;

    private boolean notificationScheduled;
    private @Nullable ReadBarrier barrier;
    private @Nullable RemoteLog remoteLog;
    private @Nullable FailoverReader reader;
    private long polledHeadOffset;

    public ReplicaState(
            ShardContext shard, DataDirectory directory, LogStore store, PartitionLog log, TopicInfo topic) {
        this.shard = shard;
        this.directory = directory;
        this.store = store;
        this.log = log;
        this.topicEntry = shard.getTopics().getEntry(topic);
        this.info = topic.partitions().get(log.getPartitionId().index());
        this.staleReaders = new StaleReaders(shard, info);
        this.space = new AppendSpace(this);
        this.wasInIsr = info.isr().contains(shard.getBrokerId());
    }

    public PartitionId getId() {
        return log.getPartitionId();
    }

    public ShardContext getShard() {
        return shard;
    }

    public boolean hasBrokerWithFullDirectory() {
        return getInfo().replicas().stream()
                .map(shard::findBroker)
                .filter(Objects::nonNull)
                .anyMatch(this::hasFullReplicaDirectory);
    }

    /** A log without a registered directory in the metadata can be in any directory of {@code broker}. */
    private boolean hasFullReplicaDirectory(BrokerInfo broker) {
        return isPeerAdmitted(broker.id())
                ? broker.getDirectoryHealth(info.getDirectoryId(broker.id())) == DirectoryHealth.FULL
                : broker.directories().stream().anyMatch(candidate -> candidate.health() == DirectoryHealth.FULL);
    }

    /** The metadata shows a change of the health later than the directory does. */
    public boolean hasDegradedDirectory() {
        BrokerInfo broker = shard.findBroker(shard.getBrokerId());
        return directory.getHealth() == DirectoryHealth.DEGRADED
                || (broker != null && broker.getDirectoryHealth(directory.getId()) == DirectoryHealth.DEGRADED);
    }

    public DataDirectory getDirectory() {
        return directory;
    }

    public LogStore getStore() {
        return store;
    }

    public PartitionLog getLog() {
        return log;
    }

    /** Returns the broker's object store if the topic is tiered, and otherwise null. */
    public @Nullable RemoteLogStore findRemoteStore() {
        RemoteLogStore remoteStore = shard.findRemoteStore();
        return remoteStore != null && getTopic().config().isTiered() ? remoteStore : null;
    }

    /** Opens it on first use. Returns null if the broker has no object store. */
    public @Nullable RemoteLog findRemoteLog() {
        RemoteLogStore remoteStore = shard.findRemoteStore();
        if (remoteLog == null && remoteStore != null) {
            remoteLog = remoteStore.openLog(getId(), log.getRanges().getRemote()::notifyReadReady);
        }
        return remoteLog;
    }

    public void closeRemoteLog() {
        if (remoteLog != null) {
            remoteLog.close();
        }
    }

    /** See {@link io.runflat.storage.RemoteRanges#adoptHead}. A broker without a store could not read the objects. */
    public boolean adoptRemoteHead(RemoteHead head) {
        return shard.findRemoteStore() != null && log.getRanges().getRemote().adoptHead(head);
    }

    /**
     * Returns the end of the leader's remote head that a follower without space has polled since its subscription, or
     * 0.
     */
    public long getPolledHeadOffset() {
        return polledHeadOffset;
    }

    public void setPolledHeadOffset(long endOffset) {
        polledHeadOffset = endOffset;
    }

    /** Called once, before the replica's first role starts. */
    public void setReader(FailoverReader newReader) {
        reader = newReader;
    }

    public FailoverReader getReader() {
        return Objects.requireNonNull(reader);
    }

    public AppendSpace getSpace() {
        return space;
    }

    public UnsequencedProducers getUnsequencedProducers() {
        return unsequencedProducers;
    }

    public TopicInfo getTopic() {
        return topicEntry.getTopic();
    }

    public PartitionInfo getInfo() {
        return info;
    }

    /** Reads the partition from the image of the shard. */
    public void updateInfo() {
        PartitionInfo previous = info;
        info = getTopic().partitions().get(getId().index());
        staleReaders.applyInfo(previous, info);
        if (info.leaderEpoch() != previous.leaderEpoch()) {
            previousLeaderId =
                    info.leaderEpoch() == previous.leaderEpoch() + 1 ? previous.leader() : PartitionInfo.NO_BROKER;
        }
        wasInIsr = wasInIsr || info.isr().contains(shard.getBrokerId());
    }

    /** Returns whether this replica has been an ISR member since it opened, so that no restart has cost it a record. */
    public boolean wasInIsr() {
        return wasInIsr;
    }

    /** The leader of the epoch directly before the current one, or {@link PartitionInfo#NO_BROKER} if unknown. */
    public int getPreviousLeaderId() {
        return previousLeaderId;
    }

    /** The leader of {@code leaderEpoch} has told this replica that it no longer leads. */
    public void recordResignation(int leaderEpoch) {
        resignedEpoch = leaderEpoch;
        notifyListeners();
    }

    /** Returns whether {@code leaderEpoch} is that of the last {@link #recordResignation}. */
    public boolean hasResigned(int leaderEpoch) {
        return resignedEpoch == leaderEpoch;
    }

    public StaleReaders getStaleReaders() {
        return staleReaders;
    }

    /** Returns the offset at which {@link PartitionInfo#deletedPrefixes} end in this log, or 0. */
    public long findDeletedEndOffset() {
        return info.deletedPrefixes().findEndOffset(log.getEpochHistory()::findEpochEnd);
    }

    public boolean hasAppliedDeletedPrefixes() {
        return info.deletedPrefixes().positions().isEmpty() || findDeletedEndOffset() <= log.getStartOffset();
    }

    /** Ignores a value at or below the current one. */
    public void advanceHighWatermark(long highWatermark) {
        if (highWatermark > log.getCommittedOffset()) {
            log.advanceCommittedOffset(highWatermark);
            notifyListeners();
        }
    }

    /** Returns whether an operator's rates limit this replica's catch-up and backfill. */
    public boolean isThrottled() {
        int brokerId = shard.getBrokerId();
        return getTopic().config().isReplicaThrottled(getId().index(), brokerId, info.leader())
                || (info.addingReplicas().contains(brokerId)
                        && shard.getImage().overrides().findValue(brokerId, BrokerSetting.REASSIGNMENT_THROTTLED_RATE)
                                != null);
    }

    public void recordLeaderHighWatermark(long highWatermark) {
        leaderHighWatermark = highWatermark;
        if (firstLeaderPosition == null) {
            firstLeaderPosition = new LogPosition(info.leaderEpoch(), highWatermark);
        }
    }

    /**
     * Returns whether the log has passed every offset that was committed before its directory got its ID. A leader's
     * epoch marker follows those of earlier epochs, and its high watermark those of its own.
     */
    public boolean hasPassedEarlierCommits() {
        return isAdmitted()
                || (firstLeaderPosition != null
                        && log.getEndEpoch() >= firstLeaderPosition.epoch()
                        && log.getEndOffset() >= firstLeaderPosition.offset());
    }

    public boolean hasMissedForcedElection() {
        return info.forcedElectionEpoch() > log.getEndEpoch();
    }

    /** Records the result of a subscription: from {@code endOffset} on, the log differs from the leader's. */
    public void recordCommonPrefix(long endOffset) {
        comparedElectionEpoch = info.forcedElectionEpoch();
        commonPrefixEndOffset = endOffset;
    }

    /**
     * Returns the offset up to which the leader's log start applies to this log, since a forced election reuses
     * offsets. Empty if the log has missed one and no leader has compared it since.
     */
    public OptionalLong findCommonPrefixEnd() {
        if (!hasMissedForcedElection()) {
            return OptionalLong.of(Long.MAX_VALUE);
        }
        return comparedElectionEpoch == info.forcedElectionEpoch()
                ? OptionalLong.of(commonPrefixEndOffset)
                : OptionalLong.empty();
    }

    /**
     * Returns whether the log has no absent or stale range, and would have no absent one after a crash. A lost range
     * counts as absent until the metadata shows the damage, so that no image shows the replica as complete and
     * undamaged.
     */
    public boolean isComplete() {
        return log.getRanges().isComplete()
                && !hasUnpublishedLoss()
                && log.getRanges().getContiguousDurableOffset() >= log.getDurableOffset()
                && log.getRanges().findStaleRange(0) == null;
    }

    private boolean hasUnpublishedLoss() {
        if (log.getDamage().findLostRange(0) == null) {
            return false;
        }
        BrokerInfo broker = shard.findBroker(shard.getBrokerId());
        return broker == null || !broker.hasDamagedReplica(getId());
    }

    /**
     * Returns whether the metadata counts this log as a copy. An old disk and a replica that was added again are not
     * admitted.
     */
    public boolean isAdmitted() {
        return info.replicas().contains(shard.getBrokerId())
                && info.getDirectoryId(shard.getBrokerId()).equals(directory.getId());
    }

    /** See {@link #isAdmitted}. */
    public boolean isPeerAdmitted(int peerId) {
        BrokerInfo peer = shard.findBroker(peerId);
        return peer != null
                && info.replicas().contains(peerId)
                && ReplicaCondition.hasDirectory(peer, info.getDirectoryId(peerId));
    }

    /** A leader backfills even as a temporary substitute, since consumers read from it. */
    public boolean shouldBackfill() {
        return info.leader() == shard.getBrokerId() || info.shouldBackfill(shard.getBrokerId());
    }

    /** Returns how many committed offsets this replica is known to lack, after its log end or in absent ranges. */
    public long countMissingOffsets() {
        long offsetCount =
                info.leader() == shard.getBrokerId() ? 0 : Math.max(0, leaderHighWatermark - log.getEndOffset());
        for (AbsentRange absent : log.getRanges().listAbsentRanges()) {
            offsetCount += absent.range().endOffset() - absent.range().startOffset();
        }
        return offsetCount;
    }

    public void addListener(Runnable listener) {
        getMutableListeners().add(listener);
    }

    public void removeListener(Runnable listener) {
        getMutableListeners().remove(listener);
    }

    private List<Runnable> getMutableListeners() {
        if (listenersRunning) {
            listeners = new ArrayList<>(listeners);
            listenersRunning = false;
        }
        return listeners;
    }

    /** Creates the barrier with {@code confirmAfter} on first use, since most replicas never need one. */
    public ReadBarrier getBarrier(LongPredicate confirmAfter) {
        if (barrier == null) {
            barrier = new ReadBarrier(shard, confirmAfter);
        }
        return barrier;
    }

    /** See {@link ReadBarrier#scheduleCheck}. */
    public void scheduleBarrierCheck() {
        if (barrier != null) {
            barrier.scheduleCheck();
        }
    }

    public void failBarrierWaiters() {
        if (barrier != null) {
            barrier.failWaiters();
        }
    }

    /** Runs the listeners once, after the current event. */
    public void notifyListeners() {
        scheduleBarrierCheck();
        if (!notificationScheduled && !listeners.isEmpty()) {
            notificationScheduled = true;
            shard.scheduleNotification(this);
        }
    }

    @SuppressWarnings("ReferenceEquality")
    void runListeners() {
        notificationScheduled = false;
        List<Runnable> snapshot = listeners;
        listenersRunning = true;
        for (int i = 0; i < snapshot.size(); i++) {
            Runnable listener = snapshot.get(i);
            if (listeners == snapshot || listeners.contains(listener)) {
                listener.run();
            }
        }
        listenersRunning = false;
    }

    @Override
    public String toString() {
        return getTopic().name() + "-" + getId().index();
    }
}
