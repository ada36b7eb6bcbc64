package io.runflat.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.common.DirectoryHealth;
import io.runflat.common.DirectoryId;
import io.runflat.common.Endpoint;
import io.runflat.metadata.BrokerInfo;
import io.runflat.metadata.MetadataRecord;
import io.runflat.metadata.MetadataState;
import java.util.ArrayList;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReplicaPlacerTest {
    private static final int WIDTH = 6;

    /** A rack count of 0 means that no broker has a rack. */
    @ParameterizedTest
    @CsvSource({
        "3, 0, 1, 10",
        "6, 0, 1, 600",
        "6, 3, 1, 600",
        "7, 0, 3, 50",
        "12, 2, 1, 120",
        "60, 0, 1, 6000",
        "60, 3, 1, 6000",
        "60, 5, 100, 60",
        "60, 3, 6000, 1",
        "60, 0, 6000, 1",
        "200, 4, 10, 600"
    })
    void balancesLeadersAndReplicasWithinRacksAndPeers(
            int brokerCount, int rackCount, int topicCount, int partitionCount) {
        ReplicaPlacer placer = new ReplicaPlacer(createState(brokerCount, rackCount), WIDTH);
        List<List<Integer>> assignments = new ArrayList<>();
        for (int index = 0; index < topicCount; index++) {
            assignments.addAll(placer.placeReplicas(List.of(), partitionCount, 3));
        }

        IntSummaryStatistics leaders = summarizeCounts(assignments.stream().map(List::getFirst));
        IntSummaryStatistics replicas = summarizeCounts(assignments.stream().flatMap(List::stream));
        assertThat(leaders.getCount()).isEqualTo(brokerCount);
        assertThat(leaders.getMax() - leaders.getMin()).isLessThanOrEqualTo(1);
        assertThat(replicas.getMax() - replicas.getAverage()).isLessThanOrEqualTo(3);
        assertThat(replicas.getAverage() - replicas.getMin()).isLessThanOrEqualTo(3);
        int expectedRackCount = rackCount == 0 ? 3 : Math.min(3, rackCount);
        assertThat(assignments)
                .allMatch(ids -> ids.stream()
                                .map(id -> rackCount == 0 ? id : id % rackCount)
                                .distinct()
                                .count()
                        == expectedRackCount);
        assertThat(IntStream.range(0, brokerCount)
                        .mapToLong(id -> countPeers(assignments, id))
                        .max()
                        .orElseThrow())
                .isLessThanOrEqualTo(WIDTH);
    }

    @Test
    void spreadsLeadershipsOfFailedBrokerOverAllItsPeers() {
        List<List<Integer>> assignments =
                new ReplicaPlacer(createState(60, 3), WIDTH).placeReplicas(List.of(), 6_000, 3);
        IntSummaryStatistics successors = summarizeCounts(
                assignments.stream().filter(ids -> ids.getFirst() == 0).map(ids -> ids.get(1)));
        assertThat(successors.getCount()).isEqualTo(WIDTH);
        assertThat(successors.getMax() - successors.getMin()).isLessThanOrEqualTo(2);
    }

    @ParameterizedTest
    @CsvSource({"60, 30, 200", "60, 30, 60", "60, 60, 120", "6, 6, 12"})
    void spreadsEqualPartitionIndexesOfTopicsOverBrokers(int brokerCount, int topicCount, int partitionCount) {
        ReplicaPlacer placer = new ReplicaPlacer(createState(brokerCount, 3), WIDTH);
        List<List<List<Integer>>> topics = Stream.generate(() -> placer.placeReplicas(List.of(), partitionCount, 3))
                .limit(topicCount)
                .toList();
        IntSummaryStatistics collisions = IntStream.range(0, partitionCount / brokerCount * brokerCount)
                .map(index -> summarizeCounts(
                                topics.stream().map(topic -> topic.get(index).getFirst()))
                        .getMax())
                .summaryStatistics();
        assertThat(collisions.getMax()).isOne();
    }

    @Test
    void spreadsReplicasOverHealthyDirectories() {
        ReplicaPlacer placer = new ReplicaPlacer(createState(1, 0), WIDTH);
        assertThat(Stream.generate(() -> placer.assignDirectory(0).value()).limit(4))
                .containsExactly(1L, 3L, 1L, 3L);
    }

    private static long countPeers(List<List<Integer>> assignments, int brokerId) {
        return assignments.stream()
                        .filter(ids -> ids.contains(brokerId))
                        .flatMap(List::stream)
                        .distinct()
                        .count()
                - 1;
    }

    private static IntSummaryStatistics summarizeCounts(Stream<Integer> brokerIds) {
        return brokerIds.collect(Collectors.groupingBy(id -> id, Collectors.counting())).values().stream()
                .mapToInt(Long::intValue)
                .summaryStatistics();
    }

    private static MetadataState createState(int brokerCount, int rackCount) {
        MetadataState state = new MetadataState();
        for (int id = 0; id < brokerCount; id++) {
            List<BrokerInfo.Directory> directories = List.of(
                    new BrokerInfo.Directory(new DirectoryId(3L * id + 1), DirectoryHealth.HEALTHY, 0, null),
                    new BrokerInfo.Directory(new DirectoryId(3L * id + 2), DirectoryHealth.FULL, 0, null),
                    new BrokerInfo.Directory(new DirectoryId(3L * id + 3), DirectoryHealth.HEALTHY, 0, null));
            String rack = rackCount == 0 ? null : "rack-" + id % rackCount;
            BrokerInfo broker =
                    new BrokerInfo(id, 1, rack, Map.of(), new Endpoint("host", id), 1, directories, false, false);
            state.applyRecord(new MetadataRecord.Broker(broker, id, List.of()));
        }
        return state;
    }
}
