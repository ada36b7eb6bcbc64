package io.runflat.cli.operator;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.common.DirectoryHealth;
import io.runflat.common.DirectoryId;
import io.runflat.common.Endpoint;
import io.runflat.common.PartitionId;
import io.runflat.common.TopicId;
import io.runflat.metadata.BrokerInfo;
import io.runflat.metadata.ClusterImage;
import io.runflat.metadata.DeletedPrefixes;
import io.runflat.metadata.PartitionInfo;
import io.runflat.metadata.Substitute;
import io.runflat.server.status.NamedPartition;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The rack of broker 3 has failed. Its complete substitute, broker 4, is in the rack of leader 1. */
class RackStatusTest {
    private static final List<Integer> BROKER_IDS = List.of(1, 2, 3, 4);

    @Test
    void rejectsWritesOnlyWithoutTheSecondRack() {
        assertThat(createPartition(1, 2, 4)
                        .info()
                        .lacksWritableReplicas(id -> createImage(3).brokers().get(id)))
                .isFalse();
        assertThat(createPartition(1, 4)
                        .info()
                        .lacksWritableReplicas(id -> createImage(2, 3).brokers().get(id)))
                .isTrue();
    }

    @Test
    @ExpectedToFail(value = "ops-1-status-ignores-rack-rule", withExceptions = AssertionError.class)
    void partitionWithinOneRackIsBelowMinIsr() {
        assertThat(createPartition(1, 4).isBelowMinIsr(createImage(2, 3))).isTrue();
    }

    @Test
    @ExpectedToFail(value = "ops-7-check-restart-ignores-rack-rule", withExceptions = AssertionError.class)
    void partitionDependsOnTheOnlyBrokerOfTheSecondRack() {
        assertThat(createPartition(1, 2, 4).dependsOnBroker(createImage(3), 2)).isTrue();
    }

    private static NamedPartition createPartition(Integer... isr) {
        var info = new PartitionInfo(
                BROKER_IDS,
                BROKER_IDS.stream().map(DirectoryId::new).toList(),
                List.of(),
                List.of(isr),
                1,
                0,
                0,
                2,
                2,
                -1,
                false,
                -1,
                List.of(),
                List.of(new Substitute(4, 3, Substitute.Role.TEMPORARY)),
                /* incompleteReplicas= */ List.of(),
                List.of(),
                DeletedPrefixes.EMPTY,
                /* commitRule= */ null);
        return new NamedPartition("topic", new PartitionId(new TopicId(1, 1), 0), info);
    }

    private static ClusterImage createImage(Integer... fencedIds) {
        SortedMap<Integer, BrokerInfo> brokers = new TreeMap<>();
        for (int id : BROKER_IDS) {
            var directory = new BrokerInfo.Directory(new DirectoryId(id), DirectoryHealth.HEALTHY, 0, null);
            var endpoint = new Endpoint("broker", id);
            boolean isFenced = List.of(fencedIds).contains(id);
            brokers.put(
                    id,
                    new BrokerInfo(
                            id, 1, "rack-" + id % 3, Map.of(), endpoint, 1, List.of(directory), isFenced, false));
        }
        return new ClusterImage(1, 1, brokers, new TreeMap<>(), new TreeMap<>());
    }
}
