package io.runflat.placement;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The load of the healthy brokers and of their shards, each with its fair share.
 *
 * <p>A partition has the same shard index on all brokers with as many shards, so no move changes the total load of an
 * index. A shard's fair share is therefore the mean of its index, if that exceeds the mean of all shards.
 */
final class LoadModel {
    /** A broker or one of its shards. */
    static class Resource {
        double load;
        double fairLoad;
        double initialRatio;

        double getRatio() {
            return load / fairLoad;
        }
    }

    static final class ShardLoad extends Resource {
        final BrokerLoad broker;
        /** Those with load. Also has the partitions that the plan has moved away since. */
        final List<PlannedPartition> partitions = new ArrayList<>();

        ShardLoad(BrokerLoad broker) {
            this.broker = broker;
        }

        double getHighestRatio() {
            return Math.max(getRatio(), broker.getRatio());
        }

        void addLoad(double addedLoad) {
            load += addedLoad;
            broker.load += addedLoad;
        }
    }

    static final class BrokerLoad extends Resource {
        final PlannedBroker planned;
        final ShardLoad[] shards;
        double recentLoad;

        BrokerLoad(PlannedBroker planned) {
            this.planned = planned;
            this.shards = new ShardLoad[planned.info.shardCount()];
            Arrays.setAll(shards, _ -> new ShardLoad(this));
        }

        ShardLoad getShard(PlannedPartition partition) {
            return shards[partition.id.getShardIndex(shards.length)];
        }
    }

    final List<BrokerLoad> brokers = new ArrayList<>();
    final List<ShardLoad> shards = new ArrayList<>();

    private final ClusterModel model;
    private final Map<Integer, BrokerLoad> brokersById = new HashMap<>();
    private @Nullable PlannedPartition heaviestPartition;

    LoadModel(ClusterModel model, BrokerWeights weights) {
        this.model = model;
        Map<Integer, double[]> indexLoadsByShardCount = new TreeMap<>();
        for (PlannedBroker planned : model.destinations) {
            if (planned.available) {
                BrokerLoad broker = new BrokerLoad(planned);
                brokers.add(broker);
                brokersById.put(planned.id, broker);
                Collections.addAll(shards, broker.shards);
                indexLoadsByShardCount.computeIfAbsent(broker.shards.length, double[]::new);
            }
        }
        for (PlannedPartition partition : model.partitions) {
            if (partition.load.leaderLoad() > 0) {
                double load = addPartition(partition);
                for (double[] indexLoads : indexLoadsByShardCount.values()) {
                    indexLoads[partition.id.getShardIndex(indexLoads.length)] += load;
                }
            }
        }
        double totalWeight = shards.stream()
                .mapToDouble(shard -> weights.getWeight(shard.broker.planned.id))
                .sum();
        double meanLoad = Math.max(
                Double.MIN_NORMAL,
                shards.stream().mapToDouble(shard -> shard.load).sum() / totalWeight);
        for (BrokerLoad broker : brokers) {
            int shardCount = broker.shards.length;
            double[] indexLoads = Objects.requireNonNull(indexLoadsByShardCount.get(shardCount));
            double weight = weights.getWeight(broker.planned.id);
            broker.fairLoad = weight * meanLoad * shardCount;
            broker.initialRatio = broker.getRatio();
            for (int index = 0; index < shardCount; index++) {
                ShardLoad shard = broker.shards[index];
                shard.fairLoad = weight * Math.max(meanLoad, indexLoads[index] * shardCount / totalWeight);
                shard.initialRatio = shard.getRatio();
            }
        }
    }

    private double addPartition(PlannedPartition partition) {
        PartitionLoad load = partition.load;
        if (heaviestPartition == null || load.leaderLoad() > heaviestPartition.load.leaderLoad()) {
            heaviestPartition = partition;
        }
        int leaderId = getLeaderId(partition);
        double totalLoad = 0;
        for (int brokerId : partition.targetReplicas) {
            BrokerLoad broker = brokersById.get(brokerId);
            if (broker != null) {
                double replicaLoad = brokerId == leaderId ? load.leaderLoad() : load.followerLoad();
                broker.getShard(partition).addLoad(replicaLoad);
                broker.getShard(partition).partitions.add(partition);
                broker.recentLoad += replicaLoad * load.recentLeaderLoad() / load.leaderLoad();
                totalLoad += replicaLoad;
            }
        }
        return totalLoad;
    }

    /** Returns the preferred leader if it leads or is about to, and otherwise the actual one. */
    int getLeaderId(PlannedPartition partition) {
        int preferredId = partition.targetReplicas.getFirst();
        return partition.reason != null
                        || partition.isReassigning()
                        || (partition.info.isr().contains(preferredId) && brokersById.containsKey(preferredId))
                ? preferredId
                : partition.info.leader();
    }

    @Nullable
    BrokerLoad findBroker(int brokerId) {
        return brokersById.get(brokerId);
    }

    boolean isBusy(BrokerLoad broker) {
        return broker.recentLoad >= model.input.minBrokerLoad();
    }

    Plan.@Nullable Imbalance describeImbalance() {
        if (heaviestPartition == null || brokers.stream().noneMatch(this::isBusy)) {
            return null;
        }
        BrokerLoad first = brokers.getFirst();
        return new Plan.Imbalance(
                shards.stream().mapToDouble(Resource::getRatio).max().orElse(0),
                brokers.stream().mapToDouble(Resource::getRatio).max().orElse(0),
                heaviestPartition.load.leaderLoad() > first.getShard(heaviestPartition).fairLoad
                        ? heaviestPartition.toString()
                        : null);
    }
}
