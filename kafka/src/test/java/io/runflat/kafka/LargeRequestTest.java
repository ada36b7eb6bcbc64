package io.runflat.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.runflat.metadata.TopicInfo;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.message.AlterConfigsRequestData;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.DeleteTopicsRequestData;
import org.apache.kafka.common.message.DescribeConfigsRequestData;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.IncrementalAlterConfigsRequestData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LargeRequestTest {
    private static final int PARTITION_COUNT = 5_000;
    private static final MetadataRequestData ALL_TOPICS = new MetadataRequestData().setTopics(null);

    @AutoClose
    private final TestBroker broker = new TestBroker();

    private final TopicInfo topic = broker.createTopic("events", PARTITION_COUNT);
    private final TestClient client = broker.connectClient();

    @Test
    void clientsThatDoNotReadStayWithinThePoolAndAreClosed() {
        List<TestClient> nonReaders =
                Stream.generate(broker::connectClient).limit(8).toList();
        for (TestClient nonReader : nonReaders) {
            nonReader.channel.pipeline().addFirst(new ChannelOutboundHandlerAdapter() {
                @Override
                public void flush(ChannelHandlerContext context) {
                    // The socket accepts nothing.
                }
            });
            IntStream.range(0, 1_000).forEach(_ -> nonReader.sendRequest(ALL_TOPICS, 12));
        }
        broker.scheduler.runForMs(500);

        assertThat(broker.process.getAllocatedBytes())
                .isBetween(TestBroker.MEMORY_BYTES, TestBroker.MEMORY_BYTES + (1 << 20));
        client.sendRequest(new MetadataRequestData(), 12);
        assertThat(client.hasResponseWithin(10)).as("small response").isTrue();
        client.receiveResponse(MetadataResponseData.class);
        assertThat(client.callApi(ALL_TOPICS, 12, MetadataResponseData.class).topics())
                .hasSize(1);
        assertThat(nonReaders).anyMatch(nonReader -> !nonReader.channel.isOpen());
    }

    @Test
    void wideFetchReturnsEveryPartitionAndKeepsTheRequestOrder() {
        broker.getPartition(topic, PARTITION_COUNT - 1).addBatch(TestBatches.createBatch(10));
        broker.scheduler.runForMs(1);

        client.sendRequest(createWideFetch(), 12);
        client.sendRequest(new ApiVersionsRequestData(), 0);

        var partitions = TestRequests.listPartitions(client.receiveResponse(FetchResponseData.class));
        assertThat(partitions).hasSize(PARTITION_COUNT).allMatch(partition -> partition.highWatermark() >= 0);
        assertThat(TestRequests.listOffsets(partitions.getLast())).containsExactly(0L);
        client.receiveResponse(ApiVersionsResponseData.class);
    }

    @Test
    void wideProduceIsAppendedBeforeTheNextRequest() {
        byte[][] batches = Collections.nCopies(PARTITION_COUNT, TestBatches.createBatch(10))
                .toArray(byte[][]::new);
        batches[0] = TestBatches.createBatch("gzip", 5 << 20, 1);
        client.sendRequest(TestRequests.createProduce(topic, batches), 9);
        client.sendRequest(TestRequests.createProduce(topic, TestBatches.createBatch(10)), 9);

        for (long offset = 0; offset < 2; offset++) {
            assertThat(client.receiveResponse(ProduceResponseData.class)
                            .responses()
                            .iterator()
                            .next()
                            .partitionResponses())
                    .hasSize(offset == 0 ? PARTITION_COUNT : 1)
                    .map(ProduceResponseData.PartitionProduceResponse::baseOffset)
                    .containsOnly(offset);
        }
    }

    /** Closing the broker checks that no memory and no listener remains. */
    @Test
    void releasesAWideFetchWhoseConnectionClosesAtAnyStep() {
        for (int delayMicros = 0; delayMicros < 600; delayMicros += 15) {
            TestClient closing = broker.connectClient();
            broker.scheduler.runForMs(5);
            closing.sendRequest(createWideFetch(), 12);
            broker.scheduler.scheduleNanos(1_000L * delayMicros, closing.channel::finishAndReleaseAll);
            assertThat(closing.isClosedWithin(5)).isTrue();
        }
    }

    @Test
    void rejectsManyEqualKeysBeforeTheirTableGrows() {
        int topicCount = 3_000;
        // Produce v3 without a client ID or a transactional ID; each topic has an empty name and no partitions.
        ByteBuffer frame = ByteBuffer.allocate(26 + 6 * topicCount);
        frame.putInt(frame.capacity() - 4)
                .putShort((short) 0)
                .putShort((short) 3)
                .putInt(0)
                .putInt(-1);
        frame.putShort((short) 1).putInt(0).putInt(topicCount);

        client.sendBytes(frame.array());

        assertThat(client.isClosedWithin(10)).isTrue();
        assertThat(client.hasResponseWithin(10)).isFalse();
    }

    @Test
    void rejectsAStringThatCouldNotBeEncodedAgain() {
        String name = "x".repeat(11_000);
        byte[] frame = client.encodeRequest(
                new DescribeConfigsRequestData()
                        .setResources(List.of(new DescribeConfigsRequestData.DescribeConfigsResource()
                                .setResourceName("events")
                                .setConfigurationKeys(List.of(name)))),
                1);
        for (int index = 0; index < frame.length; index++) {
            frame[index] = frame[index] == 'x' ? (byte) 0xFF : frame[index];
        }

        client.sendBytes(frame);

        assertThat(client.isClosedWithin(10)).isTrue();
        assertThat(client.hasResponseWithin(10)).isFalse();
    }

    @Test
    void exceptionInAHandlerClosesOnlyItsConnection() {
        broker.adminResponder = _ -> "not a response";
        TestClient other = broker.connectClient();

        client.sendRequest(new DeleteTopicsRequestData().setTopicNames(List.of("events")), 5);

        assertThat(client.isClosedWithin(100)).isTrue();
        assertThat(other.callApi(ALL_TOPICS, 12, MetadataResponseData.class).topics())
                .hasSize(1);
    }

    /** "Aa" and "BB" have the same hash code. The simulated clock stands still while a worker decodes. */
    @Test
    void rejectsCollidingTopicNamesBeforeTheirTableGrows() {
        assertCreationIsRejected(index ->
                Integer.toBinaryString(1_024 + index).replace("0", "Aa").replace("1", "BB"));
    }

    @Test
    void rejectsARepeatedTopicNameBeforeItsTableGrows() {
        assertCreationIsRejected(_ -> "repeated");
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 7})
    void rejectsARepeatedPartitionIndex(int version) {
        var created = new CreateTopicsRequestData.CreatableTopic().setName("assigned");
        for (int index = 0; index < 1_024; index++) {
            created.assignments()
                    .add(new CreateTopicsRequestData.CreatableReplicaAssignment().setBrokerIds(List.of(1)));
        }
        var request = new CreateTopicsRequestData();
        request.topics().add(created);

        assertThat(isRejected(request, version)).isTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 2})
    void rejectsARepeatedResourceName(int version) {
        var request = new AlterConfigsRequestData();
        for (int index = 0; index < 1_024; index++) {
            request.resources().add(new AlterConfigsRequestData.AlterConfigsResource().setResourceName("events"));
        }

        assertThat(isRejected(request, version)).isTrue();
    }

    @Test
    void rejectsASettingThatOneResourceRepeats() {
        assertThat(isRejected(createSettingChanges(1, 1_024), 1)).isTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void acceptsOneSettingForManyResources(int version) {
        assertThat(isRejected(createSettingChanges(1_024, 1), version)).isFalse();
    }

    private static IncrementalAlterConfigsRequestData createSettingChanges(int resourceCount, int repetitionCount) {
        var request = new IncrementalAlterConfigsRequestData();
        for (int index = 0; index < resourceCount; index++) {
            var resource =
                    new IncrementalAlterConfigsRequestData.AlterConfigsResource().setResourceName("topic-" + index);
            for (int count = 0; count < repetitionCount; count++) {
                resource.configs()
                        .add(new IncrementalAlterConfigsRequestData.AlterableConfig()
                                .setName("retention.ms")
                                .setValue(null));
            }
            request.resources().add(resource);
        }
        return request;
    }

    private void assertCreationIsRejected(IntFunction<String> createName) {
        int nameCount = 1_024;
        var topics = new CreateTopicsRequestData.CreatableTopicCollection(nameCount);
        for (int index = 0; index < nameCount; index++) {
            topics.add(new CreateTopicsRequestData.CreatableTopic().setName(createName.apply(index)));
        }

        assertThat(isRejected(new CreateTopicsRequestData().setTopics(topics), 7))
                .isTrue();
    }

    private boolean isRejected(ApiMessage request, int version) {
        client.sendRequest(request, version);
        boolean isRejected = client.isClosedWithin(1_000);
        broker.scheduler.runForMs(120_000); // An accepted request holds its heap until its timeout.
        return isRejected;
    }

    private FetchRequestData createWideFetch() {
        return TestRequests.createFetch(
                topic,
                IntStream.range(0, PARTITION_COUNT)
                        .mapToObj(index -> TestRequests.createPosition(index, 0))
                        .toArray(FetchRequestData.FetchPartition[]::new));
    }
}
