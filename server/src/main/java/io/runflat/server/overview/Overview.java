package io.runflat.server.overview;

import io.runflat.common.DirectoryHealth;
import io.runflat.metadata.Impairment;
import io.runflat.server.status.BrokerActivity;
import io.runflat.server.status.ClusterHealth;
import io.runflat.server.status.ControllerSummary;
import io.runflat.server.status.TrafficRates;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the page shows. The components are the fields of {@code overview.json}. Its size depends only on the number of
 * nodes and disks. Names are escaped with {@link io.runflat.server.status.DisplayNames}.
 *
 * @param brokerId the broker that serves the page
 * @param controllerActive if false, the metadata is what that broker last received
 * @param clients null, like {@code users}, if the listener must not show them
 */
record Overview(
        String clusterId,
        int brokerId,
        ClusterHealth health,
        boolean controllerActive,
        List<ControllerSummary> controllers,
        List<Broker> brokers,
        int topicCount,
        Partitions partitions,
        Moves moves,
        TrafficRates.Rate total,
        @Nullable Double produceP99Ms,
        TrafficRates.Ranking topics,
        TrafficRates.@Nullable Ranking clients,
        TrafficRates.@Nullable Ranking users,
        GroupLags lags,
        long lagAgeMs,
        List<Point> history) {
    /** The most rows of each list of names or partitions. */
    static final int MAX_ROW_COUNT = 8;

    /**
     * {@code load} is null if the broker did not respond. It is then {@code healthy} only if it is drained or may run
     * release 0.3.0.
     */
    record Broker(
            int id,
            @Nullable String rack,
            String address,
            String state,
            @Nullable Impairment impairment,
            boolean cordoned,
            boolean drained,
            boolean healthy,
            long replicaCount,
            long leaderCount,
            @Nullable Load load) {}

    /** {@code rate} is null for a broker that has responded only once. A latency is null if nothing was timed. */
    record Load(
            TrafficRates.@Nullable Rate rate,
            @Nullable Double produceP99Ms,
            int connectionCount,
            List<Disk> disks,
            BrokerActivity.Backfill backfill,
            BrokerActivity.@Nullable Uploads uploads) {}

    record Disk(
            String path,
            DirectoryHealth health,
            BrokerActivity.@Nullable Space space,
            long oldestOperationAgeMs,
            long stallCount,
            @Nullable Double walP99Ms) {}

    record Partitions(
            int count, Selection offline, Selection belowMinIsr, Selection underReplicated, Selection damaged) {}

    /** {@code first} has at most {@link #MAX_ROW_COUNT} of the {@code count} partitions. */
    record Selection(int count, List<Partition> first) {}

    record Partition(String name, List<Integer> replicas, List<Integer> isr, List<Integer> targetReplicas) {}

    record Moves(
            Selection reassigning,
            int substitutedCount,
            int waitingCount,
            @Nullable String obstacle) {}

    /**
     * One interval of the plots.
     *
     * @param timeMs its end on the serving broker's monotonic clock
     * @param medianDiskP99Ms of the disks' WAL writes
     * @param slowestDiskMs the highest such percentile, or the age of a stalled operation
     */
    record Point(
            long timeMs,
            long durationMs,
            TrafficRates.Rate rate,
            @Nullable Double produceP50Ms,
            @Nullable Double produceP99Ms,
            @Nullable Double medianDiskP99Ms,
            @Nullable Double slowestDiskMs) {}
}
