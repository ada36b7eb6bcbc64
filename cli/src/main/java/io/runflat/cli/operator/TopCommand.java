package io.runflat.cli.operator;

import io.runflat.local.CommandException;
import io.runflat.local.Units;
import io.runflat.metadata.BrokerInfo;
import io.runflat.server.status.ActivityInterval;
import io.runflat.server.status.BrokerActivity;
import io.runflat.server.status.DisplayNames;
import io.runflat.server.status.TrafficRates;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;

@Command(
        name = "top",
        description = "Measure the byte rates of the brokers, and of the busiest topics, client IDs and users.",
        exitCodeListHeading = OperatorCommand.EXIT_CODE_HEADING,
        exitCodeList = {
            "0:Measured; the result names the brokers that it lacks",
            "1:No controller is active, or no broker responded",
            OperatorCommand.USAGE_DESCRIPTION
        })
final class TopCommand extends OperatorCommand {
    private static final Duration MIN_INTERVAL = Duration.ofMillis(100);
    private static final Duration MAX_INTERVAL = Duration.ofMinutes(10);

    @Mixin
    ConnectionOptions connection;

    @Option(
            names = "--interval",
            paramLabel = "TIME",
            defaultValue = "3s",
            converter = Units.DurationConverter.class,
            description = "How long to measure (default: ${DEFAULT-VALUE}).")
    Duration interval;

    @Option(
            names = "--limit",
            paramLabel = "N",
            defaultValue = "10",
            description = "The most names in each table (default: ${DEFAULT-VALUE}).")
    int maxNameCount;

    @Option(names = "--broker", paramLabel = "ID", description = "Measure only this broker.")
    Optional<Integer> brokerId = Optional.empty();

    private record BrokerRate(int id, long producedBytesPerSecond, long fetchedBytesPerSecond) {}

    /** {@code missingBrokers} did not respond or have restarted, so {@code traffic} lacks their bytes. */
    private record Report(
            long intervalMs, List<BrokerRate> brokers, List<Integer> missingBrokers, TrafficRates traffic) {}

    @Override
    int runCommand() throws IOException, InterruptedException {
        if (interval.compareTo(MIN_INTERVAL) < 0 || interval.compareTo(MAX_INTERVAL) > 0) {
            throw new ParameterException(
                    spec.commandLine(),
                    "--interval must be between 100ms and 10m, but is " + interval.toMillis() + "ms");
        }
        if (maxNameCount < 1) {
            throw new ParameterException(spec.commandLine(), "--limit must be at least 1, but is " + maxNameCount);
        }
        try (ClusterConnection cluster = connection.openConnection()) {
            Report report = measureTraffic(cluster);
            printResult(report, output -> printReport(output, report));
            return ExitCode.OK;
        }
    }

    private Report measureTraffic(ClusterConnection cluster) throws InterruptedException {
        var image = cluster.readState().image();
        Collection<BrokerInfo> brokers = brokerId.isPresent()
                ? List.of(ClusterConnection.requireBroker(image, brokerId.get()))
                : image.brokers().values();
        long endNanos = System.nanoTime() + interval.toNanos();
        Map<Integer, BrokerActivity> starts = cluster.readBrokerActivities(brokers);
        Thread.sleep(Duration.ofNanos(Math.max(endNanos - System.nanoTime(), MIN_INTERVAL.toNanos())));
        SortedMap<Integer, ActivityInterval> intervals = ActivityInterval.pairResponses(
                starts,
                cluster.readBrokerActivities(brokers.stream()
                        .filter(broker -> starts.containsKey(broker.id()))
                        .toList()));
        List<Integer> missingIds = brokers.stream()
                .map(BrokerInfo::id)
                .filter(id -> !intervals.containsKey(id))
                .toList();
        if (intervals.isEmpty()) {
            throw new CommandException("None of the brokers " + missingIds
                    + " responded on its internal listener. A broker needs release 0.4.0 for this command");
        }
        List<BrokerRate> brokerRates = new ArrayList<>();
        intervals.forEach((id, brokerInterval) -> {
            TrafficRates.Rate rate = TrafficRates.computeTotal(List.of(brokerInterval));
            brokerRates.add(new BrokerRate(id, rate.producedBytesPerSecond(), rate.fetchedBytesPerSecond()));
        });
        return new Report(
                interval.toMillis(),
                brokerRates,
                missingIds,
                TrafficRates.computeRates(intervals.values(), maxNameCount));
    }

    private static void printReport(PrintWriter output, Report report) {
        TrafficRates.Rate total = report.traffic().total();
        output.printf(
                "Produced %s, fetched %s%n",
                formatRate(total.producedBytesPerSecond()), formatRate(total.fetchedBytesPerSecond()));
        if (!report.missingBrokers().isEmpty()) {
            output.println("Excludes brokers " + report.missingBrokers() + ", which did not respond or have restarted");
        }
        printRates(
                output,
                "BROKER",
                report.brokers().stream()
                        .map(rate -> createRow(
                                String.valueOf(rate.id()), rate.producedBytesPerSecond(), rate.fetchedBytesPerSecond()))
                        .toList());
        printRanking(output, "TOPIC", report.traffic().topics());
        printRanking(output, "CLIENT ID", report.traffic().clients());
        printRanking(output, "USER", report.traffic().users());
    }

    private static void printRanking(PrintWriter output, String title, TrafficRates.Ranking ranking) {
        List<List<String>> rows = new ArrayList<>();
        for (TrafficRates.NamedRate rate : ranking.busiest()) {
            rows.add(createRow(
                    DisplayNames.escapeName(rate.name()), rate.producedBytesPerSecond(), rate.fetchedBytesPerSecond()));
        }
        TrafficRates.Rate other = ranking.other();
        if (other.producedBytesPerSecond() + other.fetchedBytesPerSecond() > 0) {
            rows.add(createRow("(all others)", other.producedBytesPerSecond(), other.fetchedBytesPerSecond()));
        }
        printRates(output, title, rows);
    }

    /** The name is the last column, so that a long one shifts no number. */
    private static void printRates(PrintWriter output, String title, List<List<String>> rows) {
        if (!rows.isEmpty()) {
            output.println();
            printTable(output, List.of("%12s".formatted("PRODUCED"), "%12s".formatted("FETCHED"), title), rows);
        }
    }

    private static List<String> createRow(String name, long producedBytesPerSecond, long fetchedBytesPerSecond) {
        return List.of(
                "%12s".formatted(formatRate(producedBytesPerSecond)),
                "%12s".formatted(formatRate(fetchedBytesPerSecond)),
                name);
    }

    private static String formatRate(long bytesPerSecond) {
        return Units.formatBytes(bytesPerSecond) + "/s";
    }
}
