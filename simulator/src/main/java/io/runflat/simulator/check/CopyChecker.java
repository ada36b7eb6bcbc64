package io.runflat.simulator.check;

import static io.runflat.simulator.check.SimulationViolations.checkPromise;

import io.runflat.common.DirectoryHealth;
import io.runflat.common.DirectoryId;
import io.runflat.common.PartitionId;
import io.runflat.metadata.ClusterImage;
import io.runflat.metadata.PartitionInfo;
import io.runflat.simulator.cluster.SimulatedBroker;
import io.runflat.simulator.cluster.SimulatedCluster;
import io.runflat.simulator.cluster.SimulatedDisk;
import io.runflat.storage.AbsentRange;
import io.runflat.storage.DataDirectory;
import io.runflat.storage.PartitionLog;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;

/**
 * Checks that the data of every retained, committed record is durable in k slots. A log position does not show that,
 * since it may include absent ranges.
 */
final class CopyChecker {
    private final SimulatedCluster cluster;

    CopyChecker(SimulatedCluster cluster) {
        this.cluster = cluster;
    }

    void checkCopies(ClusterImage image, PartitionId partitionId, PartitionInfo info, long committedOffset) {
        checkPromise(
                hasDistinctFollowerSlots(info),
                "P6: the ISR of %s has two followers of one slot: %s",
                partitionId,
                info);
        Map<Integer, List<PartitionLog>> checkedLogs = new HashMap<>();
        // The copy count can fall only at these offsets.
        SortedSet<Long> boundaries = new TreeSet<>();
        long startOffset = 0;
        for (int brokerId : info.replicas()) {
            SimulatedBroker broker = cluster.getBroker(brokerId);
            List<PartitionLog> logs = broker.getLogs(partitionId);
            for (PartitionLog log : logs) {
                startOffset = Math.max(startOffset, log.getStartOffset());
                boundaries.add(log.getDurableOffset());
                log.getRanges()
                        .listAbsentRanges()
                        .forEach(absent -> boundaries.add(absent.range().startOffset()));
            }
            if (isAccountable(broker, image, info)) {
                checkedLogs.put(brokerId, logs);
                checkCompletenessFlag(broker, image, partitionId, info, logs);
            }
        }
        boundaries.add(startOffset);
        for (long offset : boundaries.subSet(startOffset, Math.max(startOffset, committedOffset))) {
            List<Integer> slots = info.replicas().stream()
                    .filter(brokerId -> !info.getDirectoryId(brokerId).equals(DirectoryId.NONE))
                    .filter(brokerId -> !checkedLogs.containsKey(brokerId)
                            || checkedLogs.get(brokerId).stream().anyMatch(log -> holdsDurably(log, offset)))
                    .map(info::getSlot)
                    .distinct()
                    .toList();
            checkPromise(
                    slots.size() >= info.recoveryMinInsyncReplicas(),
                    "P6: committed offset %d of %s is durable only in slots %s: %s",
                    offset,
                    partitionId,
                    slots,
                    info);
        }
    }

    /** During an election, the previous leader may still share its slot. */
    private static boolean hasDistinctFollowerSlots(PartitionInfo info) {
        List<Integer> slots = info.isr().stream()
                .filter(brokerId -> brokerId != info.leader())
                .map(info::getSlot)
                .toList();
        return slots.size() - slots.stream().distinct().count() <= (info.recovering() ? 1 : 0);
    }

    /**
     * Any other replica counts as a copy: its disks cannot be inspected, or it has lost data and is not repaired yet.
     * It is repaired once the metadata calls it a complete ISR member.
     */
    private static boolean isAccountable(SimulatedBroker broker, ClusterImage image, PartitionInfo info) {
        for (SimulatedDisk disk : broker.getDisks()) {
            DataDirectory directory = broker.findDirectory(disk);
            if (directory == null || directory.getHealth() == DirectoryHealth.FAILED || broker.isShuttingDown()) {
                return false;
            }
        }
        return broker.getDisks().stream().noneMatch(SimulatedDisk::isDamaged) || isCompleteMember(broker, image, info);
    }

    private static boolean isCompleteMember(SimulatedBroker broker, ClusterImage image, PartitionInfo info) {
        return info.getCompleteIsr().contains(broker.getNodeId()) && ReplicaChecker.isRegistered(broker, image);
    }

    private static void checkCompletenessFlag(
            SimulatedBroker broker,
            ClusterImage image,
            PartitionId partitionId,
            PartitionInfo info,
            List<PartitionLog> logs) {
        checkPromise(
                !isCompleteMember(broker, image, info)
                        || logs.isEmpty()
                        || logs.stream().anyMatch(log -> log.getRanges().isComplete()),
                "P6: %s is recorded as a complete ISR member of %s, but has absent ranges: %s",
                broker,
                partitionId,
                info);
    }

    private static boolean holdsDurably(PartitionLog log, long offset) {
        return offset < log.getDurableOffset()
                && log.getRanges().listAbsentRanges().stream()
                        .map(AbsentRange::range)
                        .noneMatch(range -> range.containsOffset(offset));
    }
}
