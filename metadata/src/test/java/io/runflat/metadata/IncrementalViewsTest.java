package io.runflat.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.common.DirectoryId;
import io.runflat.common.PartitionId;
import io.runflat.common.TopicId;
import io.runflat.metadata.PartitionIndex.Assignment;
import io.runflat.metadata.PartitionIndex.Condition;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares the index, the images and their deltas with scans of the state, after random records. */
class IncrementalViewsTest {
    private static final List<Integer> BROKER_IDS = List.of(1, 2, 3, 200, 201);

    private final MetadataState state = new MetadataState();

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void indexMatchesAScan(int seed) {
        Random random = new Random(seed);
        for (int step = 0; step < 100; step++) {
            applyRandomRecords(random);
            // The copy builds its index from existing partitions.
            PartitionIndex index = (step % 10 == 9 ? state.createCopy() : state).getPartitionIndex();
            assertThat(state.createCopy().createRecords()).isEqualTo(state.createRecords());
            assertThat(state.createCopy().getPartitionCount()).isEqualTo(state.getPartitionCount());
            for (int brokerId : BROKER_IDS) {
                List<PartitionId> hostedIds =
                        scanPartitions(partition -> partition.replicas().contains(brokerId));
                assertSelection(index.createSelection().addReplicasOf(List.of(brokerId)), hostedIds);
                assertThat(index.getReplicaCount(brokerId)).isEqualTo(hostedIds.size());
                assertSelection(
                        index.createSelection().addPreferredFollowersOf(brokerId),
                        scanPartitions(partition -> partition.replicas().getFirst() == brokerId
                                && partition.leader() != brokerId
                                && partition.isr().contains(brokerId)));
            }
            assertSelection(
                    index.createSelection().addMatches(Condition.UNDER_REPLICATED),
                    scanPartitions(partition -> !partition.isr().containsAll(partition.replicas())));
            Map<Assignment, Integer> assignmentCounts = new HashMap<>();
            Map<DirectoryId, Integer> directoryCounts = new HashMap<>();
            state.forEachPartition((id, partition) -> {
                assignmentCounts.merge(new Assignment(partition.replicas(), id.index() == 0), 1, Integer::sum);
                partition.directories().forEach(directoryId -> directoryCounts.merge(directoryId, 1, Integer::sum));
            });
            assertThat(index.getAssignmentCounts()).isEqualTo(assignmentCounts);
            assertThat(index.getDirectoryReplicaCounts()).isEqualTo(directoryCounts);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void deltasRebuildEachImageEvenIfAReaderSkipsSome(int seed) {
        Random random = new Random(seed);
        ClusterImage previous = ClusterImage.EMPTY;
        Map<PartitionId, PartitionInfo> partitions = new HashMap<>();
        for (int version = 1; version <= 200; version++) {
            applyRandomRecords(random);
            ClusterImage image = state.createImage(version);
            ClusterImage expected = MetadataState.create(state.createRecords()).createImage(version);
            assertThat(image.topics()).isEqualTo(expected.topics());
            assertThat(image.topicsByName()).isEqualTo(expected.topicsByName());
            if (random.nextInt(4) == 0) {
                continue;
            }
            MetadataDelta delta = MetadataDelta.compareImages(previous, image);
            delta.removedTopics()
                    .forEach(topic ->
                            partitions.keySet().removeIf(id -> id.topicId().equals(topic.id())));
            for (MetadataDelta.TopicChange change : delta.changedTopics()) {
                for (int index : change.partitionIndexes()) {
                    PartitionInfo partition = change.topic().partitions().get(index);
                    assertThat(partitions.put(new PartitionId(change.topic().id(), index), partition))
                            .isSameAs(change.findPreviousPartition(index))
                            .isNotSameAs(partition);
                }
            }
            assertThat(partitions).hasSize(state.getPartitionCount());
            state.forEachPartition(
                    (id, partition) -> assertThat(partitions.get(id)).isSameAs(partition));
            previous = image;
        }
    }

    private void applyRandomRecords(Random random) {
        for (int count = random.nextInt(12); count > 0; count--) {
            String name = "topic-" + random.nextInt(4);
            TopicState topic = state.findTopic(name);
            if (topic == null) {
                state.applyRecord(new MetadataRecord.Topic(TopicId.generate(random), name, TopicConfig.DEFAULT, null));
            } else if (random.nextInt(12) == 0) {
                state.applyRecord(new MetadataRecord.TopicRemoval(topic.getId()));
            } else {
                var id = new PartitionId(
                        topic.getId(), random.nextInt(topic.getPartitions().size() + 1));
                state.applyRecord(new MetadataRecord.Partition(id, createPartition(random)));
            }
        }
    }

    private static PartitionInfo createPartition(Random random) {
        List<Integer> brokerIds = new ArrayList<>(BROKER_IDS);
        Collections.shuffle(brokerIds, random);
        List<Integer> isr = brokerIds.subList(random.nextInt(3), 3);
        return new PartitionInfo(
                brokerIds.subList(0, 3),
                IntStream.range(0, 3)
                        .mapToObj(_ -> new DirectoryId(random.nextInt(4)))
                        .toList(),
                List.of(),
                isr,
                isr.get(random.nextInt(isr.size())),
                0,
                0,
                2,
                2,
                PartitionInfo.NO_BROKER,
                /* recovering= */ false,
                -1,
                List.of());
    }

    private List<PartitionId> scanPartitions(Predicate<PartitionInfo> condition) {
        List<PartitionId> partitionIds = new ArrayList<>();
        state.forEachPartition((id, partition) -> {
            if (condition.test(partition)) {
                partitionIds.add(id);
            }
        });
        return partitionIds;
    }

    private static void assertSelection(PartitionIndex.Selection selection, List<PartitionId> expectedIds) {
        assertThat(selection.streamIds()).containsExactlyInAnyOrderElementsOf(expectedIds);
    }
}
