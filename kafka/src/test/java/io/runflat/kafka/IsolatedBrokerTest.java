package io.runflat.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class IsolatedBrokerTest {
    @AutoClose
    private final TestBroker broker = new TestBroker();

    private final TestClient client = broker.connectClient();

    @ParameterizedTest
    @CsvSource({
        "apache-kafka-java, true, true",
        "librdkafka, true, true",
        "kgo, true, false",
        "apache-kafka-java, false, false"
    })
    void rejectsTheConnectionsOfClientsThatWouldAskItForMetadata(
            String softwareName, boolean isIsolated, boolean isClosed) {
        broker.isolated = isIsolated;

        client.sendRequest(
                new ApiVersionsRequestData().setClientSoftwareName(softwareName).setClientSoftwareVersion("1"), 3);

        assertThat(client.isClosedWithin(100)).isEqualTo(isClosed);
    }

    @Test
    void closesTheConnectionOfAMetadataRequest() {
        broker.isolated = true;

        client.sendRequest(new MetadataRequestData(), 13);

        assertThat(client.isClosedWithin(100)).isTrue();
    }
}
