package io.runflat.bench.stress;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.runflat.local.CommandException;
import io.runflat.local.LocalFiles;
import io.runflat.local.Waits;
import io.runflat.local.cluster.LocalCluster;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/** Loads whose cost is in the records. */
final class RecordLoads {
    private static final String BATCH_TOPIC = "stress-batches";
    private static final int BATCH_RECORD_COUNT = 1_500;
    private static final long FIRST_TIMESTAMP_MS = 1_000_000;

    /** A segment may hold a sixteenth of its log's unflushed bytes regardless of {@code segment.bytes}. */
    private static final int MAX_UNFLUSHED_BATCHES_PER_PARTITION = 16;

    private RecordLoads() {}

    /** The timestamp is that of each batch's last record, so a lookup decompresses all of it. */
    static void addLookups(StressContext context, int connectionCount) {
        IntFunction<DataRequests> requests = prepareBatches(context);
        context.addRequestLoops(
                connectionCount,
                id -> requests.apply(id).encodeListOffsets(FIRST_TIMESTAMP_MS + BATCH_RECORD_COUNT - 1));
    }

    static void addReplays(StressContext context) {
        IntFunction<DataRequests> requests = prepareBatches(context);
        context.addRequestLoops(
                context.scaleCount(200), id -> requests.apply(id).encodeFetch());
    }

    static void addExpansions(StressContext context) {
        String topic = "stress-expansion";
        context.createTopicOnce(new NewTopic(topic, 3, (short) 3));
        MemoryRecords batch =
                MemoryRecords.withRecords(Compression.gzip().build(), new SimpleRecord(new byte[60_000_000]));
        IntFunction<DataRequests> requests = DataRequests.groupByLeader(context, topic);
        context.addRequestLoops(context.scaleCount(24), id -> requests.apply(id).encodeProduce(batch));
    }

    /** Each batch fills a segment. The deletion starts after a second and happens once. */
    static void addSegmentDeletion(StressContext context) {
        String topic = "stress-segments";
        int partitionCount = 30;
        int segmentCount = context.scaleCount(21_000);
        context.createTopicOnce(
                new NewTopic(topic, partitionCount, (short) 1).configs(Map.of("segment.bytes", "1024")));
        Uuid topicId = context.describeTopic(topic).topicId();
        int maxUnflushedCount = MAX_UNFLUSHED_BATCHES_PER_PARTITION * partitionCount;
        try (KafkaProducer<byte[], byte[]> producer = createProducer(context, Map.of("batch.size", 0))) {
            for (int startIndex = 0; startIndex < segmentCount; startIndex += maxUnflushedCount) {
                int endIndex = Math.min(segmentCount, startIndex + maxUnflushedCount);
                IntStream.range(startIndex, endIndex)
                        .mapToObj(index -> producer.send(
                                new ProducerRecord<>(topic, index % partitionCount, null, new byte[1_100])))
                        .toList()
                        .forEach(StressContext::waitForResult);
                waitForSegments(context, topicId, endIndex);
            }
        }
        context.addAdminLoop(() -> {
            Waits.sleepFor(Duration.ofSeconds(1));
            StressContext.waitForResult(
                    context.getAdmin().deleteTopics(List.of(topic)).all());
            context.waitUntilStopped(Duration.ofDays(1));
        });
    }

    private static void waitForSegments(StressContext context, Uuid topicId, int expectedCount) {
        if (!Waits.waitUntilZero(
                StressContext.TIMEOUT, () -> Math.max(0, expectedCount - countDataFiles(context, topicId)))) {
            throw new CommandException(
                    "The brokers wrote " + countDataFiles(context, topicId) + " segments; expected " + expectedCount);
        }
    }

    private static long countDataFiles(StressContext context, Uuid topicId) {
        LocalCluster cluster = context.getCluster();
        String prefix = new UUID(topicId.getMostSignificantBits(), topicId.getLeastSignificantBits()).toString();
        return cluster.getBrokerIds().stream()
                .flatMap(id -> LocalFiles.listTree(cluster.getNode(id).getDataDirectory()).stream())
                .map(file -> String.valueOf(file.getFileName()))
                .filter(name -> name.startsWith(prefix) && name.endsWith(".log"))
                .count();
    }

    private static IntFunction<DataRequests> prepareBatches(StressContext context) {
        int partitionCount = context.scaleCount(240);
        if (context.createTopicOnce(
                new NewTopic(BATCH_TOPIC, partitionCount, (short) 1).configs(Map.of("retention.ms", "-1")))) {
            // Hexadecimal digits compress to a little over half.
            SplittableRandom random = new SplittableRandom(1);
            SimpleRecord[] records = new SimpleRecord[BATCH_RECORD_COUNT];
            for (int index = 0; index < records.length; index++) {
                byte[] bytes = new byte[512];
                random.nextBytes(bytes);
                records[index] = new SimpleRecord(
                        FIRST_TIMESTAMP_MS + index,
                        HexFormat.of().formatHex(bytes).getBytes(UTF_8));
            }
            writeBatches(context, MemoryRecords.withRecords(Compression.gzip().build(), records));
        }
        return DataRequests.groupByLeader(context, BATCH_TOPIC);
    }

    private static void writeBatches(StressContext context, MemoryRecords batch) {
        Map<TopicPartition, OffsetSpec> ends = new HashMap<>();
        context.groupPartitionsByLeader(BATCH_TOPIC).forEach((brokerId, partitions) -> {
            try (RawConnection connection =
                    new RawConnection(context.getCluster().getNode(brokerId), new LongAdder())) {
                connection.connectSocket();
                for (int index : partitions) {
                    connection.exchangeFrames(new DataRequests(BATCH_TOPIC, List.of(index)).encodeProduce(batch));
                    ends.put(new TopicPartition(BATCH_TOPIC, index), OffsetSpec.latest());
                }
            } catch (IOException e) {
                throw new CommandException("Cannot write to " + BATCH_TOPIC, e);
            }
        });
        if (StressContext.waitForResult(context.getAdmin().listOffsets(ends).all()).values().stream()
                .anyMatch(end -> end.offset() != BATCH_RECORD_COUNT)) {
            throw new CommandException("A broker refused a batch of " + BATCH_TOPIC);
        }
    }

    private static KafkaProducer<byte[], byte[]> createProducer(StressContext context, Map<String, Object> settings) {
        Map<String, Object> properties = new HashMap<>(settings);
        properties.put("bootstrap.servers", context.getCluster().getBootstrapServers());
        return new KafkaProducer<>(properties, new ByteArraySerializer(), new ByteArraySerializer());
    }
}
