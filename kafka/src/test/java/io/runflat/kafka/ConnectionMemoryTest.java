package io.runflat.kafka;

import static io.runflat.kafka.TestBatches.createBatch;
import static io.runflat.kafka.TestRequests.createFetch;
import static io.runflat.kafka.TestRequests.createPosition;
import static io.runflat.kafka.TestRequests.createProduce;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.RecvByteBufAllocator;
import io.runflat.kafka.memory.ClientMemory.Pool;
import io.runflat.metadata.SecurityState;
import io.runflat.metadata.TopicInfo;
import io.runflat.metadata.security.QuotaKey;
import io.runflat.metadata.security.QuotaKey.Match;
import io.runflat.metadata.security.QuotaKey.Selector;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.Stream;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.types.RawTaggedField;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The direct memory of many connections stays within a multiple of the pools. */
class ConnectionMemoryTest {
    private static final int CONNECTION_COUNT = 600;

    private final TestBroker broker = new TestBroker();
    private final TopicInfo topic = broker.createTopic("orders", 1);
    private final FakePartition partition = broker.getPartition(topic, 0);
    private long peakBytes;

    @AfterEach
    void closeBroker() {
        broker.close();
    }

    @ParameterizedTest
    @ValueSource(ints = {40_000, 100_000})
    void burstOfProduceRequestsWaitsAndCompletes(int batchBytes) {
        List<SimulatedSocket> sockets = openSockets(createProduce(topic, createBatch(batchBytes)), 13);

        for (int roundCount = 0; roundCount < 5_000 && sockets.stream().anyMatch(SimulatedSocket::hasInput); ) {
            deliverInput(sockets);
            roundCount++;
        }

        assertThat(peakBytes).isLessThan(4 * TestBroker.MEMORY_BYTES);
        assertThat(sockets)
                .allSatisfy(socket -> assertThat(socket.client
                                .receiveResponse(ProduceResponseData.class)
                                .responses()
                                .iterator()
                                .next()
                                .partitionResponses()
                                .getFirst()
                                .errorCode())
                        .isZero());
    }

    @ParameterizedTest
    @ValueSource(ints = {60_000, 100_000})
    void completeRequestsThatWaitKeepTheirReservation(int batchBytes) {
        broker.server.getMemory().getBudget(Pool.PRODUCE_HEAP).addBytes(1L << 31);
        List<SimulatedSocket> sockets =
                openSockets(createProduce(topic, createBatch(batchBytes)).setTransactionalId("x".repeat(3_000)), 13);

        for (int roundCount = 0; roundCount < 700; roundCount++) {
            deliverInput(sockets);
        }

        assertThat(peakBytes).isLessThan(4 * TestBroker.MEMORY_BYTES);
        broker.server.getMemory().getBudget(Pool.PRODUCE_HEAP).releaseBytes(1L << 31);
    }

    @ParameterizedTest
    @ValueSource(ints = {60_000, 100_000})
    void batchesThatWaitForAnAppendStayWithinAMultipleOfThePool(int batchBytes) {
        partition.holdsBatches = true;
        List<SimulatedSocket> sockets = openSockets(createProduce(topic, createBatch(batchBytes)), 13);

        deliverInputForMs(sockets, 3_000);
        for (int roundCount = 0; roundCount < 50 && partition.batches.size() < CONNECTION_COUNT; roundCount++) {
            deliverInputForMs(sockets, 500);
            partition.appendHeldBatches();
        }

        assertThat(peakBytes).isLessThan(4 * TestBroker.MEMORY_BYTES);
        assertThat(partition.batches.size()).isEqualTo(CONNECTION_COUNT);
    }

    @Test
    void waitInAQueueThatAdvancesIsNoTimeout() {
        broker.server.getMemory().getBudget(Pool.REQUESTS).addBytes(TestBroker.MEMORY_BYTES);
        ApiMessage request = createProduce(topic, createBatch(5 << 20));
        List<SimulatedSocket> sockets =
                Stream.generate(() -> new SimulatedSocket(request, 13)).limit(8).toList();

        // One request takes about 8 s.
        for (int roundCount = 0; roundCount < 300 && sockets.stream().anyMatch(SimulatedSocket::hasInput); ) {
            deliverInput(sockets);
            broker.scheduler.runForMs(1_000);
            roundCount++;
        }

        assertThat(sockets).allMatch(socket -> socket.client.hasResponseWithin(1_000));
        broker.server.getMemory().getBudget(Pool.REQUESTS).releaseBytes(TestBroker.MEMORY_BYTES);
    }

    @ParameterizedTest
    @CsvSource({"60000, 13, 1", "100000, 13, -1", "100000, 7, 1", "100000, 13, 0"})
    void requestsThatWaitForAQuotaDoNotDelayOtherClients(int batchBytes, int version, short acks) {
        setQuota(batchBytes);
        ApiMessage request =
                createProduce(topic, createBatch(batchBytes)).setAcks(acks).setTimeoutMs(600_000);
        List<SimulatedSocket> throttled = openSockets(request, version);
        deliverInputForMs(throttled, 2_000);
        int batchCount = partition.batches.size();
        assertThat(batchCount).isLessThan(CONNECTION_COUNT / 2);

        // The other client must need a reserve, even if the waiting requests leave a part of the pool.
        broker.server.getMemory().getBudget(Pool.REQUESTS).addBytes(TestBroker.MEMORY_BYTES);
        assertRequestCompletes(throttled, batchBytes, 200);

        deliverInputForMs(throttled, 40_000);
        assertThat(throttled).allMatch(socket -> socket.client.channel.isOpen());
        broker.server.getMemory().getBudget(Pool.REQUESTS).releaseBytes(TestBroker.MEMORY_BYTES);
        for (int second = 0; second < 2 * CONNECTION_COUNT && partition.batches.size() < CONNECTION_COUNT; second++) {
            deliverInputForMs(throttled, 100);
            partition.commitBatches();
            broker.scheduler.runForMs(900);
        }
        assertThat(partition.batches.size()).isEqualTo(CONNECTION_COUNT);
        assertThat(peakBytes).isLessThan(4 * TestBroker.MEMORY_BYTES);
    }

    @ParameterizedTest
    @ValueSource(ints = {60_000, 100_000})
    void stalledRequestsDelayAnotherClientByOneStallTimeout(int batchBytes) {
        List<SimulatedSocket> stalled = openSockets(createProduce(topic, createBatch(batchBytes)), 13);
        stalled.forEach(socket -> socket.input.limit(socket.input.limit() - 1));
        deliverInputForMs(stalled, 500);

        assertRequestCompletes(stalled, batchBytes, 3_000);

        assertThat(peakBytes).isLessThan(4 * TestBroker.MEMORY_BYTES);
    }

    @Test
    void stalledRequestStaysOpenWhileNoOtherWaits() {
        broker.server.getMemory().getBudget(Pool.REQUESTS).addBytes(TestBroker.MEMORY_BYTES);
        SimulatedSocket socket = new SimulatedSocket(createProduce(topic, createBatch(60_000)), 13);
        socket.input.limit(socket.input.limit() - 1);

        deliverInputForMs(List.of(socket), 10_000);

        assertThat(socket.client.channel.isOpen()).isTrue();
        broker.server.getMemory().getBudget(Pool.REQUESTS).releaseBytes(TestBroker.MEMORY_BYTES);
    }

    private void setQuota(long bytesPerSecond) {
        SecurityState state = new SecurityState();
        state.setQuota(
                new QuotaKey(
                        Selector.create(Match.DEFAULT, ""),
                        Selector.create(Match.OMITTED, ""),
                        QuotaKey.Type.PRODUCER_BYTE_RATE),
                bytesPerSecond);
        broker.securityImage = state.createImage();
    }

    /** Sends a Metadata request of about {@code sizeBytes}, to which no byte quota applies. */
    private void assertRequestCompletes(List<SimulatedSocket> otherSockets, int sizeBytes, int timeoutMs) {
        MetadataRequestData request = new MetadataRequestData();
        request.unknownTaggedFields().add(new RawTaggedField(100, new byte[sizeBytes]));
        SimulatedSocket socket = new SimulatedSocket(request, 12);
        deliverInputForMs(
                Stream.concat(otherSockets.stream(), Stream.of(socket)).toList(), timeoutMs);
        assertThat(socket.client.hasResponse()).isTrue();
    }

    private void deliverInputForMs(List<SimulatedSocket> sockets, int durationMs) {
        for (int elapsedMs = 0; elapsedMs < durationMs; elapsedMs += 10) {
            deliverInput(sockets);
            broker.scheduler.runForMs(8);
        }
    }

    @Test
    void smallReadDoesNotKeepALargeBuffer() {
        TestClient client = broker.connectClient();
        byte[] frame = client.encodeRequest(new MetadataRequestData(), 12);

        client.channel.writeInbound(client.channel.alloc().directBuffer(1 << 20).writeBytes(frame));

        assertThat(broker.process.getAllocatedBytes()).isLessThan(4096);
    }

    @ParameterizedTest
    @ValueSource(ints = {60_000, 500_000})
    void unreadFetchResponsesStayWithinAMultipleOfTheirPool(int batchBytes) {
        List<TestClient> clients = sendWithoutReading(createFetch(topic, createPosition(0, 0)), 18);
        broker.scheduler.runForMs(10);

        partition.addBatch(createBatch(batchBytes));
        broker.scheduler.runForMs(1_000);

        assertThat(clients).allMatch(client -> client.channel.isOpen());
        assertThat(broker.getUsedBytes(Pool.RESPONSES)).isBetween(TestBroker.MEMORY_BYTES, 4 * TestBroker.MEMORY_BYTES);
    }

    @Test
    void unreadSmallResponsesStayWithinAMultipleOfTheirPool() {
        broker.createTopic("large", 1_500);

        sendWithoutReading(new MetadataRequestData().setTopics(null), 12);
        broker.scheduler.runForMs(1_000);

        assertThat(broker.getUsedBytes(Pool.OTHER_RESPONSES))
                .isBetween(TestBroker.MEMORY_BYTES, 4 * TestBroker.MEMORY_BYTES);
    }

    private List<TestClient> sendWithoutReading(ApiMessage request, int version) {
        List<TestClient> clients =
                Stream.generate(broker::connectClient).limit(CONNECTION_COUNT).toList();
        for (TestClient client : clients) {
            client.channel.pipeline().addFirst(new ChannelOutboundHandlerAdapter() {
                @Override
                public void flush(ChannelHandlerContext context) {
                    // The socket accepts nothing.
                }
            });
            client.sendRequest(request, version);
        }
        return clients;
    }

    private List<SimulatedSocket> openSockets(ApiMessage request, int version) {
        List<SimulatedSocket> sockets = Stream.generate(() -> new SimulatedSocket(request, version))
                .limit(CONNECTION_COUNT)
                .toList();
        broker.scheduler.runForMs(2_000);
        return sockets;
    }

    /** One poll of all sockets, which precedes the connections' turns. */
    private void deliverInput(List<SimulatedSocket> sockets) {
        sockets.forEach(SimulatedSocket::deliverInput);
        peakBytes = Math.max(peakBytes, broker.process.getAllocatedBytes());
        broker.scheduler.runForMs(2);
        peakBytes = Math.max(peakBytes, broker.process.getAllocatedBytes());
    }

    /** Delivers one request only while the broker reads, and in reads of the size that it chooses. */
    @SuppressWarnings("deprecation")
    private final class SimulatedSocket {
        final TestClient client = broker.connectClient();
        private final RecvByteBufAllocator.Handle handle =
                client.channel.config().getRecvByteBufAllocator().newHandle();
        private final ByteBuffer input;

        SimulatedSocket(ApiMessage request, int version) {
            input = ByteBuffer.wrap(client.encodeRequest(request, version));
        }

        boolean hasInput() {
            return input.hasRemaining() && client.channel.isOpen();
        }

        void deliverInput() {
            if (hasInput() && client.channel.config().isAutoRead()) {
                ByteBuf buffer = handle.allocate(client.channel.alloc());
                int length = Math.min(buffer.writableBytes(), input.remaining());
                handle.attemptedBytesRead(buffer.writableBytes());
                buffer.writeBytes(input.array(), input.position(), length);
                input.position(input.position() + length);
                handle.lastBytesRead(length);
                client.channel.writeInbound(buffer);
            }
        }
    }
}
