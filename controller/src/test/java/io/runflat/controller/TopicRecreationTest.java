package io.runflat.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.common.Endpoint;
import io.runflat.common.TopicId;
import io.runflat.control.protocol.AllocateProducerIdsRequest;
import io.runflat.control.protocol.ControllerError;
import io.runflat.control.protocol.CreateTopicsRequest;
import io.runflat.control.protocol.DeleteTopicsRequest;
import io.runflat.control.protocol.Outcome;
import io.runflat.control.protocol.UnregisterBrokerRequest;
import io.runflat.metadata.MetadataRecord.ProducerIdBounds;
import io.runflat.metadata.TopicCreation;
import io.runflat.metadata.TopicInfo;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A deleted topic on brokers 1 and 2, and a successor on broker 3. A paused broker stands for an isolated one. */
class TopicRecreationTest {
    private static final CreateTopicsRequest CREATION = TestCluster.createTopicRequest("topic", 3);

    private final TestCluster cluster = new TestCluster(3);
    private final DeleteTopicsRequest deletion = new DeleteTopicsRequest(
            List.of(cluster.createPartition("topic", 1, 2).topicId()));

    @Test
    void rejectsSuccessorUntilOneMemberOfTheIsrHasAppliedTheDeletion() {
        deleteWithIsolatedIsr();
        assertCreationIsRejected();

        cluster.getBroker(2).process.resume();
        cluster.waitUntil(() -> !cluster.isFenced(2), 1_000);
        long startTimeMs = cluster.scheduler.getNowMs();
        assertThat(createSuccessor().isSuccess()).isTrue();
        assertThat(cluster.scheduler.getNowMs() - startTimeMs).isGreaterThan(1_000);
    }

    @Test
    void recordsAPredecessorOnlyForTheNameOfADeletedTopic() {
        assertThat(cluster.send(deletion).outcomes()).containsExactly(Outcome.SUCCESS);
        cluster.createPartition("other", 3);
        assertThat(createSuccessor().isSuccess()).isTrue();

        for (String name : List.of("topic", "other")) {
            TopicInfo topic = cluster.getImage().topicsByName().get(name);
            assertThat(topic.creation())
                    .isEqualTo(new TopicCreation(topic.partitions().getFirst().leaderEpoch(), name.equals("topic")));
        }
    }

    @Test
    void recordsTheNextProducerIdOnceOneWasAllocated() {
        AllocateProducerIdsRequest.Response block = cluster.send(
                new AllocateProducerIdsRequest(1, cluster.getBroker(1).getEpoch()));
        cluster.createPartition("other", 3);

        assertThat(cluster.getImage().topicsByName().get("topic").creation().nextProducerId())
                .isNull();
        assertThat(cluster.getImage().topicsByName().get("other").creation().nextProducerId())
                .isEqualTo(block.firstProducerId() + block.count());
    }

    @Test
    void onlyARecreationOutdatesTheAllocatedProducerIds() {
        AllocateProducerIdsRequest.Response block = cluster.send(
                new AllocateProducerIdsRequest(1, cluster.getBroker(1).getEpoch()));
        assertThat(cluster.send(deletion).outcomes()).containsExactly(Outcome.SUCCESS);
        cluster.createPartition("other", 3);
        assertThat(cluster.getImage().producerIdBounds()).isEqualTo(ProducerIdBounds.NONE);

        assertThat(createSuccessor().isSuccess()).isTrue();

        assertThat(cluster.getImage().producerIdBounds())
                .isEqualTo(new ProducerIdBounds(0, block.firstProducerId() + block.count()));
    }

    @Test
    void acknowledgesNoDeletionWhileAnIsolatedIsrMayServeTheTopic() {
        TopicId otherId = cluster.createPartition("other", 3).topicId();
        cluster.getBroker(1).process.pause();
        cluster.getBroker(2).process.pause();

        List<Outcome> outcomes = cluster.send(
                        new DeleteTopicsRequest(List.of(deletion.topicIds().getFirst(), otherId)))
                .outcomes();
        assertThat(outcomes).map(Outcome::error).containsExactly(ControllerError.TIMED_OUT, ControllerError.NONE);
        assertThat(outcomes.getFirst().message()).contains("Brokers [1, 2] are unreachable");
        assertThat(cluster.getImage().topics()).isEmpty();
    }

    @Test
    void repeatedDeletionTimesOutUntilTheIsrHasAppliedTheFirst() {
        deleteWithIsolatedIsr();
        cluster.electController(TestCluster.SECOND_CONTROLLER);
        cluster.scheduler.runForMs(10_000);
        assertDeletionIsUnconfirmed();
        assertThat(cluster.getImage().tombstones()).containsOnlyKeys("topic");

        cluster.getBroker(2).process.resume();
        cluster.waitUntil(() -> !cluster.isFenced(2), 1_000);

        assertThat(cluster.send(deletion).outcomes()).containsExactly(Outcome.SUCCESS);
        assertThat(cluster.getImage().tombstones()).isEmpty();
    }

    @Test
    void acknowledgesTheDeletionAfterTheReadLeaseOfAnIsolatedLeader() {
        cluster.getBroker(1).process.pause();
        cluster.waitUntil(() -> cluster.isFenced(1), 3_000);
        long startTimeMs = cluster.scheduler.getNowMs();

        assertThat(cluster.send(deletion).outcomes()).containsExactly(Outcome.SUCCESS);
        assertThat(cluster.scheduler.getNowMs() - startTimeMs).isBetween(1_000L, 2_000L);
    }

    /**
     * A rejected probe fences the leader at once, but a firewall can cause one while the leader's lease of 6 s
     * continues.
     */
    @Test
    void acknowledgesNoDeletionDuringTheControllerLeaseOfAFencedLeader() {
        cluster.sessionTimeoutMs = 9_000;
        cluster.restartControllers(cluster.log, TestCluster.CLUSTER_ID);
        cluster.scheduler.runForMs(5_000);
        cluster.crashBroker(1);
        long startTimeMs = cluster.scheduler.getNowMs();
        cluster.waitUntil(() -> cluster.isFenced(1), 3_000);

        assertThat(cluster.send(deletion).outcomes()).containsExactly(Outcome.SUCCESS);
        assertThat(cluster.scheduler.getNowMs() - startTimeMs).isBetween(6_000L, 10_000L);
    }

    @Test
    void keepsTheNameReservedAcrossControllerFailover() {
        deleteWithIsolatedIsr();
        cluster.electController(TestCluster.SECOND_CONTROLLER);
        cluster.scheduler.runForMs(10_000);
        assertCreationIsRejected();
    }

    @Test
    void releasesTheNameWhenAnIsrMemberIsUnregistered() {
        deleteWithIsolatedIsr();
        long brokerEpoch = cluster.getBroker(1).getEpoch();
        assertThat(cluster.send(new UnregisterBrokerRequest(1, brokerEpoch)).isSuccess())
                .isTrue();
        assertThat(createSuccessor().isSuccess()).isTrue();
    }

    /** The controller cannot tell the rejection of a closed port from that of a firewall. */
    @Test
    void rejectedProbeDoesNotReleaseTheNameButARestartDoes() {
        cluster.crashBroker(1);
        cluster.crashBroker(2);
        cluster.send(deletion);
        assertCreationIsRejected();

        cluster.restartBroker(2);
        assertThat(createSuccessor().isSuccess()).isTrue();
    }

    @Test
    void resetProbeDoesNotReleaseTheName() {
        Endpoint controller = TestCluster.VOTERS.get(TestCluster.FIRST_CONTROLLER);
        for (int brokerId : List.of(1, 2)) {
            cluster.network.blockLink(cluster.getBroker(brokerId).endpoint, controller);
            cluster.network.blockLink(controller, cluster.getBroker(brokerId).endpoint);
        }
        // The first reset ends the heartbeat connections, which starts the probes.
        cluster.network.resetConnections(controller, 1);
        cluster.scheduler.runForMs(20);
        cluster.network.resetConnections(controller, 1);
        cluster.waitUntil(() -> cluster.isFenced(1) && cluster.isFenced(2), 50);

        assertDeletionIsUnconfirmed();
        assertCreationIsRejected();
    }

    @Test
    void defersCreationThatArrivesWhileBrokersApplyTheDeletion() {
        cluster.getBroker(1).applyDelayMs = 300;
        CompletableFuture<Outcome.Response> deleted = cluster.sendAsync(deletion);
        cluster.waitUntil(() -> cluster.getImage().topics().isEmpty(), 100);
        assertThat(deleted).isNotDone();
        assertThat(createSuccessor().isSuccess()).isTrue();
    }

    @Test
    @ExpectedToFail(value = "deleted-topic-name-stays-reserved", withExceptions = AssertionError.class)
    void nameBecomesReusableAlthoughTheIsrNeverReturns() {
        cluster.crashBroker(1);
        cluster.crashBroker(2);
        cluster.send(deletion);
        cluster.scheduler.runForMs(600_000);

        assertThat(createSuccessor()).isEqualTo(Outcome.SUCCESS);
    }

    private void deleteWithIsolatedIsr() {
        cluster.getBroker(1).process.pause();
        cluster.getBroker(2).process.pause();
        assertDeletionIsUnconfirmed();
    }

    private void assertDeletionIsUnconfirmed() {
        assertThat(cluster.send(deletion).outcomes()).map(Outcome::error).containsExactly(ControllerError.TIMED_OUT);
    }

    private void assertCreationIsRejected() {
        Outcome outcome =
                cluster.sendExpectingNoChange(CREATION).results().getFirst().outcome();
        assertThat(outcome.error()).isEqualTo(ControllerError.BROKER_NOT_AVAILABLE);
        assertThat(outcome.message()).contains("Brokers [1, 2] are unreachable");
    }

    private Outcome createSuccessor() {
        return cluster.send(CREATION).results().getFirst().outcome();
    }
}
