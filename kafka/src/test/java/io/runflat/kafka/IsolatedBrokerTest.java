package io.runflat.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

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

    @ParameterizedTest
    @EnumSource(
            names = {
                "DESCRIBE_CONFIGS",
                "DESCRIBE_ACLS",
                "DESCRIBE_CLIENT_QUOTAS",
                "DESCRIBE_USER_SCRAM_CREDENTIALS",
                "LIST_PARTITION_REASSIGNMENTS"
            })
    void describesNothingWithoutALeaseFromAfterTheRequest(ApiKeys key) {
        broker.leaseHeld = false;

        client.sendRequest(key.messageType.newRequest(), key.oldestVersion());

        assertThat(client.isClosedWithin(1_500)).isFalse();
        assertThat(client.isClosedWithin(1_000)).isTrue();
    }

    /** A protocol limit: a fenced broker that reaches no peer with that news has the input of a controller outage. */
    @Test
    void servesMetadataWithoutALease() {
        broker.createTopic("topic", 1);
        broker.leaseHeld = false;

        MetadataResponseData response =
                client.callApi(new MetadataRequestData().setTopics(null), 13, MetadataResponseData.class);

        assertThat(response.topics().find("topic")).isNotNull();
    }

    @Test
    void closesTheConnectionOfAMetadataRequest() {
        broker.isolated = true;

        client.sendRequest(new MetadataRequestData(), 13);

        assertThat(client.isClosedWithin(100)).isTrue();
    }
}
