package io.runflat.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.common.DirectoryId;
import io.runflat.common.LogPosition;
import io.runflat.common.PartitionId;
import io.runflat.control.protocol.AlterBrokerConfigsRequest;
import io.runflat.control.protocol.AlterPartitionsRequest;
import io.runflat.control.protocol.AlterPartitionsRequest.Action;
import io.runflat.control.protocol.AlterPartitionsRequest.Admission;
import io.runflat.control.protocol.AlterPartitionsRequest.Proposal;
import io.runflat.control.protocol.AlterReassignmentsRequest;
import io.runflat.control.protocol.AlterTopicConfigsRequest.Change;
import io.runflat.control.protocol.AlterTopicConfigsRequest.Operation;
import io.runflat.control.protocol.BalancerStatus;
import io.runflat.control.protocol.DescribeQuorumRequest;
import io.runflat.control.protocol.Outcome;
import io.runflat.control.protocol.ReportLoadRequest;
import io.runflat.control.protocol.ReportPositionsRequest;
import io.runflat.controller.balance.BalancerConfig;
import io.runflat.controller.partition.SubstituteConfig;
import io.runflat.metadata.BalancerMode;
import io.runflat.metadata.BrokerInfo;
import io.runflat.metadata.BrokerOverrides;
import io.runflat.metadata.BrokerSetting;
import io.runflat.metadata.ClusterImage;
import io.runflat.metadata.CommitRule;
import io.runflat.metadata.LoadReport;
import io.runflat.metadata.PartitionInfo;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;

/**
 * The replicas of a {@link TestCluster}: they occupy limited directories, copy their logs, make their leaders'
 * proposals and report their load. A partial copy keeps its space until the metadata drops its replica.
 */
final class EmulatedStorage {
    static final int INTERVAL_MS = 1_000;
    private static final int STEP_MS = 100;

    private record ReplicaId(PartitionId partitionId, int brokerId) {}

    private static final class Log {
        final TestDirectory directory;
        int storedMib;

        Log(TestDirectory directory, int storedMib) {
            this.directory = directory;
            this.storedMib = storedMib;
        }
    }

    final TestCluster cluster;
    final List<PartitionId> partitionIds = new ArrayList<>();
    final Map<PartitionId, Integer> batchRates = new HashMap<>();
    final Map<Integer, Long> shardDelaysMicros = new HashMap<>();
    final Set<PartitionId> unsequencedIds = new HashSet<>();
    /** The replicas that were created after their partitions. */
    int copyCount;

    int mibPerStep = Integer.MAX_VALUE;
    boolean reporting = true;
    Runnable stepListener = () -> {};

    private final Map<Integer, String> racks = new HashMap<>();
    private final Map<Integer, List<TestDirectory>> directoriesByBroker = new TreeMap<>();
    private final Map<TestDirectory, Integer> capacitiesMib = new HashMap<>();
    private final Map<PartitionId, Integer> sizesMib = new HashMap<>();
    private final Map<ReplicaId, Log> logs = new LinkedHashMap<>();
    /** Under {@code retain.unassigned.logs}, a replica that is added again reopens its log, as in {@code ShardLogs}. */
    private final Map<ReplicaId, TestDirectory> retainedDirectories = new HashMap<>();

    private BrokerOverrides reportedOverrides = BrokerOverrides.EMPTY;
    private long lastReportMs;

    EmulatedStorage(BalancerMode mode) {
        this(mode, new SubstituteConfig(false, 0, SubstituteConfig.DEFAULT.gracePeriodMs()));
    }

    EmulatedStorage(BalancerMode mode, SubstituteConfig substitutes) {
        cluster = new TestCluster(
                0,
                substitutes,
                racks::get,
                starting -> starting.balancerConfig =
                        new BalancerConfig(mode, INTERVAL_MS, BalancerConfig.DEFAULT.minBrokerLoad()));
    }

    /** Also restarts a broker with further directories. Backfill pauses once a directory stores its capacity. */
    void addBroker(int brokerId, String rack, int... capacityMibs) {
        racks.put(brokerId, rack);
        List<TestDirectory> directories = directoriesByBroker.computeIfAbsent(brokerId, _ -> new ArrayList<>());
        if (!directories.isEmpty() && !cluster.isFenced(brokerId)) {
            cluster.crashBroker(brokerId);
        }
        for (int capacityMib : capacityMibs) {
            directories.add(cluster.createDirectory());
            capacitiesMib.put(directories.getLast(), capacityMib);
        }
        directories.forEach(directory -> directory.started = false);
        cluster.extraDirectories = directories.subList(1, directories.size());
        cluster.waitUntil(cluster.startBroker(brokerId, directories.getFirst()).serving::isDone, 3_000);
    }

    TestDirectory getDirectory(int brokerId, int index) {
        return directoriesByBroker.get(brokerId).get(index);
    }

    void setCapacity(int brokerId, int capacityMib) {
        capacitiesMib.put(getDirectory(brokerId, 0), capacityMib);
    }

    /** Creates pinned partitions, each in a topic of its own. */
    void addPartitions(int count, int sizeMib, Integer... replicas) {
        for (int index = 0; index < count; index++) {
            PartitionId partitionId = cluster.createPartition("events" + partitionIds.size(), replicas);
            partitionIds.add(partitionId);
            sizesMib.put(partitionId, sizeMib);
            for (int brokerId : replicas) {
                DirectoryId directoryId = cluster.getPartition(partitionId).getDirectoryId(brokerId);
                logs.put(
                        new ReplicaId(partitionId, brokerId), new Log(selectDirectory(brokerId, directoryId), sizeMib));
            }
        }
    }

    /** A rebalance releases the pins. It is cancelled before the reports that its plan needs. */
    void releasePins() {
        alterSetting(BrokerOverrides.CLUSTER_DEFAULT, BrokerSetting.REBALANCE_ENABLE, "true");
        alterSetting(BrokerOverrides.CLUSTER_DEFAULT, BrokerSetting.REBALANCE_ENABLE, null);
    }

    void alterSetting(int brokerId, BrokerSetting setting, String value) {
        var change = new Change(setting.getName(), value == null ? Operation.DELETE : Operation.SET, value);
        var request = new AlterBrokerConfigsRequest(
                List.of(new AlterBrokerConfigsRequest.Broker(brokerId, List.of(change), false)), false);
        assertThat(cluster.send(request).outcomes()).containsExactly(Outcome.SUCCESS);
    }

    void reassignPartition(int index, Integer... replicas) {
        var reassignment = new AlterReassignmentsRequest.Reassignment(partitionIds.get(index), List.of(replicas));
        assertThat(cluster.send(new AlterReassignmentsRequest(List.of(reassignment), true))
                        .outcomes())
                .containsExactly(Outcome.SUCCESS);
    }

    void startDrain(int brokerId) {
        alterSetting(brokerId, BrokerSetting.CORDONED_LOG_DIRS, "*");
        alterSetting(brokerId, BrokerSetting.DRAIN_ENABLE, "true");
    }

    void drainBroker(int brokerId) {
        startDrain(brokerId);
        runUntil(() -> !cluster.getImage().overrides().isDraining(brokerId));
        assertThat(listAssignments()).noneMatch(replicas -> replicas.contains(brokerId));
    }

    void rebalanceCluster() {
        alterSetting(BrokerOverrides.CLUSTER_DEFAULT, BrokerSetting.REBALANCE_ENABLE, "true");
        runUntil(() -> !cluster.getImage().overrides().isRebalancing());
    }

    BalancerStatus getStatus() {
        return cluster.send(new DescribeQuorumRequest()).balancer();
    }

    PartitionInfo getPartition(int index) {
        return cluster.getPartition(partitionIds.get(index));
    }

    List<PartitionInfo> listPartitions() {
        ClusterImage image = cluster.getImage();
        return partitionIds.stream().map(image::findPartition).toList();
    }

    /** Includes the replicas of running reassignments. */
    List<List<Integer>> listAssignments() {
        return listPartitions().stream().map(PartitionInfo::replicas).toList();
    }

    long countReplicas(int brokerId) {
        return listAssignments().stream()
                .filter(replicas -> replicas.contains(brokerId))
                .count();
    }

    long countLogs(TestDirectory directory) {
        return logs.values().stream().filter(log -> log.directory == directory).count();
    }

    boolean hasSpareSpace(int brokerId) {
        return getSpareMib(getDirectory(brokerId, 0)) > 0;
    }

    void runUntil(BooleanSupplier condition) {
        long deadlineMs = cluster.scheduler.getNowMs() + 60_000;
        while (!condition.getAsBoolean()) {
            if (cluster.scheduler.getNowMs() >= deadlineMs) {
                throw new AssertionError("Timed out with " + getStatus() + " and " + listPartitions());
            }
            runStep();
        }
    }

    void runIntervals(int intervalCount) {
        for (int step = 0; step < intervalCount * INTERVAL_MS / STEP_MS; step++) {
            runStep();
        }
    }

    void runStep() {
        ClusterImage image = cluster.getImage();
        updateLogs(image);
        copyData(image);
        stepListener.run();
        partitionIds.forEach(partitionId -> proposeChange(image, partitionId));
        long nowMs = cluster.scheduler.getNowMs();
        if (reporting
                && (nowMs - lastReportMs >= INTERVAL_MS || !image.overrides().equals(reportedOverrides))) {
            listRunningBrokers(image).forEach(broker -> sendReport(image, broker));
            lastReportMs = nowMs;
            reportedOverrides = image.overrides();
        }
        cluster.scheduler.runForMs(STEP_MS);
    }

    private List<BrokerInfo> listRunningBrokers(ClusterImage image) {
        return image.brokers().values().stream()
                .filter(broker -> !broker.fenced())
                .toList();
    }

    private void updateLogs(ClusterImage image) {
        logs.forEach((id, log) -> retainedDirectories.put(id, log.directory));
        retainedDirectories.keySet().removeIf(id -> !image.overrides().retainsUnassignedLogs(id.brokerId()));
        logs.keySet()
                .removeIf(
                        id -> !image.findPartition(id.partitionId()).replicas().contains(id.brokerId()));
        for (PartitionId partitionId : partitionIds) {
            for (int brokerId : image.findPartition(partitionId).replicas()) {
                logs.computeIfAbsent(new ReplicaId(partitionId, brokerId), id -> {
                    copyCount++;
                    var target = image.placements().findDirectoryTarget(partitionId, brokerId);
                    TestDirectory directory = selectDirectory(brokerId, target == null ? null : target.directoryId());
                    return new Log(retainedDirectories.getOrDefault(id, directory), 0);
                });
            }
        }
    }

    private TestDirectory selectDirectory(int brokerId, DirectoryId directoryId) {
        return directoriesByBroker.get(brokerId).stream()
                .filter(directory -> directory.id.equals(directoryId))
                .findFirst()
                .orElse(getDirectory(brokerId, 0));
    }

    /** Advances all copies at the same rate. */
    private void copyData(ClusterImage image) {
        boolean hasProgress = true;
        for (int copiedMib = 0; hasProgress && copiedMib < mibPerStep; copiedMib++) {
            hasProgress = false;
            for (Map.Entry<ReplicaId, Log> entry : logs.entrySet()) {
                ReplicaId id = entry.getKey();
                Log log = entry.getValue();
                if (!isComplete(id)
                        && image.findPartition(id.partitionId()).shouldBackfill(id.brokerId())
                        && image.brokers().get(id.brokerId()).isWritable(log.directory.id)
                        && getSpareMib(log.directory) > 0) {
                    log.storedMib++;
                    hasProgress = true;
                }
            }
        }
    }

    private boolean isComplete(ReplicaId id) {
        return logs.get(id).storedMib >= sizesMib.get(id.partitionId());
    }

    private int getStoredMib(TestDirectory directory) {
        return logs.values().stream()
                .filter(log -> log.directory == directory)
                .mapToInt(log -> log.storedMib)
                .sum();
    }

    private int getSpareMib(TestDirectory directory) {
        return capacitiesMib.get(directory) - getStoredMib(directory);
    }

    private void proposeChange(ClusterImage image, PartitionId partitionId) {
        PartitionInfo info = image.findPartition(partitionId);
        if (info.recovering()) {
            info.replicas().stream()
                    .map(id -> image.brokers().get(id))
                    .filter(broker -> !broker.fenced())
                    .forEach(broker -> reportPosition(partitionId, info, broker));
            return;
        }
        List<Integer> isr = new ArrayList<>(info.isr());
        List<Admission> admissions = new ArrayList<>();
        for (int brokerId : info.replicas()) {
            BrokerInfo broker = image.brokers().get(brokerId);
            DirectoryId directoryId = logs.get(new ReplicaId(partitionId, brokerId)).directory.id;
            if (isr.stream().noneMatch(id -> info.getSlot(id) == info.getSlot(brokerId))
                    && info.canAdmit(broker, directoryId, id -> image.brokers().get(id))) {
                isr.add(brokerId);
                admissions.add(new Admission(brokerId, broker.epoch(), directoryId));
            }
        }
        List<Integer> incompleteIds = isr.stream()
                .filter(brokerId -> !isComplete(new ReplicaId(partitionId, brokerId)))
                .toList();
        Action action;
        if (!admissions.isEmpty() || isr.stream().anyMatch(id -> info.isComplete(id) == incompleteIds.contains(id))) {
            action = Action.CHANGE_ISR;
        } else if (info.handoverTarget() != PartitionInfo.NO_BROKER) {
            action = Action.COMPLETE_HANDOVER;
        } else if (info.commitRule() == CommitRule.LEAVING_QUORUM) {
            action = Action.CONFIRM_COMMIT_RULE;
        } else if (info.areTargetsReady()) {
            action = Action.COMPLETE_REASSIGNMENT;
            isr = info.getTargetIsr();
        } else if (!info.getReleasableReplicas().isEmpty()) {
            action = Action.RELEASE_REPLICAS;
        } else {
            return;
        }
        var proposal = new Proposal(
                partitionId, info.leaderEpoch(), info.partitionEpoch(), action, isr, admissions, incompleteIds);
        cluster.send(new AlterPartitionsRequest(
                info.leader(), image.brokers().get(info.leader()).epoch(), List.of(proposal)));
        if (action == Action.COMPLETE_REASSIGNMENT) {
            List<Integer> targetIds = cluster.getPartition(partitionId).replicas();
            logs.keySet().removeIf(id -> id.partitionId().equals(partitionId) && !targetIds.contains(id.brokerId()));
        }
    }

    private void reportPosition(PartitionId partitionId, PartitionInfo info, BrokerInfo broker) {
        ReplicaId replicaId = new ReplicaId(partitionId, broker.id());
        var reply = new ReportPositionsRequest.Reply(
                partitionId,
                info.leaderEpoch(),
                logs.get(replicaId).directory.id,
                new LogPosition(0, 1),
                0L,
                !isComplete(replicaId),
                null,
                false,
                null,
                null,
                info.isr().contains(broker.id()));
        cluster.send(new ReportPositionsRequest(broker.id(), broker.epoch(), List.of(reply)));
    }

    private void sendReport(ClusterImage image, BrokerInfo broker) {
        List<LoadReport.Topic> topics = new ArrayList<>();
        List<LoadReport.Copy> copies = new ArrayList<>();
        logs.forEach((id, log) -> {
            long storedBytes = (long) log.storedMib << 20;
            if (id.brokerId() == broker.id() && !isComplete(id)) {
                copies.add(new LoadReport.Copy(id.partitionId(), log.directory.id, storedBytes));
            } else if (id.brokerId() == broker.id()
                    && image.findPartition(id.partitionId()).leader() == broker.id()) {
                int batchCount = batchRates.getOrDefault(id.partitionId(), 0);
                var partition = new LoadReport.Partition(
                        0,
                        storedBytes,
                        unsequencedIds.contains(id.partitionId()),
                        INTERVAL_MS,
                        new LoadReport.Traffic(batchCount, 1_000L * batchCount, 3L * batchCount));
                topics.add(new LoadReport.Topic(id.partitionId().topicId(), List.of(partition)));
            }
        });
        List<LoadReport.Directory> directories = directoriesByBroker.get(broker.id()).stream()
                .map(directory -> new LoadReport.Directory(
                        directory.id, (long) getSpareMib(directory) << 20, (long) getStoredMib(directory) << 20))
                .toList();
        cluster.send(new ReportLoadRequest(
                broker.id(),
                broker.epoch(),
                new LoadReport(
                        image.version(),
                        shardDelaysMicros.getOrDefault(broker.id(), 200L),
                        directories,
                        topics,
                        copies)));
    }
}
