package io.runflat.controller.broker;

import io.runflat.control.protocol.HealthReport;
import io.runflat.metadata.PartitionInfo;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;

/** Distributes one round of handovers by the CPU load that the receivers will have after it. */
final class LeaderReceivers {
    private static final double MAX_CPU_PERCENT = 85;

    /** Spreads the leaderships of an idle cluster evenly. */
    private static final double MIN_LEADERSHIP_PERCENT = 1e-6;

    private final Map<Integer, Double> cpuPercents = new HashMap<>();
    private final double leadershipPercent;

    /** A leader is assumed to add half of the mean cost of a partition to what it spent as a follower. */
    LeaderReceivers(Map<Integer, HealthReport> reports, int partitionCount) {
        reports.forEach((brokerId, report) -> cpuPercents.put(brokerId, (double) report.loopUsagePercent()));
        int totalPercent = reports.values().stream()
                .mapToInt(HealthReport::loopUsagePercent)
                .sum();
        this.leadershipPercent = Math.max(MIN_LEADERSHIP_PERCENT, totalPercent / (2.0 * Math.max(1, partitionCount)));
    }

    /** Returns the least loaded eligible candidate and charges it, or {@code NO_BROKER} if none has capacity. */
    int selectReceiver(List<Integer> candidateIds, IntPredicate isEligible) {
        int receiverId = candidateIds.stream()
                .filter(brokerId ->
                        isEligible.test(brokerId) && getCpuPercent(brokerId) + leadershipPercent <= MAX_CPU_PERCENT)
                .min(Comparator.comparingDouble(this::getCpuPercent))
                .orElse(PartitionInfo.NO_BROKER);
        cpuPercents.computeIfPresent(receiverId, (_, percent) -> percent + leadershipPercent);
        return receiverId;
    }

    private double getCpuPercent(int brokerId) {
        return cpuPercents.getOrDefault(brokerId, 100.0);
    }
}
