package io.runflat.server.metrics;

import io.runflat.common.EventLoop;
import io.runflat.common.PartitionId;
import io.runflat.control.protocol.ControllerStatus;
import io.runflat.controller.Controller;
import io.runflat.metadata.AwaitedReplicas;
import io.runflat.metadata.BrokerInfo;
import io.runflat.metadata.ClusterImage;
import io.runflat.metadata.Impairment;
import io.runflat.metadata.PartitionInfo;
import io.runflat.metadata.Substitute;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;

/** The role of a controller and, while it is active, the state of the cluster. */
record ControllerMetrics(Controller controller, EventLoop loop) implements MetricSource {
    private enum BrokerState {
        SERVING,
        SHUTTING_DOWN,
        FENCED
    }

    private enum PartitionState {
        OFFLINE,
        UNDER_MIN_ISR,
        UNDER_REPLICATED,
        HEALTHY
    }

    private record ClusterSample(ClusterImage image, List<PartitionId> stalledIds, List<Integer> searchAwaitedIds) {}

    Optional<String> findReadinessProblem() {
        return controller.getStatus().role() == ControllerStatus.Role.OUTDATED
                ? Optional.of("a broker has newer metadata than this controller")
                : Optional.empty();
    }

    @Override
    public void collectMetrics(Scrape scrape) {
        ControllerStatus status = controller.getStatus();
        boolean isActive = status.role() == ControllerStatus.Role.ACTIVE;
        scrape.addFlag(Metric.CONTROLLER_ACTIVE, isActive);
        scrape.addValue(Metric.CONTROLLER_TERM, status.term());
        scrape.addValue(Metric.METADATA_VERSION, status.metadataVersion());
        if (isActive) {
            scrape.getQueries()
                    .queryLoop(
                            loop,
                            () -> new ClusterSample(
                                    controller.getImage(),
                                    controller.findStalledPartitions(),
                                    controller.findSearchAwaitedBrokers()))
                    .ifPresent(sample -> collectClusterMetrics(scrape, sample));
        }
    }

    private static void collectClusterMetrics(Scrape scrape, ClusterSample sample) {
        ClusterImage image = sample.image();
        Set<PartitionId> stalledIds = Set.copyOf(sample.stalledIds());
        List<PartitionInfo> partitions = image.topics().values().stream()
                .flatMap(topic -> topic.partitions().stream())
                .toList();
        scrape.addCounts(
                Metric.CLUSTER_BROKERS,
                BrokerState.class,
                image.brokers().values().stream().map(ControllerMetrics::getBrokerState));
        List<Integer> awaitedIds = partitions.stream()
                .flatMap(partition ->
                        AwaitedReplicas.findAwaitedBrokers(partition, image.brokers(), sample.searchAwaitedIds())
                                .stream())
                .toList();
        Set<Integer> brokerIds = new TreeSet<>(image.brokers().keySet());
        brokerIds.addAll(awaitedIds);
        for (int brokerId : brokerIds) {
            scrape.addValue(
                    Metric.CLUSTER_BROKER_AWAITED_PARTITIONS, Collections.frequency(awaitedIds, brokerId), brokerId);
        }
        for (BrokerInfo broker : image.brokers().values()) {
            for (Impairment cause : Impairment.values()) {
                scrape.addFlag(
                        Metric.CLUSTER_BROKER_IMPAIRED,
                        !broker.fenced() && broker.impairment() == cause,
                        broker.id(),
                        cause);
            }
        }
        scrape.addCounts(
                Metric.CLUSTER_PARTITIONS,
                PartitionState.class,
                image.topics().values().stream()
                        .flatMap(topic -> IntStream.range(0, topic.partitions().size())
                                .mapToObj(index -> getPartitionState(
                                        image,
                                        topic.partitions().get(index),
                                        stalledIds.contains(new PartitionId(topic.id(), index))))));
        scrape.addCounts(
                Metric.CLUSTER_SUBSTITUTES,
                Substitute.Role.class,
                partitions.stream()
                        .flatMap(partition -> partition.substitutes().stream())
                        .map(Substitute::role));
        scrape.addValue(Metric.CLUSTER_VERSION, image.clusterVersion());
        scrape.addValue(
                Metric.CLUSTER_REASSIGNMENTS,
                partitions.stream()
                        .filter(partition -> !partition.targetReplicas().isEmpty())
                        .count());
    }

    private static BrokerState getBrokerState(BrokerInfo broker) {
        if (broker.fenced()) {
            return BrokerState.FENCED;
        }
        return broker.shuttingDown() ? BrokerState.SHUTTING_DOWN : BrokerState.SERVING;
    }

    /**
     * A replica that a reassignment is still adding does not make the partition under-replicated. An incomplete or
     * substituted one does.
     */
    private static PartitionState getPartitionState(ClusterImage image, PartitionInfo partition, boolean isStalled) {
        if (partition.leader() == PartitionInfo.NO_BROKER) {
            return PartitionState.OFFLINE;
        }
        if (isStalled
                || partition.lacksWritableReplicas(brokerId -> image.brokers().get(brokerId))) {
            return PartitionState.UNDER_MIN_ISR;
        }
        boolean lacksReplica = partition.getCompleteAssignedIsr().size()
                < partition.getAssignedReplicas().size()
                        - partition.addingReplicas().size();
        return lacksReplica ? PartitionState.UNDER_REPLICATED : PartitionState.HEALTHY;
    }
}
