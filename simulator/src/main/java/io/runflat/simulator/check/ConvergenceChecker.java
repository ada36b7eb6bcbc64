package io.runflat.simulator.check;

import io.runflat.common.DirectoryHealth;
import io.runflat.common.DirectoryId;
import io.runflat.common.PartitionId;
import io.runflat.metadata.BrokerInfo;
import io.runflat.metadata.ClusterImage;
import io.runflat.metadata.PartitionInfo;
import io.runflat.metadata.ReplicaCondition;
import io.runflat.metadata.TopicInfo;
import io.runflat.placement.DirectoryPlanner;
import io.runflat.placement.ReassignmentPlanner;
import io.runflat.replication.Partition;
import io.runflat.replication.Shards;
import io.runflat.simulator.cluster.SimulatedBroker;
import io.runflat.simulator.cluster.SimulatedCluster;
import io.runflat.simulator.cluster.SimulatedDisk;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Lists what still separates the cluster from full health. An empty list means that nothing does. */
public final class ConvergenceChecker {
    private static final int READ_SIZE = 1 << 20;

    private record ReplicaId(int brokerId, PartitionId partitionId) {}

    private final SimulatedCluster cluster;
    private final HistoryChecker history;
    private final Map<ReplicaId, Long> readOffsets = new HashMap<>();
    private final Map<Integer, ScrubChecker> scrubCheckers = new HashMap<>();

    public ConvergenceChecker(SimulatedCluster cluster, HistoryChecker history) {
        this.cluster = cluster;
        this.history = history;
    }

    /**
     * Every running broker must be registered and not demoted, and every replica must be a complete ISR member. A lost
     * replica must be replaced, unless its partition needs all brokers.
     */
    public List<String> findMetadataProblems() {
        ClusterImage image = cluster.getCommittedImage();
        List<String> problems = new ArrayList<>();
        for (SimulatedBroker broker : cluster.getBrokers()) {
            if (broker.isLost()) {
                continue;
            }
            if (broker.isShuttingDown()
                    || !ReplicaChecker.isRegistered(broker, image)
                    || Objects.requireNonNull(image.brokers().get(broker.getNodeId()))
                            .fenced()) {
                problems.add(broker + " is not serving: " + image.brokers().get(broker.getNodeId()));
            }
        }
        image.brokers().values().stream()
                .filter(broker -> broker.impairment() != null
                        && !cluster.getBroker(broker.id()).isLost())
                .forEach(broker -> problems.add("Broker " + broker.id() + " is demoted for " + broker.impairment()));
        if (cluster.getConfig().scenario().hasEagerBalancer()) {
            problems.addAll(findUnfinishedMoves(image));
        }
        for (PartitionId partitionId : listPartitions(image)) {
            PartitionInfo info = Objects.requireNonNull(image.findPartition(partitionId));
            List<Integer> survivors = listSurvivingReplicas(image, info);
            boolean hasLostReplica = survivors.size() < info.replicas().size();
            boolean needsAllBrokers = ReassignmentPlanner.getFinalReplicas(info).size()
                    == cluster.getBrokers().size();
            if (!survivors.contains(info.leader())
                    || !info.getCompleteIsr().containsAll(survivors)
                    || (hasLostReplica
                            ? !needsAllBrokers
                            : !info.targetReplicas().isEmpty())
                    || info.handoverTarget() != PartitionInfo.NO_BROKER) {
                problems.add(partitionId + " is not fully replicated: " + info);
            }
        }
        return problems;
    }

    /** Every request must complete, and no move may have cost a partition a replica. */
    private static List<String> findUnfinishedMoves(ClusterImage image) {
        List<String> problems = new ArrayList<>();
        if (image.overrides().isRebalancing()
                || image.brokers().keySet().stream().anyMatch(image.overrides()::isDraining)) {
            problems.add("A drain or rebalance is unfinished: " + image.overrides());
        }
        image.placements()
                .streamDirectoryTargets()
                .filter(target -> canRelocate(image, Objects.requireNonNull(image.findPartition(target.partitionId()))))
                .forEach(target -> problems.add(target + " is unfinished"));
        listPartitions(image).stream()
                .filter(id -> Objects.requireNonNull(image.findPartition(id))
                                .replicas()
                                .size()
                        < 3)
                .forEach(id -> problems.add(id + " has lost a replica: " + image.findPartition(id)));
        return problems;
    }

    private static boolean canRelocate(ClusterImage image, PartitionInfo partition) {
        return DirectoryPlanner.canSpareReplica(partition)
                || image.brokers().keySet().stream()
                        .anyMatch(id -> !partition.replicas().contains(id)
                                && !image.overrides().isCordoned(id));
    }

    private List<Integer> listSurvivingReplicas(ClusterImage image, PartitionInfo info) {
        return info.replicas().stream()
                .filter(brokerId -> !isReplicaLost(cluster.getBroker(brokerId), info.getDirectoryId(brokerId), image))
                .toList();
    }

    private static boolean isReplicaLost(SimulatedBroker broker, DirectoryId directoryId, ClusterImage image) {
        BrokerInfo registration = Objects.requireNonNull(image.brokers().get(broker.getNodeId()));
        return broker.isLost()
                || (broker.getDisks().stream().anyMatch(SimulatedDisk::isLost)
                        && ReplicaCondition.hasDirectory(registration, directoryId)
                        && registration.getDirectoryHealth(directoryId) == DirectoryHealth.FAILED);
    }

    /** The scrub alone must find and repair all damage: afterwards, no read of that broker may fail. */
    public List<String> findUnscrubbedBrokers() {
        List<String> problems = new ArrayList<>();
        for (SimulatedBroker broker : cluster.getBrokers()) {
            if (!broker.hasUnscrubbedDamage()) {
                continue;
            }
            if (scrubCheckers
                    .computeIfAbsent(broker.getNodeId(), _ -> new ScrubChecker(broker))
                    .isScrubbedAndRepaired()) {
                broker.markScrubbed();
            } else {
                problems.add(broker + " has not scrubbed and repaired its segments");
            }
        }
        return problems;
    }

    /** Each call continues to read and check every replica; all must reach the committed end of their partition. */
    public List<String> findUnreadReplicas() {
        ClusterImage image = cluster.getCommittedImage();
        List<String> problems = new ArrayList<>();
        for (PartitionId partitionId : listPartitions(image)) {
            long endOffset = history.getLog(partitionId).getEndOffset();
            for (int brokerId :
                    listSurvivingReplicas(image, Objects.requireNonNull(image.findPartition(partitionId)))) {
                ReplicaId replicaId = new ReplicaId(brokerId, partitionId);
                long readOffset = readOffsets.getOrDefault(replicaId, -1L);
                if (readOffset < endOffset) {
                    problems.add(replicaId + " is readable up to offset " + readOffset + " of " + endOffset);
                    continueReading(replicaId);
                }
            }
        }
        return problems;
    }

    private void continueReading(ReplicaId replicaId) {
        SimulatedBroker broker = cluster.getBroker(replicaId.brokerId());
        Shards shards = broker.findShards();
        if (shards == null) {
            return;
        }
        shards.getShard(replicaId.partitionId()).getLoop().execute(() -> {
            Partition partition = broker.findPartition(replicaId.partitionId());
            if (partition != null && !partition.isClosed()) {
                history.readWhenReady(broker, partition, readOffsets.getOrDefault(replicaId, 0L), READ_SIZE, offset -> {
                    if (offset > readOffsets.getOrDefault(replicaId, -1L)) {
                        readOffsets.put(replicaId, offset);
                        continueReading(replicaId);
                    }
                });
            }
        });
    }

    private static List<PartitionId> listPartitions(ClusterImage image) {
        List<PartitionId> partitionIds = new ArrayList<>();
        for (TopicInfo topic : image.topics().values()) {
            for (int index = 0; index < topic.partitions().size(); index++) {
                partitionIds.add(new PartitionId(topic.id(), index));
            }
        }
        return partitionIds;
    }
}
