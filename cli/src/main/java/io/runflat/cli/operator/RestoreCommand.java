package io.runflat.cli.operator;

import io.runflat.kafka.restore.ClusterRestore;
import io.runflat.kafka.restore.RestoreReport;
import io.runflat.server.config.ConfigException;
import io.runflat.server.config.PropertiesFile;
import io.runflat.server.config.ReadOnlyStore;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;

/** {@code runflat remote restore}. */
@Command(
        name = "restore",
        description = "Copy a destroyed cluster's topics, tiered records and group offsets from its object store into"
                + " a running cluster. Records get new offsets. Keep clients away until it has ended.",
        exitCodeListHeading = OperatorCommand.EXIT_CODE_HEADING,
        exitCodeList = {
            "0:Restored all that the bucket knows of",
            OperatorCommand.FAILURE_DESCRIPTION,
            OperatorCommand.USAGE_DESCRIPTION,
            "3:Restored all but what is listed"
        })
final class RestoreCommand extends OperatorCommand {
    @Option(
            names = "--store-config",
            required = true,
            paramLabel = "FILE",
            description = "The remote.storage.* settings of the destroyed cluster. A broker's file will do.")
    Path storeFile;

    @Option(
            names = "--bootstrap-server",
            required = true,
            paramLabel = "HOST:PORT,...",
            description = "Brokers of the running cluster, which must not have the topics.")
    String bootstrapServers;

    @Option(
            names = "--command-config",
            paramLabel = "FILE",
            description = "Properties of a Kafka client of that cluster, for TLS and SASL.")
    Optional<Path> clientFile = Optional.empty();

    @Option(
            names = "--source",
            paramLabel = "CLUSTER_ID/FORMATION_ID",
            description = "The destroyed cluster. Without it, a store with several clusters lists them.")
    Optional<String> source = Optional.empty();

    @Option(names = "--topic", paramLabel = "NAME", description = "Restore only this topic. Can be repeated.")
    Set<String> topicNames = new HashSet<>();

    @Override
    int runCommand() throws IOException, InterruptedException {
        Map<String, String> clientSettings = new HashMap<>();
        clientFile.ifPresent(file -> clientSettings.putAll(parseFile(file, Function.identity())));
        clientSettings.put("bootstrap.servers", bootstrapServers);
        try (ReadOnlyStore store = parseFile(storeFile, ReadOnlyStore::new)) {
            RestoreReport report = ClusterRestore.restoreCluster(
                    store,
                    new ClusterRestore.Request(source.orElse(null), topicNames, clientSettings),
                    this::printProgress);
            printResult(report, output -> printReport(output, report));
            return report.isComplete() ? ExitCode.OK : NEGATIVE_EXIT_CODE;
        }
    }

    private <T> T parseFile(Path file, Function<Map<String, String>, T> parser) {
        try {
            return parser.apply(PropertiesFile.readEntries(file, warning -> printProgress(file + ": " + warning)));
        } catch (ConfigException e) {
            throw new ParameterException(spec.commandLine(), file + ": " + e.getMessage(), e);
        }
    }

    /** Lists every loss, because a restore cannot be repeated to see the rest. */
    private static void printReport(PrintWriter output, RestoreReport report) {
        output.printf(
                "Restored %d topics, %d records and the offsets of %d groups from %s.%n",
                report.topics().size(),
                report.partitions().stream()
                        .mapToLong(RestoreReport.RestoredPartition::recordCount)
                        .sum(),
                report.groupCount(),
                report.source());
        if (!report.isComplete()) {
            output.println("Not restored, by the offsets of the destroyed cluster:");
            Stream.concat(report.missingRanges().stream().map(Object::toString), report.problems().stream())
                    .forEach(line -> output.println("  " + line.replaceAll("\\p{Cc}", "?")));
        }
        output.println("The topics are those of " + report.catalogTime() + ". Records and commits from after "
                + report.completeTime() + " can be missing without being listed.");
        output.println("ACLs, quotas, credentials, dynamic broker settings and producer state are never restored.");
    }
}
