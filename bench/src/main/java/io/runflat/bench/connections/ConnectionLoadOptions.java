package io.runflat.bench.connections;

import io.runflat.local.Units;
import io.runflat.local.Units.DurationConverter;
import java.time.Duration;
import picocli.CommandLine.Option;

/** The options of {@code bench connections}. */
public final class ConnectionLoadOptions {
    @Option(
            names = "--bootstrap-server",
            paramLabel = "HOST:PORT",
            required = true,
            description = "The advertised plaintext address of the broker that gets all connections.")
    String brokerAddress = "";

    @Option(names = "--connections", paramLabel = "N", description = "Connection count (default: ${DEFAULT-VALUE}).")
    int connectionCount = 10_000;

    @Option(
            names = "--producer-ids",
            paramLabel = "N",
            description = "Idempotent producers, each with one partition (default: ${DEFAULT-VALUE}).")
    int producerCount = 300_000;

    @Option(names = "--partitions", paramLabel = "N", description = "Partition count (default: ${DEFAULT-VALUE}).")
    int partitionCount = 100;

    @Option(
            names = "--rate",
            paramLabel = "N",
            description = "Requests per second, each with one record (default: ${DEFAULT-VALUE}).")
    int rate = 10_000;

    @Option(names = "--record-size", paramLabel = "N", description = "Bytes per value (default: ${DEFAULT-VALUE}).")
    int recordSize = 1_000;

    @Option(
            names = "--duration",
            paramLabel = "TIME",
            converter = DurationConverter.class,
            description = "The load period of each round (default: 15s).")
    Duration duration = Duration.ofSeconds(15);

    @Option(
            names = "--rounds",
            paramLabel = "N",
            description = "Load periods, each followed by a reconnect of all (default: ${DEFAULT-VALUE}).")
    int roundCount = 3;

    @Option(
            names = "--timeout",
            paramLabel = "TIME",
            converter = DurationConverter.class,
            description = "How long one request is retried (default: 60s).")
    Duration timeout = Duration.ofSeconds(60);

    void validateOptions() {
        Units.checkRange("--connections", connectionCount, 1, 60_000);
        Units.checkRange("--producer-ids", producerCount, connectionCount, 20_000_000);
        Units.checkRange("--partitions", partitionCount, 1, 100_000);
        Units.checkRange("--rate", rate, 1, 1_000_000);
        Units.checkRange("--record-size", recordSize, 0, 1_000_000);
        Units.checkRange("--rounds", roundCount, 0, 1_000);
        Units.checkRange("--duration in seconds", duration.toSeconds(), 1, 86_400);
        Units.checkRange("--timeout in seconds", timeout.toSeconds(), 1, 86_400);
    }
}
