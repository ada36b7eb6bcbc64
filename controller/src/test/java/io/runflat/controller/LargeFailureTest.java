package io.runflat.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.common.PartitionId;
import io.runflat.control.protocol.CreateTopicsRequest;
import io.runflat.metadata.PartitionInfo;
import io.runflat.metadata.TopicDefaults;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

/** Failures of brokers with thousands of replicas. */
class LargeFailureTest extends SubstituteFixture {
    @Test
    void fencesBeforeItAssignsTheSubstitutesInSlices() {
        startCluster(4);
        createPartitions(2_000);

        cluster.crashBroker(3);
        assertThat(countSubstitutes()).isZero();

        cluster.waitUntil(() -> countSubstitutes() > 0, 1_000);
        assertThat(countSubstitutes()).isLessThan(1_000);
        cluster.waitUntil(() -> countSubstitutes() == 2_000, 1_000);
        assertThat(countIsrsWithThirdBroker()).isZero();
    }

    @Test
    void startsElectionsAtOnceAndShrinksQuorumIsrsInSlices() {
        startCluster(3);
        createPartitions(3_000);
        PartitionId ledId = cluster.createPartition("led", Map.of(), 3, 1, 2);
        PartitionId allMembersId = cluster.createAllMembersPartition("all", 1, 2, 3);

        cluster.crashBroker(3);
        assertThat(cluster.getPartition(ledId).isInQuorumElection()).isTrue();
        assertThat(cluster.getPartition(allMembersId).isr()).containsExactly(1, 2);
        assertThat(countIsrsWithThirdBroker()).isEqualTo(3_000);

        cluster.waitUntil(() -> countIsrsWithThirdBroker() < 3_000, 200);
        assertThat(countIsrsWithThirdBroker()).isGreaterThanOrEqualTo(2_000);
        cluster.waitUntil(() -> countIsrsWithThirdBroker() == 0, 500);
    }

    @Test
    void shrinksNoDeferredIsrUntilTheBrokersHaveAppliedTheElections() {
        startCluster(4);
        createPartitions(3_000);
        cluster.createPartition("led", Map.of(), 3, 1, 2);
        cluster.getBroker(4).process.pause();

        cluster.crashBroker(3);
        runForMs(500);
        assertThat(countIsrsWithThirdBroker()).isEqualTo(3_000);
        assertThat(countSubstitutes()).isZero();

        cluster.getBroker(4).process.resume();
        cluster.waitUntil(() -> countIsrsWithThirdBroker() == 0, 1_000);
    }

    @Test
    void nextControllerShrinksTheDeferredIsrs() {
        startCluster(3);
        createPartitions(3_000);
        cluster.crashBroker(3);

        cluster.electController(TestCluster.VOTERS.lastKey());
        assertThat(countIsrsWithThirdBroker()).isPositive();

        cluster.waitUntil(() -> countIsrsWithThirdBroker() == 0, 2_000);
    }

    @Test
    void changesEachPartitionOnceIfSessionsExpireTogether() {
        cluster = new TestCluster(3);
        partitionId = cluster.createPartition("topic", 1, 2, 3);
        List.of(1, 2, 3).forEach(brokerId -> cluster.getBroker(brokerId).process.pause());
        // Gives all sessions the same start.
        cluster.electController(TestCluster.VOTERS.lastKey());

        cluster.waitUntil(() -> cluster.isFenced(1), 20_000);

        assertThat(List.of(2, 3)).allMatch(cluster::isFenced);
        assertThat(getPartition().partitionEpoch()).isEqualTo(1);
    }

    private void createPartitions(int count) {
        var topic =
                new CreateTopicsRequest.Topic("large", -1, -1, Collections.nCopies(count, List.of(1, 2, 3)), Map.of());
        cluster.send(new CreateTopicsRequest(List.of(topic), TopicDefaults.STANDARD, false));
        assertThat(countPartitions(_ -> true)).isEqualTo(count);
    }

    private long countIsrsWithThirdBroker() {
        return countPartitions(partition -> partition.isr().contains(3));
    }

    private long countSubstitutes() {
        return countPartitions(partition -> !partition.substitutes().isEmpty());
    }

    private long countPartitions(Predicate<PartitionInfo> condition) {
        return cluster.getImage().topicsByName().get("large").partitions().stream()
                .filter(condition)
                .count();
    }
}
