package io.runflat.cli.operator;

import static io.runflat.cli.operator.OperatorCommand.printItems;
import static io.runflat.cli.operator.OperatorCommand.printTable;

import io.runflat.local.Units;
import io.runflat.metadata.ClusterImage;
import io.runflat.metadata.TopicInfo;
import io.runflat.replication.status.BackfillProgress;
import io.runflat.replication.status.BrokerStatus;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The rebuilds and moves of one broker in {@code cluster status}. The components are its JSON fields.
 *
 * @param remainingSeconds null while nothing is copied
 */
record BackfillReport(
        int brokerId,
        long remainingBytes,
        long bytesPerSecond,
        @Nullable Long remainingSeconds,
        List<Replica> replicas) {
    record Replica(String topic, int partition, int brokerId, long remainingBytes) {
        @Override
        public String toString() {
            return "%s-%d on broker %d: %s left"
                    .formatted(topic, partition, brokerId, Units.formatBytes(remainingBytes));
        }
    }

    static List<BackfillReport> createReports(ClusterImage image, Map<Integer, BrokerStatus> statuses) {
        return new TreeMap<>(statuses)
                .entrySet().stream()
                        .map(entry -> createReport(
                                image, entry.getKey(), entry.getValue().backfill()))
                        .filter(report -> !report.replicas().isEmpty())
                        .toList();
    }

    private static BackfillReport createReport(ClusterImage image, int brokerId, BackfillProgress progress) {
        List<Replica> replicas = new ArrayList<>();
        for (BackfillProgress.Replica replica : progress.replicas()) {
            TopicInfo topic = image.topics().get(replica.partitionId().topicId());
            if (topic != null) {
                replicas.add(
                        new Replica(topic.name(), replica.partitionId().index(), brokerId, replica.remainingBytes()));
            }
        }
        return new BackfillReport(
                brokerId,
                progress.getRemainingBytes(),
                progress.bytesPerSecond(),
                progress.estimateRemainingSeconds(),
                replicas);
    }

    static void printReports(PrintWriter output, List<BackfillReport> reports) {
        if (reports.isEmpty()) {
            return;
        }
        output.printf("%nBackfilling:%n");
        printTable(
                output,
                List.of("BROKER", "REPLICAS", "BYTES LEFT", "RATE", "TIME LEFT"),
                reports.stream().map(BackfillReport::createRow).toList());
        printItems(
                output,
                reports.stream()
                        .flatMap(report -> report.replicas().stream())
                        .sorted(Comparator.comparingLong(Replica::remainingBytes)
                                .reversed())
                        .toList());
    }

    private List<?> createRow() {
        return List.of(
                brokerId,
                replicas.size(),
                Units.formatBytes(remainingBytes),
                Units.formatBytes(bytesPerSecond) + "/s",
                remainingSeconds == null ? "unknown" : formatDuration(Duration.ofSeconds(remainingSeconds)));
    }

    private static String formatDuration(Duration duration) {
        return String.format(
                Locale.ROOT, "%d:%02d:%02d", duration.toHours(), duration.toMinutesPart(), duration.toSecondsPart());
    }
}
