package io.runflat.controller;

import static io.runflat.controller.TestCluster.FIRST_CONTROLLER;
import static io.runflat.controller.TestCluster.SECOND_CONTROLLER;
import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.common.DirectoryHealth;
import io.runflat.common.PartitionId;
import io.runflat.control.protocol.AllocateProducerIdsRequest;
import io.runflat.control.protocol.AlterPartitionsRequest;
import io.runflat.control.protocol.AlterPartitionsRequest.Action;
import io.runflat.control.protocol.ControllerError;
import io.runflat.control.protocol.ControllerStatus;
import io.runflat.control.protocol.DescribeQuorumRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ControllerFailoverTest {
    private final TestCluster cluster = new TestCluster(3);
    private final PartitionId partitionId = cluster.createAllMembersPartition("topic", 1, 2, 3);

    @Test
    void holdsResponseAndDependentRejectionUntilCommit() {
        AlterPartitionsRequest request = cluster.createProposal(partitionId, Action.CHANGE_ISR, 1, 2);
        cluster.log.setCommitsStalled(true);
        CompletableFuture<AlterPartitionsRequest.Response> accepted = cluster.sendAsync(request);
        CompletableFuture<AlterPartitionsRequest.Response> rejected = cluster.sendAsync(request);
        cluster.scheduler.runForMs(1_000);
        assertThat(accepted).isNotDone();
        assertThat(rejected).isNotDone();

        cluster.log.setCommitsStalled(false);
        assertThat(cluster.scheduler.runUntilComplete(accepted).errors()).containsExactly(ControllerError.NONE);
        assertThat(cluster.scheduler.runUntilComplete(rejected).errors())
                .containsExactly(ControllerError.STALE_PARTITION_EPOCH);
    }

    @Test
    void reportsUnknownOutcomeAndSkipsLateEntryOfEndedTerm() {
        cluster.log.setCommitsStalled(true);
        CompletableFuture<AlterPartitionsRequest.Response> response =
                cluster.sendAsync(cluster.createProposal(partitionId, Action.CHANGE_ISR, 1, 2));
        cluster.scheduler.runForMs(100);
        List<TestLog.Entry> discarded = cluster.electController(SECOND_CONTROLLER);
        assertThat(cluster.scheduler.runUntilComplete(response).errors()).containsExactly(ControllerError.TIMED_OUT);

        cluster.log.appendInCurrentTerm(discarded.getFirst().bytes());
        cluster.scheduler.runForMs(100);
        assertThat(cluster.getPartition(partitionId).isr()).containsExactly(1, 2, 3);
        cluster.changeIsr(partitionId, 1, 3);
    }

    @Test
    void fencesAtOnceABrokerThatCrashedWithThePreviousController() {
        cluster.scheduler.runForMs(500);
        cluster.controllerProcesses.get(FIRST_CONTROLLER).crash();
        cluster.getBroker(1).process.crash();
        cluster.scheduler.runForMs(50);
        cluster.electController(SECOND_CONTROLLER);

        cluster.waitUntil(() -> cluster.isFenced(1), 100);
        assertThat(cluster.isFenced(2)).isFalse();
    }

    @Test
    void leasesEndOneDurationAfterTheQuorumsLastConfirmation() {
        cluster.scheduler.runForMs(1_000);
        cluster.log.getMember(FIRST_CONTROLLER).isolate();

        cluster.scheduler.runForMs(500);
        assertThat(cluster.getBroker(1).hasLease()).isTrue();
        cluster.scheduler.runForMs(500);
        assertThat(cluster.getBroker(1).hasLease()).isFalse();
        cluster.scheduler.runForMs(500);
        assertThat(cluster.getBroker(1).hasLease()).isFalse();
    }

    @Test
    void doesNotCallNewerEpochsStaleOnDeposedController() {
        // Only the client still reaches the deposed controller, which keeps claiming to be active.
        cluster.log.getMember(FIRST_CONTROLLER).isolate();
        for (int brokerId = 1; brokerId <= 3; brokerId++) {
            cluster.network.blockLink(cluster.getBroker(brokerId).endpoint, TestCluster.VOTERS.get(FIRST_CONTROLLER));
        }
        cluster.network.blockLink(TestCluster.VOTERS.get(SECOND_CONTROLLER), TestCluster.CLIENT_ENDPOINT);
        cluster.electController(SECOND_CONTROLLER);
        cluster.getBroker(1).directory.health = DirectoryHealth.FAILED;
        cluster.waitUntil(() -> cluster.getPartition(partitionId).leader() == 2, 500);

        CompletableFuture<AlterPartitionsRequest.Response> response =
                cluster.sendAsync(cluster.createProposal(partitionId, Action.CHANGE_ISR, 2, 3));
        cluster.scheduler.runForMs(520);
        assertThat(cluster.getController(FIRST_CONTROLLER).getStatus().role()).isEqualTo(ControllerStatus.Role.ACTIVE);
        assertThat(response).isNotDone();
        cluster.network.unblockAllLinks();
        assertThat(cluster.scheduler.runUntilComplete(response).errors()).containsExactly(ControllerError.NONE);
    }

    @Test
    void switchesFromPausedControllerAsSoonAsSuccessorIsElected() {
        cluster.controllerProcesses.get(FIRST_CONTROLLER).pause();
        cluster.scheduler.runForMs(1_000);
        cluster.electController(SECOND_CONTROLLER);
        cluster.waitUntil(() -> cluster.getBroker(1).lifecycle.getActiveControllerId() == SECOND_CONTROLLER, 20);
        cluster.scheduler.runForMs(5_000);

        DescribeQuorumRequest.Response quorum = cluster.send(new DescribeQuorumRequest());
        assertThat(quorum.leaderId()).isEqualTo(SECOND_CONTROLLER);
        assertThat(quorum.brokers()).hasSize(3).noneMatch(DescribeQuorumRequest.BrokerSession::fenced);
        assertThat(cluster.getPartition(partitionId).partitionEpoch()).isZero();
    }

    @Test
    void fencesBrokerThatCrashedWhileNoControllerWasActive() {
        cluster.controllerProcesses.get(FIRST_CONTROLLER).crash();
        cluster.getBroker(1).process.crash();
        cluster.scheduler.runForMs(1_000);
        cluster.electController(SECOND_CONTROLLER);
        cluster.waitUntil(() -> cluster.getPartition(partitionId).leader() == 2, 600);
    }

    @Test
    void resumesHandoverOfPreviousTerm() {
        cluster.getBroker(1).directory.health = DirectoryHealth.FULL;
        cluster.waitUntil(() -> cluster.getPartition(partitionId).handoverTarget() == 2, 100);
        cluster.electController(SECOND_CONTROLLER);
        cluster.waitUntil(() -> cluster.getPartition(partitionId).leader() == 2, 400);
    }

    @Test
    void servesLaggingBrokerFromInstalledSnapshot() {
        cluster.log.getMember(SECOND_CONTROLLER).isolate();
        cluster.getBroker(3).process.pause();
        cluster.network.blockLink(TestCluster.VOTERS.get(FIRST_CONTROLLER), cluster.getBroker(3).endpoint);
        cluster.createAllMembersPartition("second", 1, 2);
        long firstProducerId = allocateProducerIds();
        cluster.log.getMember(SECOND_CONTROLLER).installSnapshotOf(cluster.log.getMember(FIRST_CONTROLLER));
        cluster.electController(SECOND_CONTROLLER);
        cluster.getBroker(3).process.resume();
        cluster.scheduler.runForMs(1_000);

        assertThat(cluster.getBroker(3).lifecycle.getImage()).isEqualTo(cluster.getImage());
        assertThat(cluster.getImage().topicsByName()).containsOnlyKeys("topic", "second");
        assertThat(allocateProducerIds()).isEqualTo(firstProducerId + 1_000);
    }

    @Test
    void producerIdsStartAtARandomValueAboveThoseOfKafka() {
        assertThat(allocateProducerIds())
                .isStrictlyBetween(AllocateProducerIdsRequest.MIN_PRODUCER_ID, Long.MAX_VALUE / 2);
    }

    @Test
    void batchesRequestsThatArriveWhileTwoEntriesAreUncommitted() {
        cluster.log.setCommitsStalled(true);
        int entryCount = cluster.log.committed.size();
        List<CompletableFuture<AllocateProducerIdsRequest.Response>> responses = new ArrayList<>();
        for (int index = 0; index < 500; index++) {
            responses.add(cluster.sendAsync(
                    new AllocateProducerIdsRequest(1, cluster.getBroker(1).getEpoch())));
        }
        cluster.scheduler.runForMs(100);
        cluster.log.setCommitsStalled(false);
        cluster.scheduler.runForMs(50);
        assertThat(responses)
                .allMatch(CompletableFuture::isDone)
                .extracting(response -> response.join().firstProducerId())
                .doesNotHaveDuplicates();
        assertThat(cluster.log.committed).hasSize(entryCount + 3);
    }

    @Test
    void reportsBrokerPositionsToStandbyControllers() {
        cluster.scheduler.runForMs(300);
        assertThat(cluster.log.getMember(SECOND_CONTROLLER).witnesses.values())
                .hasSize(3)
                .allMatch(position -> position.index() == cluster.log.committed.size() - 1);
    }

    @Test
    void stopsControllerWhoseLogHasOtherClusterId() {
        cluster.restartControllers(cluster.log, "other");
        cluster.scheduler.runForMs(100);
        assertThat(cluster.controllerErrors).hasSize(3).allMatch(message -> message.contains("cluster.id=other"));
    }

    @Test
    void boundsShutdownWhileNoControllerIsUp() {
        cluster.controllerProcesses.values().forEach(process -> process.crash());
        CompletableFuture<Void> shutdown = cluster.getBroker(1).lifecycle.shutDown(30_000);
        cluster.scheduler.runForMs(3_200);
        assertThat(shutdown).isCompleted();
    }

    private long allocateProducerIds() {
        return cluster.send(
                        new AllocateProducerIdsRequest(1, cluster.getBroker(1).getEpoch()))
                .firstProducerId();
    }
}
