package io.runflat.cli.operator;

import io.runflat.control.protocol.DescribeQuorumRequest.DivergentLog;
import io.runflat.control.protocol.DescribeQuorumRequest.ElectionStatus;
import io.runflat.metadata.AwaitedReplicas;
import io.runflat.metadata.BrokerInfo;
import io.runflat.metadata.ClusterImage;
import io.runflat.server.status.NamedPartition;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Why an offline partition has no leader, and what ends that. The components are its JSON fields.
 *
 * @param commands each of them elects a leader after a confirmation, and may lose records; empty if none can or none is
 *     needed
 */
record ElectionWait(String topic, int partition, Cause cause, String description, List<String> commands) {
    enum Cause {
        /** Ends without an operator. */
        PENDING_REPORTS,
        /** A stopped broker or a failed directory may hold acknowledged records. */
        UNAVAILABLE_REPLICAS,
        TOO_FEW_LOGS,
        DIVERGENT_LOGS
    }

    /**
     * @param status null if the active controller has no candidate for {@code partition}
     * @param connectionArguments the shell words that select the cluster
     */
    static ElectionWait describeWait(
            NamedPartition partition,
            ClusterImage image,
            List<Integer> searchAwaitedIds,
            @Nullable ElectionStatus status,
            String connectionArguments) {
        Map<Integer, BrokerInfo> brokers = image.brokers();
        List<Integer> repliedIds = status == null ? List.of() : status.repliedBrokers();
        List<Integer> stoppedIds = new ArrayList<>();
        List<Integer> failedIds = new ArrayList<>();
        List<Integer> pendingIds = new ArrayList<>();
        List<Integer> awaitedIds = AwaitedReplicas.findAwaitedBrokers(partition.info(), brokers, searchAwaitedIds);
        List<Integer> sufficientIds = AwaitedReplicas.findSufficientMembers(partition.info(), brokers::get);
        List<Integer> unrepliedIds = (sufficientIds.isEmpty() ? partition.info().replicas() : sufficientIds)
                .stream().filter(brokerId -> !repliedIds.contains(brokerId)).toList();
        // Without an awaited broker, the election can still need the reply of a revoked replica.
        for (int brokerId : awaitedIds.isEmpty() ? unrepliedIds : awaitedIds) {
            BrokerInfo broker = brokers.get(brokerId);
            if (sufficientIds.contains(brokerId)) {
                pendingIds.add(brokerId);
            } else if (broker == null || broker.fenced() || broker.shuttingDown()) {
                stoppedIds.add(brokerId);
            } else {
                (broker.hasFailedDirectory() ? failedIds : pendingIds).add(brokerId);
            }
        }

        String command = "runflat partition force-election --topic %s --partition %d%s"
                .formatted(partition.topic(), partition.id().index(), connectionArguments);
        List<DivergentLog> divergentLogs = status == null ? List.of() : status.divergentLogs();
        List<String> commands = status == null ? List.of() : List.of(command);
        Cause cause;
        String description;
        if (!stoppedIds.isEmpty() || !failedIds.isEmpty()) {
            cause = Cause.UNAVAILABLE_REPLICAS;
            description = describeUnavailableReplicas(stoppedIds, failedIds)
                    + (status == null
                            ? " No replica can be elected yet. If their data is lost, start one of the brokers "
                                    + partition.info().replicas() + " with an empty disk."
                            : " If their data is lost, force the election.");
        } else if (!pendingIds.isEmpty()) {
            String text = "The running brokers " + pendingIds + " have not reported their logs yet.";
            return new ElectionWait(partition.topic(), partition.id().index(), Cause.PENDING_REPORTS, text, List.of());
        } else if (divergentLogs.isEmpty()) {
            cause = Cause.TOO_FEW_LOGS;
            description = "Every known broker has replied, but too few have an intact log. Start any other broker, or"
                    + " restore a disk that was replaced. If there is none, force the election.";
        } else {
            cause = Cause.DIVERGENT_LOGS;
            description = "Every known broker has replied.";
        }
        if (!divergentLogs.isEmpty()) {
            description += describeDivergentLogs(divergentLogs);
            commands = divergentLogs.stream()
                    .map(log -> command + " --broker " + log.brokerId())
                    .toList();
        }
        return new ElectionWait(partition.topic(), partition.id().index(), cause, description, commands);
    }

    private static String describeUnavailableReplicas(List<Integer> stoppedIds, List<Integer> failedIds) {
        return (stoppedIds.isEmpty() ? "" : "Start brokers " + stoppedIds + ". ")
                + (failedIds.isEmpty()
                        ? ""
                        : "Restore the failed directories of brokers " + failedIds + ", and restart those brokers. ")
                + "They may hold the only copy of acknowledged records.";
    }

    private static String describeDivergentLogs(List<DivergentLog> logs) {
        return logs.stream()
                .map(log -> "broker " + log.brokerId() + " ends at " + log.position())
                .collect(Collectors.joining(
                        ", ", " The logs diverge, and each may have acknowledged records: ", ". Choose one."));
    }

    @Override
    public String toString() {
        return topic + "-" + partition + ": " + description
                + commands.stream().map(command -> "\n    " + command).collect(Collectors.joining());
    }
}
