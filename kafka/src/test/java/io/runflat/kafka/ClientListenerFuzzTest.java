package io.runflat.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.runflat.kafka.protocol.TopicReference;
import io.runflat.metadata.TopicInfo;
import io.runflat.testkit.fuzz.FuzzMessage;
import io.runflat.testkit.fuzz.FuzzTest;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.protocol.ApiKeys;

/**
 * One client sends arbitrary requests: raw bytes for an odd selector, otherwise with the correct size prefix. No
 * exception may reach an event loop, another connection must still be served, and all memory must be released.
 */
class ClientListenerFuzzTest extends FuzzTest {
    @Override
    protected List<byte[]> createSeeds() {
        try (TestBroker broker = new TestBroker()) {
            TopicInfo topic = broker.createTopic("events", 2);
            SampleRequests samples = new SampleRequests(topic.name(), TopicReference.convertToUuid(topic.id()));
            List<byte[]> seeds = new ArrayList<>();
            for (var api : requestApiVersions(broker.connectClient()).apiKeys()) {
                ApiKeys key = ApiKeys.forId(api.apiKey());
                for (short version = key.oldestVersion(); version <= api.maxVersion(); version++) {
                    ByteBuf request = Unpooled.buffer()
                            .writeShort(key.id)
                            .writeShort(version)
                            .writeInt(1);
                    // An empty client ID, and no tagged fields in a flexible version.
                    request.writeZero(key.requestHeaderVersion(version) >= 2 ? 3 : 2);
                    request.writeBytes(samples.createBody(key, version));
                    seeds.add(FuzzMessage.encodeInput(new FuzzMessage(0, ByteBufUtil.getBytes(request))));
                }
            }
            return seeds;
        }
    }

    @Override
    protected void runInput(byte[] input) {
        try (TestBroker broker = new TestBroker()) {
            TopicInfo topic = broker.createTopic("events", 2);
            TestClient client = broker.connectClient();
            TestClient otherClient = broker.connectClient();
            otherClient.sendWithoutResponse(
                    TestRequests.createProduce(topic, TestBatches.createBatch(4))
                            .setAcks((short) 0),
                    9);
            for (FuzzMessage message : FuzzMessage.decodeInput(input)) {
                broker.scheduler.runForMs(10);
                broker.getPartition(topic, 0).commitBatches();
                ByteBuf bytes = Unpooled.buffer();
                if (message.selector() % 2 == 0) {
                    bytes.writeInt(message.payload().length);
                }
                if (client.channel.isOpen()) {
                    client.sendBytes(ByteBufUtil.getBytes(bytes.writeBytes(message.payload())));
                }
            }
            broker.scheduler.runForMs(1_000);
            assertThat(requestApiVersions(otherClient).errorCode()).isZero();
        }
    }

    private static ApiVersionsResponseData requestApiVersions(TestClient client) {
        return client.callApi(new ApiVersionsRequestData(), 0, ApiVersionsResponseData.class);
    }
}
