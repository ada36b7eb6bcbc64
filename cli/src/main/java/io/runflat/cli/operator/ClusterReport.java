package io.runflat.cli.operator;

import static io.runflat.cli.operator.OperatorCommand.printItems;
import static io.runflat.cli.operator.OperatorCommand.printTable;

import io.runflat.common.PartitionId;
import io.runflat.control.protocol.BalancerStatus;
import io.runflat.control.protocol.DescribeQuorumRequest.ElectionStatus;
import io.runflat.metadata.BrokerOverrides;
import io.runflat.metadata.ClusterImage;
import io.runflat.metadata.ClusterVersion;
import io.runflat.metadata.TopicInfo;
import io.runflat.replication.status.BrokerStatus;
import io.runflat.server.status.BrokerSummary;
import io.runflat.server.status.ClusterAssessment;
import io.runflat.server.status.ClusterHealth;
import io.runflat.server.status.ControllerSummary;
import io.runflat.server.status.NamedPartition;
import io.runflat.server.status.NamedPartition.Summary;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The result of {@code cluster status}. The components are its JSON fields. */
record ClusterReport(
        String clusterId,
        ClusterHealth health,
        long metadataVersion,
        int clusterVersion,
        List<ControllerSummary> controllers,
        List<BrokerSummary> brokers,
        Map<String, String> defaultBrokerSettings,
        int topicCount,
        int partitionCount,
        List<Summary> offlinePartitions,
        List<ElectionWait> electionWaits,
        List<Summary> belowMinIsrPartitions,
        List<Summary> underReplicatedPartitions,
        List<Summary> damagedPartitions,
        List<Summary> reassigningPartitions,
        List<Summary> substitutedPartitions,
        List<Summary> reducedReplicationPartitions,
        List<BackfillReport> backfills,
        @Nullable BalancerStatus balancer) {

    /** {@code connectionArguments} are the shell words that select the cluster in a command. */
    static ClusterReport createReport(
            String clusterId,
            ClusterConnection.ClusterState state,
            List<ControllerSummary> controllers,
            Map<Integer, BrokerStatus> statuses,
            String connectionArguments) {
        ClusterImage image = state.image();
        List<Integer> searchAwaitedIds = state.getSearchAwaitedBrokers();
        ClusterAssessment cluster = ClusterAssessment.assessCluster(image, state.getStalledPartitions(), statuses);
        Map<PartitionId, ElectionStatus> elections = state.getElections();
        List<ElectionWait> electionWaits = cluster.offline().stream()
                .map(partition -> ElectionWait.describeWait(
                        partition, image, searchAwaitedIds, elections.get(partition.id()), connectionArguments))
                .toList();
        Function<List<NamedPartition>, List<Summary>> summarize = partitions -> partitions.stream()
                .map(partition -> partition.createSummary(image, searchAwaitedIds))
                .toList();
        return new ClusterReport(
                clusterId,
                cluster.getHealth(controllers),
                image.version(),
                image.clusterVersion(),
                controllers,
                cluster.brokers(),
                image.overrides().getValues(BrokerOverrides.CLUSTER_DEFAULT),
                image.topics().size(),
                cluster.partitionCount(),
                summarize.apply(cluster.offline()),
                electionWaits,
                summarize.apply(cluster.belowMinIsr()),
                summarize.apply(cluster.underReplicated()),
                summarize.apply(cluster.damaged()),
                summarize.apply(cluster.reassigning()),
                summarize.apply(cluster.substituted()),
                summarize.apply(listReducedReplication(image)),
                BackfillReport.createReports(image, statuses),
                state.quorum().balancer());
    }

    /**
     * Returns the partitions with a lower replication factor than another one of their topic, which may be deliberate.
     */
    private static List<NamedPartition> listReducedReplication(ClusterImage image) {
        List<NamedPartition> reduced = new ArrayList<>();
        for (TopicInfo topic : image.topicsByName().values()) {
            int[] factors = new int[topic.partitions().size()];
            Arrays.setAll(
                    factors,
                    index -> image.placements()
                            .getReplicationFactor(
                                    new PartitionId(topic.id(), index),
                                    topic.partitions().get(index)));
            int maxFactor = Arrays.stream(factors).max().orElse(0);
            for (int index = 0; index < factors.length; index++) {
                if (factors[index] < maxFactor) {
                    reduced.add(new NamedPartition(
                            topic.name(),
                            new PartitionId(topic.id(), index),
                            topic.partitions().get(index)));
                }
            }
        }
        return reduced;
    }

    String describeHealth() {
        return "%s: %d of %d controllers, %d of %d brokers; %d partitions: %d offline, %d below min.insync.replicas, %d under-replicated, %d damaged, %d reassigning%s"
                        .formatted(
                                health,
                                controllers.stream()
                                        .filter(ControllerSummary::isHealthy)
                                        .count(),
                                controllers.size(),
                                brokers.stream()
                                        .filter(BrokerSummary::isHealthy)
                                        .count(),
                                brokers.size(),
                                partitionCount,
                                offlinePartitions.size(),
                                belowMinIsrPartitions.size(),
                                underReplicatedPartitions.size(),
                                damagedPartitions.size(),
                                reassigningPartitions.size(),
                                substitutedPartitions.isEmpty()
                                        ? ""
                                        : ", " + substitutedPartitions.size() + " with substitutes")
                + describeImpairments();
    }

    private String describeImpairments() {
        return brokers.stream()
                .filter(broker -> broker.impairment() != null)
                .map(broker -> "; broker " + broker.id() + " is demoted for " + broker.impairment())
                .collect(Collectors.joining());
    }

    void printText(PrintWriter output) {
        output.println("Cluster " + clusterId + " is " + describeHealth());
        if (clusterVersion < ClusterVersion.LATEST) {
            output.printf(
                    "Cluster version %d rises to %d once every controller and registered broker runs this release%n",
                    clusterVersion, ClusterVersion.LATEST);
        }
        output.println();
        printTable(
                output,
                List.of("CONTROLLER", "ADDRESS", "STATE", "METADATA VERSION"),
                controllers.stream()
                        .map(controller -> List.of(
                                controller.id(),
                                controller.address(),
                                controller.state(),
                                Objects.toString(controller.metadataVersion(), "-")))
                        .toList());
        output.println();
        printTable(
                output,
                List.of(
                        "BROKER",
                        "ADDRESS",
                        "RACK",
                        "STATE",
                        "REPLICAS",
                        "SUBSTITUTES",
                        "LEADERS",
                        "DIRECTORIES",
                        "DYNAMIC SETTINGS"),
                brokers.stream().map(ClusterReport::createRow).toList());
        if (!defaultBrokerSettings.isEmpty()) {
            output.println("Dynamic settings of all brokers: " + defaultBrokerSettings);
        }
        if (balancer != null) {
            output.println(MoveProgress.describeBalancer(balancer));
        }
        printPartitions(output, "Offline", offlinePartitions);
        if (!electionWaits.isEmpty()) {
            output.printf("%nWaiting elections. Each command shows what may be lost, and asks before it elects:%n");
            printItems(output, electionWaits);
        }
        if (electionWaits.stream().filter(wait -> wait.commands().size() == 1).count() > 1) {
            output.println("With --all in place of --topic and --partition, a command covers every offline partition.");
        }
        printPartitions(output, "Below min.insync.replicas", belowMinIsrPartitions);
        printPartitions(output, "Under-replicated", underReplicatedPartitions);
        printPartitions(output, "Damaged", damagedPartitions);
        printPartitions(output, "Reassigning", reassigningPartitions);
        printPartitions(output, "With substitutes", substitutedPartitions);
        printPartitions(
                output,
                "With fewer replicas than others of their topic, until they are reassigned",
                reducedReplicationPartitions);
        BackfillReport.printReports(output, backfills);
    }

    private static List<?> createRow(BrokerSummary broker) {
        return List.of(
                broker.id(),
                broker.address(),
                Objects.toString(broker.rack(), "-"),
                broker.impairment() == null
                        ? broker.state()
                        : broker.state() + "," + broker.impairment().name().toLowerCase(Locale.ROOT),
                broker.replicaCount(),
                broker.substituteCount(),
                broker.leaderCount(),
                broker.directories().stream()
                        .map(BrokerSummary.Directory::toString)
                        .collect(Collectors.joining(",")),
                broker.settings().isEmpty() ? "-" : broker.settings());
    }

    private static void printPartitions(PrintWriter output, String title, List<Summary> partitions) {
        if (!partitions.isEmpty()) {
            output.printf("%n%s:%n", title);
            printItems(output, partitions);
        }
    }
}
