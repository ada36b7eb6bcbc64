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
import io.runflat.metadata.Impairment;
import io.runflat.metadata.PartitionInfo;
import io.runflat.metadata.Substitute;
import io.runflat.server.status.NamedPartition;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** Brokers 1 to 3 are assigned, and broker 4 substitutes for broker 3. */
class NamedPartitionTest {
    private static final List<Integer> BROKER_IDS = List.of(1, 2, 3, 4);

    private final ClusterImage image = createImage();

    @Test
    void incompleteSubstituteMakesNoRestartSafe() {
        NamedPartition partition = createPartition(List.of(1, 2, 4), List.of(4));
        assertThat(listNeededBrokers(partition)).containsExactly(1, 2);
        assertThat(partition.isUnderReplicated(image)).isTrue();
        assertThat(partition.createSummary(image, List.of()).toString())
                .contains("replicas [1, 2, 3]", "incomplete on [4]", "retiring substitute 4 for 3");
    }

    @Test
    void formerSubstituteIsNeededWhileTooFewMembersAreComplete() {
        assertThat(listNeededBrokers(createPartition(List.of(1, 2, 3), List.of(2, 3, 4))))
                .containsExactly(1, 2, 3, 4);
    }

    @Test
    void completeReplicasMakeEveryRestartSafe() {
        NamedPartition partition = createPartition(List.of(1, 2, 3), List.of(4));
        assertThat(listNeededBrokers(partition)).isEmpty();
        assertThat(partition.isUnderReplicated(image)).isFalse();
    }

    @Test
    void summaryNamesTheDemotedMemberThatBlocksARestart() {
        NamedPartition partition = createPartition(List.of(1, 2, 3), List.of());
        SortedMap<Integer, BrokerInfo> brokers = new TreeMap<>(image.brokers());
        var directories = brokers.get(2).directories();
        var endpoint = new Endpoint("broker", 2);
        brokers.put(
                2,
                new BrokerInfo(2, 1, null, Map.of(), endpoint, 1, directories, false, false, Impairment.SLOW_NETWORK));
        var demotedImage = new ClusterImage(1, 1, brokers, new TreeMap<>(), new TreeMap<>());

        assertThat(partition.dependsOnBroker(demotedImage, 1)).isTrue();
        assertThat(partition.createSummary(demotedImage, List.of()).toString()).contains("slow or stopping on [2]");
        assertThat(partition.createSummary(image, List.of()).unhealthyReplicas())
                .isEmpty();
    }

    private List<Integer> listNeededBrokers(NamedPartition partition) {
        return BROKER_IDS.stream()
                .filter(id -> partition.dependsOnBroker(image, id))
                .toList();
    }

    static NamedPartition createPartition(List<Integer> isr, List<Integer> incompleteReplicas) {
        List<DirectoryId> directories =
                BROKER_IDS.stream().map(DirectoryId::new).toList();
        List<Substitute> substitutes = List.of(new Substitute(4, 3, Substitute.Role.RETIRING));
        PartitionInfo info = new PartitionInfo(
                BROKER_IDS,
                directories,
                List.of(),
                isr,
                1,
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
        return new NamedPartition("topic", new PartitionId(new TopicId(1, 1), 0), info);
    }

    static ClusterImage createImage() {
        SortedMap<Integer, BrokerInfo> brokers = new TreeMap<>();
        for (int id : BROKER_IDS) {
            var directory = new BrokerInfo.Directory(new DirectoryId(id), DirectoryHealth.HEALTHY, 0, null);
            brokers.put(
                    id,
                    new BrokerInfo(
                            id, 1, null, Map.of(), new Endpoint("broker", id), 1, List.of(directory), false, false));
        }
        return new ClusterImage(1, 1, brokers, new TreeMap<>(), new TreeMap<>());
    }
}
