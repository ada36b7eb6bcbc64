package io.runflat.controller.broker;

import io.runflat.common.DirectoryId;
import io.runflat.common.PartitionId;
import io.runflat.control.protocol.HealthReport;
import io.runflat.metadata.BrokerInfo;
import io.runflat.metadata.MetadataState;
import io.runflat.metadata.PartitionInfo;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.Collectors;

/**
 * Finds the partitions that cannot commit although they have a leader and enough writable ISR members. An ISR never
 * shrinks below {@code min.insync.replicas}, so the metadata does not show them. A leader reports a stall of any cause,
 * but only after an append. For an idle partition, the stall follows from its members' links and disks.
 */
final class CommitStalls {
    private final MetadataState state;
    private final IntFunction<BrokerSession> getSession;
    private final Map<Integer, Set<PartitionId>> reportedPartitions = new HashMap<>();
    private final Map<Integer, Set<Integer>> unreachablePeers = new HashMap<>();

    CommitStalls(MetadataState state, IntFunction<BrokerSession> getSession) {
        this.state = state;
        this.getSession = getSession;
        for (BrokerInfo broker : state.getBrokers()) {
            HealthReport report = getSession.apply(broker.id()).getHealthReport();
            if (report != null) {
                if (report.stalledPartitions() != null) {
                    reportedPartitions.put(broker.id(), Set.copyOf(report.stalledPartitions()));
                }
                unreachablePeers.put(
                        broker.id(),
                        report.peers().stream()
                                .filter(HealthReport.Peer::unreachable)
                                .map(HealthReport.Peer::brokerId)
                                .collect(Collectors.toSet()));
            }
        }
    }

    List<PartitionId> findStalledPartitions() {
        List<Integer> suspectIds = state.getBrokers().stream()
                .filter(this::hasStallSymptom)
                .map(BrokerInfo::id)
                .toList();
        List<PartitionId> stalledIds = new ArrayList<>();
        state.getPartitionIndex().createSelection().addReplicasOf(suspectIds).forEach((partitionId, partition) -> {
            if (isStalled(partitionId, partition)) {
                stalledIds.add(partitionId);
            }
        });
        Collections.sort(stalledIds);
        return stalledIds;
    }

    /** Every stalled partition has a replica on such a broker. */
    private boolean hasStallSymptom(BrokerInfo broker) {
        return reportedPartitions.containsKey(broker.id())
                || !unreachablePeers.getOrDefault(broker.id(), Set.of()).isEmpty()
                || broker.directories().stream()
                        .anyMatch(directory -> getSession.apply(broker.id()).isWalStalled(directory.id()));
    }

    private boolean isStalled(PartitionId partitionId, PartitionInfo partition) {
        if (partition.leader() == PartitionInfo.NO_BROKER || partition.lacksWritableReplicas(state::findBroker)) {
            return false;
        }
        int workingCount = partition.countSlots(partition.isr(), brokerId -> canStoreAppends(partition, brokerId));
        return workingCount < partition.minInsyncReplicas()
                || reportedPartitions.getOrDefault(partition.leader(), Set.of()).contains(partitionId);
    }

    private boolean canStoreAppends(PartitionInfo partition, int brokerId) {
        DirectoryId directoryId = partition.getDirectoryId(brokerId);
        return state.getBroker(brokerId).isWritable(directoryId)
                && !getSession.apply(brokerId).isWalStalled(directoryId)
                && !hasLostPeer(partition.leader(), brokerId)
                && !hasLostPeer(brokerId, partition.leader());
    }

    private boolean hasLostPeer(int brokerId, int peerId) {
        return unreachablePeers.getOrDefault(brokerId, Set.of()).contains(peerId);
    }
}
