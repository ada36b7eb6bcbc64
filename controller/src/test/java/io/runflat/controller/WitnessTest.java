package io.runflat.controller;

import static io.runflat.controller.TestCluster.SECOND_CONTROLLER;
import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.common.DirectoryHealth;
import io.runflat.common.PartitionId;
import io.runflat.control.log.VersionStamp;
import io.runflat.control.protocol.AllocateProducerIdsRequest;
import io.runflat.control.protocol.ControllerError;
import io.runflat.control.protocol.UnregisterBrokerRequest;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A decision takes effect only once a quorum that restarts with an old disk would notice its loss. */
class WitnessTest {
    private static final long WAIT_MS = 5_000;

    private TestCluster cluster = new TestCluster(3);

    @Test
    void allControllersWitnessAnElectionWhileMostBrokersAreDown() {
        PartitionId partitionId = cluster.createPartition("topic", 1, 3);

        cluster.crashBroker(2);
        cluster.crashBroker(1);

        cluster.waitUntil(() -> getAppliedLeader(3, partitionId) == 3, 100);
    }

    @Test
    void halfOfTheBrokersWitnessAnElectionWhileAControllerIsDown() {
        cluster = new TestCluster(4);
        PartitionId partitionId = cluster.createPartition("topic", 1, 3);
        cluster.log.setRedundant(false);

        cluster.crashBroker(2);
        cluster.crashBroker(1);

        cluster.waitUntil(() -> getAppliedLeader(3, partitionId) == 3, 100);
    }

    /** Brokers 1 and 2 could otherwise open the gate of the third controller and an old copy of the second. */
    @Test
    void decisionThatOnlyTwoControllersAndOneOfThreeBrokersHaveTakesNoEffect() {
        PartitionId partitionId = cluster.createPartition("topic", 1, 3);
        cluster.log.setRedundant(false);
        cluster.getBroker(2).process.crash();
        cluster.crashBroker(1);
        var creation = cluster.sendAsync(TestCluster.createTopicRequest("other", 3));
        var allocation = cluster.sendAsync(
                new AllocateProducerIdsRequest(3, cluster.getBroker(3).getEpoch()));

        cluster.scheduler.runForMs(WAIT_MS);

        assertThat(cluster.getPartition(partitionId).leader()).isEqualTo(3);
        assertThat(getAppliedLeader(3, partitionId)).isEqualTo(1);
        assertThat(creation).isNotDone();
        assertThat(allocation).isNotDone();

        cluster.log.setRedundant(true);

        cluster.waitUntil(() -> creation.isDone() && allocation.isDone(), 100);
        assertThat(getAppliedLeader(3, partitionId)).isEqualTo(3);
        assertThat(allocation.resultNow().error()).isEqualTo(ControllerError.NONE);
    }

    @Test
    void adminResponseWaitsForWitnessesAlthoughNoBrokerIsUnfenced() {
        List.of(1, 2, 3).forEach(cluster::crashBroker);
        cluster.log.setRedundant(false);

        var removal = cluster.sendAsync(
                new UnregisterBrokerRequest(3, cluster.getBroker(3).getEpoch()));
        cluster.scheduler.runForMs(WAIT_MS);

        assertThat(cluster.getImage().brokers()).containsOnlyKeys(1, 2);
        assertThat(removal).isNotDone();
    }

    @Test
    void versionThatIsNotDurableIsNoWitness() {
        cluster.log.setRedundant(false);
        CompletableFuture<Void> stallEnd = new CompletableFuture<>();
        cluster.getBroker(1).directory.versionWrite = stallEnd;
        cluster.getBroker(2).directory.versionWrite = stallEnd;

        var creation = cluster.sendAsync(TestCluster.createTopicRequest("topic", 1));
        cluster.scheduler.runForMs(1_000);
        assertThat(cluster.getBroker(3).lifecycle.getImage().topics()).isEmpty();

        stallEnd.complete(null);
        cluster.waitUntil(creation::isDone, 200);
    }

    @ParameterizedTest
    @EnumSource(names = {"DEGRADED", "FULL"})
    void brokerWitnessesWithoutItsUnhealthyDirectory(DirectoryHealth health) {
        TestDirectory stalled = cluster.createDirectory();
        cluster.extraDirectories = List.of(stalled);
        cluster.restartBroker(1);
        cluster.crashBroker(2);
        cluster.log.setRedundant(false);
        stalled.versionWrite = new CompletableFuture<>();

        var creation = cluster.sendAsync(TestCluster.createTopicRequest("topic", 1));
        cluster.scheduler.runForMs(1_000);
        assertThat(creation).isNotDone();

        stalled.health = health;
        cluster.waitUntil(creation::isDone, 200);
        assertThat(cluster.getBroker(3).lifecycle.getImage().topics()).hasSize(1);
    }

    @Test
    void restartedBrokersWitnessTheirOwnRegistrationsWithAControllerAndABrokerMissing() {
        cluster.log.setRedundant(false);
        List.of(1, 2, 3).forEach(cluster::crashBroker);

        List<TestBroker> brokers = List.of(1, 2).stream()
                .map(id ->
                        cluster.startBroker(id, cluster.getBroker(id).directory.createCopy()))
                .toList();

        cluster.waitUntil(() -> brokers.stream().allMatch(broker -> broker.serving.isDone()), 1_000);
    }

    /** A log that ends before the registrations would ask only brokers 1 to 3. */
    @Test
    void newBrokersDoNotWitnessTheirRegistrationsEvenAfterASnapshotAndAFailover() {
        cluster.log.setRedundant(false);
        cluster.log.getMember(SECOND_CONTROLLER).isolate();
        cluster.getBroker(1).process.crash();
        cluster.getBroker(2).process.crash();
        List<TestBroker> added = List.of(4, 5, 6).stream()
                .map(id -> cluster.startBroker(id, cluster.createDirectory()))
                .toList();
        cluster.scheduler.runForMs(1_000);
        cluster.log.getMember(SECOND_CONTROLLER).installSnapshotOf(cluster.log.getMember(TestCluster.FIRST_CONTROLLER));
        cluster.electController(SECOND_CONTROLLER);
        cluster.scheduler.runForMs(WAIT_MS);

        assertThat(added).allSatisfy(broker -> {
            assertThat(VersionStamp.fromStoredValue(broker.directory.getMetadataVersion())
                            .version())
                    .isPositive();
            assertThat(broker.serving).isNotDone();
        });

        cluster.startBroker(1, cluster.getBroker(1).directory.createCopy());
        cluster.waitUntil(() -> added.stream().allMatch(broker -> broker.serving.isDone()), 1_000);
    }

    /** A log that ends before this registration would accept the report of any empty broker. */
    @Test
    void firstRegistrationNeedsTheControllersAsWitnesses() {
        cluster = new TestCluster(0);
        cluster.log.setRedundant(false);
        TestBroker broker = cluster.startBroker(1, cluster.createDirectory());
        cluster.scheduler.runForMs(WAIT_MS);
        assertThat(broker.serving).isNotDone();

        cluster.log.setRedundant(true);
        cluster.waitUntil(broker.serving::isDone, 1_000);
    }

    private int getAppliedLeader(int brokerId, PartitionId partitionId) {
        return cluster.getBroker(brokerId)
                .lifecycle
                .getImage()
                .findPartition(partitionId)
                .leader();
    }
}
