package io.runflat.controller.balance;

import io.runflat.common.CodeProbes;
import io.runflat.common.EventLoop;
import io.runflat.common.PartitionId;
import io.runflat.control.log.MetadataWriter;
import io.runflat.control.protocol.AlterReassignmentsRequest;
import io.runflat.control.protocol.AlterReplicaDirectoriesRequest;
import io.runflat.control.protocol.BalancerStatus;
import io.runflat.control.protocol.ControllerError;
import io.runflat.control.protocol.Outcome;
import io.runflat.control.protocol.ReportLoadRequest;
import io.runflat.controller.partition.Reassignments;
import io.runflat.controller.validation.ClusterCapacity;
import io.runflat.controller.validation.EpochChecks;
import io.runflat.controller.validation.RejectionException;
import io.runflat.metadata.BalancerMode;
import io.runflat.metadata.BrokerInfo;
import io.runflat.metadata.BrokerOverrides;
import io.runflat.metadata.ClusterVersion;
import io.runflat.metadata.MetadataState;
import io.runflat.metadata.PartitionIndex;
import io.runflat.metadata.PartitionInfo;
import io.runflat.placement.BrokerHeap;
import io.runflat.placement.LoadTracker;
import io.runflat.placement.Move;
import io.runflat.placement.Plan;
import io.runflat.placement.PlanningInput;
import io.runflat.placement.ReassignmentPlanner;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.function.IntToLongFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when to plan, and executes the plans of one term. It stores no plan: requests, pins and running moves are in
 * the metadata, and a successor plans again from them. All state belongs to the controller's loop, except
 * {@link #load}, which belongs to the planner's executor.
 */
public final class Balancer {
    private static final Logger LOG = LoggerFactory.getLogger(Balancer.class);

    private static final long STEP_MS = 100;
    private static final int MAX_PLANNED_MOVE_COUNT = 10_000;
    private static final Plan FAILED_PLAN = new Plan(List.of(), "Planning failed; see the controller's log", null);
    private static final long MIN_PLAN_GAP_MS = 200;
    /** Without a request, nothing moves until the brokers have kept their conditions for this long. */
    private static final int STABLE_INTERVAL_COUNT = 3;
    /** How long a partition stays after a change of its leader for load, and after a copy for load. */
    private static final int LEADER_REST_INTERVAL_COUNT = 30;

    private static final int COPY_REST_INTERVAL_COUNT = 180;
    /** The periodic plan follows the reports by this fraction of the interval. */
    private static final int REPORT_MARGIN_DIVISOR = 5;

    /**
     * The controller's settings and parts that the balancer uses.
     *
     * @param balancesLeaders false if leadership does not follow the preferred replica
     * @param gracePeriodMs the outage after which no move waits for a broker
     * @param appliedVersions returns the metadata version that is in effect on a broker
     */
    public record Environment(
            int placementWidth,
            boolean balancesLeaders,
            long gracePeriodMs,
            Supplier<ClusterCapacity> createCapacity,
            IntToLongFunction appliedVersions,
            EventLoop loop,
            Executor plannerExecutor) {}

    private record ReportStamp(long brokerEpoch, long metadataVersion) {}

    private final BalancerConfig config;
    private final Environment environment;
    private final MetadataWriter writer;
    private final MetadataState state;
    private final Reassignments reassignments;
    private final MoveRequests requests;
    private final DirectoryMoves directoryMoves;
    private final MoveQueue queue;
    private final BrokerConditions conditions;
    private final LoadTracker load;
    private final Map<Integer, ReportStamp> reportStamps = new HashMap<>();
    private final Map<PartitionId, Long> restEndTimesMs = new HashMap<>();
    private final long startMs;

    private Plan plan = new Plan(List.of(), null, null);
    private Set<Move.Reason> unfinishedReasons = Set.of();
    private @Nullable ClusterCapacity stepCapacity;
    /** Increases when the running computation becomes outdated. */
    private long generation;

    private boolean planning;
    private boolean planOutdated = true;
    /** Whether another plan follows once the moves have ended. */
    private boolean hadMoves;
    /** The last change of the settings, which each broker answers with a report. */
    private long settingsVersion;

    private long reportDeadlineMs;
    private long lastStepMs;
    private long lastPlanMs;
    private long nextPeriodicPlanMs;

    public Balancer(
            BalancerConfig config, Environment environment, MetadataWriter writer, Reassignments reassignments) {
        this.config = config;
        this.environment = environment;
        this.writer = writer;
        this.state = writer.getState();
        this.reassignments = reassignments;
        this.startMs = getTimeMs();
        this.requests = new MoveRequests(writer);
        this.directoryMoves = new DirectoryMoves(writer, reassignments, environment.appliedVersions());
        this.queue = new MoveQueue(state, this::startMove, STEP_MS);
        this.conditions = new BrokerConditions(startMs);
        this.load = new LoadTracker(config.intervalMs());
        this.lastStepMs = startMs;
        this.lastPlanMs = startMs;
        this.nextPeriodicPlanMs = startMs + config.intervalMs() / REPORT_MARGIN_DIVISOR;
        this.reportDeadlineMs = nextPeriodicPlanMs + config.intervalMs();
    }

    public ReportLoadRequest.Response reportLoad(ReportLoadRequest request) {
        if (!EpochChecks.isCurrentIncarnation(state, request.brokerId(), request.brokerEpoch())) {
            return request.createErrorResponse(ControllerError.STALE_BROKER_EPOCH);
        }
        reportStamps.put(
                request.brokerId(),
                new ReportStamp(request.brokerEpoch(), request.report().metadataVersion()));
        environment
                .plannerExecutor()
                .execute(() -> load.addReport(request.brokerId(), request.brokerEpoch(), request.report()));
        return new ReportLoadRequest.Response(ControllerError.NONE, getTimeToNextReportMs(getTimeMs()));
    }

    private long getTimeToNextReportMs(long nowMs) {
        return config.intervalMs() - (nowMs - startMs) % config.intervalMs();
    }

    /** Runs {@code alteration}, which may change the dynamic broker settings. */
    public Outcome.Response alterSettings(Supplier<Outcome.Response> alteration) {
        BrokerOverrides previous = state.getBrokerOverrides();
        Outcome.Response response = alteration.get();
        if (!state.getBrokerOverrides().valuesByBroker().equals(previous.valuesByBroker())) {
            requests.handleSettingsChange(previous);
            settingsVersion = writer.getWrittenVersion();
            reportDeadlineMs = getTimeMs() + config.intervalMs();
            discardPlan();
        }
        return response;
    }

    /** Applies an operator's reassignments, and pins their partitions. */
    public Outcome.Response alterReassignments(AlterReassignmentsRequest request, ClusterCapacity capacity) {
        List<PartitionId> partitionIds = new ArrayList<>();
        Outcome.Response response = RejectionException.collectOutcomes(request.reassignments(), reassignment -> {
            List<Integer> restoredIds = reassignment.targetReplicas() == null
                    ? directoryMoves.findRestoredReplicas(reassignment.partitionId())
                    : null;
            if (restoredIds == null) {
                reassignments.alterReassignment(reassignment, request.allowReplicationFactorChange(), capacity);
                directoryMoves.handleReassignment(reassignment);
            } else {
                reassignments.alterReassignment(
                        new AlterReassignmentsRequest.Reassignment(reassignment.partitionId(), restoredIds),
                        /* allowFactorChange= */ true,
                        capacity);
            }
            partitionIds.add(reassignment.partitionId());
        });
        pinPartitions(partitionIds);
        return response;
    }

    public Outcome.Response alterReplicaDirectories(AlterReplicaDirectoriesRequest request) {
        List<PartitionId> partitionIds = new ArrayList<>();
        Outcome.Response response = RejectionException.collectOutcomes(request.replicas(), replica -> {
            directoryMoves.requestDirectory(request.brokerId(), replica.partitionId(), replica.directoryId());
            partitionIds.add(replica.partitionId());
        });
        pinPartitions(partitionIds);
        return response;
    }

    private void pinPartitions(List<PartitionId> partitionIds) {
        if (!partitionIds.isEmpty()) {
            Pins.pinPartitions(writer, partitionIds);
            discardPlan();
        }
    }

    public BalancerStatus getStatus() {
        SortedMap<String, Integer> moveCounts = new TreeMap<>();
        queue.getMoves().forEach(move -> moveCounts.merge(move.reason().toString(), 1, Integer::sum));
        Plan.Imbalance imbalance = plan.imbalance();
        return new BalancerStatus(
                state.getBrokerOverrides().getBalancerMode(config.mode()).toString(),
                moveCounts,
                plan.obstacle(),
                imbalance == null ? null : (int) Math.round(100 * imbalance.busiestShardRatio()),
                imbalance == null ? null : (int) Math.round(100 * imbalance.busiestBrokerRatio()),
                imbalance == null ? null : imbalance.dominantPartition());
    }

    /** Starts no move while a broker is unresponsive, for the reason in {@link PreferredElections#advanceTime}. */
    public void handleTick(boolean hasUnresponsiveBroker) {
        long nowMs = getTimeMs();
        if (nowMs - lastStepMs < STEP_MS || writer.isBatchLarge()) {
            return;
        }
        lastStepMs = nowMs;
        if (conditions.updateConditions(state.getBrokers(), nowMs)) {
            discardPlan();
        }
        directoryMoves.advanceTargets();
        if (!hasRelocation()) {
            requests.completeDrains();
        }
        if (planning) {
            return;
        }
        if (isPlanDue(nowMs)) {
            startPlanning(nowMs);
        } else if (!hasUnresponsiveBroker || MoveRequests.hasRequest(state.getBrokerOverrides())) {
            queue.startMoves(nowMs);
            stepCapacity = null;
        }
    }

    private void discardPlan() {
        generation++;
        planOutdated = true;
        clearQueue();
    }

    private void clearQueue() {
        if (!queue.getMoves().isEmpty()) {
            unfinishedReasons = queue.getMoves().stream().map(Move::reason).collect(Collectors.toUnmodifiableSet());
            queue.setMoves(List.of());
        }
    }

    private boolean isPlanDue(long nowMs) {
        if (nowMs - lastPlanMs < MIN_PLAN_GAP_MS || !hasReports(nowMs)) {
            return false;
        }
        if (nowMs >= nextPeriodicPlanMs) {
            return true;
        }
        if (planOutdated) {
            return MoveRequests.hasRequest(state.getBrokerOverrides())
                    || hasRunningMove()
                    || !state.getPlacements().directoryTargets().isEmpty();
        }
        return hadMoves && queue.getMoves().isEmpty() && !hasRunningMove();
    }

    /** Returns whether the space of every running broker is known, or no longer worth waiting for. */
    private boolean hasReports(long nowMs) {
        return nowMs >= reportDeadlineMs
                || state.getClusterVersion() < ClusterVersion.BALANCING
                || state.getBrokers().stream().allMatch(broker -> {
                    ReportStamp stamp = reportStamps.get(broker.id());
                    return broker.fenced()
                            || (stamp != null
                                    && stamp.brokerEpoch() == broker.epoch()
                                    && stamp.metadataVersion() >= settingsVersion);
                });
    }

    private boolean hasRunningMove() {
        return hasRelocation()
                || state.getPartitionIndex()
                                .createSelection()
                                .addMatches(PartitionIndex.Condition.REASSIGNING)
                                .getCount()
                        > 0;
    }

    private boolean hasRelocation() {
        return state.getPlacements().streamDirectoryTargets().anyMatch(target -> target.relocation() != null);
    }

    private void startPlanning(long nowMs) {
        clearQueue();
        PlanningInput input = createInput(nowMs);
        long plannedGeneration = generation;
        boolean wasMoving = hasRunningMove();
        planning = true;
        planOutdated = false;
        nextPeriodicPlanMs = nowMs + getTimeToNextReportMs(nowMs) + config.intervalMs() / REPORT_MARGIN_DIVISOR;
        environment.plannerExecutor().execute(() -> {
            Plan newPlan = computePlan(input);
            environment.loop().execute(() -> {
                planning = false;
                lastPlanMs = getTimeMs();
                if (!writer.isClosed() && generation == plannedGeneration) {
                    adoptPlan(input, newPlan, wasMoving);
                }
            });
        });
    }

    /** Each successor would repeat a failure of the planner, so it must not end the process. */
    private Plan computePlan(PlanningInput input) {
        try {
            return ReassignmentPlanner.createPlan(input, load);
        } catch (RuntimeException e) {
            CodeProbes.recordHit("controller.planning_failed");
            LOG.error("Planning failed at metadata version {}", input.image().version(), e);
            return FAILED_PLAN;
        }
    }

    private PlanningInput createInput(long nowMs) {
        BrokerOverrides overrides = state.getBrokerOverrides();
        restEndTimesMs.values().removeIf(endMs -> endMs <= nowMs);
        Set<Integer> expectedIds = new HashSet<>();
        Map<Integer, Long> maxReplicaCounts = new HashMap<>();
        for (BrokerInfo broker : state.getBrokers()) {
            maxReplicaCounts.put(broker.id(), BrokerHeap.getMaxReplicaCount(state, broker.id()));
            if (conditions.getOutageMs(broker.id(), nowMs) < environment.gracePeriodMs()) {
                expectedIds.add(broker.id());
            }
        }
        overrides.getLostBrokerIds().forEach(expectedIds::remove);
        return new PlanningInput(
                state.createTransientImage(writer.getWrittenVersion()),
                state.getPlacements(),
                environment.placementWidth(),
                MoveRequests.listDrainedBrokers(overrides),
                overrides.isRebalancing(),
                expectedIds,
                getEffectiveMode(nowMs),
                unfinishedReasons,
                Set.copyOf(restEndTimesMs.keySet()),
                environment.balancesLeaders() ? config.minBrokerLoad() : Double.POSITIVE_INFINITY,
                maxReplicaCounts,
                MAX_PLANNED_MOVE_COUNT);
    }

    /** After an accepted loss of metadata, the assignments may not show where the data is. */
    private BalancerMode getEffectiveMode(long nowMs) {
        BrokerOverrides overrides = state.getBrokerOverrides();
        boolean isReady = state.getClusterVersion() >= ClusterVersion.BALANCING
                && conditions.getStableMs(nowMs) >= (long) STABLE_INTERVAL_COUNT * config.intervalMs()
                && state.getBrokers().stream().noneMatch(broker -> overrides.retainsUnassignedLogs(broker.id()));
        return isReady ? overrides.getBalancerMode(config.mode()) : BalancerMode.OFF;
    }

    private void adoptPlan(PlanningInput input, Plan newPlan, boolean wasMoving) {
        if (newPlan.obstacle() != null && plan.obstacle() == null) {
            LOG.warn("A move is impossible: {}", newPlan.obstacle());
        }
        plan = new Plan(List.of(), newPlan.obstacle(), newPlan.imbalance());
        queue.setMoves(newPlan.moves());
        hadMoves = wasMoving || !newPlan.moves().isEmpty();
        if (newPlan.moves().size() == MAX_PLANNED_MOVE_COUNT) {
            unfinishedReasons = Set.of(newPlan.moves().getLast().reason());
        } else if (input.mode() != BalancerMode.OFF || input.rebalancing()) {
            unfinishedReasons = Set.of();
        }
        if (!newPlan.moves().isEmpty()) {
            LOG.info(
                    "Planned moves by reason: {}. {}",
                    getStatus().pendingMoveCounts(),
                    Objects.toString(plan.imbalance(), "The brokers are nearly idle"));
        } else if (input.rebalancing() && !wasMoving && !newPlan.equals(FAILED_PLAN)) {
            requests.completeRebalance();
        }
    }

    private boolean startMove(Move move) {
        PartitionInfo partition = Objects.requireNonNull(state.findPartition(move.partitionId()));
        List<Integer> newIds = move.targetReplicas().stream()
                .filter(brokerId -> !partition.replicas().contains(brokerId))
                .toList();
        try {
            if (!newIds.isEmpty()) {
                stepCapacity = Objects.requireNonNullElseGet(stepCapacity, environment.createCapacity());
                stepCapacity.reserveAddedReplicas(newIds);
            }
        } catch (RejectionException rejection) {
            plan = new Plan(List.of(), rejection.getMessage(), plan.imbalance());
            hadMoves = false;
            return false;
        }
        LOG.debug("Starting {}", move);
        CodeProbes.recordHit("controller.move_for_" + move.reason().name().toLowerCase(Locale.ROOT));
        directoryMoves.recordStart(move);
        reassignments.writeTargets(move.partitionId(), partition, move.targetReplicas());
        if (move.reason() == Move.Reason.LOAD) {
            int intervalCount = newIds.isEmpty() ? LEADER_REST_INTERVAL_COUNT : COPY_REST_INTERVAL_COUNT;
            restEndTimesMs.put(move.partitionId(), getTimeMs() + (long) intervalCount * config.intervalMs());
        }
        long version = writer.getWrittenVersion();
        environment.plannerExecutor().execute(() -> load.recordStart(move, version));
        return true;
    }

    private long getTimeMs() {
        return environment.loop().getClock().getMonotonicMs();
    }
}
