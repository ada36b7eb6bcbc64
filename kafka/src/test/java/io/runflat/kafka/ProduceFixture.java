package io.runflat.kafka;

import static io.runflat.kafka.TestRequests.createProduce;

import io.runflat.metadata.TopicInfo;
import java.util.List;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.AutoClose;

/** One broker with a topic and a connected client. */
abstract class ProduceFixture {
    @AutoClose
    final TestBroker broker = new TestBroker();

    final TopicInfo topic = broker.createTopic("events", 20);
    final FakePartition partition = broker.getPartition(topic, 0);
    final TestClient client = broker.connectClient();

    Errors produceBatch(byte[] batch) {
        return getError(sendProduce(createProduce(topic, batch), 13).getFirst());
    }

    List<PartitionProduceResponse> sendProduce(ProduceRequestData request, int version) {
        client.sendRequest(request, version);
        return receiveResults();
    }

    List<PartitionProduceResponse> receiveResults() {
        return client.receiveResponse(ProduceResponseData.class)
                .responses()
                .iterator()
                .next()
                .partitionResponses();
    }

    static Errors getError(PartitionProduceResponse result) {
        return Errors.forCode(result.errorCode());
    }
}
