package io.runflat.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.runflat.common.Endpoint;
import io.runflat.common.EventLoop;
import io.runflat.common.LogPosition;
import io.runflat.common.PartitionId;
import io.runflat.common.SocketPollTracker;
import io.runflat.common.TopicId;
import io.runflat.control.protocol.AlterBrokerConfigsRequest;
import io.runflat.control.protocol.AlterReassignmentsRequest;
import io.runflat.control.protocol.AlterTopicConfigsRequest;
import io.runflat.control.protocol.ArrivalInterval;
import io.runflat.control.protocol.ClientMessage;
import io.runflat.control.protocol.ControllerError;
import io.runflat.control.protocol.ControllerRequest;
import io.runflat.control.protocol.ControllerServices;
import io.runflat.control.protocol.CreateAclsRequest;
import io.runflat.control.protocol.DeleteAclsRequest;
import io.runflat.control.protocol.DeleteRecordsRequest;
import io.runflat.control.protocol.DeleteTopicsRequest;
import io.runflat.control.protocol.Outcome;
import io.runflat.control.protocol.RequestOrigin;
import io.runflat.metadata.security.Acl;
import io.runflat.metadata.security.AclFilter;
import io.runflat.metadata.security.AclOperation;
import io.runflat.metadata.security.ResourcePattern;
import io.runflat.metadata.security.ResourceType;
import io.runflat.transport.Connection;
import io.runflat.transport.ConnectionListener;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A client's change is delayed in or behind broker 1, while a later one succeeds through another connection. */
class DelayedAdminRequestTest {
    private static final Endpoint CONTROLLER = TestCluster.VOTERS.get(TestCluster.FIRST_CONTROLLER);

    private final TestCluster cluster = new TestCluster(4);
    private final PartitionId partitionId = cluster.createPartition("topic", 2, 3, 4);
    private final TestBroker broker = cluster.getBroker(1);
    private final EventLoop callbackLoop = broker.process.createLoop("shard");
    private final AtomicBoolean clientConnected = new AtomicBoolean(true);
    private long connectionCount;
    private boolean acknowledgesProbes = true;

    @Test
    void rejectsRequestThatAPausedBrokerReadsAfterItsFencing() {
        broker.process.pause();
        setRetention(2_000);
        broker.process.resume();

        assertRejected(forwardRequest(createAlteration(1_000), createOrigin()));
        assertThat(getRetentionMs()).isEqualTo(2_000);
    }

    @Test
    void rejectsRequestThatIsHandledOnlyAfterTheUnfencing() {
        broker.process.pause();
        setRetention(2_000);
        broker.process.resume();
        RequestOrigin origin = createOrigin();
        cluster.scheduler.runForMs(2_000);
        assertThat(cluster.isFenced(1)).isFalse();

        assertRejected(forwardRequest(createAlteration(1_000), origin));
        assertThat(getRetentionMs()).isEqualTo(2_000);
        assertSucceeds(forwardRequest(createAlteration(3_000), createOrigin()));
        assertThat(getRetentionMs()).isEqualTo(3_000);
    }

    @Test
    void rejectsRequestThatWaitedInAnUnreadSocketDuringTheFencing() {
        long suspensionNanos = broker.process.getMonotonicNanos();
        broker.process.pause();
        setRetention(2_000);
        broker.process.resume();
        cluster.scheduler.runForMs(2_000);
        long nowNanos = broker.process.getMonotonicNanos();

        assertRejected(forwardRequest(
                createAlteration(1_000), createOrigin(nowNanos, new ArrivalInterval(suspensionNanos, nowNanos))));
        assertThat(getRetentionMs()).isEqualTo(2_000);
    }

    @Test
    void rejectsReassignmentThatWaitedInACutOffBroker() {
        cluster.network.blockLink(broker.endpoint, CONTROLLER);
        cluster.network.blockLink(CONTROLLER, broker.endpoint);
        cluster.scheduler.runForMs(3_000);
        var delayed = forwardRequest(createReassignment(3), createOrigin());
        assertSucceeds(cluster.sendAsync(createReassignment(4, 3, 2)));
        cluster.network.unblockAllLinks();

        assertRejected(delayed);
        assertThat(cluster.getPartition(partitionId).replicas()).containsExactly(4, 3, 2);
        assertThat(cluster.getPartition(partitionId).targetReplicas()).isEmpty();
    }

    @Test
    void dropsRequestOfAClientThatHasDisconnected() {
        setRetention(2_000);
        clientConnected.set(false);

        assertRejected(forwardRequest(createAlteration(1_000), createOrigin()));
        assertThat(getRetentionMs()).isEqualTo(2_000);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void dropsRequestWithoutAConflictAfterAFencingOrAClose(boolean isFenced) {
        long initialRetentionMs = getRetentionMs();
        RequestOrigin origin = startIdlePeriod().get();
        if (isFenced) {
            broker.process.pause();
            cluster.waitUntil(() -> cluster.isFenced(1), 10_000);
            broker.process.resume();
            cluster.scheduler.runForMs(2_000);
        } else {
            clientConnected.set(false);
        }

        assertRejected(forwardRequest(createAlteration(1_000), origin));
        assertThat(getRetentionMs()).isEqualTo(initialRetentionMs);
    }

    /** With 2,000 ms, the later request confirms the current value and writes no record. */
    @ParameterizedTest
    @ValueSource(longs = {2_000, 3_000})
    void rejectsRequestThatTheNetworkDeliversAfterALaterOneWasCompleted(long laterRetentionMs) {
        setRetention(2_000);
        cluster.network.blockLink(TestCluster.CLIENT_ENDPOINT, CONTROLLER);
        var delayed = new CompletableFuture<Outcome.Response>();
        cluster.client.send(createAlteration(1_000), 10, callbackLoop, delayed::complete);
        assertThat(getError(delayed)).isEqualTo(ControllerError.TIMED_OUT);
        assertSucceeds(forwardRequest(createAlteration(laterRetentionMs), createOrigin()));
        cluster.network.unblockAllLinks();
        cluster.scheduler.runForMs(5_000);

        assertThat(getRetentionMs()).isEqualTo(laterRetentionMs);
    }

    @Test
    void resendsOvertakenRequestWhileItsSenderWaits() {
        cluster.network.blockLink(TestCluster.CLIENT_ENDPOINT, CONTROLLER);
        var delayed = cluster.sendAsync(createAlteration(1_000));
        cluster.scheduler.runForMs(10);
        assertSucceeds(forwardRequest(createAlteration(2_000), createOrigin()));
        cluster.network.unblockAllLinks();

        assertSucceeds(delayed);
        assertThat(getRetentionMs()).isEqualTo(1_000);
    }

    @ParameterizedTest
    @ValueSource(longs = {10, 400})
    void dropsRetransmittedRequestWhoseCloseFollowsLater(long closeDelayMs) {
        Supplier<RequestOrigin> origin = startIdlePeriod();
        setRetention(2_000);

        assertRejected(retransmitRequest(createAlteration(1_000), origin, closeDelayMs));
        assertThat(getRetentionMs()).isEqualTo(2_000);
    }

    /** The client's socket is closed, so it acknowledges no probe. */
    @ParameterizedTest
    @ValueSource(longs = {1_000, 15_000})
    void dropsRetransmittedRequestWhoseCloseIsLost(long closeDelayMs) {
        Supplier<RequestOrigin> origin = startIdlePeriod();
        setRetention(2_000);
        acknowledgesProbes = false;

        assertRejected(retransmitRequest(createAlteration(1_000), origin, closeDelayMs));
        assertThat(getRetentionMs()).isEqualTo(2_000);
    }

    @Test
    void acceptsRequestOfAnIdleConnectionThatStaysOpen() {
        Supplier<RequestOrigin> origin = startIdlePeriod();
        setRetention(2_000);

        assertSucceeds(forwardRequest(createAlteration(1_000), origin.get()));
        assertThat(getRetentionMs()).isEqualTo(1_000);
    }

    @Test
    void dropsRetransmittedDeletionOfARecreatedTopic() {
        Supplier<RequestOrigin> origin = startIdlePeriod();
        assertSucceeds(cluster.sendAsync(new DeleteTopicsRequest(List.of(partitionId.topicId()))));
        TopicId successorId = cluster.createPartition("topic", 2, 3, 4).topicId();

        assertRejected(retransmitRequest(new DeleteTopicsRequest(List.of(successorId)), origin, 10));
        assertThat(cluster.getImage().topics()).containsKey(successorId);
    }

    @Test
    void dropsRetransmittedDeletionOfTheRecordsOfARecreatedTopic() {
        Supplier<RequestOrigin> origin = startIdlePeriod();
        assertSucceeds(cluster.sendAsync(new DeleteTopicsRequest(List.of(partitionId.topicId()))));
        PartitionId successorId = cluster.createPartition("topic", 2, 3, 4);
        var deletion = new DeleteRecordsRequest.Deletion(
                successorId, new LogPosition(cluster.getPartition(successorId).leaderEpoch(), 100));

        assertRejected(retransmitRequest(new DeleteRecordsRequest(List.of(deletion)), origin, 10));
        assertThat(cluster.getPartition(successorId).deletedPrefixes().positions())
                .isEmpty();
    }

    @Test
    void doesNotDelayRequestOfAnIdleConnectionWithoutAConflict() {
        Supplier<RequestOrigin> origin = startIdlePeriod();
        setRetention(2_000);

        assertSucceeds(retransmitRequest(createReassignment(4, 3, 2), origin, 10));
    }

    @Test
    void acceptsRequestThatOnlyAChangeOfAnotherResourceHasOvertaken() {
        cluster.network.blockLink(TestCluster.CLIENT_ENDPOINT, CONTROLLER);
        cluster.client.send(createReassignment(4, 3, 2), 10, callbackLoop, _ -> {});
        cluster.scheduler.runForMs(20);
        assertSucceeds(forwardRequest(createAlteration(2_000), createOrigin()));
        cluster.network.unblockAllLinks();
        cluster.scheduler.runForMs(5_000);

        assertThat(cluster.getPartition(partitionId).replicas()).containsExactly(4, 3, 2);
    }

    /** The later change is not answered yet, because it waits for broker 1. */
    @Test
    void rejectsRequestThatPassesADecidedChange() {
        cluster.network.blockLink(broker.endpoint, CONTROLLER);
        var delayed = forwardRequest(createAlteration(1_000), createOrigin());
        cluster.scheduler.runForMs(300);
        clientConnected.set(false);
        var later = cluster.sendAsync(createAlteration(2_000));
        cluster.scheduler.runForMs(300);
        assertThat(later).isNotDone();
        cluster.network.unblockAllLinks();

        assertSucceeds(later);
        assertRejected(delayed);
        assertThat(getRetentionMs()).isEqualTo(2_000);
    }

    @Test
    void oneOfConcurrentChangesOfOneResourceSucceedsAndTheOthersMayFailRetriably() {
        List<CompletableFuture<Outcome.Response>> responses = LongStream.rangeClosed(1, 20)
                .mapToObj(index -> forwardRequest(createAlteration(1_000 * index), createOrigin()))
                .toList();

        List<ControllerError> errors = responses.stream().map(this::getError).toList();
        assertThat(errors).isSubsetOf(ControllerError.NONE, ControllerError.NOT_CONTROLLER);
        assertThat(errors.get((int) (getRetentionMs() / 1_000) - 1)).isEqualTo(ControllerError.NONE);
    }

    @Test
    void concurrentChangesToTheSameValueAllSucceed() {
        List<CompletableFuture<Outcome.Response>> responses = IntStream.range(0, 20)
                .mapToObj(index -> forwardThroughBroker(1 + index % 4, createAlteration(1_000)))
                .toList();

        responses.forEach(this::assertSucceeds);
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 300})
    void changeAfterAnAcknowledgedOneSucceedsThroughEveryBroker(long applyDelayMs) {
        broker.applyDelayMs = applyDelayMs;
        for (int index = 1; index <= 40; index++) {
            assertSucceeds(forwardThroughBroker(1 + index * index / 3 % 4, createAlteration(1_000L * index)));
            assertThat(getRetentionMs()).isEqualTo(1_000L * index);
        }
    }

    /** A broker of release 0.3.0 leaves the rejection to the controller. */
    @ParameterizedTest
    @CsvSource({", 2000", "1, 1000"})
    void rejectsRequestThatAnOldBrokerReportsAsOvertaken(Long laterChangeTerm, long expectedRetentionMs) {
        setRetention(1_000);
        var request = new ClientMessage.Request(
                0,
                cluster.getImage().formationId(),
                cluster.getImage().version(),
                createAlteration(2_000),
                new ClientMessage.RequestAge(1_500, 1_500, 7, null, laterChangeTerm));
        var process = cluster.scheduler.createProcess("old-broker");
        Connection connection = cluster.network
                .createTransport(process, new Endpoint("old-broker", 1))
                .connect(
                        CONTROLLER,
                        ControllerServices.REQUESTS,
                        process.createLoop("control"),
                        new ConnectionListener() {
                            @Override
                            public void onMessage(ByteBuf message) {}

                            @Override
                            public void onClosed(CloseCause cause) {}
                        });
        cluster.scheduler.runForMs(10);

        ControllerServices.sendMessage(connection, ClientMessage.CODEC, request);
        cluster.scheduler.runForMs(100);

        assertThat(getRetentionMs()).isEqualTo(expectedRetentionMs);
    }

    /** The first client has timed out and stays connected. Either request can reach the resumed controller first. */
    @ParameterizedTest
    @CsvSource({"1, 2", "2, 1", "1, 3", "3, 1", "2, 3", "3, 2"})
    void newerOfTwoRequestsThatWaitedForAPausedControllerStaysInEffect(int olderBrokerId, int newerBrokerId) {
        var controller = cluster.controllerProcesses.get(TestCluster.FIRST_CONTROLLER);
        controller.pause();
        cluster.scheduler.runForMs(3_000);
        var older = forwardThroughBroker(olderBrokerId, createAlteration(1_000));
        cluster.scheduler.runForMs(4_000);
        var newer = forwardThroughBroker(newerBrokerId, createAlteration(2_000));
        cluster.scheduler.runForMs(500);
        controller.resume();

        assertSucceeds(newer);
        assertThat(getError(older)).isIn(ControllerError.NONE, ControllerError.NOT_CONTROLLER);
        assertThat(getRetentionMs()).isEqualTo(2_000);
    }

    /** The request waited behind an earlier one of its connection, in the broker's queue or in the unread socket. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void rejectsRequestOfAConnectedClientThatANewerRequestHasOvertaken(boolean waitsInSocket) {
        long arrivalNanos = broker.process.getMonotonicNanos();
        cluster.scheduler.runForMs(1_500);
        setRetention(2_000);
        long readNanos = waitsInSocket ? broker.process.getMonotonicNanos() : arrivalNanos;

        assertRejected(forwardRequest(
                createAlteration(1_000), createOrigin(readNanos, new ArrivalInterval(arrivalNanos, readNanos))));
        assertThat(getRetentionMs()).isEqualTo(2_000);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 700})
    void rejectsRequestOfAConnectedClientWithATimeoutBelowASecond(long timeoutMs) {
        RequestOrigin origin = createOrigin();
        cluster.scheduler.runForMs(timeoutMs);
        assertSucceeds(forwardThroughBroker(2, createReassignment(4, 3, 2)));

        assertRejected(forwardRequest(createReassignment(3, 2, 4), origin));
    }

    /** The request is in the socket from the start of the pause, which is too short for a fencing. */
    @Test
    void rejectsRequestOfAConnectedClientThatWaitedDuringAShortPause() {
        var polls = new SocketPollTracker(callbackLoop);
        broker.process.pause();
        cluster.scheduler.runForMs(1_100);
        var newer = forwardThroughBroker(2, createAlteration(2_000));
        cluster.scheduler.runForMs(100);
        RequestOrigin origin = resumeBroker(polls);
        assertSucceeds(newer);

        assertRejected(forwardRequest(createAlteration(1_000), origin));

        assertThat(getRetentionMs()).isEqualTo(2_000);
    }

    /** The older client has timed out and stays connected, or still waits. */
    @ParameterizedTest
    @ValueSource(longs = {100, 700, 1_500})
    void olderAlterationSucceedsOnlyWithoutADifference(long gapMs) {
        RequestOrigin origin = overtakeRequest(gapMs);

        assertRejected(forwardRequest(createAlteration(1_000), origin));
        assertSucceeds(forwardRequest(createAlteration(2_000), origin));
        assertRejected(forwardRequest(createAlteration(1_000), origin));
        assertThat(getRetentionMs()).isEqualTo(2_000);
    }

    @Test
    void appliesOlderAlterationOfAnotherSetting() {
        RequestOrigin origin = overtakeRequest(700);
        var change = new AlterTopicConfigsRequest.Change(
                "retention.bytes", AlterTopicConfigsRequest.Operation.SET, "5000000");

        assertSucceeds(forwardRequest(TopicControlTest.createAlteration(partitionId.topicId(), change), origin));
        assertThat(cluster.getImage()
                        .topics()
                        .get(partitionId.topicId())
                        .config()
                        .retentionBytes())
                .isEqualTo(5_000_000);
    }

    @Test
    void olderReplacementOfAllSettingsDoesNotOverwriteANewerValue() {
        RequestOrigin origin = overtakeRequest(700);
        var change =
                new AlterTopicConfigsRequest.Change("retention.ms", AlterTopicConfigsRequest.Operation.SET, "1000");
        var topic = new AlterTopicConfigsRequest.Topic(partitionId.topicId(), List.of(change), true);

        assertRejected(forwardRequest(new AlterTopicConfigsRequest(List.of(topic), false), origin));
        assertSucceeds(forwardRequest(createAlteration(2_000), origin));

        assertThat(getRetentionMs()).isEqualTo(2_000);
    }

    @Test
    void olderAlterationDoesNotRestoreASettingThatANewerReplacementOmits() {
        RequestOrigin origin = createOrigin();
        cluster.scheduler.runForMs(100);
        var topic = new AlterTopicConfigsRequest.Topic(partitionId.topicId(), List.of(), true);
        assertSucceeds(forwardThroughBroker(2, new AlterTopicConfigsRequest(List.of(topic), false)));

        assertRejected(forwardRequest(createAlteration(1_000), origin));
    }

    @Test
    void appliesOlderAlterationAfterANewerInvalidOne() {
        cluster.scheduler.runForMs(1_000);
        RequestOrigin origin = createOrigin();
        cluster.scheduler.runForMs(700);
        assertThat(getError(forwardThroughBroker(2, createAlteration(-2)))).isEqualTo(ControllerError.INVALID_CONFIG);

        assertSucceeds(forwardRequest(createAlteration(1_000), origin));
        assertThat(getRetentionMs()).isEqualTo(1_000);
    }

    @Test
    void olderAlterationDoesNotOverwriteANewerBrokerSetting() {
        cluster.scheduler.runForMs(1_000);
        RequestOrigin origin = createOrigin();
        cluster.scheduler.runForMs(700);
        assertSucceeds(forwardThroughBroker(2, createThrottle("2000")));

        assertRejected(forwardRequest(createThrottle("1000"), origin));
        assertThat(cluster.getImage().overrides().getValues(3)).containsValue("2000");
    }

    private static AlterBrokerConfigsRequest createThrottle(String rate) {
        var change = new AlterTopicConfigsRequest.Change(
                "leader.replication.throttled.rate", AlterTopicConfigsRequest.Operation.SET, rate);
        return new AlterBrokerConfigsRequest(
                List.of(new AlterBrokerConfigsRequest.Broker(3, List.of(change), false)), false);
    }

    /** Returns the origin of a request that arrived {@code gapMs} before one that has set the retention to 2,000 ms. */
    private RequestOrigin overtakeRequest(long gapMs) {
        cluster.scheduler.runForMs(1_000);
        RequestOrigin origin = createOrigin();
        cluster.scheduler.runForMs(gapMs);
        assertSucceeds(forwardThroughBroker(2, createAlteration(2_000)));
        return origin;
    }

    @Test
    void appliesPipelinedRequestsThatWaitedDuringAShortPause() {
        RequestOrigin origin = waitInPausedBroker();

        assertSucceeds(forwardRequest(createAlteration(1_000), origin));
        assertSucceeds(forwardRequest(createAlteration(2_000), origin));
        assertThat(getRetentionMs()).isEqualTo(2_000);
        assertSucceeds(forwardRequest(createAlteration(3_000), createOrigin()));
        assertThat(getRetentionMs()).isEqualTo(3_000);
    }

    @Test
    void rejectsPipelinedRequestAfterANewerChangeWithinItsPredecessorsArrivalInterval() {
        long earliestNanos = broker.process.getMonotonicNanos();
        cluster.scheduler.runForMs(2_000);
        RequestOrigin newer = createOrigin();
        cluster.scheduler.runForMs(300);
        long readNanos = broker.process.getMonotonicNanos();
        RequestOrigin pipelined = createOrigin(readNanos, new ArrivalInterval(earliestNanos, readNanos));
        assertSucceeds(forwardRequest(createAlteration(2_000), newer));
        // This change has a later upper bound of its arrival than the newer one.
        assertSucceeds(forwardRequest(createAlteration(2_000), pipelined));

        assertRejected(forwardRequest(createAlteration(1_000), pipelined));
        assertThat(getRetentionMs()).isEqualTo(2_000);
    }

    @Test
    void rejectsTheSecondOfTwoRequestsWhoseOrderInAPauseIsUnknown() {
        RequestOrigin newer = waitInPausedBroker();
        assertSucceeds(forwardRequest(createAlteration(2_000), newer));

        assertRejected(forwardRequest(createAlteration(1_000), createOrigin(newer.readTimeNanos(), newer.arrival())));
        assertThat(getRetentionMs()).isEqualTo(2_000);
    }

    @Test
    void reportsAnExistingTopicToACreationThatWaitedDuringAShortPause() {
        RequestOrigin origin = waitInPausedBroker();
        cluster.createPartition("events", 2, 3, 4);

        var response = cluster.scheduler.runUntilComplete(
                forwardRequest(TestCluster.createTopicRequest("events", 2, 3, 4), origin));

        assertThat(response.results().getFirst().outcome().error()).isEqualTo(ControllerError.TOPIC_ALREADY_EXISTS);
    }

    @ParameterizedTest
    @CsvSource({"User:bob, NONE", "User:alice, NOT_CONTROLLER", ", NOT_CONTROLLER"})
    void newerAclDeletionFailsOnlyACreationThatItsFilterMatches(String principal, ControllerError expectedError) {
        RequestOrigin origin = createOrigin();
        cluster.scheduler.runForMs(1_500);
        cluster.scheduler.runUntilComplete(forwardThroughBroker(2, createAclDeletion(principal)));

        assertThat(getError(forwardRequest(createAclCreation(), origin))).isEqualTo(expectedError);
    }

    @ParameterizedTest
    @CsvSource({"User:bob, NONE", "User:alice, NOT_CONTROLLER", ", NOT_CONTROLLER"})
    void newerAclCreationFailsOnlyADeletionWhoseFilterMatchesIt(String principal, ControllerError expectedError) {
        RequestOrigin origin = createOrigin();
        cluster.scheduler.runForMs(1_500);
        assertSucceeds(forwardThroughBroker(2, createAclCreation()));

        var response = cluster.scheduler.runUntilComplete(forwardRequest(createAclDeletion(principal), origin));

        assertThat(response.results().getFirst().outcome().error()).isEqualTo(expectedError);
    }

    @Test
    void rejectsAclCreationAfterTheEvictionOfANewerFilter() {
        RequestOrigin origin = createOrigin();
        cluster.scheduler.runForMs(1_500);
        cluster.scheduler.runUntilComplete(forwardThroughBroker(2, createAclDeletion("User:alice")));
        for (int index = 0; index < 40; index++) {
            String prefix = "User:" + index + "-";
            List<AclFilter> filters = IntStream.range(0, 2_000)
                    .mapToObj(suffix ->
                            createAclDeletion(prefix + suffix).filters().getFirst())
                    .toList();
            cluster.scheduler.runUntilComplete(forwardThroughBroker(2, new DeleteAclsRequest(filters)));
        }

        assertRejected(forwardRequest(createAclCreation(), origin));
    }

    private static CreateAclsRequest createAclCreation() {
        var pattern = new ResourcePattern(ResourceType.TOPIC, "topic", false);
        return new CreateAclsRequest(List.of(new Acl(pattern, "User:alice", Acl.WILDCARD, AclOperation.READ, true)));
    }

    private static DeleteAclsRequest createAclDeletion(String principal) {
        return new DeleteAclsRequest(
                List.of(new AclFilter(null, null, AclFilter.PatternType.ANY, principal, null, null, null)));
    }

    @Test
    void timeoutExcludesTheWaitForAClose() {
        Supplier<RequestOrigin> origin = startIdlePeriod();
        setRetention(2_000);
        var response = new CompletableFuture<Outcome.Response>();

        broker.lifecycle
                .getChannel()
                .forward(createAlteration(1_000), origin.get(), 300, callbackLoop, response::complete);

        assertSucceeds(response);
        assertThat(getRetentionMs()).isEqualTo(1_000);
    }

    private RequestOrigin waitInPausedBroker() {
        var polls = new SocketPollTracker(callbackLoop);
        broker.process.pause();
        cluster.scheduler.runForMs(1_200);
        return resumeBroker(polls);
    }

    @Test
    void acceptsOldRequestAfterAnElectionAndANewerChangeOfAnotherResource() {
        RequestOrigin origin = createOrigin();
        cluster.scheduler.runForMs(2_000);
        cluster.electController(TestCluster.FIRST_CONTROLLER + 1);
        cluster.scheduler.runForMs(2_000);
        assertSucceeds(cluster.sendAsync(createReassignment(4, 3, 2)));

        assertSucceeds(forwardRequest(createAlteration(1_000), origin));
        assertThat(getRetentionMs()).isEqualTo(1_000);
    }

    /** A {@code laterRetentionMs} of 5,000 writes no record. */
    @ParameterizedTest
    @CsvSource({"2000, false", "5000, false", "2000, true"})
    void rejectsRequestThatWasOvertakenBeforeAnElection(long laterRetentionMs, boolean hasChangeInNewTerm) {
        setRetention(5_000);
        RequestOrigin origin = createOrigin();
        cluster.scheduler.runForMs(1_500);
        setRetention(laterRetentionMs);
        cluster.electController(TestCluster.FIRST_CONTROLLER + 1);
        cluster.scheduler.runForMs(2_000);
        if (hasChangeInNewTerm) {
            assertSucceeds(cluster.sendAsync(createReassignment(4, 3, 2)));
        }

        assertRejected(forwardRequest(createAlteration(1_000), origin));
        assertThat(getRetentionMs()).isEqualTo(laterRetentionMs);
        assertSucceeds(forwardRequest(createAlteration(1_000), createOrigin()));
    }

    @ParameterizedTest
    @CsvSource({"false, NONE", "true, NOT_CONTROLLER"})
    void electionFailsAPipelineOnlyAfterAChangeOfAnotherConnection(
            boolean hasForeignChange, ControllerError expectedError) {
        RequestOrigin origin = createOrigin();
        cluster.scheduler.runForMs(1_500);
        if (hasForeignChange) {
            assertSucceeds(forwardThroughBroker(2, createAlteration(2_000)));
        }
        assertSucceeds(forwardRequest(createReassignment(4, 3, 2), origin));
        assertSucceeds(forwardRequest(createReassignment(3, 4, 2), origin));
        cluster.electController(TestCluster.FIRST_CONTROLLER + 1);
        cluster.scheduler.runForMs(2_000);

        assertThat(getError(forwardRequest(createAlteration(1_000), origin))).isEqualTo(expectedError);
    }

    @Test
    void acceptsOldRequestAfterANewerChangeOfAnotherResourceAndAnElection() {
        RequestOrigin origin = createOrigin();
        cluster.scheduler.runForMs(1_500);
        assertSucceeds(forwardThroughBroker(2, createReassignment(4, 3, 2)));
        cluster.electController(TestCluster.FIRST_CONTROLLER + 1);
        cluster.scheduler.runForMs(2_000);

        assertSucceeds(forwardRequest(createAlteration(1_000), origin));
    }

    private <R> CompletableFuture<R> forwardThroughBroker(int brokerId, ControllerRequest<R> request) {
        TestBroker sender = cluster.getBroker(brokerId);
        long nowNanos = sender.process.getMonotonicNanos();
        RequestOrigin origin = createOrigin(nowNanos, ArrivalInterval.createExact(nowNanos));
        CompletableFuture<R> response = new CompletableFuture<>();
        sender.lifecycle.getChannel().forward(request, origin, 20_000, callbackLoop, response::complete);
        return response;
    }

    private RequestOrigin createOrigin() {
        long nowNanos = broker.process.getMonotonicNanos();
        return createOrigin(nowNanos, ArrivalInterval.createExact(nowNanos));
    }

    /** Each origin has its own connection. */
    private RequestOrigin createOrigin(long readNanos, ArrivalInterval arrival) {
        return new RequestOrigin(
                readNanos,
                arrival,
                0,
                Long.MIN_VALUE,
                connectionCount++,
                clientConnected::get,
                () -> acknowledgesProbes);
    }

    /** Returns the origin of a request that the resumed broker reads first, without the kernel's receive time. */
    private RequestOrigin resumeBroker(SocketPollTracker polls) {
        broker.process.resume();
        long nowNanos = broker.process.getMonotonicNanos();
        return createOrigin(nowNanos, new ArrivalInterval(nowNanos - polls.getReadDelayNanos(nowNanos), nowNanos));
    }

    /** Returns a supplier for a request that is read at its call, on a connection that is unresponsive from now on. */
    private Supplier<RequestOrigin> startIdlePeriod() {
        long startNanos = broker.process.getMonotonicNanos();

        cluster.scheduler.runForMs(30_000);
        return () -> {
            long nowNanos = broker.process.getMonotonicNanos();
            return new RequestOrigin(
                    nowNanos,
                    ArrivalInterval.createExact(nowNanos),
                    nowNanos - startNanos,
                    startNanos,
                    connectionCount++,
                    clientConnected::get,
                    () -> acknowledgesProbes);
        };
    }

    /** Delivers a request of the unresponsive connection, and its close {@code closeDelayMs} later. */
    private CompletableFuture<Outcome.Response> retransmitRequest(
            ControllerRequest<Outcome.Response> request, Supplier<RequestOrigin> origin, long closeDelayMs) {
        CompletableFuture<Outcome.Response> response = forwardRequest(request, origin.get());
        cluster.scheduler.runForMs(closeDelayMs);
        clientConnected.set(false);
        return response;
    }

    private <R> CompletableFuture<R> forwardRequest(ControllerRequest<R> request, RequestOrigin origin) {
        CompletableFuture<R> response = new CompletableFuture<>();
        broker.lifecycle.getChannel().forward(request, origin, 20_000, callbackLoop, response::complete);
        return response;
    }

    private AlterTopicConfigsRequest createAlteration(long retentionMs) {
        return TopicControlTest.createAlteration(
                partitionId.topicId(),
                new AlterTopicConfigsRequest.Change(
                        "retention.ms", AlterTopicConfigsRequest.Operation.SET, Long.toString(retentionMs)));
    }

    private AlterReassignmentsRequest createReassignment(Integer... replicas) {
        return new AlterReassignmentsRequest(
                List.of(new AlterReassignmentsRequest.Reassignment(partitionId, List.of(replicas))), true);
    }

    private void setRetention(long retentionMs) {
        assertSucceeds(cluster.sendAsync(createAlteration(retentionMs)));
    }

    private long getRetentionMs() {
        return cluster.getImage().topics().get(partitionId.topicId()).config().retentionMs();
    }

    private void assertSucceeds(CompletableFuture<Outcome.Response> response) {
        assertThat(getError(response)).isEqualTo(ControllerError.NONE);
    }

    private void assertRejected(CompletableFuture<Outcome.Response> response) {
        assertThat(getError(response)).isEqualTo(ControllerError.NOT_CONTROLLER);
        cluster.scheduler.runForMs(2_000);
    }

    private ControllerError getError(CompletableFuture<Outcome.Response> response) {
        return cluster.scheduler
                .runUntilComplete(response)
                .outcomes()
                .getFirst()
                .error();
    }
}
