package io.runflat.simulator.workload;

import static io.runflat.simulator.check.KeyValueChecker.TOPIC_NAME;
import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.buffer.Unpooled;
import io.runflat.simulator.check.HistoryChecker;
import io.runflat.simulator.check.KeyValueChecker.Entry;
import io.runflat.simulator.client.ClientPolicy;
import io.runflat.simulator.client.KafkaClient;
import io.runflat.simulator.client.TopicMetadata;
import io.runflat.simulator.cluster.SimulatedCluster;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.jspecify.annotations.Nullable;

/**
 * Updates and deletes keys in the first partition of the compacted topic, and reads it from the start again and again.
 */
public final class TableClient extends SimulatedClient {
    private static final long STEP_INTERVAL_MS = 40;
    private static final int KEY_WINDOW = 12;

    /** The window of keys moves, so that each key has a last record. */
    private static final int RECORDS_PER_KEY = 8;

    private final HistoryChecker history;
    private final KafkaClient producer;
    private final KafkaClient consumer;
    private final TopicMetadata metadata;
    private int recordCount;
    private long fetchOffset;
    private boolean producing;
    private boolean fetching;
    private boolean finished;

    public TableClient(SimulatedCluster cluster, HistoryChecker history) {
        super(cluster, STEP_INTERVAL_MS);
        this.history = history;
        this.producer = new KafkaClient(cluster, ClientPolicy.JAVA);
        this.consumer = new KafkaClient(cluster, ClientPolicy.JAVA);
        this.metadata = new TopicMetadata(cluster, producer, TOPIC_NAME, () -> {});
    }

    @Override
    public boolean isFinished() {
        return finished;
    }

    @Override
    void runStep() {
        int leaderId = metadata.findLeader(0);
        if (leaderId != KafkaClient.NO_BROKER && !producing && !isFinishing()) {
            produceBatch(leaderId);
        }
        if (leaderId != KafkaClient.NO_BROKER && !fetching) {
            fetchBatches(leaderId);
        }
    }

    private void produceBatch(int leaderId) {
        List<Entry> entries = new ArrayList<>();
        for (int count = random.nextInt(1, 6); count > 0; count--) {
            int keyIndex = recordCount++ / RECORDS_PER_KEY + random.nextInt(KEY_WINDOW);
            // Some keys are long enough to be mapped by their digest.
            String key = "k".repeat(keyIndex % 3 * 20) + keyIndex;
            entries.add(new Entry(key, random.nextInt(3) == 0 ? null : recordCount + "v".repeat(random.nextInt(100))));
        }
        SimpleRecord[] records = entries.stream()
                .map(entry -> new SimpleRecord(0, entry.key().getBytes(US_ASCII), encodeText(entry.value())))
                .toArray(SimpleRecord[]::new);
        Compression codec = random.nextInt(4) == 0 ? Compression.gzip().build() : Compression.NONE;
        ProduceRequestData request =
                new ProduceRequestData().setAcks((short) -1).setTimeoutMs(producer.getRequestTimeoutMs());
        request.topicData()
                .add(new ProduceRequestData.TopicProduceData()
                        .setName(TOPIC_NAME)
                        .setTopicId(metadata.getTopicId())
                        .setPartitionData(List.of(new ProduceRequestData.PartitionProduceData()
                                .setRecords(MemoryRecords.withRecords(codec, records)))));
        producing = true;
        producer.sendRequest(leaderId, request, ProduceResponseData.class, response -> {
            producing = false;
            var result = response == null
                    ? null
                    : response.responses()
                            .iterator()
                            .next()
                            .partitionResponses()
                            .getFirst();
            if (result == null || result.errorCode() != Errors.NONE.code()) {
                metadata.requestRefresh();
                return;
            }
            history.getKeyValueChecker().recordBatch(result.baseOffset(), entries);
        });
    }

    private void fetchBatches(int leaderId) {
        fetchOffset =
                Math.max(fetchOffset, history.getLog(metadata.getPartitionId(0)).getHighestStartOffset());
        FetchRequestData request = new FetchRequestData()
                .setMaxBytes(1 << 20)
                .setTopics(List.of(new FetchRequestData.FetchTopic()
                        .setTopic(TOPIC_NAME)
                        .setTopicId(metadata.getTopicId())
                        .setPartitions(List.of(new FetchRequestData.FetchPartition()
                                .setFetchOffset(fetchOffset)
                                .setPartitionMaxBytes(random.nextInt(100, 20_000))))));
        fetching = true;
        consumer.sendRequest(leaderId, request, FetchResponseData.class, this::handleFetchResponse);
    }

    private void handleFetchResponse(@Nullable FetchResponseData response) {
        fetching = false;
        var result = response == null || response.responses().isEmpty()
                ? null
                : response.responses().getFirst().partitions().getFirst();
        if (result == null || result.errorCode() != Errors.NONE.code()) {
            metadata.requestRefresh();
            return;
        }
        if (result.records() instanceof MemoryRecords records && result.highWatermark() >= 0) {
            fetchOffset = history.checkFetchedBatches(
                    metadata.getPartitionId(0),
                    Unpooled.wrappedBuffer(records.buffer()),
                    fetchOffset,
                    result.highWatermark());
        }
        if (fetchOffset == result.highWatermark()) {
            fetchOffset = 0;
            finished = isFinishing();
        }
    }

    private static byte @Nullable [] encodeText(@Nullable String text) {
        return text == null ? null : text.getBytes(US_ASCII);
    }

    @Override
    public String toString() {
        return "table client at offset " + fetchOffset;
    }
}
