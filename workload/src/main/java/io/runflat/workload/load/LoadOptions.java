package io.runflat.workload.load;

import static io.runflat.local.Units.checkRange;

import io.runflat.local.CommandException;
import io.runflat.local.LocalFiles;
import io.runflat.local.Units;
import io.runflat.local.Units.DurationConverter;
import io.runflat.local.Units.SizeConverter;
import io.runflat.workload.history.History;
import io.runflat.workload.history.PayloadKind;
import io.runflat.workload.history.RecordFormat;
import io.runflat.workload.report.RunReport;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options that define a load. Rate, partitions and backlog are totals, which the shards divide. */
public final class LoadOptions {
    /** Constants are spelled as on the command line. */
    enum Workload {
        keyed,
        bulk
    }

    private static final long BULK_BATCH_BYTES = 100_000;
    private static final long RATE_PER_GROUP_MEMBER = 100_000;

    @Option(
            names = "--workload",
            description =
                    "keyed: a Zipf key per record, so small batches. bulk: 100 KB per key in a row. Default: ${DEFAULT-VALUE}.")
    Workload workload = Workload.keyed;

    @Option(names = "--rate", paramLabel = "N", description = "Messages per second (default: ${DEFAULT-VALUE}).")
    long rate = 10_000;

    @Option(
            names = "--duration",
            paramLabel = "TIME",
            converter = DurationConverter.class,
            description = "Measured period, in whole seconds (default: 30s).")
    Duration duration = Duration.ofSeconds(30);

    @Option(
            names = "--warm-up",
            paramLabel = "TIME",
            converter = DurationConverter.class,
            description = "Unmeasured load first; the rate rises during its first half (default: 10s).")
    Duration warmUp = Duration.ofSeconds(10);

    @Option(
            names = "--record-size",
            paramLabel = "SIZE",
            converter = SizeConverter.class,
            description = "Bytes per value (default: ${DEFAULT-VALUE}).")
    long recordSize = 1000;

    @Option(
            names = "--payload",
            paramLabel = "KIND",
            description = "random: hexadecimal text. json, binary: vehicle telemetry. Default: ${DEFAULT-VALUE}.")
    PayloadKind payload = PayloadKind.random;

    @Option(names = "--keys", paramLabel = "N", description = "Distinct keys (default: ${DEFAULT-VALUE}).")
    int keyCount = 300_000;

    @Option(
            names = "--zipf-exponent",
            paramLabel = "S",
            description = "Key skew; 0 is uniform (default: ${DEFAULT-VALUE}).")
    double zipfExponent = 1.0;

    @Option(
            names = "--topic",
            paramLabel = "NAME",
            description = "Topic to create, which must not exist (default: a random name).")
    Optional<String> topic = Optional.empty();

    @Option(names = "--partitions", paramLabel = "N", description = "Partition count (default: ${DEFAULT-VALUE}).")
    int partitionCount = 300;

    @Option(
            names = "--replication-factor",
            paramLabel = "N",
            description = "Replica count (default: 3, or the broker count if that is lower).")
    Optional<Short> replicationFactor = Optional.empty();

    @Option(
            names = "--replica-assignment",
            paramLabel = "ID:ID:ID",
            split = ",",
            description = "Broker IDs of each partition, leader first. The list repeats up to --partitions.")
    List<String> replicaAssignment = new ArrayList<>();

    @Option(names = "--delete-topic", description = "Delete the topic after a run without violations.")
    boolean deletesTopic;

    @Option(
            names = "--churn-topics",
            paramLabel = "N",
            description = "Further topics per shard that are created, checked and deleted in a loop (default: 0).")
    int churnTopicCount;

    @Mixin
    TransactionOptions transactions = new TransactionOptions();

    @Option(
            names = "--topic-property",
            paramLabel = "KEY=VALUE",
            description = "Topic setting. With a retention.* key, old records may be deleted.")
    Map<String, String> topicProperties = new LinkedHashMap<>();

    @Option(names = "--producers", paramLabel = "N", description = "Producers per shard (default: ${DEFAULT-VALUE}).")
    int producerCount = 4;

    @Option(
            names = "--non-idempotent",
            description = "Pipeline five requests without idempotence, so that no sequence number masks a reordering."
                    + " With faults that break connections, add --producer-property retries=0.")
    boolean isNonIdempotent;

    @Option(
            names = "--compression",
            paramLabel = "CODEC",
            description = "none, gzip, snappy, lz4 or zstd (default: ${DEFAULT-VALUE}).")
    String compression = "none";

    @Option(
            names = "--groups",
            paramLabel = "N",
            description = "Consumer groups at the tail (default: ${DEFAULT-VALUE}).")
    int groupCount = 3;

    @Option(
            names = "--group-members",
            paramLabel = "N",
            description = "Consumers per group and shard (default: one per 100,000 messages/s).")
    Optional<Integer> memberCount = Optional.empty();

    @Option(
            names = "--backlog",
            paramLabel = "SIZE",
            converter = SizeConverter.class,
            description = "Data to write, unpaced, before the warm-up.")
    long backlogBytes;

    @Option(
            names = "--replay-at",
            paramLabel = "TIME",
            converter = DurationConverter.class,
            description = "When an unpaced consumer starts to read everything from offset 0.")
    Optional<Duration> replayStart = Optional.empty();

    @Option(
            names = "--replay-fetch-size",
            paramLabel = "SIZE",
            converter = SizeConverter.class,
            description = "max.partition.fetch.bytes of the replay (default: 1MiB).")
    long replayFetchBytes = Units.MIB;

    @Option(
            names = "--replay-consumers",
            paramLabel = "N",
            description = "Consumers that share the replay's partitions (default: 1).")
    int replayConsumerCount = 1;

    @Option(
            names = "--window",
            paramLabel = "WINDOW",
            converter = TimeWindow.Converter.class,
            description =
                    "Report latency apart for a fault that you apply: NAME[,node=BROKER_ID[+ID]],at=TIME,for=TIME[,every=TIME].")
    List<TimeWindow> externalWindows = new ArrayList<>();

    @Option(
            names = "--shards",
            paramLabel = "N",
            description = "Generators that share the load, each with its own topic (default: 1).")
    int shardCount = 1;

    @Option(names = "--shard", paramLabel = "INDEX", description = "This generator's index, from 0.")
    int shardIndex;

    @Option(
            names = "--start-at",
            paramLabel = "INSTANT",
            description = "When the measured period starts, such as 2030-01-31T12:00:00Z. Aligns shards and windows.")
    Optional<Instant> startInstant = Optional.empty();

    @Option(
            names = "--skip-read-back",
            description = "At the end check only the logs' bounds, without reading them again.")
    boolean skipsReadBack;

    @Option(names = "--history", paramLabel = "FILE", description = "Save the history for 'bench verify'.")
    Optional<Path> historyFile = Optional.empty();

    @Mixin
    ClientOptions clients = new ClientOptions();

    public void validateOptions() {
        checkRange("--shards", shardCount, 1, 10_000);
        checkRange("--shard", shardIndex, 0, shardCount - 1L);
        checkRange("--rate", rate, 1, 1_000_000_000);
        checkRange("--duration, in seconds,", duration.toSeconds(), 1, 1_000_000);
        checkRange("--record-size", recordSize, RecordFormat.HEADER_SIZE, 64 * Units.MIB);
        checkRange("--keys", keyCount, 1, 100_000_000);
        checkRange("--partitions", partitionCount, shardCount, 1_000_000);
        checkRange("--producers", producerCount, 1, History.MAX_PRODUCER_COUNT);
        checkRange("--groups", groupCount, 0, 100);
        checkRange("--group-members", getMemberCount(), 1, getShardPartitionCount());
        checkRange("--replay-fetch-size", replayFetchBytes, 1, Units.GIB);
        checkRange("--replay-consumers", replayConsumerCount, 1, getShardPartitionCount());
        checkRange("--churn-topics", churnTopicCount, 0, 100);
        checkRange("--transactional-producers", transactions.producerCount, 0, 1_000);
        checkRange("--transaction-rate", transactions.ratePerProducer, 1, 10_000);
        for (String replicas : replicaAssignment) {
            if (!replicas.matches("\\d{1,9}(:\\d{1,9})*")) {
                throw new CommandException(
                        "--replica-assignment needs broker IDs joined by ':', but got '" + replicas + "'");
            }
        }
        if (!replicaAssignment.isEmpty() && replicationFactor.isPresent()) {
            throw new CommandException("--replica-assignment excludes --replication-factor");
        }
        if (deletesTopic && historyFile.isPresent()) {
            throw new CommandException("--delete-topic excludes --history, because 'bench verify' needs the topic");
        }
        if (!(zipfExponent >= 0 && zipfExponent <= 10)) {
            throw new CommandException("--zipf-exponent must be between 0 and 10, but is " + zipfExponent);
        }
        if (duration.toNanosPart() != 0 || warmUp.toNanosPart() != 0) {
            throw new CommandException("--duration and --warm-up must be whole seconds");
        }
        startInstant.ifPresent(start -> checkRange(
                "--start-at, in seconds from now,",
                Duration.between(Instant.now(), start).toSeconds(),
                1,
                Duration.ofDays(1).toSeconds()));
        replayStart.ifPresent(start -> checkStart("--replay-at", start));
        historyFile.ifPresent(file -> LocalFiles.checkIsWritable("--history", file));
        for (TimeWindow window : externalWindows) {
            checkStart("--window " + window.name(), window.start());
            if (!window.nodes().stream().allMatch(node -> node.matches("\\d{1,9}"))) {
                throw new CommandException("--window needs broker IDs in node=, but got " + window.nodes());
            }
        }
        clients.validateOptions();
    }

    /** Throws unless {@code start} is within the measured period. */
    public void checkStart(String name, Duration start) {
        if (start.compareTo(duration) >= 0) {
            throw new CommandException(name + " starts at " + Units.convertToSeconds(start.toNanos())
                    + " s, but --duration is " + duration.toSeconds() + " s");
        }
    }

    public Duration getDuration() {
        return duration;
    }

    public long getBytesPerSecond() {
        return rate * recordSize;
    }

    public String getLabel() {
        return workload + "-" + rate;
    }

    /** Returns an upper bound of the value bytes that the run produces. */
    public long estimateProducedBytes() {
        return estimateBytes(Double.POSITIVE_INFINITY);
    }

    /** Returns an upper bound of the value bytes that the topic holds at one time. */
    public long estimateStoredBytes() {
        return estimateBytes(getTopicSeconds("retention.ms") + getTopicSeconds("segment.ms"));
    }

    private long estimateBytes(double maxSeconds) {
        double seconds = Math.min(warmUp.toSeconds() * 0.8 + duration.toSeconds(), maxSeconds);
        return backlogBytes + (long) ((double) rate * recordSize * seconds);
    }

    /** Returns infinity if the topic property {@code key}, in milliseconds, is absent or unlimited. */
    double getTopicSeconds(String key) {
        String millis = topicProperties.getOrDefault(key, "");
        return millis.matches("\\d{1,18}") ? Long.parseLong(millis) / 1000.0 : Double.POSITIVE_INFINITY;
    }

    /** Returns the replica count of the topic on a cluster of {@code brokerCount} brokers. */
    public short getReplicationFactor(int brokerCount) {
        return replicaAssignment.isEmpty()
                ? replicationFactor.orElse((short) Math.min(3, brokerCount))
                : (short) getAssignedReplicas(0).size();
    }

    /** Requires {@code --replica-assignment}. */
    List<Integer> getAssignedReplicas(int partition) {
        return Arrays.stream(replicaAssignment
                        .get(partition % replicaAssignment.size())
                        .split(":"))
                .map(Integer::valueOf)
                .toList();
    }

    RunReport.Load describeLoad() {
        return new RunReport.Load(
                workload.name(), rate, (int) recordSize, partitionCount, groupCount, duration.toSeconds(), shardCount);
    }

    History.Settings createHistorySettings(long runId) {
        String name = topic.orElse("bench-" + Long.toHexString(runId)) + (shardCount > 1 ? "-" + shardIndex : "");
        return new History.Settings(
                runId,
                name,
                getShardPartitionCount(),
                producerCount,
                (int) recordSize,
                payload,
                !isNonIdempotent,
                topicProperties.keySet().stream().anyMatch(key -> key.startsWith("retention.")),
                IntStream.range(0, groupCount)
                        .mapToObj(index -> name + "-group-" + index)
                        .toList());
    }

    int getMemberCount() {
        return memberCount.orElse(
                Math.clamp(Math.ceilDiv(rate / shardCount, RATE_PER_GROUP_MEMBER), 1, getShardPartitionCount()));
    }

    long getRecordsPerBulkKey() {
        return Math.max(1, BULK_BATCH_BYTES / recordSize);
    }

    Map<String, Object> getProducerDefaults() {
        Map<String, Object> defaults = new LinkedHashMap<>();
        defaults.put("acks", "all");
        defaults.put("linger.ms", 5);
        defaults.put("batch.size", workload == Workload.bulk ? 128 * 1024 : 16 * 1024);
        defaults.put("buffer.memory", Math.max(128 * Units.MIB, 4 * recordSize));
        defaults.put("max.request.size", (int) Math.max(Units.MIB, recordSize + 1024));
        defaults.put("compression.type", compression);
        defaults.put("enable.idempotence", !isNonIdempotent);
        return defaults;
    }

    private int getShardPartitionCount() {
        return partitionCount / shardCount + (shardIndex < partitionCount % shardCount ? 1 : 0);
    }
}
