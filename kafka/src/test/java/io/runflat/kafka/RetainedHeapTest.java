package io.runflat.kafka;

import static io.runflat.kafka.TestBatches.createBatch;
import static io.runflat.kafka.TestRequests.createFetch;
import static io.runflat.kafka.TestRequests.createPosition;
import static io.runflat.kafka.TestRequests.createProduce;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.kafka.memory.ClientMemory.Pool;
import io.runflat.kafka.security.SecurityConfig;
import io.runflat.metadata.SecurityState;
import io.runflat.metadata.TopicInfo;
import io.runflat.metadata.security.Acl;
import io.runflat.metadata.security.AclOperation;
import io.runflat.metadata.security.ResourcePattern;
import io.runflat.metadata.security.ResourceType;
import io.runflat.replication.PartitionError;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.SaslAuthenticateRequestData;
import org.apache.kafka.common.message.SaslHandshakeRequestData;
import org.apache.kafka.common.message.SaslHandshakeResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.types.RawTaggedField;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Measures the heap that clients make a broker retain, and compares it with what the pools report. */
class RetainedHeapTest {
    /** For the connections themselves, class loading and the test's own objects. */
    private static final long TOLERANCE_BYTES = 4 << 20;

    private static final int CONNECTION_COUNT = 64;

    /** Takes 64 KB of heap. */
    private static final String LONG_TEXT = "€" + "x".repeat(32_000);

    @AutoClose
    private final TestBroker broker = new TestBroker();

    private final TopicInfo topic = broker.createTopic("events", 1);
    private final TestClient client = broker.connectClient();

    @Test
    void fetchSessionRetainsNoTaggedField() {
        int sessionId = client.callApi(
                        createFetch(topic, createPosition(0, 0)).setSessionEpoch(0), 12, FetchResponseData.class)
                .sessionId();

        assertHeapIsCharged(() -> {
            for (int epoch = 1; epoch <= 32; epoch++) {
                var position = createPosition(epoch, 0);
                position.unknownTaggedFields().add(new RawTaggedField(99, new byte[1 << 20]));
                var request =
                        createFetch(topic, position).setSessionId(sessionId).setSessionEpoch(epoch);
                assertThat(client.callApi(request, 12, FetchResponseData.class).errorCode())
                        .isZero();
            }
        });
    }

    @Test
    void rejectionsRetainNoRequestHeader() {
        broker.getPartition(topic, 0).appendError = PartitionError.NOT_ENOUGH_REPLICAS;
        client.clientId = "c".repeat(32_000);

        assertHeapIsCharged(() -> {
            for (int i = 0; i < 1_000; i++) {
                long producerId = i;
                byte[] batch = TestBatches.editBatch(
                        TestBatches.createIdempotentBatch(5), bytes -> bytes.putLong(43, producerId));
                client.sendRequest(createProduce(topic, batch), 3);
                var unknownPartition = createProduce(topic, createBatch(1));
                unknownPartition
                        .topicData()
                        .iterator()
                        .next()
                        .partitionData()
                        .getFirst()
                        .setIndex(1 + i);
                client.sendRequest(unknownPartition, 3);
                client.receiveResponse(ProduceResponseData.class);
                client.receiveResponse(ProduceResponseData.class);
            }
        });
    }

    /** {@code access} is the state of each connection when it sends its request. */
    @ParameterizedTest
    @EnumSource(Access.class)
    void idleConnectionRetainsNothingOfAnyRequest(Access access) {
        TopicInfo namedTopic = new TopicInfo(topic.id(), LONG_TEXT, topic.config(), topic.partitions());
        var apis = client.callApi(new ApiVersionsRequestData(), 3, ApiVersionsResponseData.class)
                .apiKeys();
        for (var api : apis) {
            ApiKeys key = ApiKeys.forId(api.apiKey());
            try (TestBroker measured = new TestBroker(access.createConfig())) {
                measured.createTopic("events", 1);
                Consumer<Integer> load = connectionCount -> {
                    for (int i = 0; i < connectionCount; i++) {
                        // Old versions name topics, and new ones have tagged fields.
                        short version =
                                i % 2 == 0 ? (short) Math.max(api.minVersion(), key.oldestVersion()) : api.maxVersion();
                        ApiMessage request = SchemaRequests.createRequest(key, version, namedTopic);
                        if (key.requestHeaderVersion(version) > 1) {
                            request.unknownTaggedFields().add(new RawTaggedField(99, new byte[40_000]));
                        }
                        TestClient sender = measured.connectClient();
                        sender.clientId = LONG_TEXT;
                        sender.sendRequest(request, version);
                        if (!sender.hasResponseWithin(5)) {
                            assertThat(sender.hasResponseWithin(100)
                                            || sender.isClosedWithin(1)
                                            || !measured.adminRequests.isEmpty())
                                    .as("%s is answered, refused or waits for the controller", key)
                                    .isTrue();
                        }
                    }
                    measured.adminRequests.clear();
                };
                load.accept(2);
                assertThat(new HeapMeter(measured.server.getMemory())
                                .measureUnchargedGrowth(() -> load.accept(CONNECTION_COUNT)))
                        .as("heap after %s", key)
                        .isLessThan(CONNECTION_COUNT * HeapMeter.BYTES_PER_CONNECTION);
                measured.scheduler.runForMs(TestBroker.IDLE_TIMEOUT_MS);
            }
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {4_070, 16_000})
    void scramExchangeRetainsLittle(int nameLength) {
        try (TestBroker measured = new TestBroker(Access.BEFORE_LOGIN.createConfig())) {
            byte[] token = ("n,,n=€" + "a".repeat(nameLength) + ",r=nonce").getBytes(UTF_8);
            assertConnectionsAreCharged(measured, sender -> {
                sender.callApi(
                        new SaslHandshakeRequestData().setMechanism("SCRAM-SHA-256"),
                        1,
                        SaslHandshakeResponseData.class);
                sender.sendRequest(new SaslAuthenticateRequestData().setAuthBytes(token), 1);
                measured.scheduler.runForMs(2);
            });
        }
    }

    @Test
    void permissionChecksRetainNeitherNamesNorOldAcls() {
        try (TestBroker measured = new TestBroker(Access.DENIED.createConfig())) {
            TopicInfo fetched = measured.createTopic("events", 1);
            SecurityState state = new SecurityState();
            IntConsumer addAcl = index -> state.addAcl(new Acl(
                    new ResourcePattern(ResourceType.TOPIC, "t" + index, false),
                    "User:other",
                    "*",
                    AclOperation.READ,
                    true));
            IntStream.range(0, 1_000).forEach(addAcl);
            var request = new MetadataRequestData()
                    .setTopics(IntStream.range(0, 1_024)
                            .mapToObj(index ->
                                    new MetadataRequestData.MetadataRequestTopic().setName("€".repeat(60) + index))
                            .toList());
            assertConnectionsAreCharged(measured, sender -> {
                addAcl.accept(state.getAcls().size());
                measured.securityImage = state.createImage();
                sender.callApi(request, 9, MetadataResponseData.class);
                sender.callApi(createFetch(fetched, createPosition(0, 0)), 12, FetchResponseData.class);
            });
        }
    }

    @Test
    void shrunkFetchSessionIsChargedForItsCapacityAndRack() {
        var wideFetch = createFetch(
                topic,
                IntStream.range(1, 3_000)
                        .mapToObj(index -> createPosition(index, 0))
                        .toArray(FetchRequestData.FetchPartition[]::new));
        assertConnectionsAreCharged(broker, sender -> {
            sender.callApi(wideFetch, 12, FetchResponseData.class);
            sender.callApi(createFetch(topic, createPosition(1, 0)).setRackId(LONG_TEXT), 12, FetchResponseData.class);
        });
    }

    @Test
    void rejectionsAreChargedAndCloseConnectionsAtTheirLimit() {
        TopicInfo wideTopic = broker.createTopic("wide", 100);
        IntStream.range(0, 100).forEach(index -> broker.setLeader(wideTopic, index, 2, 6));
        var request = createProduce(
                wideTopic, Collections.nCopies(200, createBatch(1)).toArray(byte[][]::new));

        assertConnectionsAreCharged(broker, sender -> sender.callApi(request, 7, ProduceResponseData.class));

        TestClient last = null;
        for (int i = 0; i < CONNECTION_COUNT; i++) {
            last = broker.connectClient();
            last.sendRequest(request, 7);
            broker.scheduler.runForMs(10);
        }
        assertThat(last.channel.isOpen()).isFalse();
        assertThat(broker.getUsedBytes(Pool.REJECTIONS)).isLessThan(TestBroker.MEMORY_BYTES);
        client.callApi(createProduce(wideTopic, createBatch(1)), 7, ProduceResponseData.class);
        assertThat(client.isClosedWithin(10)).isFalse();
    }

    @Test
    void heldBatchesTakeNoHeap() {
        broker.getPartition(topic, 0).holdsBatches = true;
        var request = createProduce(topic, createBatch(60_000));
        assertConnectionsAreCharged(broker, sender -> {
            sender.sendRequest(request, 7);
            broker.scheduler.runForMs(2);
        });
        broker.getPartition(topic, 0).appendHeldBatches();
    }

    private void assertHeapIsCharged(Runnable load) {
        assertThat(new HeapMeter(broker.server.getMemory()).measureUnchargedGrowth(load))
                .isLessThan(TOLERANCE_BYTES);
    }

    private static void assertConnectionsAreCharged(TestBroker measured, Consumer<TestClient> load) {
        load.accept(measured.connectClient());
        long growthBytes = new HeapMeter(measured.server.getMemory())
                .measureUnchargedGrowth(
                        () -> IntStream.range(0, CONNECTION_COUNT).forEach(_ -> load.accept(measured.connectClient())));
        assertThat(growthBytes).isLessThan(CONNECTION_COUNT * HeapMeter.BYTES_PER_CONNECTION);
    }

    enum Access {
        ALLOWED,
        DENIED,
        BEFORE_LOGIN;

        SecurityConfig createConfig() {
            var listener = new SecurityConfig.Listener(
                    this == BEFORE_LOGIN ? List.of("SCRAM-SHA-256") : List.of(), null, null);
            return new SecurityConfig(
                    Map.of("EXTERNAL", listener),
                    this != ALLOWED,
                    Set.of(),
                    false,
                    null,
                    SecurityConfig.Limits.DEFAULTS);
        }
    }
}
