package io.runflat.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.common.PartitionId;
import io.runflat.control.protocol.AlterBrokerConfigsRequest;
import io.runflat.control.protocol.AlterTopicConfigsRequest;
import io.runflat.control.protocol.ArrivalInterval;
import io.runflat.control.protocol.ControllerError;
import io.runflat.control.protocol.CreateTopicsRequest;
import io.runflat.control.protocol.DeleteTopicsRequest;
import io.runflat.control.protocol.ElectLeadersRequest;
import io.runflat.control.protocol.Outcome;
import io.runflat.control.protocol.RequestOrigin;
import io.runflat.kafka.protocol.ControllerErrors;
import io.runflat.kafka.protocol.TopicReference;
import io.runflat.metadata.TopicConfig;
import io.runflat.metadata.TopicInfo;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableReplicaAssignment;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopic;
import org.apache.kafka.common.message.CreateTopicsResponseData;
import org.apache.kafka.common.message.DeleteTopicsRequestData;
import org.apache.kafka.common.message.DeleteTopicsResponseData;
import org.apache.kafka.common.message.DescribeConfigsRequestData;
import org.apache.kafka.common.message.DescribeConfigsResponseData;
import org.apache.kafka.common.message.ElectLeadersRequestData;
import org.apache.kafka.common.message.ElectLeadersResponseData;
import org.apache.kafka.common.message.IncrementalAlterConfigsRequestData;
import org.apache.kafka.common.message.IncrementalAlterConfigsResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.DescribeConfigsResponse.ConfigSource;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class AdminTest {
    private static final byte SET = 0;
    private static final byte DELETE = 1;

    @AutoClose
    private final TestBroker broker = new TestBroker();

    private final TopicInfo topic = broker.createTopic("events", 2, Map.of("retention.ms", "1000"));
    private final TestClient client = broker.connectClient();

    @ParameterizedTest
    @EnumSource(ControllerError.class)
    void convertsEveryControllerError(ControllerError error) {
        assertThat(ControllerErrors.convertError(error) == Errors.NONE).isEqualTo(error == ControllerError.NONE);
    }

    @Test
    void sendsALargeRequestToTheControllerInParts() {
        CreateTopicsRequestData request = new CreateTopicsRequestData().setValidateOnly(true);
        for (int index = 0; index < 10; index++) {
            request.topics()
                    .add(new CreateTopicsRequestData.CreatableTopic()
                            .setName("wide" + index)
                            .setNumPartitions(1_000));
        }
        broker.adminResponder = part -> part.createErrorResponse(ControllerError.POLICY_VIOLATION);

        CreateTopicsResponseData response = client.callApi(request, 7, CreateTopicsResponseData.class);

        assertThat(broker.adminRequests).hasSize(5);
        assertThat(response.topics())
                .hasSize(10)
                .allMatch(result -> result.errorCode() == Errors.POLICY_VIOLATION.code());
    }

    @Test
    void doesNotForwardARequestWhoseTimeoutEndedBehindAnEarlierOne() {
        var request =
                new DeleteTopicsRequestData().setTopicNames(List.of("events")).setTimeoutMs(10_000);
        client.sendRequest(request, 4);
        client.sendRequest(request.duplicate().setTimeoutMs(5_000), 4);

        client.receiveResponse(DeleteTopicsResponseData.class);
        var response = client.receiveResponse(DeleteTopicsResponseData.class);

        assertThat(response.responses().find("events").errorCode()).isEqualTo(Errors.REQUEST_TIMED_OUT.code());
        assertThat(broker.adminRequests).hasSize(1);
    }

    /** The controller does not answer, and the API has no timeout field. */
    @Test
    void defaultTimeoutStartsAtTheDispatchAndEndsWithinAMinuteOfTheRead() {
        var resource = new IncrementalAlterConfigsRequestData.AlterConfigsResource()
                .setResourceType(ConfigResource.Type.TOPIC.id())
                .setResourceName("events");
        resource.configs()
                .add(new IncrementalAlterConfigsRequestData.AlterableConfig()
                        .setName("retention.ms")
                        .setValue("2000"));
        var request = new IncrementalAlterConfigsRequestData();
        request.resources().add(resource);
        for (int index = 0; index < 4; index++) {
            client.sendRequest(request, 1);
        }

        for (int index = 0; index < 4; index++) {
            client.receiveResponse(IncrementalAlterConfigsResponseData.class);
        }

        assertThat(broker.adminRequests).hasSize(3);
    }

    /** The second request is dispatched after the read of the third. */
    @Test
    void onlyRequestsThatAreReadFirstAfterAPauseMayHaveArrivedAtItsStart() {
        var request =
                new DeleteTopicsRequestData().setTopicNames(List.of("events")).setTimeoutMs(10_000);
        broker.scheduler.runForMs(1_000);
        long pauseStartNanos = broker.process.getMonotonicNanos();
        broker.process.pause();
        broker.scheduler.runForMs(1_200);
        broker.process.resume();
        client.sendRequest(request.duplicate().setTimeoutMs(300), 4);
        client.sendRequest(request.duplicate().setTimeoutMs(600), 4);
        broker.scheduler.runForMs(1);
        long laterNanos = broker.process.getMonotonicNanos();
        client.sendRequest(request, 4);
        broker.scheduler.runForMs(11_000);

        assertThat(broker.forwardedOrigins).hasSize(3);
        assertThat(broker.forwardedOrigins.removeLast().arrival()).isEqualTo(ArrivalInterval.createExact(laterNanos));
        assertThat(broker.forwardedOrigins)
                .allSatisfy(origin -> assertThat(origin.arrival().earliestNanos())
                        .isBetween(pauseStartNanos - 50_000_000, pauseStartNanos));
    }

    @Test
    void waitingRequestKeepsItsArrivalTimeAfterALaterRead() {
        var request =
                new DeleteTopicsRequestData().setTopicNames(List.of("events")).setTimeoutMs(2_000);
        client.sendRequest(request, 4);
        broker.scheduler.runForMs(100);
        long sendTimeNanos = broker.process.getMonotonicNanos();
        client.sendRequest(request, 4);
        broker.scheduler.runForMs(1_300);
        client.sendRequest(request, 4);
        broker.scheduler.runForMs(7_000);

        assertThat(broker.forwardedOrigins.get(1).arrival()).isEqualTo(ArrivalInterval.createExact(sendTimeNanos));
    }

    /** The requests wait for each other, and together exceed the receive window. */
    @Test
    void requestsOfABusyConnectionKeepTheirOwnArrivalTimes() {
        var request = new DeleteTopicsRequestData()
                .setTopicNames(List.of("events", "x".repeat(20_000)))
                .setTimeoutMs(0);
        List<ArrivalInterval> expectedArrivals = new ArrayList<>();
        for (int index = 0; index < 3; index++) {
            assertThat(client.channel.config().isAutoRead()).isTrue();
            expectedArrivals.add(ArrivalInterval.createExact(broker.process.getMonotonicNanos()));
            client.sendAsSocketRead(client.encodeRequest(request, 4), 1 << 16);
            broker.scheduler.runForMs(900);
        }
        broker.scheduler.runForMs(60_000);

        assertThat(broker.forwardedOrigins).map(RequestOrigin::arrival).isEqualTo(expectedArrivals);
    }

    /** The first read ends {@code extraBytes} into the second request, and leaves {@code freeBytes} of its buffer. */
    @ParameterizedTest
    @CsvSource({"0, 0, 5, true", "10, 0, 5, true", "10, 1, 5, true", "0, 1, 5, false", "0, 0, 1100, false"})
    void inputOfAPauseKeepsItsAgeUntilTheSocketIsDrained(int extraBytes, int freeBytes, long gapMs, boolean isDelayed) {
        var request =
                new DeleteTopicsRequestData().setTopicNames(List.of("events")).setTimeoutMs(300);
        broker.scheduler.runForMs(1_000);
        long pauseStartNanos = broker.process.getMonotonicNanos();
        broker.process.pause();
        broker.scheduler.runForMs(1_200);
        broker.process.resume();
        byte[] firstFrame = client.encodeRequest(request, 4);
        byte[] secondFrame = client.encodeRequest(request, 4);
        byte[] firstRead = Arrays.copyOf(firstFrame, firstFrame.length + extraBytes);
        System.arraycopy(secondFrame, 0, firstRead, firstFrame.length, extraBytes);

        client.sendAsSocketRead(firstRead, firstRead.length + freeBytes);
        broker.scheduler.runForMs(gapMs);
        long expectedNanos = isDelayed ? pauseStartNanos : broker.process.getMonotonicNanos();
        client.sendAsSocketRead(Arrays.copyOfRange(secondFrame, extraBytes, secondFrame.length), 2_048);
        broker.scheduler.runForMs(2_000);

        assertThat(broker.forwardedOrigins.get(1).arrival().earliestNanos())
                .isBetween(expectedNanos - 50_000_000, expectedNanos);
    }

    @Test
    void reportsUnavailableBrokersAsRetriable() {
        assertThat(ControllerErrors.convertError(ControllerError.BROKER_NOT_AVAILABLE)
                        .exception())
                .isInstanceOf(RetriableException.class);
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3, 4, 5, 6, 7})
    void forwardsOnlyTheTopicsThatPassTheBrokersChecks(int version) {
        broker.adminResponder = _ -> {
            TopicInfo created = broker.createTopic("new", 4);
            var description = new CreateTopicsRequest.CreatedTopic(created.id(), 4, 3, created.config());
            return new CreateTopicsRequest.Response(
                    List.of(new CreateTopicsRequest.Result(Outcome.SUCCESS, description)));
        };
        CreatableTopic gapped = new CreatableTopic().setName("gapped");
        gapped.assignments().add(new CreatableReplicaAssignment().setPartitionIndex(1));
        CreateTopicsRequestData request = new CreateTopicsRequestData();
        request.topics().add(new CreatableTopic().setName(TopicInfo.OFFSETS_TOPIC_NAME));
        request.topics().add(new CreatableTopic().setName("new").setNumPartitions(4));
        request.topics().add(gapped);

        CreateTopicsResponseData response = client.callApi(request, version, CreateTopicsResponseData.class);

        assertThat(response.topics())
                .extracting(result -> Errors.forCode(result.errorCode()))
                .containsExactly(Errors.INVALID_REQUEST, Errors.NONE, Errors.INVALID_REPLICA_ASSIGNMENT);
        assertThat(response.topics().find("new").numPartitions()).isEqualTo(version >= 5 ? 4 : -1);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 4, 5, 6})
    void deletesByTopicIdAndRespondsOnceItsOwnImageShowsIt(int version) {
        broker.adminResponder = _ -> new Outcome.Response(List.of(Outcome.SUCCESS));
        var target =
                new DeleteTopicsRequestData.DeleteTopicState().setTopicId(TopicReference.convertToUuid(topic.id()));
        DeleteTopicsRequestData request = new DeleteTopicsRequestData();
        client.sendRequest(
                version < 6 ? request.setTopicNames(List.of("events")) : request.setTopics(List.of(target)), version);
        assertThat(client.hasResponseWithin(100)).isFalse();

        broker.deleteTopic(topic);

        assertThat(client.hasResponseWithin(10)).isTrue();
        assertThat(client.receiveResponse(DeleteTopicsResponseData.class)
                        .responses()
                        .find("events")
                        .errorCode())
                .isZero();
        assertThat(broker.adminRequests).containsExactly(new DeleteTopicsRequest(List.of(topic.id())));
    }

    @Test
    void reportsTimeoutsMissingTopicsAndTheOffsetsTopicSeparately() {
        broker.createTopic(TopicInfo.OFFSETS_TOPIC_NAME, 1);
        var request =
                new DeleteTopicsRequestData().setTopicNames(List.of("events", "missing", TopicInfo.OFFSETS_TOPIC_NAME));

        assertThat(client.callApi(request, 5, DeleteTopicsResponseData.class).responses())
                .extracting(result -> Errors.forCode(result.errorCode()))
                .containsExactly(Errors.REQUEST_TIMED_OUT, Errors.UNKNOWN_TOPIC_OR_PARTITION, Errors.INVALID_REQUEST);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4})
    void describesTopicAndBrokerSettings(int version) {
        var request = new DescribeConfigsRequestData()
                .setIncludeSynonyms(true)
                .setResources(List.of(
                        createResource(ConfigResource.Type.TOPIC, "events")
                                .setConfigurationKeys(List.of("retention.ms")),
                        createResource(ConfigResource.Type.BROKER, "1"),
                        createResource(ConfigResource.Type.BROKER, "2")));

        var results = client.callApi(request, version, DescribeConfigsResponseData.class)
                .results();

        assertThat(results.get(0).configs()).singleElement().satisfies(entry -> {
            assertThat(entry.value()).isEqualTo("1000");
            assertThat(entry.configSource()).isEqualTo(ConfigSource.TOPIC_CONFIG.id());
            assertThat(entry.synonyms()).hasSize(2);
        });
        assertThat(results.get(1).configs().getFirst().name()).isEqualTo("num.partitions");
        assertThat(results.get(2).errorCode()).isEqualTo(Errors.INVALID_REQUEST.code());
    }

    @Test
    void describesADefaultThatThisBrokerDoesNotHaveAsASettingOfTheTopic() {
        broker.createTopic("old", 1, TopicConfig.create(Map.of(), Map.of("retention.ms", "5000")));
        var request = new DescribeConfigsRequestData()
                .setResources(List.of(createResource(ConfigResource.Type.TOPIC, "old")
                        .setConfigurationKeys(List.of("retention.ms", "segment.ms"))));

        var results =
                client.callApi(request, 4, DescribeConfigsResponseData.class).results();

        assertThat(results.getFirst().configs())
                .extracting(entry -> entry.value() + " " + ConfigSource.forId(entry.configSource()))
                .containsExactly("5000 TOPIC_CONFIG", "604800000 DEFAULT_CONFIG");
    }

    @Test
    void forwardsSettingsExceptThoseOfTheOffsetsTopicAndOfMalformedBrokerIds() {
        broker.createTopic(TopicInfo.OFFSETS_TOPIC_NAME, 1);
        broker.adminResponder = _ -> new Outcome.Response(List.of(Outcome.SUCCESS));

        assertThat(alterSetting(ConfigResource.Type.BROKER, "-1", SET)).isEqualTo(Errors.INVALID_REQUEST);
        assertThat(alterSetting(ConfigResource.Type.BROKER, "1", DELETE)).isEqualTo(Errors.NONE);
        assertThat(alterSetting(ConfigResource.Type.TOPIC, TopicInfo.OFFSETS_TOPIC_NAME, SET))
                .isEqualTo(Errors.INVALID_CONFIG);
        assertThat(alterSetting(ConfigResource.Type.TOPIC, "events", (byte) 9)).isEqualTo(Errors.INVALID_REQUEST);
        assertThat(alterSetting(ConfigResource.Type.TOPIC, "events", SET)).isEqualTo(Errors.NONE);

        var change = new AlterTopicConfigsRequest.Change("retention.ms", AlterTopicConfigsRequest.Operation.SET, "5");
        var expected = new AlterTopicConfigsRequest.Topic(topic.id(), List.of(change), false);
        var deletion =
                new AlterTopicConfigsRequest.Change("retention.ms", AlterTopicConfigsRequest.Operation.DELETE, "5");
        var expectedBroker = new AlterBrokerConfigsRequest.Broker(1, List.of(deletion), false);
        assertThat(broker.adminRequests)
                .containsExactly(
                        new AlterBrokerConfigsRequest(List.of(expectedBroker), false),
                        new AlterTopicConfigsRequest(List.of(expected), false));
    }

    @Test
    void electsInTheObservedEpochAndOmitsUnneededElectionsOfAllPartitions() {
        broker.adminResponder = _ -> new ElectLeadersRequest.Response(List.of(
                ElectLeadersRequest.Result.createRejection(new Outcome(ControllerError.ELECTION_NOT_NEEDED, null)),
                new ElectLeadersRequest.Result(Outcome.SUCCESS, 1, false, List.of())));

        var response = client.callApi(
                new ElectLeadersRequestData().setTopicPartitions(null), 2, ElectLeadersResponseData.class);

        assertThat(response.replicaElectionResults().getFirst().partitionResult())
                .extracting(ElectLeadersResponseData.PartitionResult::partitionId)
                .containsExactly(1);
        assertThat(((ElectLeadersRequest) broker.adminRequests.getFirst()).targets())
                .contains(new ElectLeadersRequest.Target(new PartitionId(topic.id(), 1), TestBroker.LEADER_EPOCH));
    }

    @Test
    void electsAllPartitionsOfATopicThatTheRequestRepeats() {
        ElectLeadersRequestData request = new ElectLeadersRequestData();
        for (int index : List.of(0, 1)) {
            request.topicPartitions()
                    .add(new ElectLeadersRequestData.TopicPartitions()
                            .setTopic("events")
                            .setPartitions(List.of(index)));
        }

        client.callApi(request, 2, ElectLeadersResponseData.class);

        assertThat(((ElectLeadersRequest) broker.adminRequests.getFirst()).targets())
                .extracting(target -> target.partitionId().index())
                .containsExactly(0, 1);
    }

    private Errors alterSetting(ConfigResource.Type type, String name, byte operation) {
        var resource = new IncrementalAlterConfigsRequestData.AlterConfigsResource()
                .setResourceType(type.id())
                .setResourceName(name);
        resource.configs()
                .add(new IncrementalAlterConfigsRequestData.AlterableConfig()
                        .setName("retention.ms")
                        .setConfigOperation(operation)
                        .setValue("5"));
        var request = new IncrementalAlterConfigsRequestData();
        request.resources().add(resource);
        var response = client.callApi(request, 1, IncrementalAlterConfigsResponseData.class);
        return Errors.forCode(response.responses().getFirst().errorCode());
    }

    private static DescribeConfigsRequestData.DescribeConfigsResource createResource(
            ConfigResource.Type type, String name) {
        return new DescribeConfigsRequestData.DescribeConfigsResource()
                .setResourceType(type.id())
                .setResourceName(name);
    }
}
