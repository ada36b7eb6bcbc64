package io.runflat.kafka;

import static io.runflat.kafka.TestBatches.createBatch;
import static io.runflat.kafka.TestRequests.createFetch;
import static io.runflat.kafka.TestRequests.createPosition;
import static io.runflat.kafka.TestRequests.listOffsets;
import static io.runflat.kafka.TestRequests.listPartitions;
import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.common.PendingRead;
import io.runflat.metadata.TopicInfo;
import io.runflat.replication.Shard;
import io.runflat.storage.ReadStatus;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Partition 0 gets a record before each Fetch. The others have a backlog that is not in memory. */
class FetchProgressTest {
    private static final int MAX_PARTITION_COUNT = 2_000;

    @AutoClose
    private final TestBroker broker = new TestBroker();

    private final TopicInfo topic = broker.createTopic("events", MAX_PARTITION_COUNT);
    private final FakeColdSource source = new FakeColdSource();
    private final long[] offsets = new long[MAX_PARTITION_COUNT];
    private TestClient client = broker.connectClient();
    private int partitionCount = 1;
    private int maxBytes = 1 << 20;
    private int partitionMaxBytes = 1 << 20;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void slowConsumerGetsColdRecordsInEachResponse(boolean reconnects) {
        addColdPartitions(source, 1, 10, 1_000);

        for (int count = 1; count <= 10; count++) {
            client = reconnects ? broker.connectClient() : client;
            fetchRecords();
            assertThat(offsets[0]).isEqualTo(count);
            assertThat(offsets[1]).isGreaterThanOrEqualTo(Math.min(count, 10));
            broker.scheduler.runForMs(3_000);
        }
        assertThat(source.loadCount).isEqualTo(10);
    }

    @Test
    void slowConsumerWaitsLongerOnceAResultWasEvicted() {
        addColdPartitions(source, 1, 100, 600_000);
        source.latencyMs = 2_000;

        for (int count = 0; count < 10; count++) {
            fetchRecords();
            broker.scheduler.runForMs(5_000);
        }

        assertThat(offsets[1]).isEqualTo(9);
        assertThat(source.loadCount).isEqualTo(10);
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 3_000})
    void stalledSourceDelaysLiveRecordsOnceAndNoOtherSource(long pollIntervalMs) {
        FakeColdSource stalled = new FakeColdSource();
        stalled.isStalled = true;
        addColdPartitions(stalled, 50, 1, 100_000);
        addColdPartitions(source, 1, 3, 100_000);
        long totalDelayMs = 0;

        for (int count = 0; count < 100; count++) {
            totalDelayMs += fetchRecords();
            broker.scheduler.runForMs(Math.max(pollIntervalMs, 5));
        }

        assertThat(offsets[0]).isEqualTo(100);
        assertThat(offsets[51]).isEqualTo(3);
        assertThat(totalDelayMs).isLessThan(2_000);
    }

    /** One read takes the whole response. */
    @ParameterizedTest
    @ValueSource(longs = {5, 3_000})
    void stalledReadsDoNotBlockOtherPartitionsOfTheirSource(long pollIntervalMs) {
        addColdPartitions(source, 20, 2, 600_000);
        IntStream.rangeClosed(1, 4).forEach(index -> source.stalledPartitions.add(broker.getPartition(topic, index)));

        for (int count = 0; count < (pollIntervalMs == 5 ? 2_000 : 100); count++) {
            fetchRecords();
            broker.scheduler.runForMs(pollIntervalMs);
        }

        assertThat(Arrays.copyOfRange(offsets, 5, 21)).containsOnly(2);
    }

    @Test
    void stalledSourceGetsABoundedNumberOfReads() {
        addColdPartitions(source, 1_000, 1, 600_000);
        source.isStalled = true;

        for (int count = 0; count < 100; count++) {
            fetchRecords();
            broker.scheduler.runForMs(1_000);
        }

        assertThat(source.loadCount).isLessThanOrEqualTo(36);
    }

    @Test
    void liveRecordEndsAQuickConsumersLongWait() {
        addColdPartitions(source, 1, 1, 1_000);
        source.latencyMs = 2_000;
        fetchRecords();
        broker.scheduler.runForMs(5_000);
        fetchRecords();
        assertThat(source.loadCount)
                .as("the repeated read starts the long waits")
                .isEqualTo(2);
        client.callApi(createRequest().setMaxWaitMs(0), 18, FetchResponseData.class);
        addColdPartitions(source, 1, 1, 1_000);
        source.isStalled = true;
        client.sendRequest(createRequest().setMaxWaitMs(500), 18);
        assertThat(client.hasResponseWithin(100)).isFalse();

        broker.getPartition(topic, 0).addBatch(createBatch(10));

        assertThat(client.hasResponseWithin(5)).isTrue();
    }

    @Test
    void quickConsumersLiveRecordsWaitForNoRead() {
        addColdPartitions(source, 3, 20, 100_000);
        source.latencyMs = 200;
        fetchRecords();

        for (int count = 0; count < 100; count++) {
            assertThat(fetchRecords()).isLessThan(5);
            broker.scheduler.runForMs(100);
        }

        assertThat(Arrays.copyOfRange(offsets, 1, 4)).containsOnly(20);
    }

    /** In the last two, a batch exceeds the partition's limit or also the response's. */
    @ParameterizedTest
    @CsvSource({
        "0, 1048576, 1048576",
        "3000, 1048576, 1048576",
        "0, 1048576, 50000",
        "3000, 1048576, 50000",
        "0, 1000, 1000",
        "3000, 1000, 1000"
    })
    void replayOfManyPartitionsLoadsEachBatchOnce(long pollIntervalMs, int responseLimit, int partitionLimit) {
        addColdPartitions(source, 40, 2, 200_000);
        maxBytes = responseLimit;
        partitionMaxBytes = partitionLimit;

        for (int count = 0; Arrays.stream(offsets, 1, 41).sum() < 80; count++) {
            assertThat(count).isLessThan(pollIntervalMs == 0 ? 1_000 : 200);
            fetchRecords();
            broker.scheduler.runForMs(Math.max(pollIntervalMs, 10));
        }

        assertThat(source.loadCount).isBetween(80, 100);
        assertThat(offsets[0]).isPositive();
    }

    @Test
    void fetchStartsFewReadsWhichEndWithItsConnection() {
        addColdPartitions(source, 1_000, 1, 100);
        source.isStalled = true;
        fetchRecords();
        fetchRecords();
        assertThat(source.loadCount).isBetween(1, 64);

        var _ = client.channel.close();
        broker.scheduler.runForMs(10);

        assertThat(source.admittedReads).allMatch(read -> read.getState() == PendingRead.State.CANCELED);
    }

    /** The Java client 3 removes a partition from its session while a result for it is buffered. */
    @Test
    void incrementalResponseOmitsAPartitionThatWaitsForItsRead() {
        addColdPartitions(source, 1, 1, 100);
        source.isStalled = true;
        int sessionId = client.callApi(createRequest().setSessionEpoch(0), 18, FetchResponseData.class)
                .sessionId();
        broker.getPartition(topic, 1).addBatch(createBatch(10));

        var response = client.callApi(
                createFetch(topic).setSessionId(sessionId).setSessionEpoch(1), 18, FetchResponseData.class);

        assertThat(listPartitions(response)).isEmpty();
    }

    /** A pass over so many partitions of one shard takes several tasks. */
    @Test
    void changeDuringAPassWakesTheLongPoll() {
        partitionCount = MAX_PARTITION_COUNT;
        FakePartition early = broker.getPartition(topic, 0);
        Shard shard = broker.getShard(early.getId());
        List<FakePartition> partitions = IntStream.range(0, partitionCount)
                .mapToObj(index -> broker.getPartition(topic, index))
                .filter(partition -> broker.getShard(partition.getId()).equals(shard))
                .toList();
        for (FakePartition partition : partitions) {
            partition.addBatch(createBatch(partition.equals(early) ? 200_000 : 1));
            partition.readStatus = ReadStatus.PENDING;
        }
        client.sendRequest(createRequest().setMinBytes(200_000).setMaxWaitMs(10_000), 18);
        assertThat(client.hasResponseWithin(100)).isFalse();
        partitions.get(1).readListener = () -> {
            early.readStatus = ReadStatus.OK;
            runListeners(early);
        };

        shard.getLoop().execute(() -> partitions.forEach(FetchProgressTest::runListeners));

        assertThat(client.hasResponseWithin(100)).isTrue();
    }

    private static void runListeners(FakePartition partition) {
        List.copyOf(partition.listeners).forEach(Runnable::run);
    }

    private void addColdPartitions(FakeColdSource coldSource, int count, int batchCount, int valueBytes) {
        for (int added = 0; added < count; added++) {
            FakePartition partition = broker.getPartition(topic, partitionCount++);
            for (int index = 0; index < batchCount; index++) {
                partition.addBatch(createBatch(valueBytes));
            }
            partition.coldSource = coldSource;
        }
        broker.scheduler.runForMs(1);
    }

    private FetchRequestData createRequest() {
        return createFetch(
                        topic,
                        IntStream.range(0, partitionCount)
                                .mapToObj(index ->
                                        createPosition(index, offsets[index]).setPartitionMaxBytes(partitionMaxBytes))
                                .toArray(FetchPartition[]::new))
                .setMaxBytes(maxBytes);
    }

    /** Returns the time until the response. */
    private long fetchRecords() {
        broker.getPartition(topic, 0).addBatch(createBatch(10));
        broker.scheduler.runForMs(1);
        long startMs = broker.scheduler.getNowMs();
        for (PartitionData result : listPartitions(client.callApi(createRequest(), 18, FetchResponseData.class))) {
            offsets[result.partitionIndex()] += listOffsets(result).size();
        }
        return broker.scheduler.getNowMs() - startMs;
    }
}
