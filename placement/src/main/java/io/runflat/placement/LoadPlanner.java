package io.runflat.placement;

import io.runflat.metadata.TopicInfo;
import io.runflat.placement.LoadModel.BrokerLoad;
import io.runflat.placement.LoadModel.Resource;
import io.runflat.placement.LoadModel.ShardLoad;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Relieves the busiest shards and brokers, by changing leaders and only then by moving replicas. Each step lowers the
 * sum of the squared loads, relative to their fair shares, by a minimum. So the search ends, and noise reverses no
 * step.
 */
final class LoadPlanner {
    /** A resource above this multiple of its fair share needs relief. */
    static final double START_RATIO = 1.10;
    /** Replaces {@link #START_RATIO} while an earlier plan is unfinished. Replicas move off resources above it. */
    private static final double CONTINUATION_RATIO = 1.05;
    /** Resources above this give leaders away, which makes room for those of their busier peers. */
    private static final double SOURCE_RATIO = 1.02;
    /** The lowest relief of a resource that justifies a plan, in fair shares. */
    private static final double MIN_RELIEF = 0.02;
    /** After a step, the destination stays at least this far below the source's previous ratio. */
    private static final double MIN_GAP = 0.01;
    /** A lighter partition is not worth a handover, in fair shares of a shard. */
    private static final double MIN_LEADER_WEIGHT = 0.001;
    /** A lighter replica is not worth a copy. */
    private static final double MIN_REPLICA_WEIGHT = 0.005;

    private record Step(PlannedPartition partition, ShardLoad destination, double load, double gain) {}

    private final ClusterModel model;
    private final LoadModel loads;
    private final double startRatio;
    private final double meanReplicaCount;

    LoadPlanner(ClusterModel model, LoadModel loads) {
        this.model = model;
        this.loads = loads;
        this.startRatio = model.input.unfinishedReasons().contains(Move.Reason.LOAD) ? CONTINUATION_RATIO : START_RATIO;
        this.meanReplicaCount = model.destinations.stream()
                .mapToInt(broker -> broker.replicaCount)
                .average()
                .orElse(0);
    }

    /** Returns whether the changes of the model are worth their execution. */
    boolean planMoves(boolean movesReplicas) {
        List<Resource> overloaded = new ArrayList<>();
        for (BrokerLoad broker : loads.brokers) {
            if (loads.isBusy(broker)) {
                Stream.concat(Stream.of(broker), Arrays.stream(broker.shards))
                        .filter(resource -> resource.getRatio() > startRatio)
                        .forEach(overloaded::add);
            }
        }
        if (overloaded.isEmpty()) {
            return false;
        }
        loads.shards.forEach(shard -> shard.partitions.removeIf(
                partition -> partition.load.leaderLoad() < MIN_LEADER_WEIGHT * shard.fairLoad));
        relieveShards(SOURCE_RATIO, this::moveLeader);
        if (movesReplicas && relieveShards(CONTINUATION_RATIO, this::moveReplica)) {
            relieveShards(SOURCE_RATIO, this::moveLeader);
        }
        return overloaded.stream().anyMatch(resource -> resource.getRatio() <= resource.initialRatio - MIN_RELIEF);
    }

    /** Takes one step per shard and pass, the busiest first. Returns whether it took any. */
    private boolean relieveShards(double maxRatio, Predicate<ShardLoad> takeStep) {
        List<ShardLoad> shards = new ArrayList<>(loads.shards);
        int passCount = 0;
        boolean hasMoved = true;
        while (hasMoved) {
            hasMoved = false;
            passCount++;
            shards.sort(Comparator.comparingDouble(shard -> -shard.getRatio() - shard.broker.getRatio()));
            for (ShardLoad shard : shards) {
                hasMoved |= shard.getHighestRatio() > maxRatio && takeStep.test(shard);
            }
        }
        return passCount > 1;
    }

    private boolean moveLeader(ShardLoad source) {
        int sourceId = source.broker.planned.id;
        Step best = null;
        for (PlannedPartition partition : source.partitions) {
            double load = partition.load.leaderLoad() - partition.load.followerLoad();
            if (load < MIN_LEADER_WEIGHT * source.fairLoad
                    || partition.targetReplicas.getFirst() != sourceId
                    || !canMoveReplica(partition, sourceId)) {
                continue;
            }
            for (int brokerId : partition.targetReplicas) {
                BrokerLoad broker = loads.findBroker(brokerId);
                if (broker != null && brokerId != sourceId && model.isAvailable(partition, broker.planned)) {
                    best = selectStep(best, partition, source, broker.getShard(partition), load, 1);
                }
            }
        }
        if (best != null) {
            best.partition().setLeader(best.destination().broker.planned.id, Move.Reason.LOAD);
            source.addLoad(-best.load());
            best.destination().addLoad(best.load());
        }
        return best != null;
    }

    private boolean moveReplica(ShardLoad source) {
        PlannedBroker sourceBroker = source.broker.planned;
        if (!loads.isBusy(source.broker)) {
            return false;
        }
        double minLoad = getMinCopiedLoad(source.broker);
        Step best = null;
        for (PlannedPartition partition : source.partitions) {
            double load = getReplicaLoad(partition, sourceBroker.id);
            if (load < minLoad || !canCopyReplica(partition, sourceBroker.id)) {
                continue;
            }
            for (BrokerLoad broker : loads.brokers) {
                ShardLoad destination = broker.getShard(partition);
                if (destination.load + load
                                < Math.max(CONTINUATION_RATIO * destination.fairLoad, source.load - load / 2)
                        && canReceiveReplica(partition, sourceBroker, broker.planned)) {
                    int nonPeerCount =
                            model.countNonPeers(partition, partition.targetReplicas, sourceBroker.id, broker.planned);
                    best = selectStep(best, partition, source, destination, load, 1.0 / (1 + 4 * nonPeerCount));
                }
            }
        }
        return best != null && applyReplicaStep(best, source);
    }

    /** Beside a replica that alone exceeds a shard's share, only the copy of a heavy one is worth its cost. */
    private double getMinCopiedLoad(BrokerLoad broker) {
        double highestLoad = 0;
        for (ShardLoad shard : broker.shards) {
            for (PlannedPartition partition : shard.partitions) {
                double load = getReplicaLoad(partition, broker.planned.id);
                if (load > START_RATIO * shard.fairLoad && partition.targetReplicas.contains(broker.planned.id)) {
                    highestLoad = Math.max(highestLoad, load);
                }
            }
        }
        return Math.max(MIN_REPLICA_WEIGHT * broker.fairLoad / broker.shards.length, highestLoad / 10);
    }

    /** Exchanges the replica for a light one if the counts would otherwise call for a move in the other direction. */
    private boolean applyReplicaStep(Step step, ShardLoad source) {
        BrokerLoad destination = step.destination().broker;
        PlannedBroker sourceBroker = source.broker.planned;
        PlannedPartition exchanged = null;
        if (sourceBroker.replicaCount - 1 < CountPlanner.UNDERFILLED_RATIO * meanReplicaCount) {
            exchanged = destination.planned.partitions.stream()
                    .filter(other -> getReplicaLoad(other, destination.planned.id) < step.load() / 4
                            && canCopyReplica(other, destination.planned.id)
                            && canReceiveReplica(other, destination.planned, sourceBroker))
                    .min(Comparator.comparingDouble(other -> getReplicaLoad(other, destination.planned.id)))
                    .orElse(null);
            if (exchanged == null && destination.planned.replicaCount >= sourceBroker.replicaCount) {
                return false;
            }
        }
        transferReplica(step.partition(), source.broker, destination);
        if (exchanged != null) {
            transferReplica(exchanged, destination, source.broker);
        }
        return true;
    }

    private void transferReplica(PlannedPartition partition, BrokerLoad source, BrokerLoad destination) {
        double load = getReplicaLoad(partition, source.planned.id);
        model.moveReplica(partition, source.planned.id, destination.planned, Move.Reason.LOAD);
        source.getShard(partition).addLoad(-load);
        destination.getShard(partition).addLoad(load);
        destination.getShard(partition).partitions.add(partition);
    }

    private static @Nullable Step selectStep(
            @Nullable Step best,
            PlannedPartition partition,
            ShardLoad source,
            ShardLoad destination,
            double load,
            double preference) {
        double gap = (computeGap(source, destination, load) + computeGap(source.broker, destination.broker, load)) / 2;
        double gain = gap * load * preference;
        return gap >= MIN_GAP && (best == null || gain > best.gain())
                ? new Step(partition, destination, load, gain)
                : best;
    }

    /** Moving {@code load} lowers the sum of {@code load² / fairLoad} by twice the product of it and the result. */
    private static double computeGap(Resource source, Resource destination, double load) {
        return (source.load - load / 2) / source.fairLoad - (destination.load + load / 2) / destination.fairLoad;
    }

    private static double getReplicaLoad(PlannedPartition partition, int brokerId) {
        return partition.targetReplicas.getFirst() == brokerId
                ? partition.load.leaderLoad()
                : partition.load.followerLoad();
    }

    /** A move of the offsets topic's leader would interrupt its groups. */
    private boolean canMoveReplica(PlannedPartition partition, int brokerId) {
        return partition.canMoveAutomatically(brokerId)
                && !(partition.targetReplicas.getFirst() == brokerId && partition.mustKeepLeader())
                && !partition.topic.equals(TopicInfo.OFFSETS_TOPIC_NAME)
                && !model.input.restingPartitionIds().contains(partition.id);
    }

    /** One replica of a partition at a time. */
    private boolean canCopyReplica(PlannedPartition partition, int brokerId) {
        return partition.directoryIds.isEmpty()
                && partition.targetReplicas.contains(brokerId)
                && canMoveReplica(partition, brokerId);
    }

    private boolean canReceiveReplica(PlannedPartition partition, PlannedBroker source, PlannedBroker destination) {
        return model.canReceiveReplica(partition, destination)
                && !model.addsRackConflict(partition, source.id, destination)
                && model.hasSpace(partition, destination, /* isOptional= */ true);
    }
}
