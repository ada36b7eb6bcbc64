package io.runflat.kafka.training;

import java.io.IOException;
import java.net.SocketAddress;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponsePartition;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.utils.Utils;

/** An idempotent producer that sends a small batch to each partition in every round. */
final class TrainingProducer extends TrainingClient {
    private static final int RECORDS_PER_BATCH = 2;

    /** Requests in flight. A handover then finds uncommitted batches, which are truncated or retried as duplicates. */
    private static final int PIPELINE_DEPTH = 3;

    private static final int RANDOM_BYTES_PER_RECORD = 100;
    private static final int REQUEST_TIMEOUT_MS = 30_000;
    /** Bounds the data that a fast machine writes. */
    private static final long LINGER_MS = 2;

    private final long timestampMs = System.currentTimeMillis();
    private final Map<Integer, Integer> nextSequences = new HashMap<>();
    private long producerId = -1;

    TrainingProducer(IntFunction<SocketAddress> getAddress, int bootstrapPort) {
        super(getAddress, bootstrapPort);
    }

    @Override
    void runRound(Topic topic) throws IOException {
        if (producerId < 0) {
            producerId = getConnection(bootstrapPort)
                    .sendRequest(
                            new InitProducerIdRequestData().setTransactionalId(null),
                            4,
                            InitProducerIdResponseData.class)
                    .producerId();
        }
        for (var leader : topic.partitionsByLeaderPort().entrySet()) {
            List<MetadataResponsePartition> partitions = leader.getValue();
            TrainingConnection connection = getConnection(leader.getKey());
            List<RequestHeader> headers = new ArrayList<>();
            for (int requestIndex = 0; requestIndex < PIPELINE_DEPTH; requestIndex++) {
                headers.add(connection.writeRequest(createRequest(topic, partitions, requestIndex), 13));
            }
            for (RequestHeader header : headers) {
                connection.readSuccess(header, ProduceResponseData.class);
                partitions.forEach(
                        partition -> nextSequences.merge(partition.partitionIndex(), RECORDS_PER_BATCH, Integer::sum));
            }
        }
        Utils.sleep(LINGER_MS);
    }

    private ProduceRequestData createRequest(
            Topic topic, List<MetadataResponsePartition> partitions, int inFlightCount) {
        ProduceRequestData request =
                new ProduceRequestData().setAcks((short) -1).setTimeoutMs(REQUEST_TIMEOUT_MS);
        request.topicData()
                .add(new TopicProduceData()
                        .setTopicId(topic.id())
                        .setPartitionData(partitions.stream()
                                .map(partition -> createBatch(partition.partitionIndex(), inFlightCount))
                                .toList()));
        return request;
    }

    /** A retry must have the same bytes as the first attempt. */
    private PartitionProduceData createBatch(int partitionIndex, int inFlightCount) {
        int sequence = nextSequences.getOrDefault(partitionIndex, 0) + inFlightCount * RECORDS_PER_BATCH;
        SplittableRandom random = new SplittableRandom(((long) partitionIndex << Integer.SIZE) + sequence);
        SimpleRecord[] records = Stream.generate(() -> createRecord(random))
                .limit(RECORDS_PER_BATCH)
                .toArray(SimpleRecord[]::new);
        return new PartitionProduceData()
                .setIndex(partitionIndex)
                .setRecords(MemoryRecords.withIdempotentRecords(
                        Compression.NONE, producerId, (short) 0, sequence, records));
    }

    /** Hexadecimal text is compressible, so the storage's compression runs too. */
    private SimpleRecord createRecord(SplittableRandom random) {
        byte[] bytes = new byte[RANDOM_BYTES_PER_RECORD];
        random.nextBytes(bytes);
        return new SimpleRecord(
                timestampMs,
                Utils.utf8(Integer.toString(random.nextInt())),
                Utils.utf8(HexFormat.of().formatHex(bytes)));
    }
}
