package io.runflat.controller;

import static io.runflat.controller.ControllerConfig.DEFAULT_WITNESS_INTERVAL_MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.common.DirectoryHealth;
import io.runflat.common.DirectoryId;
import io.runflat.common.Endpoint;
import io.runflat.control.protocol.ControllerError;
import io.runflat.control.protocol.CreateTopicsRequest;
import io.runflat.control.protocol.DirectoryStatus;
import io.runflat.control.protocol.RegisterBrokerRequest;
import io.runflat.metadata.PartitionInfo;
import io.runflat.metadata.TopicDefaults;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class BrokerStartupTest {
    private final TestCluster cluster = new TestCluster(3);
    private final TestBroker original = cluster.getBroker(1);

    @Test
    void registersAtOnceWhenPredecessorEndedUnnoticed() {
        original.process.losePower();
        TestBroker restarted = cluster.startBroker(1, original.directory.createCopy());
        cluster.waitUntil(restarted.serving::isDone, 200);
        assertThat(restarted.getEpoch()).isGreaterThan(original.getEpoch());
    }

    @ParameterizedTest
    @CsvSource({"300, 4", "60000, 3"})
    void placementWaitsBrieflyForAStartingBroker(long startDelayMs, int expectedLeaderCount) {
        cluster.startBroker(4, cluster.createDirectory()).applyDelayMs = startDelayMs;
        cluster.waitUntil(() -> cluster.getImage().brokers().containsKey(4), 200);
        CreateTopicsRequest.Topic topic = new CreateTopicsRequest.Topic("events", 12, 3, List.of(), Map.of());

        var _ = cluster.sendAsync(new CreateTopicsRequest(List.of(topic), TopicDefaults.STANDARD, false));
        cluster.waitUntil(() -> cluster.getImage().topicsByName().containsKey("events"), 1_200);

        assertThat(cluster.getImage().topicsByName().get("events").partitions().stream()
                        .map(PartitionInfo::leader)
                        .distinct())
                .hasSize(expectedLeaderCount);
    }

    @Test
    void returnsSameEpochForRepeatedRegistration() {
        RegisterBrokerRequest request = new RegisterBrokerRequest(
                9,
                42,
                RegisterBrokerRequest.NO_EPOCH,
                null,
                Map.of(),
                new Endpoint("broker-9", 1),
                1,
                List.of(new DirectoryStatus(new DirectoryId(9), DirectoryHealth.HEALTHY, 0)));
        RegisterBrokerRequest.Response first = cluster.send(request);
        assertThat(cluster.sendExpectingNoChange(request)).isEqualTo(first);
        assertThat(cluster.isFenced(9)).isTrue();
    }

    @Test
    void stopsDuplicateNodeIdWithoutDisplacingLiveBroker() {
        int entryCount = cluster.log.countDecisionEntries();
        TestBroker duplicate = startDuplicate(TestCluster.CLUSTER_ID);
        assertRejectsToStart(duplicate, "Another running broker has node.id=1");
        assertThat(cluster.log.countDecisionEntries()).isEqualTo(entryCount);
    }

    @Test
    void doesNotCallSuccessorOfUnresponsiveBrokerADuplicate() {
        original.process.pause();
        cluster.scheduler.runForMs(700);

        RegisterBrokerRequest.Response response = cluster.send(new RegisterBrokerRequest(
                1,
                42,
                original.getEpoch(),
                null,
                Map.of(),
                new Endpoint("new-address", 1),
                1,
                List.of(new DirectoryStatus(original.directory.id, DirectoryHealth.HEALTHY, 0))));

        assertThat(response.error()).isEqualTo(ControllerError.THROTTLING_QUOTA_EXCEEDED);
    }

    @Test
    void stopsFencedBrokerThatWasReplaced() {
        original.process.pause();
        cluster.waitUntil(startDuplicate(TestCluster.CLUSTER_ID).serving::isDone, 2_000);
        original.process.resume();
        cluster.waitUntil(() -> !original.fatalErrors.isEmpty(), 1_000);
        assertThat(original.fatalErrors).singleElement().asString().contains("has registered with node.id=1");
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 4})
    void rejectsDirectoryOfAnotherBroker(int brokerId) {
        original.process.crash();
        cluster.getBroker(2).process.crash();
        assertRejectsToStart(
                cluster.startBroker(brokerId, original.directory.createCopy()), "holds the data of brokers [1]");
    }

    @Test
    void rejectsDirectoryThatAnotherBrokerHasReplaced() {
        cluster.restartBroker(1, cluster.createDirectory());
        assertRejectsToStart(cluster.startBroker(4, original.directory.createCopy()), "holds the data of brokers [1]");
    }

    @Test
    void rejectsControllerWithOtherClusterId() {
        assertRejectsToStart(startDuplicate("other"), "this broker has cluster.id=other");
    }

    @Test
    void rejectsNewFormationAfterAllControllersWereWiped() {
        long formationId = original.directory.formationId;
        cluster.restartControllers(new TestLog(cluster.scheduler), TestCluster.CLUSTER_ID);
        original.process.crash();
        assertRejectsToStart(cluster.startBroker(1, original.directory.createCopy()), "formation ID");

        cluster.scheduler.runForMs(3_000);
        assertThat(cluster.getBroker(2).fatalErrors).isEmpty();
        assertThat(cluster.getBroker(2).lifecycle.getImage().formationId()).isEqualTo(formationId);
        assertThat(cluster.getImage().brokers()).isEmpty();
    }

    @Test
    void rejectsControllersThatWereRestoredFromOldDisks() {
        TestLog oldLog = new TestLog(cluster.scheduler);
        oldLog.committed.addAll(cluster.log.committed);
        int oldEntryCount = oldLog.committed.size();
        cluster.createPartition("newer", 1, 2, 3);
        oldLog.electLeader(TestCluster.FIRST_CONTROLLER);
        cluster.restartControllers(oldLog, TestCluster.CLUSTER_ID);
        original.process.crash();

        assertRejectsToStart(cluster.startBroker(1, original.directory.createCopy()), "restored from old disks");
        assertThat(oldLog.committed).hasSize(oldEntryCount);
        assertThat(cluster.getBroker(2).lifecycle.getImage().topicsByName()).containsKey("newer");
    }

    @Test
    void keepsIdOfDirectoryThatReachedItsWitness() {
        advanceSequence(100);
        cluster.restartBroker(1);
        assertThat(cluster.getBroker(1).directory.id).isEqualTo(original.directory.id);
    }

    @Test
    void replacesIdOfOldCopyByWitnessThatSurvivedFailover() {
        TestDirectory oldCopy = original.directory.createCopy();
        advanceSequence(100);
        original.process.crash();
        cluster.electController(TestCluster.SECOND_CONTROLLER);
        cluster.restartBroker(1, oldCopy);

        assertThat(oldCopy.id).isNotEqualTo(original.directory.id);
        assertThat(cluster.getImage().brokers().get(1).isHealthy(oldCopy.id)).isTrue();
    }

    @Test
    void keepsWitnessesOfOldAndNewIdAfterIdChange() {
        TestDirectory firstCopy = original.directory.createCopy();
        TestDirectory secondCopy = original.directory.createCopy();
        advanceSequence(100);
        cluster.restartBroker(1, firstCopy);
        TestDirectory copyWithNewId = firstCopy.createCopy();
        advanceSequence(10);
        cluster.restartBroker(1);
        assertThat(cluster.getBroker(1).directory.id).isEqualTo(firstCopy.id);

        cluster.restartBroker(1, secondCopy);
        assertThat(secondCopy.id).isNotEqualTo(original.directory.id);
        cluster.restartBroker(1, copyWithNewId);
        assertThat(copyWithNewId.id).isNotEqualTo(firstCopy.id);
    }

    @Test
    void stopsWhenEveryDirectoryHasFailed() {
        TestDirectory directory = cluster.createDirectory();
        directory.health = DirectoryHealth.FAILED;
        assertRejectsToStart(cluster.startBroker(4, directory), "Every directory of log.dirs has failed");
    }

    private void advanceSequence(long durableSequence) {
        cluster.getBroker(1).directory.durableSequence = durableSequence;
        cluster.scheduler.runForMs(DEFAULT_WITNESS_INTERVAL_MS + 500);
    }

    private TestBroker startDuplicate(String clusterId) {
        return new TestBroker(cluster, 1, clusterId, new Endpoint("duplicate", 9092), cluster.createDirectory());
    }

    private void assertRejectsToStart(TestBroker broker, String expectedMessage) {
        cluster.waitUntil(() -> !broker.fatalErrors.isEmpty(), 20_000);
        assertThat(broker.fatalErrors).singleElement().asString().contains(expectedMessage);
        assertThat(broker.directory.started).isFalse();
        assertThat(broker.lifecycle.getImage().version()).isZero();
    }
}
