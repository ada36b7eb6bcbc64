package io.runflat.simulator.check;

import static io.runflat.simulator.check.SimulationViolations.checkPromise;

import io.runflat.common.CodeProbes;
import io.runflat.common.DirectoryId;
import io.runflat.common.EventLoop;
import io.runflat.common.PartitionId;
import io.runflat.metadata.BrokerInfo;
import io.runflat.metadata.ClusterImage;
import io.runflat.metadata.PartitionInfo;
import io.runflat.metadata.TopicInfo;
import io.runflat.replication.Partition;
import io.runflat.replication.Shards;
import io.runflat.simulator.cluster.Scenario;
import io.runflat.simulator.cluster.SimulatedBroker;
import io.runflat.simulator.cluster.SimulatedCluster;
import io.runflat.simulator.cluster.SimulatedDisk;
import io.runflat.storage.DataDirectory;
import io.runflat.storage.PartitionLog;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Checks every replica whenever it changes, and reads what it commits, so that all replicas are compared. */
public final class ReplicaChecker {
    private static final int READ_SIZE = 1 << 20;

    private final SimulatedCluster cluster;
    private final HistoryChecker history;
    private final CopyChecker copyChecker;
    private final ElectionChecker electionChecker;
    private final VoteChecker voteChecker = new VoteChecker();
    private final DeletionChecker deletions;

    public ReplicaChecker(SimulatedCluster cluster, HistoryChecker history) {
        this.cluster = cluster;
        this.history = history;
        this.copyChecker = new CopyChecker(cluster);
        this.electionChecker = new ElectionChecker(cluster);
        this.deletions = new DeletionChecker(history, cluster.getScheduler()::getNowMs);
        cluster.addImageListener(image -> image.topics().values().forEach(topic -> {
            for (int index = 0; index < topic.partitions().size(); index++) {
                PartitionId partitionId = new PartitionId(topic.id(), index);
                deletions.recordConfig(partitionId, topic.config());
                if (topic.config().isTiered() && !losesRecords()) {
                    // A collector stores its log start before any listener of a replica has seen it.
                    topic.partitions()
                            .get(index)
                            .deletedPrefixes()
                            .positions()
                            .forEach(
                                    prefix -> deletions.checkStartOffset("The metadata", partitionId, prefix.offset()));
                }
            }
        }));
    }

    /** Called on the replica's event loop when it opens. */
    public void observeReplica(SimulatedBroker broker, Partition partition) {
        voteChecker.observeReplica(broker, partition);
        partition.addListener(() -> checkDeletions(broker, partition));
        if (!losesRecords()) {
            partition.addListener(new Observer(broker, partition));
        }
    }

    VoteChecker getVoteChecker() {
        return voteChecker;
    }

    private boolean losesRecords() {
        return cluster.getConfig().scenario() == Scenario.FORCED_ELECTIONS;
    }

    private void checkDeletions(SimulatedBroker broker, Partition partition) {
        if (partition.isClosed()) {
            return;
        }
        if (losesRecords()) {
            deletions.checkRequestedStartOffset(broker, partition);
        }
        boolean hasNewDeletion = deletions.recordCommittedStartOffset(partition);
        for (SimulatedBroker reader : hasNewDeletion ? cluster.getBrokers() : List.of(broker)) {
            Partition replica = reader.findPartition(partition.getId());
            if (replica != null && !replica.isClosed()) {
                deletions.checkNoDeletedRecordIsServed(reader, replica);
            }
        }
    }

    /** Checks that no election could lose committed data now, which finds a bug without the faults that expose it. */
    void checkElectionPremises(PartitionId partitionId) {
        ClusterImage image = cluster.getCommittedImage();
        PartitionInfo info = image.findPartition(partitionId);
        // A log search relies on no recorded replica.
        if (info != null && !losesRecords() && !info.isSearchingLogs()) {
            electionChecker.checkElection(
                    image, partitionId, info, history.getLog(partitionId).getEndOffset());
            checkIntactReplicas(image, partitionId, info);
            copyChecker.checkCopies(
                    image, partitionId, info, history.getLog(partitionId).getEndOffset());
        }
    }

    /**
     * A recovery election may ignore k - 1 of the n admitted slots, so in at most n - k of them may all admitted
     * members be intact and behind.
     */
    private void checkIntactReplicas(ClusterImage image, PartitionId partitionId, PartitionInfo info) {
        Map<Integer, Boolean> isBehindBySlot = new HashMap<>();
        for (int brokerId : info.replicas()) {
            if (!info.getDirectoryId(brokerId).equals(DirectoryId.NONE)) {
                isBehindBySlot.merge(
                        info.getSlot(brokerId),
                        isIntactButBehind(cluster.getBroker(brokerId), image, partitionId, info),
                        Boolean::logicalAnd);
            }
        }
        int behindCount = Collections.frequency(isBehindBySlot.values(), true);
        checkPromise(
                behindCount <= isBehindBySlot.size() - info.recoveryMinInsyncReplicas(),
                "P6: %d slots of %s count as intact, but the committed offset %d is not durable in them: %s",
                behindCount,
                partitionId,
                history.getLog(partitionId).getEndOffset(),
                info);
    }

    /** A damaged disk may keep its directory ID, so it is held to that ID only after its readmission. */
    private boolean isIntactButBehind(
            SimulatedBroker broker, ClusterImage image, PartitionId partitionId, PartitionInfo info) {
        Shards shards = broker.findShards();
        for (SimulatedDisk disk : broker.getDisks()) {
            DataDirectory directory = broker.findDirectory(disk);
            if (shards != null
                    && directory != null
                    && directory.getId().equals(info.getDirectoryId(broker.getNodeId()))
                    && (!disk.isDamaged()
                            || (info.isr().contains(broker.getNodeId()) && isRegistered(broker, image)))) {
                PartitionLog log = directory
                        .getLogStore(shards.getShard(partitionId).getIndex())
                        .findLog(partitionId);
                return (log == null ? 0 : log.getDurableOffset())
                        < history.getLog(partitionId).getEndOffset();
            }
        }
        return false;
    }

    /** Returns whether the running process of {@code broker} is the incarnation that {@code image} names. */
    static boolean isRegistered(SimulatedBroker broker, ClusterImage image) {
        Shards shards = broker.findShards();
        BrokerInfo local = shards == null ? null : shards.getImage().brokers().get(broker.getNodeId());
        BrokerInfo committed = image.brokers().get(broker.getNodeId());
        return local != null && committed != null && local.epoch() == committed.epoch();
    }

    private final class Observer implements Runnable {
        private final SimulatedBroker broker;
        private final Partition partition;
        private final CommittedLog log;
        private long readOffset;
        private int checkedEpoch = -1;

        Observer(SimulatedBroker broker, Partition partition) {
            this.broker = broker;
            this.partition = partition;
            this.log = history.getLog(partition.getId());
            // Old data is left to the consumers: reading it here would repair corruption earlier than production does.
            this.readOffset = partition.getHighWatermark();
        }

        @Override
        public void run() {
            if (partition.isClosed()) {
                return;
            }
            LogPositionChecker.checkReplica(broker, partition.getId());
            checkOffsets();
            checkPromise(
                    partition.findLostRange(partition.getLogStartOffset()) == null,
                    "P1: %s has declared %s of %s lost",
                    broker,
                    String.valueOf(partition.findLostRange(partition.getLogStartOffset())),
                    partition.getId());
            checkNoSuccessorExists();
            if (partition.isEpochMarkerCommitted() && partition.getInfo().leaderEpoch() > checkedEpoch) {
                checkedEpoch = partition.getInfo().leaderEpoch();
                cluster.getBrokers().forEach(this::checkReplacedLeader);
            }
            log.raiseEndOffset(partition.getHighWatermark());
            log.recordStartOffset(partition.getLogStartOffset());
            checkElectionPremises(partition.getId());
            readOffset = Math.max(Math.max(readOffset, partition.getLogStartOffset()), findAbsentEndOffset());
            for (long previous = -1; readOffset > previous && readOffset < partition.getHighWatermark(); ) {
                previous = readOffset;
                readOffset = history.readAndCheck(broker, partition, readOffset, READ_SIZE);
            }
            if (!partition.getTopic().name().equals(TopicInfo.OFFSETS_TOPIC_NAME)) {
                deletions.checkStartOffset(broker, partition.getId(), partition.getLogStartOffset());
            }
        }

        /** Backfilled data is left to the consumers too, since a read would change the order of the backfill. */
        private long findAbsentEndOffset() {
            return broker.getLogs(partition.getId()).stream()
                    .flatMap(replicaLog -> replicaLog.getRanges().listAbsentRanges().stream())
                    .mapToLong(absent -> absent.range().endOffset())
                    .max()
                    .orElse(0);
        }

        /**
         * Acts like a Fetch that reaches an earlier leader on {@code other} at the time of this leader's first commit.
         */
        private void checkReplacedLeader(SimulatedBroker other) {
            Partition replica = other.findPartition(partition.getId());
            Shards shards = other.findShards();
            if (replica == null
                    || shards == null
                    || !replica.isEpochMarkerCommitted()
                    || replica.getInfo().leaderEpoch() >= partition.getInfo().leaderEpoch()) {
                return;
            }
            CodeProbes.recordHit("check.commit_beside_replaced_leader");
            EventLoop loop = shards.getShard(partition.getId()).getLoop();
            long commitNanos = loop.getClock().getMonotonicNanos();
            int leaderEpoch = checkedEpoch;
            loop.execute(() -> checkPromise(
                    !replica.isEpochMarkerCommitted()
                            || replica.getInfo().leaderEpoch() >= leaderEpoch
                            || !replica.confirmHighWatermarkAt(commitNanos),
                    "P2: %s confirms its high watermark of %s after epoch %d has committed",
                    other,
                    partition.getId(),
                    leaderEpoch));
        }

        private void checkNoSuccessorExists() {
            TopicInfo topic = partition.getTopic();
            TopicInfo current = cluster.getCommittedImage().topicsByName().get(topic.name());
            checkPromise(
                    current == null || current.id().equals(topic.id()) || !partition.isLeadershipConfirmed(),
                    "P2: %s serves %s of deleted topic %s, whose name has a successor",
                    broker,
                    partition.getId(),
                    topic.name());
        }

        private void checkOffsets() {
            if (partition.isEpochMarkerCommitted()) {
                int leaderEpoch = partition.getInfo().leaderEpoch();
                long committedOffset = log.getEndOffsetBeforeEpoch(leaderEpoch);
                checkPromise(
                        partition.getHighWatermark() >= committedOffset,
                        "P1: %s leads %s in epoch %d with high watermark %d, but earlier epochs committed up to %d",
                        broker,
                        partition.getId(),
                        leaderEpoch,
                        partition.getHighWatermark(),
                        committedOffset);
                log.recordCommittedStartOffset(leaderEpoch, partition.getCommittedLogStartOffset());
                long deletedOffset = log.getStartOffsetBeforeEpoch(leaderEpoch);
                checkPromise(
                        partition.getLogStartOffset() >= deletedOffset,
                        "P2: %s leads %s in epoch %d with log start offset %d, but earlier epochs deleted up to %d",
                        broker,
                        partition.getId(),
                        leaderEpoch,
                        partition.getLogStartOffset(),
                        deletedOffset);
            }
        }
    }
}
