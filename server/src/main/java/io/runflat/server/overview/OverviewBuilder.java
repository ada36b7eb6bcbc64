package io.runflat.server.overview;

import io.runflat.control.protocol.BalancerStatus;
import io.runflat.metadata.ClusterImage;
import io.runflat.metadata.ClusterVersion;
import io.runflat.metadata.TopicInfo;
import io.runflat.server.status.ActivityInterval;
import io.runflat.server.status.BrokerActivity;
import io.runflat.server.status.BrokerSummary;
import io.runflat.server.status.ClusterAssessment;
import io.runflat.server.status.ClusterHealth;
import io.runflat.server.status.DisplayNames;
import io.runflat.server.status.NamedPartition;
import io.runflat.server.status.TrafficRates;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Turns successive readings of the cluster into what the page shows. Not thread-safe. */
final class OverviewBuilder {
    private final String clusterId;
    private final int brokerId;
    private final ActivityHistory history;
    private final AssessmentCache assessments = new AssessmentCache();
    private GroupLags lags = new GroupLags(List.of(), 0, false);
    private long lagTimeMs;

    OverviewBuilder(String clusterId, int brokerId, ActivityHistory history) {
        this.clusterId = clusterId;
        this.brokerId = brokerId;
        this.history = history;
    }

    /** A reading without offsets keeps the previous lags. */
    Overview buildOverview(ClusterReader.Reading reading, boolean exposesClientNames, long nowMs) {
        updateLags(reading, nowMs);
        Map<Integer, BrokerActivity> activities = new HashMap<>(reading.activities());
        activities.replaceAll((_, activity) -> activity.removeOffsets());
        Map<Integer, ActivityInterval> intervals = history.addSample(nowMs, activities);
        ClusterImage image = reading.image();
        ClusterAssessment cluster = assessments.getAssessment(reading);
        boolean mayBeOlderRelease = image.clusterVersion() < ClusterVersion.ACTIVITY_REPORTS;
        List<Overview.Broker> brokers = cluster.brokers().stream()
                .map(broker -> describeBroker(
                        broker, activities.get(broker.id()), intervals.get(broker.id()), mayBeOlderRelease))
                .toList();
        // The metadata shows a failure only after the controller has decided on it.
        boolean hasUndecidedFailure =
                !reading.isControllerActive() || !brokers.stream().allMatch(Overview.Broker::healthy);
        ClusterHealth health = cluster.getHealth(reading.controllers());
        TrafficRates traffic = TrafficRates.computeRates(intervals.values(), Overview.MAX_ROW_COUNT);
        return new Overview(
                clusterId,
                brokerId,
                health == ClusterHealth.HEALTHY && hasUndecidedFailure ? ClusterHealth.DEGRADED : health,
                reading.isControllerActive(),
                reading.controllers(),
                brokers,
                image.topics().size(),
                new Overview.Partitions(
                        cluster.partitionCount(),
                        selectPartitions(image, cluster.offline()),
                        selectPartitions(image, cluster.belowMinIsr()),
                        selectPartitions(image, cluster.underReplicated()),
                        selectPartitions(image, cluster.damaged())),
                describeMoves(image, cluster, reading.balancer()),
                traffic.total(),
                Latencies.sumProduceRequests(intervals.values()).estimateQuantileMs(0.99),
                traffic.topics(),
                exposesClientNames ? escapeNames(traffic.clients()) : null,
                exposesClientNames ? escapeNames(traffic.users()) : null,
                lags,
                nowMs - lagTimeMs,
                history.getPoints());
    }

    /** Frees the samples and the metadata once the last viewer has left. */
    void removeExpiredState(long nowMs) {
        history.removeExpiredSamples(nowMs);
        if (!history.hasSample()) {
            assessments.clear();
        }
    }

    private void updateLags(ClusterReader.Reading reading, long nowMs) {
        List<BrokerActivity.Offsets> offsets = reading.activities().values().stream()
                .map(BrokerActivity::offsets)
                .filter(Objects::nonNull)
                .toList();
        if (!offsets.isEmpty()) {
            TopicInfo offsetsTopic = reading.image().topicsByName().get(TopicInfo.OFFSETS_TOPIC_NAME);
            boolean hasAllCoordinators = offsetsTopic == null
                    || offsetsTopic.partitions().stream()
                            .allMatch(partition -> reading.activities().containsKey(partition.leader()));
            lags = GroupLags.computeLags(reading.image(), offsets, hasAllCoordinators);
            lagTimeMs = nowMs;
        }
    }

    private static Overview.Broker describeBroker(
            BrokerSummary broker,
            @Nullable BrokerActivity activity,
            @Nullable ActivityInterval interval,
            boolean mayBeOlderRelease) {
        return new Overview.Broker(
                broker.id(),
                broker.rack() == null ? null : DisplayNames.escapeName(broker.rack()),
                broker.address(),
                broker.state(),
                broker.impairment(),
                broker.cordoned(),
                broker.isDrained(),
                broker.isHealthy() && (activity != null || broker.isDrained() || mayBeOlderRelease),
                broker.replicaCount() + broker.substituteCount(),
                broker.leaderCount(),
                activity == null ? null : describeLoad(activity, interval));
    }

    private static Overview.Load describeLoad(BrokerActivity activity, @Nullable ActivityInterval interval) {
        List<ActivityInterval> intervals = interval == null ? List.of() : List.of(interval);
        return new Overview.Load(
                interval == null ? null : TrafficRates.computeTotal(intervals),
                Latencies.sumProduceRequests(intervals).estimateQuantileMs(0.99),
                activity.connectionCount(),
                IntStream.range(0, activity.disks().size())
                        .mapToObj(index -> describeDisk(
                                activity.disks().get(index),
                                interval == null ? new Latencies() : Latencies.getWalWrites(interval, index)))
                        .toList(),
                activity.backfill(),
                activity.uploads());
    }

    private static Overview.Disk describeDisk(BrokerActivity.Disk disk, Latencies walWrites) {
        return new Overview.Disk(
                DisplayNames.escapeName(disk.path()),
                disk.health(),
                disk.space(),
                disk.oldestOperationAgeMs(),
                disk.stallCount(),
                walWrites.estimateQuantileMs(0.99));
    }

    private static Overview.Moves describeMoves(
            ClusterImage image, ClusterAssessment cluster, @Nullable BalancerStatus balancer) {
        return new Overview.Moves(
                selectPartitions(image, cluster.reassigning()),
                cluster.substituted().size(),
                balancer == null
                        ? 0
                        : balancer.pendingMoveCounts().values().stream().reduce(0, Integer::sum),
                balancer == null ? null : balancer.obstacle());
    }

    private static Overview.Selection selectPartitions(ClusterImage image, List<NamedPartition> partitions) {
        return new Overview.Selection(
                partitions.size(),
                partitions.stream()
                        .limit(Overview.MAX_ROW_COUNT)
                        .map(partition -> partition.createSummary(image, List.of()))
                        .map(summary -> new Overview.Partition(
                                summary.topic() + "-" + summary.partition(),
                                summary.replicas(),
                                summary.isr(),
                                summary.targetReplicas()))
                        .toList());
    }

    private static TrafficRates.Ranking escapeNames(TrafficRates.Ranking ranking) {
        return new TrafficRates.Ranking(
                ranking.busiest().stream()
                        .map(rate -> new TrafficRates.NamedRate(
                                DisplayNames.escapeName(rate.name()),
                                rate.producedBytesPerSecond(),
                                rate.fetchedBytesPerSecond()))
                        .toList(),
                ranking.other());
    }
}
