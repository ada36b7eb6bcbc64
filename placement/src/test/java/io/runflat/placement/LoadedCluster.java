package io.runflat.placement;

import io.runflat.common.DirectoryHealth;
import io.runflat.common.DirectoryId;
import io.runflat.common.Endpoint;
import io.runflat.common.PartitionId;
import io.runflat.common.TopicId;
import io.runflat.metadata.BalancerMode;
import io.runflat.metadata.BrokerInfo;
import io.runflat.metadata.ClusterVersion;
import io.runflat.metadata.LoadReport;
import io.runflat.metadata.MetadataRecord;
import io.runflat.metadata.MetadataState;
import io.runflat.metadata.PartitionInfo;
import io.runflat.metadata.Placements;
import io.runflat.metadata.TopicConfig;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;

/** Brokers in three racks, with topics that the placer has assigned and whose moves complete at once. */
final class LoadedCluster {
    private static final int WIDTH = 6;
    private static final int INTERVAL_MS = 10_000;

    final MetadataState state = new MetadataState();
    final List<PartitionId> partitionIds = new ArrayList<>();
    private final LoadTracker load = new LoadTracker(INTERVAL_MS);
    private final int shardCount;
    private long version;

    LoadedCluster(int brokerCount, int shardCount, int topicCount, int partitionsPerTopic) {
        this.shardCount = shardCount;
        state.applyRecord(new MetadataRecord.ClusterVersionChange(ClusterVersion.LATEST));
        IntStream.range(0, brokerCount).forEach(this::addBroker);
        ReplicaPlacer placer = new ReplicaPlacer(state, WIDTH);
        Random random = new Random(brokerCount);
        for (int topicIndex = 0; topicIndex < topicCount; topicIndex++) {
            TopicId topicId = TopicId.generate(random);
            state.applyRecord(new MetadataRecord.Topic(topicId, "topic" + topicIndex, TopicConfig.DEFAULT, null));
            List<List<Integer>> assignments = placer.placeReplicas(List.of(), partitionsPerTopic, 3);
            for (int index = 0; index < partitionsPerTopic; index++) {
                partitionIds.add(new PartitionId(topicId, index));
                putPartition(partitionIds.getLast(), assignments.get(index));
            }
        }
    }

    void addBroker(int id) {
        var directory = new BrokerInfo.Directory(new DirectoryId(id + 1L), DirectoryHealth.HEALTHY, 0, null);
        var broker = new BrokerInfo(
                id,
                1,
                "rack-" + id % 3,
                Map.of(),
                new Endpoint("host", id),
                shardCount,
                List.of(directory),
                false,
                false);
        state.applyRecord(new MetadataRecord.Broker(broker, id, List.of()));
    }

    private void putPartition(PartitionId partitionId, List<Integer> replicas) {
        List<DirectoryId> directories =
                replicas.stream().map(id -> new DirectoryId(id + 1L)).toList();
        var info = new PartitionInfo(
                replicas, directories, List.of(), replicas, replicas.getFirst(), 0, 0, 2, 2, -1, false, -1, List.of());
        state.applyRecord(new MetadataRecord.Partition(partitionId, info));
    }

    /** {@code batchRates} is parallel to {@link #partitionIds}. Three groups read each batch of 1 KB. */
    void reportInterval(double[] batchRates) {
        Map<TopicId, List<LoadReport.Partition>> samples = new HashMap<>();
        for (int index = 0; index < batchRates.length; index++) {
            PartitionId id = partitionIds.get(index);
            long batchCount = Math.round(batchRates[index] * INTERVAL_MS / 1_000);
            var traffic = new LoadReport.Traffic(batchCount, 1_000 * batchCount, 3 * batchCount);
            samples.computeIfAbsent(id.topicId(), _ -> new ArrayList<>())
                    .add(new LoadReport.Partition(id.index(), 1L << 20, false, INTERVAL_MS, traffic));
        }
        List<LoadReport.Topic> topics = samples.entrySet().stream()
                .map(entry -> new LoadReport.Topic(entry.getKey(), entry.getValue()))
                .toList();
        load.addReport(0, 1, new LoadReport(version, 0, List.of(), topics, List.of()));
    }

    Plan createPlan(BalancerMode mode, Set<Integer> drainedIds) {
        var input = new PlanningInput(
                state.createImage(++version),
                Placements.EMPTY,
                WIDTH,
                drainedIds,
                false,
                Set.of(),
                mode,
                Set.of(),
                Set.of(),
                0.02,
                Map.of(),
                10_000);
        return ReassignmentPlanner.createPlan(input, load);
    }

    /** Plans and moves until a plan is empty, and returns the moves. */
    List<Move> runUntilBalanced(BalancerMode mode) {
        List<Move> allMoves = new ArrayList<>();
        for (int planCount = 0; planCount < 20; planCount++) {
            List<Move> moves = createPlan(mode, Set.of()).moves();
            if (moves.isEmpty()) {
                return allMoves;
            }
            moves.forEach(move -> putPartition(move.partitionId(), move.targetReplicas()));
            allMoves.addAll(moves);
        }
        throw new AssertionError("The plans do not converge");
    }

    /** Returns the highest load of a shard over the mean of all shards. A leader costs as much as 2.9 followers. */
    double computeBusiestShardRatio(double[] batchRates) {
        double[] loads = new double[state.getBrokers().size() * shardCount];
        for (int index = 0; index < batchRates.length; index++) {
            PartitionId id = partitionIds.get(index);
            PartitionInfo info = state.findPartition(id);
            for (int brokerId : info.replicas()) {
                loads[brokerId * shardCount + id.getShardIndex(shardCount)] +=
                        batchRates[index] * (brokerId == info.leader() ? 2.9 : 1);
            }
        }
        return Arrays.stream(loads).max().orElseThrow()
                / Arrays.stream(loads).average().orElseThrow();
    }
}
