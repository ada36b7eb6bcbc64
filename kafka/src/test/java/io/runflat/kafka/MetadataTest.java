package io.runflat.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.common.DirectoryId;
import io.runflat.control.protocol.ControllerError;
import io.runflat.control.protocol.CreateTopicsRequest;
import io.runflat.control.protocol.Outcome;
import io.runflat.kafka.protocol.TopicReference;
import io.runflat.metadata.DeletedPrefixes;
import io.runflat.metadata.MetadataRecord;
import io.runflat.metadata.PartitionInfo;
import io.runflat.metadata.Substitute;
import io.runflat.metadata.TopicInfo;
import java.util.Collections;
import java.util.List;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.DescribeClusterRequestData;
import org.apache.kafka.common.message.DescribeClusterResponseData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataRequestData.MetadataRequestTopic;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseBroker;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponsePartition;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MetadataTest {
    @AutoClose
    private final TestBroker broker = new TestBroker();

    private final TopicInfo topic = broker.createTopic("events", 2);
    private final TestClient client = broker.connectClient();

    /** Some clients infer the broker's release from these ranges, so they must stay those of Kafka 4.4. */
    @Test
    void advertisesKafkasVersionRangesWithProduceFromZero() {
        ApiVersionsResponseData response =
                client.callApi(new ApiVersionsRequestData(), 4, ApiVersionsResponseData.class);

        assertThat(response.apiKeys().stream()
                        .map(api -> api.apiKey() + ":" + api.minVersion() + "-" + api.maxVersion()))
                .containsExactly(
                        ("0:0-13 1:4-18 2:1-11 3:0-13 17:0-1 18:0-5 19:2-7 20:1-6 21:0-2 22:0-5 23:2-4 27:1-2 29:1-3 30:1-3 31:1-3 32:1-4 33:0-2 "
                                        + "34:1-2 35:1-5 36:0-2 37:0-3 43:0-2 44:0-1 45:0-1 46:0-0 48:0-1 49:0-1 50:0-0 51:0-0 55:0-2 60:0-2 61:0-0 64:0-0 80:0-1 81:0-0")
                                .split(" "));
    }

    @Test
    void asksAClientThatExpectedAnotherBrokerToBootstrapAgain() {
        ApiVersionsRequestData request = new ApiVersionsRequestData().setClusterId("cluster");

        assertThat(client.callApi(request.setNodeId(1), 5, ApiVersionsResponseData.class)
                        .errorCode())
                .isZero();
        assertThat(client.callApi(request.setNodeId(2), 5, ApiVersionsResponseData.class)
                        .errorCode())
                .isEqualTo(Errors.REBOOTSTRAP_REQUIRED.code());
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13})
    void omitsFencedBrokersAndUsesTheRequestsListener(int version) {
        broker.setLeader(topic, 1, 3, 6);
        broker.setFenced(3, true);
        MetadataRequestData allTopics = new MetadataRequestData().setTopics(version == 0 ? List.of() : null);

        MetadataResponseData response =
                broker.connectClient("INTERNAL").callApi(allTopics, version, MetadataResponseData.class);

        assertThat(response.brokers())
                .extracting(MetadataResponseBroker::host)
                .containsExactly("internal1", "internal2");
        List<MetadataResponsePartition> partitions =
                response.topics().find("events").partitions();
        assertThat(partitions).extracting(MetadataResponsePartition::leaderId).containsExactly(1, -1);
        assertThat(partitions.get(0).isrNodes()).containsExactly(1, 2);
        assertThat(partitions.get(0).replicaNodes()).containsExactly(1, 2, 3);
        assertThat(partitions.get(1).errorCode()).isEqualTo(Errors.LEADER_NOT_AVAILABLE.code());
    }

    @Test
    void encodedTopicFollowsTheFencingOfItsLeaderAndEachElection() {
        assertThat(listLeaderIds()).containsExactly(1, 1);
        broker.setFenced(1, true);
        assertThat(listLeaderIds()).containsExactly(-1, -1);
        broker.setFenced(1, false);
        broker.setLeader(topic, 1, 3, 6);
        assertThat(listLeaderIds()).containsExactly(1, 3);
        broker.setLeader(topic, 1, 2, 7);
        // Replaces the TopicInfo, as every change of a real image does.
        broker.setCreation(topic, null);
        assertThat(listLeaderIds()).containsExactly(1, 2);
    }

    private List<Integer> listLeaderIds() {
        var response = client.callApi(new MetadataRequestData().setTopics(null), 13, MetadataResponseData.class);
        return response.topics().find("events").partitions().stream()
                .map(MetadataResponsePartition::leaderId)
                .toList();
    }

    @Test
    void hidesSubstitutesAndIncompleteIsrMembers() {
        topic.partitions().set(0, createSubstitutedPartition(List.of(3)));
        topic.partitions().set(1, createSubstitutedPartition(List.of(1, 3)));

        var response = client.callApi(new MetadataRequestData().setTopics(null), 13, MetadataResponseData.class);

        assertThat(response.topics().find("events").partitions())
                .allSatisfy(partition -> {
                    assertThat(partition.leaderId()).isEqualTo(3);
                    assertThat(partition.replicaNodes()).containsExactly(1, 2);
                })
                .extracting(MetadataResponsePartition::isrNodes)
                .containsExactly(List.of(1), List.of(3));
    }

    /** Broker 3 leads as the substitute of broker 2. */
    private static PartitionInfo createSubstitutedPartition(List<Integer> incompleteReplicas) {
        List<Substitute> substitutes = List.of(new Substitute(3, 2, Substitute.Role.TEMPORARY));
        return new PartitionInfo(
                List.of(1, 2, 3),
                Collections.nCopies(3, DirectoryId.NONE),
                List.of(),
                List.of(1, 3),
                3,
                0,
                0,
                2,
                2,
                -1,
                false,
                -1,
                List.of(),
                substitutes,
                incompleteReplicas,
                List.of(),
                DeletedPrefixes.EMPTY,
                /* commitRule= */ null);
    }

    @Test
    void listsFencedBrokersWithoutLeadersIfNoneIsLive() {
        List.of(1, 2, 3).forEach(brokerId -> broker.setFenced(brokerId, true));

        var response = client.callApi(new MetadataRequestData().setTopics(null), 13, MetadataResponseData.class);

        assertThat(response.brokers())
                .extracting(MetadataResponseBroker::nodeId)
                .containsExactly(1, 2, 3);
        assertThat(response.topics().find("events").partitions())
                .extracting(MetadataResponsePartition::leaderId)
                .containsOnly(-1);
    }

    @Test
    void namesALiveBrokerAsTheController() {
        assertThat(client.callApi(new MetadataRequestData(), 13, MetadataResponseData.class)
                        .controllerId())
                .isEqualTo(1);
        broker.setFenced(1, true);

        var request = new DescribeClusterRequestData().setIncludeFencedBrokers(true);
        DescribeClusterResponseData cluster = client.callApi(request, 2, DescribeClusterResponseData.class);

        assertThat(cluster.controllerId()).isEqualTo(2);
        assertThat(cluster.brokers().find(1).isFenced()).isTrue();
        assertThat(client.callApi(new DescribeClusterRequestData(), 0, DescribeClusterResponseData.class)
                        .brokers())
                .hasSize(2);
    }

    @Test
    void describesTopicsById() {
        Uuid topicUuid = TopicReference.convertToUuid(topic.id());

        assertThat(describeTopic(new MetadataRequestTopic().setName(null).setTopicId(topicUuid), true)
                        .name())
                .isEqualTo("events");
        assertThat(describeTopic(new MetadataRequestTopic().setName(null).setTopicId(new Uuid(9, 9)), true)
                        .errorCode())
                .isEqualTo(Errors.UNKNOWN_TOPIC_ID.code());
    }

    @Test
    void createsOnlyValidTopicsThatTheClientAllows() {
        assertThat(getTopicError("new", false)).isEqualTo(Errors.UNKNOWN_TOPIC_OR_PARTITION);
        assertThat(getTopicError("a b", true)).isEqualTo(Errors.INVALID_TOPIC_EXCEPTION);
        assertThat(getTopicError(TopicInfo.OFFSETS_TOPIC_NAME, true)).isEqualTo(Errors.UNKNOWN_TOPIC_OR_PARTITION);
        assertThat(broker.adminRequests).isEmpty();

        broker.adminResponder = request -> request.createErrorResponse(ControllerError.INVALID_REPLICATION_FACTOR);
        assertThat(getTopicError("new", true)).isEqualTo(Errors.INVALID_REPLICATION_FACTOR);

        broker.adminResponder = _ -> {
            broker.createTopic("new", 1);
            return new CreateTopicsRequest.Response(List.of(new CreateTopicsRequest.Result(Outcome.SUCCESS, null)));
        };
        assertThat(getTopicError("new", true)).isEqualTo(Errors.NONE);
    }

    @Test
    void respondsImmediatelyAndCreatesOnceWhileTheControllerIsDown() {
        assertThat(getTopicError("new", true)).isEqualTo(Errors.LEADER_NOT_AVAILABLE);
        assertThat(getTopicError("new", true)).isEqualTo(Errors.LEADER_NOT_AVAILABLE);

        assertThat(broker.scheduler.getNowMs()).isLessThan(300);
        assertThat(broker.adminRequests).hasSize(1);
    }

    @Test
    void listsADeletedTopicWithoutLeadersWhileABrokerMayServeIt() {
        broker.deleteTopic(topic);
        broker.tombstones.put(
                "events", new MetadataRecord.TopicTombstone("events", List.of(List.of(2, 3)), topic.id(), 2));

        var allTopics = client.callApi(new MetadataRequestData().setTopics(null), 13, MetadataResponseData.class);
        assertThat(List.of(
                        allTopics.topics().find("events"),
                        describeTopic(new MetadataRequestTopic().setName("events"), true),
                        describeTopic(
                                new MetadataRequestTopic()
                                        .setName(null)
                                        .setTopicId(TopicReference.convertToUuid(topic.id())),
                                false)))
                .allSatisfy(described -> {
                    assertThat(described.errorCode()).isZero();
                    assertThat(described.partitions())
                            .map(partition -> partition.leaderId())
                            .containsExactly(-1, -1);
                });
        assertThat(broker.adminRequests).isEmpty();
    }

    /** kafka-python cannot decode the default, which stands for operations that were not requested. */
    @Test
    void setsTheRequestedOperationsOfTopicsWithAnError() {
        var request = new MetadataRequestData()
                .setIncludeTopicAuthorizedOperations(true)
                .setAllowAutoTopicCreation(false)
                .setTopics(List.of(
                        new MetadataRequestTopic().setName("missing"),
                        new MetadataRequestTopic().setName("in valid"),
                        new MetadataRequestTopic().setName(null).setTopicId(new Uuid(7, 7))));

        assertThat(client.callApi(request, 13, MetadataResponseData.class).topics())
                .hasSize(3)
                .allSatisfy(topic -> {
                    assertThat(topic.errorCode()).isNotZero();
                    assertThat(topic.topicAuthorizedOperations()).isNotNegative();
                });
    }

    private Errors getTopicError(String name, boolean allowCreation) {
        return Errors.forCode(describeTopic(new MetadataRequestTopic().setName(name), allowCreation)
                .errorCode());
    }

    private MetadataResponseTopic describeTopic(MetadataRequestTopic target, boolean allowCreation) {
        var request = new MetadataRequestData().setTopics(List.of(target)).setAllowAutoTopicCreation(allowCreation);
        return client.callApi(request, 13, MetadataResponseData.class)
                .topics()
                .iterator()
                .next();
    }
}
