package io.runflat.placement;

import io.runflat.common.DirectoryId;
import io.runflat.metadata.BalancerMode;
import io.runflat.metadata.BrokerInfo;
import io.runflat.metadata.ClusterImage;
import io.runflat.metadata.PartitionInfo;
import io.runflat.metadata.Placements;
import io.runflat.metadata.ReplicaCondition;
import io.runflat.metadata.TopicInfo;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Computes the moves that the controller executes, as a deterministic function of the metadata and the load. A plan
 * treats a reassignment in progress as complete unless it cannot complete, so planning again resumes interrupted work.
 */
public final class ReassignmentPlanner {
    private ReassignmentPlanner() {}

    /** Also advances the {@link BrokerWeights} of {@code load}, for the next plan. */
    public static Plan createPlan(PlanningInput input, LoadTracker load) {
        load.retainExisting(input.image());
        ClusterModel model = new ClusterModel(input, load);
        LoadModel loads = new LoadModel(model, load.weights);
        for (LoadModel.BrokerLoad broker : loads.brokers) {
            load.weights.updateWeight(
                    broker.planned.id,
                    input.mode() != BalancerMode.OFF
                            && loads.isBusy(broker)
                            && broker.getRatio() <= LoadPlanner.START_RATIO);
        }
        Plan.Imbalance imbalance = loads.describeImbalance();
        new RedirectionPlanner(model).planRedirections();
        DrainPlanner drains = new DrainPlanner(model);
        for (PlannedBroker broker : model.brokers) {
            if (input.drainedBrokerIds().contains(broker.id)
                    || (input.rebalancing() && input.image().overrides().isCordoned(broker.id))) {
                drains.planDrain(broker);
            }
        }
        DirectoryPlanner directories = new DirectoryPlanner(model);
        directories.planRequestedMoves();
        if (input.rebalancing() || input.mode() == BalancerMode.ALL) {
            drains.planRackRepairs();
        }
        if (input.mode() == BalancerMode.ALL) {
            directories.planSpaceRelief(load);
        }
        boolean canBalanceReplicas = input.mode() == BalancerMode.ALL && hasStableCounts(model);
        if (input.rebalancing() || canBalanceReplicas) {
            planCountBalance(model, directories);
        }
        Plan plan = model.createPlan(imbalance);
        boolean canBalanceLoad = input.mode() != BalancerMode.OFF
                && !input.rebalancing()
                && plan.moves().isEmpty();
        return canBalanceLoad && new LoadPlanner(model, loads).planMoves(canBalanceReplicas)
                ? model.createPlan(imbalance)
                : plan;
    }

    /** A broker that is out of service with its replicas may return, and a drain or a relocation is about to end. */
    private static boolean hasStableCounts(ClusterModel model) {
        return model.input.drainedBrokerIds().isEmpty()
                && model.brokers.stream()
                        .allMatch(broker -> broker.available
                                || broker.replicaCount == 0
                                || evaluateBroker(broker.info) == ReplicaCondition.FULL);
    }

    /** Brokers come first, because the replicas that they receive go to their emptiest directories. */
    private static void planCountBalance(ClusterModel model, DirectoryPlanner directories) {
        PlanningInput input = model.input;
        CountPlanner counts = new CountPlanner(model);
        if (model.partitions.stream().noneMatch(partition -> partition.relocating)
                && (input.rebalancing()
                        || input.unfinishedReasons().contains(Move.Reason.REPLICA_COUNT)
                        || counts.canFillBroker())) {
            counts.planMoves();
        }
        if (!model.hasChanges()) {
            directories.planCountBalance();
        }
    }

    /**
     * Previews the drain of {@code brokerId}, as if every directory had enough space.
     *
     * @throws IllegalArgumentException with a message for the user if a replica has no destination
     */
    public static List<Move> planDrain(ClusterImage image, int width, int brokerId, Set<Integer> expectedBrokerIds) {
        return previewMoves(image, width, Set.of(brokerId), /* isRebalancing= */ false, expectedBrokerIds);
    }

    /**
     * Previews a rebalance, like {@link #planDrain}. It drains the cordoned brokers, resolves rack conflicts, and
     * balances the replicas and then the preferred leaders.
     */
    public static List<Move> planRebalance(ClusterImage image, int width, Set<Integer> expectedBrokerIds) {
        return previewMoves(image, width, Set.of(), /* isRebalancing= */ true, expectedBrokerIds);
    }

    private static List<Move> previewMoves(
            ClusterImage image, int width, Set<Integer> drainedIds, boolean isRebalancing, Set<Integer> expectedIds) {
        var input = new PlanningInput(
                image,
                Placements.EMPTY,
                width,
                drainedIds,
                isRebalancing,
                expectedIds,
                BalancerMode.OFF,
                Set.of(),
                Set.of(),
                Double.POSITIVE_INFINITY,
                Map.of(),
                Integer.MAX_VALUE);
        Plan plan = createPlan(input, new LoadTracker(/* reportIntervalMs= */ 1));
        if (plan.obstacle() != null) {
            throw new IllegalArgumentException(plan.obstacle());
        }
        return plan.moves();
    }

    /** Returns how many of {@code replicas} are in the rack of another one that precedes them. */
    static int countSharedRacks(ClusterImage image, List<Integer> replicas) {
        List<String> racks = listRacks(image, replicas.stream()).toList();
        return racks.size() - Set.copyOf(racks).size();
    }

    /** Returns whether two final replicas share a rack, although a broker that is not cordoned is in an unused one. */
    public static boolean hasAvoidableRackConflict(ClusterImage image, PartitionInfo partition) {
        List<Integer> replicas = getFinalReplicas(partition);
        return countSharedRacks(image, replicas) > 0
                && !listRacks(image, replicas.stream())
                        .toList()
                        .containsAll(listRacks(
                                        image,
                                        image.brokers().keySet().stream()
                                                .filter(id -> !image.overrides().isCordoned(id)))
                                .toList());
    }

    private static Stream<String> listRacks(ClusterImage image, Stream<Integer> brokerIds) {
        return brokerIds
                .flatMap(id -> Stream.ofNullable(image.brokers().get(id)))
                .flatMap(broker -> Stream.ofNullable(broker.rack()));
    }

    /**
     * Returns the brokers that can store new replicas and those of their started moves. That includes degraded and
     * demoted ones, which usually recover.
     */
    public static Set<Integer> findExpectedBrokerIds(ClusterImage image) {
        Set<Integer> brokerIds = image.brokers().values().stream()
                .filter(broker -> evaluateBroker(broker).isBetterThan(ReplicaCondition.FULL))
                .map(BrokerInfo::id)
                .collect(Collectors.toCollection(HashSet::new));
        for (TopicInfo topic : image.topics().values()) {
            for (PartitionInfo partition : topic.partitions()) {
                partition.addingReplicas().stream()
                        .filter(id -> getFinalReplicas(partition).contains(id) && isUnwritable(image, partition, id))
                        .forEach(brokerIds::remove);
            }
        }
        return brokerIds;
    }

    private static ReplicaCondition evaluateBroker(BrokerInfo broker) {
        return ReplicaCondition.evaluateCandidate(broker, DirectoryId.NONE);
    }

    /** Returns the condition of the replica that {@code brokerId} has or would get. */
    public static ReplicaCondition evaluateTarget(ClusterImage image, PartitionInfo partition, int brokerId) {
        BrokerInfo broker = image.brokers().get(brokerId);
        return broker == null
                ? ReplicaCondition.UNAVAILABLE
                : ReplicaCondition.evaluateCandidate(broker, partition.getDirectoryId(brokerId));
    }

    /** Returns whether {@code brokerId} is fenced, or its directory for {@code partition} is failed or full. */
    public static boolean isUnwritable(ClusterImage image, PartitionInfo partition, int brokerId) {
        return evaluateTarget(image, partition, brokerId).isUnwritable();
    }

    /** Returns the replicas that the partition has once any reassignment or permanent replacement is complete. */
    public static List<Integer> getFinalReplicas(PartitionInfo partition) {
        List<Integer> slots =
                partition.targetReplicas().isEmpty() ? partition.getAssignedReplicas() : partition.targetReplicas();
        return partition.substitutes().isEmpty()
                ? slots
                : slots.stream().map(partition::getSlotOwner).toList();
    }
}
