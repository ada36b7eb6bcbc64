package io.runflat.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.metadata.NetworkMinority;
import java.util.List;
import java.util.Set;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataRequestData.MetadataRequestTopic;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseBroker;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponsePartition;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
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
    void sendsARestartedKafkaJsConsumerToTheOtherBrokers() {
        broker.createTopic("topic", 1);
        broker.isolated = true;

        MetadataResponseData response = client.callApi(createTopicRequest(), 6, MetadataResponseData.class);

        assertThat(response.brokers())
                .extracting(MetadataResponseBroker::nodeId)
                .containsExactly(2, 3);
        assertThat(response.topics()).isEmpty();
    }

    /** The KafkaJS admin client, a request for all topics, and a Java client of version 2.0. */
    @ParameterizedTest
    @CsvSource({"false, false, false", "true, true, false", "true, false, true"})
    void omitsNoTopicForAClientThatWouldReportItAsMissing(
            boolean allowsCreation, boolean selectsAllTopics, boolean sendsApiVersions) {
        if (sendsApiVersions) {
            client.callApi(new ApiVersionsRequestData(), 2, ApiVersionsResponseData.class);
        }
        broker.isolated = true;
        MetadataRequestData request = createTopicRequest().setAllowAutoTopicCreation(allowsCreation);

        client.sendRequest(selectsAllTopics ? request.setTopics(null) : request, 6);

        assertThat(client.isClosedWithin(100)).isTrue();
    }

    @Test
    void namesNoLeaderOfACutOffPartitionAndClosesTheConnection() {
        broker.createTopic("topic", 1);
        assertThat(describePartition().leaderId()).isEqualTo(1);
        broker.minority = new NetworkMinority(Set.of(1, 4));

        MetadataResponsePartition partition = describePartition();

        assertThat(partition.errorCode()).isEqualTo(Errors.LEADER_NOT_AVAILABLE.code());
        assertThat(partition.leaderId()).isEqualTo(-1);
        assertThat(client.isClosedWithin(100)).isTrue();
    }

    @Test
    void namesTheLeaderOfAPartitionWhoseIsrIsInTheMinority() {
        broker.createTopic("topic", 1);
        broker.minority = new NetworkMinority(Set.of(1, 2, 3));

        assertThat(describePartition().leaderId()).isEqualTo(1);
        assertThat(client.isClosedWithin(100)).isFalse();
    }

    private MetadataResponsePartition describePartition() {
        return client.callApi(createTopicRequest(), 13, MetadataResponseData.class)
                .topics()
                .find("topic")
                .partitions()
                .getFirst();
    }

    private static MetadataRequestData createTopicRequest() {
        return new MetadataRequestData().setTopics(List.of(new MetadataRequestTopic().setName("topic")));
    }

    @Test
    void closesTheConnectionOfAMetadataRequest() {
        broker.isolated = true;

        client.sendRequest(new MetadataRequestData(), 13);

        assertThat(client.isClosedWithin(100)).isTrue();
    }
}
