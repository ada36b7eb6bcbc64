package io.runflat.cli.operator;

import static io.runflat.cli.operator.OperatorCommand.printItems;
import static io.runflat.cli.operator.OperatorCommand.printTable;

import io.runflat.cli.operator.ClusterConnection.Controller;
import io.runflat.cli.operator.NamedPartition.Summary;
import io.runflat.common.DirectoryHealth;
import io.runflat.common.PartitionId;
import io.runflat.control.protocol.BalancerStatus;
import io.runflat.control.protocol.DescribeQuorumRequest.ElectionStatus;
import io.runflat.metadata.BrokerInfo;
import io.runflat.metadata.BrokerOverrides;
import io.runflat.metadata.ClusterImage;
import io.runflat.metadata.ClusterVersion;
import io.runflat.metadata.Impairment;
import io.runflat.replication.status.BrokerStatus;
import java.io.PrintWriter;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The result of {@code cluster status}. The components are its JSON fields. */
record ClusterReport(
        String clusterId,
        Health health,
        long metadataVersion,
        int clusterVersion,
        List<Controller> controllers,
        List<Broker> brokers,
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
        List<BackfillReport> backfills,
        @Nullable BalancerStatus balancer) {

    enum Health {
        HEALTHY,
        /** Redundancy is reduced: a node, a directory or a replica is not working. */
        DEGRADED,
        /** A partition rejects writes, or no broker is serving. */
        UNAVAILABLE
    }

    /** {@code path} is null if the broker did not answer. */
    record Directory(String id, @Nullable String path, DirectoryHealth health) {
        @Override
        public String toString() {
            String state = health.name().toLowerCase(Locale.ROOT);
            return health == DirectoryHealth.HEALTHY || path == null ? state : state + "(" + path + ")";
        }
    }

    /** {@code state} is serving, stopping or fenced. A fenced broker's directories are as it last reported them. */
    record Broker(
            int id,
            @Nullable String rack,
            String address,
            String state,
            @Nullable Impairment impairment,
            boolean cordoned,
            long replicaCount,
            long substituteCount,
            long leaderCount,
            List<Directory> directories,
            Map<String, String> settings) {

        /** A drained broker may be stopped. */
        boolean isHealthy() {
            return (cordoned && replicaCount + substituteCount == 0)
                    || (state.equals("serving")
                            && impairment == null
                            && directories.stream()
                                    .allMatch(directory -> directory.health() == DirectoryHealth.HEALTHY));
        }
    }

    /** {@code connectionArguments} are the shell words that select the cluster in a command. */
    static ClusterReport createReport(
            String clusterId,
            ClusterConnection.ClusterState state,
            List<Controller> controllers,
            Map<Integer, BrokerStatus> statuses,
            String connectionArguments) {
        ClusterImage image = state.image();
        List<Integer> searchAwaitedIds = state.getSearchAwaitedBrokers();
        List<NamedPartition> partitions = NamedPartition.listPartitions(image, state.getStalledPartitions());
        Map<PartitionId, ElectionStatus> elections = state.getElections();
        List<ElectionWait> electionWaits = partitions.stream()
                .filter(NamedPartition::isOffline)
                .map(partition -> ElectionWait.describeWait(
                        partition, image, searchAwaitedIds, elections.get(partition.id()), connectionArguments))
                .toList();
        List<Broker> brokers = image.brokers().values().stream()
                .map(broker -> describeBroker(image, broker, statuses.get(broker.id()), partitions))
                .toList();
        Function<NamedPartition, Summary> summarizer = partition -> partition.createSummary(image, searchAwaitedIds);
        List<Summary> offline = selectPartitions(summarizer, partitions, NamedPartition::isOffline);
        List<Summary> belowMinIsr = selectPartitions(
                summarizer, partitions, partition -> !partition.isOffline() && partition.isBelowMinIsr(image));
        List<Summary> underReplicated = selectPartitions(
                summarizer,
                partitions,
                partition -> !partition.isBelowMinIsr(image) && partition.isUnderReplicated(image));
        List<Summary> damaged = selectPartitions(
                summarizer,
                partitions,
                partition -> !partition.getDamagedReplicas(image).isEmpty());
        boolean isRedundant = underReplicated.isEmpty()
                && damaged.isEmpty()
                && brokers.stream().allMatch(Broker::isHealthy)
                && controllers.stream().allMatch(Controller::isHealthy);
        boolean isAvailable = offline.isEmpty()
                && belowMinIsr.isEmpty()
                && image.brokers().values().stream().anyMatch(broker -> !broker.fenced());
        Health health = isRedundant ? Health.HEALTHY : Health.DEGRADED;
        return new ClusterReport(
                clusterId,
                isAvailable ? health : Health.UNAVAILABLE,
                image.version(),
                image.clusterVersion(),
                controllers,
                brokers,
                image.overrides().getValues(BrokerOverrides.CLUSTER_DEFAULT),
                image.topics().size(),
                partitions.size(),
                offline,
                electionWaits,
                belowMinIsr,
                underReplicated,
                damaged,
                selectPartitions(summarizer, partitions, NamedPartition::isReassigning),
                selectPartitions(summarizer, partitions, NamedPartition::hasSubstitutes),
                BackfillReport.createReports(image, statuses),
                state.quorum().balancer());
    }

    String describeHealth() {
        return "%s: %d of %d controllers, %d of %d brokers; %d partitions: %d offline, %d below min.insync.replicas, %d under-replicated, %d damaged, %d reassigning%s"
                        .formatted(
                                health,
                                controllers.stream()
                                        .filter(Controller::isHealthy)
                                        .count(),
                                controllers.size(),
                                brokers.stream().filter(Broker::isHealthy).count(),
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
        BackfillReport.printReports(output, backfills);
    }

    private static List<?> createRow(Broker broker) {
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
                broker.directories().stream().map(Directory::toString).collect(Collectors.joining(",")),
                broker.settings().isEmpty() ? "-" : broker.settings());
    }

    private static void printPartitions(PrintWriter output, String title, List<Summary> partitions) {
        if (!partitions.isEmpty()) {
            output.printf("%n%s:%n", title);
            printItems(output, partitions);
        }
    }

    private static List<Summary> selectPartitions(
            Function<NamedPartition, Summary> summarizer,
            List<NamedPartition> partitions,
            Predicate<NamedPartition> condition) {
        return partitions.stream().filter(condition).map(summarizer).toList();
    }

    private static Broker describeBroker(
            ClusterImage image, BrokerInfo broker, @Nullable BrokerStatus status, List<NamedPartition> partitions) {
        String unfencedState = broker.shuttingDown() ? "stopping" : "serving";
        return new Broker(
                broker.id(),
                broker.rack(),
                broker.internalEndpoint().toString(),
                broker.fenced() ? "fenced" : unfencedState,
                broker.fenced() ? null : broker.impairment(),
                image.overrides().isCordoned(broker.id()),
                partitions.stream()
                        .filter(partition ->
                                partition.info().getAssignedReplicas().contains(broker.id()))
                        .count(),
                partitions.stream()
                        .filter(partition -> partition.info().findSubstitute(broker.id()) != null)
                        .count(),
                partitions.stream()
                        .filter(partition -> partition.info().leader() == broker.id())
                        .count(),
                broker.directories().stream()
                        .map(directory -> new Directory(
                                directory.id().toString(),
                                status == null ? null : status.findPath(directory.id()),
                                directory.health()))
                        .toList(),
                image.overrides().getValues(broker.id()));
    }
}
