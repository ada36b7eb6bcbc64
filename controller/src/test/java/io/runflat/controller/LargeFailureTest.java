package io.runflat.controller;

import static org.assertj.core.api.Assertions.assertThat;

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
        assertThat(countPartitions(partition -> partition.isr().contains(3))).isZero();
        assertThat(countSubstitutes()).isZero();

        cluster.waitUntil(() -> countSubstitutes() > 0, 1_000);
        assertThat(countSubstitutes()).isLessThan(1_000);
        cluster.waitUntil(() -> countSubstitutes() == 2_000, 1_000);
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

    private long countSubstitutes() {
        return countPartitions(partition -> !partition.substitutes().isEmpty());
    }

    private long countPartitions(Predicate<PartitionInfo> condition) {
        return cluster.getImage().topicsByName().get("large").partitions().stream()
                .filter(condition)
                .count();
    }
}
