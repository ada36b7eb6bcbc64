package io.runflat.kafka;

import static io.runflat.kafka.TestBatches.createBatch;
import static io.runflat.kafka.TestRequests.createFetch;
import static io.runflat.kafka.TestRequests.createPosition;
import static io.runflat.kafka.TestRequests.createProduce;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.runflat.kafka.memory.ClientMemory;
import io.runflat.metadata.TopicInfo;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ConnectionTest {
    @AutoClose
    private final TestBroker broker = new TestBroker();

    private final TopicInfo topic = broker.createTopic("events", 8, Map.of("max.message.bytes", "20000000"));
    private final FakePartition partition = broker.getPartition(topic, 0);
    private final TestClient client = broker.connectClient();

    @Test
    void respondsToUnknownApiVersionsVersionInVersionZeroAndStaysOpen() {
        byte[] frame = client.encodeRequest(new ApiVersionsRequestData(), 0);
        ByteBuffer.wrap(frame).putShort(6, (short) 99);
        client.sendBytes(frame);

        ApiVersionsResponseData rejection = client.receiveResponse(ApiVersionsResponseData.class);

        assertThat(rejection.errorCode()).isEqualTo(Errors.UNSUPPORTED_VERSION.code());
        assertThat(rejection.apiKeys().find(ApiKeys.API_VERSIONS.id).maxVersion())
                .isEqualTo((short) 5);
        assertServes(client);
    }

    @Test
    void pacesABurstOfNewConnectionsButNotTheEstablishedOnes() {
        for (int i = 0; i < 300; i++) {
            broker.connectClient();
        }
        TestClient last = broker.connectClient();
        last.sendRequest(new ApiVersionsRequestData(), 0);

        assertServes(client);
        assertThat(last.hasResponseWithin(200)).isFalse();
        assertThat(last.hasResponseWithin(100)).isTrue();
    }

    @Test
    void skipsNewConnectionsThatCloseWhileTheyWait() {
        Stream.generate(broker::connectClient)
                .limit(300)
                .toList()
                .forEach(waiting -> waiting.channel.finishAndReleaseAll());
        TestClient last = broker.connectClient();
        last.sendRequest(new ApiVersionsRequestData(), 0);

        assertThat(last.hasResponseWithin(10)).isTrue();
    }

    @Test
    void appendsPipelinedRequestsAtOnceAndRespondsInOrder() {
        partition.autoCommit = false;
        client.sendRequest(createProduce(topic, createBatch(10)), 13);
        client.sendRequest(new MetadataRequestData(), 13);
        client.sendRequest(createProduce(topic, createBatch(20)), 13);

        assertThat(client.hasResponseWithin(100)).isFalse();
        assertThat(partition.batches).hasSize(2);

        partition.commitBatches();
        assertThat(receiveBaseOffset(client)).isZero();
        client.receiveResponse(MetadataResponseData.class);
        assertThat(receiveBaseOffset(client)).isEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3, 4, 100, 5000})
    void reassemblesFramesFromReadsOfAnySize(int readSize) {
        ByteBuffer stream = ByteBuffer.allocate(20_000);
        for (int i = 0; i < 5; i++) {
            stream.put(client.encodeRequest(createProduce(topic, createBatch(700 * i)), 13));
        }
        for (int index = 0; index < stream.position(); index += readSize) {
            client.sendBytes(Arrays.copyOfRange(stream.array(), index, Math.min(index + readSize, stream.position())));
        }
        for (int i = 0; i < 5; i++) {
            assertThat(receiveBaseOffset(client)).isEqualTo(i);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {-1, 0, 9, TestBroker.MAX_REQUEST_BYTES + 1})
    void closesOnlyTheConnectionThatDeclaresAnInvalidSize(int size) {
        TestClient other = broker.connectClient();
        client.sendBytes(ByteBuffer.allocate(4).putInt(size).array());

        assertThat(client.isClosedWithin(1)).isTrue();
        assertServes(other);
    }

    @Test
    void closesOnUnsupportedApiOrVersion() {
        byte[] frame = client.encodeRequest(createProduce(topic, createBatch(10)), 3);
        client.sendBytes(ByteBuffer.wrap(frame.clone()).putShort(6, (short) 2).array());
        TestClient other = broker.connectClient();
        other.sendBytes(ByteBuffer.wrap(frame).putShort(4, (short) 999).array());

        assertThat(client.isClosedWithin(1)).isTrue();
        assertThat(other.isClosedWithin(1)).isTrue();
        assertThat(partition.batches).isEmpty();
    }

    @Test
    void closesOnArrayAboveTheElementLimit() {
        var topicData = new MetadataRequestData.MetadataRequestTopic().setName("a");
        client.sendRequest(new MetadataRequestData().setTopics(Collections.nCopies(70_000, topicData)), 9);

        assertThat(client.isClosedWithin(1)).isTrue();
    }

    @Test
    void respondsOrClosesOnCorruptedRequests() {
        Random random = new Random(1);
        partition.addBatch(createBatch(10));
        for (int i = 0; i < 1500; i++) {
            TestClient sender = broker.connectClient();
            byte[] frame = switch (i % 3) {
                case 0 -> sender.encodeRequest(createProduce(topic, createBatch(5), createBatch(5)), 3 + i % 11);
                case 1 ->
                    sender.encodeRequest(
                            createFetch(topic, createPosition(0, 0), createPosition(1, 0)), 4 + i / 3 % 15);
                default -> sender.encodeRequest(new MetadataRequestData(), i % 14);
            };
            frame[4 + random.nextInt(frame.length - 4)] = (byte) random.nextInt();
            sender.sendBytes(frame);

            assertThat(sender.hasResponseWithin(1000) || sender.isClosedWithin(2 * TestBroker.IDLE_TIMEOUT_MS))
                    .isTrue();
            sender.channel.finishAndReleaseAll();
        }
        assertServes(broker.connectClient());
    }

    @Test
    void allocatesForTheBytesReceivedNotTheDeclaredSize() {
        client.sendBytes(
                ByteBuffer.allocate(104).putInt(TestBroker.MAX_REQUEST_BYTES).array());

        assertThat(broker.process.getAllocatedBytes()).isBetween(100L, 1000L);
    }

    @Test
    void stopsReadingAtTheInFlightLimitAndResumes() {
        partition.autoCommit = false;
        for (int i = 0; i < 1100; i++) {
            client.sendRequest(createProduce(topic, createBatch(1)), 13);
        }
        broker.scheduler.runForMs(100);
        assertThat(partition.batches).hasSize(1024);
        assertThat(client.channel.config().isAutoRead()).isFalse();

        partition.autoCommit = true;
        partition.commitBatches();
        for (int i = 0; i < 1100; i++) {
            assertThat(receiveBaseOffset(client)).isEqualTo(i);
        }
        assertThat(client.channel.config().isAutoRead()).isTrue();
    }

    @Test
    void letsOneLargeRequestAtATimeExceedExhaustedMemory() {
        TestClient second = broker.connectClient();
        byte[] firstFrame = client.encodeRequest(createProduce(topic, createBatch(5 << 20)), 13);
        byte[] secondFrame = second.encodeRequest(createProduce(topic, createBatch(5 << 20)), 13);
        client.sendBytes(Arrays.copyOf(firstFrame, 2 << 20));
        broker.scheduler.runForMs(5);
        second.sendBytes(Arrays.copyOf(secondFrame, 2 << 20));
        broker.scheduler.runForMs(5);

        assertThat(client.channel.config().isAutoRead()).isTrue();
        assertThat(second.channel.config().isAutoRead()).isFalse();
        assertServes(broker.connectClient());

        client.sendBytes(Arrays.copyOfRange(firstFrame, 2 << 20, firstFrame.length));
        assertThat(receiveBaseOffset(client)).isZero();
        broker.scheduler.runForMs(20);
        assertThat(second.channel.config().isAutoRead()).isTrue();
    }

    @Test
    void closesAnIncompleteRequestThatHoldsExhaustedMemory() {
        client.sendBytes(ByteBuffer.allocate(2 << 20).putInt(10 << 20).array());

        assertThat(client.isClosedWithin(19_000)).isFalse();
        assertThat(client.isClosedWithin(12_000)).isTrue();
    }

    @Test
    void stopsServingAClientThatDoesNotReadAndShrinksOtherFetches() {
        for (int i = 0; i < 200; i++) {
            partition.addBatch(createBatch(30_000));
        }
        broker.scheduler.runForMs(10);
        client.channel.pipeline().addFirst(new ChannelOutboundHandlerAdapter() {
            @Override
            public void flush(ChannelHandlerContext context) {
                // The socket accepts nothing.
            }
        });
        var fetch = createFetch(topic, createPosition(0, 0).setPartitionMaxBytes(10 << 20));
        client.sendRequest(fetch, 18);
        client.sendRequest(fetch, 18);
        broker.scheduler.runForMs(100);

        assertThat(client.channel.config().isAutoRead()).isFalse();
        assertThat(broker.getUsedBytes(ClientMemory.Pool.RESPONSES)).isBetween(TestBroker.MEMORY_BYTES, 7_000_000L);
        FetchResponseData response = broker.connectClient().callApi(fetch, 18, FetchResponseData.class);
        assertThat(TestRequests.listOffsets(
                        TestRequests.listPartitions(response).getFirst()))
                .isEqualTo(List.of(0L, 1L));
        assertThat(client.isClosedWithin(31_000)).isTrue();
    }

    @Test
    void closesAfterTheIdleTimeout() {
        broker.scheduler.runForMs(TestBroker.IDLE_TIMEOUT_MS / 2);
        assertServes(client);

        assertThat(client.isClosedWithin(TestBroker.IDLE_TIMEOUT_MS - 100)).isFalse();
        assertThat(client.isClosedWithin(11_000)).isTrue();
    }

    @Test
    void appendsReceivedRequestsWithoutAcksAfterTheClientCloses() {
        partition.autoCommit = false;
        for (int i = 0; i < 1100; i++) {
            client.sendWithoutResponse(createProduce(topic, createBatch(1)).setAcks((short) 0), 13);
        }
        client.channel.finishAndReleaseAll();
        broker.scheduler.runForMs(100);

        assertThat(partition.batches).hasSize(1100);
    }

    @Test
    void waitingRequestsDoNotPinTheirReadBuffer() {
        ByteBuf input = client.channel.alloc().directBuffer(1 << 20);
        for (int i = 0; i < 3; i++) {
            input.writeBytes(client.encodeRequest(createFetch(topic, createPosition(0, 0)), 12));
        }

        client.channel.writeInbound(input);

        assertThat(client.hasResponseWithin(100)).isFalse();
        assertThat(broker.process.getAllocatedBytes()).isLessThan(1_000);
        for (int i = 0; i < 3; i++) {
            assertThat(client.receiveResponse(FetchResponseData.class).errorCode())
                    .isZero();
        }
    }

    @Test
    void produceThatWaitsForAWorkerIsChargedForItsReadBuffer() {
        broker.decompressionLoop.setStalled(true);
        byte[] frame = client.encodeRequest(createProduce(topic, createBatch("gzip", 1 << 20, 1000)), 12);
        client.channel.writeInbound(client.channel.alloc().directBuffer(1 << 20).writeBytes(frame));
        broker.scheduler.runForMs(100);
        long unchargedBytes = broker.process.getAllocatedBytes() - broker.getUsedBytes(ClientMemory.Pool.REQUESTS);
        broker.decompressionLoop.setStalled(false);

        assertThat(unchargedBytes).isLessThan(64 * 1024);
    }

    private static long receiveBaseOffset(TestClient receiver) {
        ProduceResponseData response = receiver.receiveResponse(ProduceResponseData.class);
        return response.responses()
                .iterator()
                .next()
                .partitionResponses()
                .getFirst()
                .baseOffset();
    }

    private static void assertServes(TestClient sender) {
        assertThat(sender.callApi(new ApiVersionsRequestData(), 3, ApiVersionsResponseData.class)
                        .errorCode())
                .isZero();
    }
}
