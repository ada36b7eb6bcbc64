package io.runflat.bench.fault;

import io.runflat.local.Tasks;
import io.runflat.local.Waits;
import io.runflat.local.cluster.LocalCluster;
import io.runflat.workload.latency.FaultWindow;
import io.runflat.workload.load.ClusterControl.FaultContext;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;

/** Applies faults and ends them. Thread-safe; a fault waits for an earlier one on the same node to end. */
final class ScenarioFaultInjector {
    private final LocalCluster cluster;
    private final DiskFaults disks;
    private final FileCorrupter corrupter;
    private final FaultContext context;
    private final Consumer<List<Integer>> nodeCheck;
    private final Map<Integer, Lock> nodeLocks = new ConcurrentHashMap<>();

    ScenarioFaultInjector(
            LocalCluster cluster, DiskFaults disks, FaultContext context, Consumer<List<Integer>> nodeCheck) {
        this.nodeCheck = nodeCheck;
        this.cluster = cluster;
        this.disks = disks;
        this.corrupter = new FileCorrupter(cluster);
        this.context = context;
    }

    /** The fault's window lasts until its nodes are serving again, and is followed by a recovery window. */
    void applyFault(Fault scheduled) {
        Fault fault = scheduled.resolveActiveController(context.activeControllerId());
        List<Lock> locks = fault.nodeIds().stream()
                .sorted()
                .map(nodeId -> nodeLocks.computeIfAbsent(nodeId, _ -> new ReentrantLock()))
                .toList();
        locks.forEach(Lock::lock);
        try {
            // A restart at the end of this fault must not hide an earlier crash.
            nodeCheck.accept(fault.nodeIds());
            List<Integer> brokerIds = cluster.getBrokerIds().stream()
                    .filter(fault.nodeIds()::contains)
                    .toList();
            boolean affectsAllBrokers =
                    brokerIds.size() == cluster.getBrokerIds().size();
            FaultWindow window = context.windows()
                    .openWindow(
                            fault.label(),
                            affectsAllBrokers ? List.of() : brokerIds,
                            context.clock().getNowNs());
            beginFault(fault);
            Future<?> probe = brokerIds.isEmpty()
                    ? Tasks.startTask("control-probe", () -> probeControllers(window))
                    : CompletableFuture.completedFuture(null);
            sustainFault(fault);
            endFault(fault);
            context.windows().startRecovery(window, context.clock().getNowNs());
            Tasks.joinTask(probe);
        } finally {
            locks.forEach(Lock::unlock);
        }
    }

    private void probeControllers(FaultWindow window) {
        long startNs = context.clock().getNowNs();
        context.controlProbe().run();
        window.setControlDelayNs(context.clock().getNowNs() - startNs);
    }

    private void beginFault(Fault fault) {
        List<Integer> nodeIds = fault.nodeIds();
        switch (fault.kind()) {
            case KILL, WIPE -> cluster.killNodes(nodeIds);
            case STOP -> nodeIds.forEach(cluster::stopNode);
            case PAUSE -> nodeIds.forEach(cluster::pauseNode);
            case SLOW_CPU, SHORT_PAUSES, LONG_PAUSES, JITTER -> {}
            case OLD_DISK -> {
                cluster.killNodes(nodeIds);
                nodeIds.forEach(cluster::saveDisk);
                cluster.startNodes(nodeIds);
            }
            case POWER_LOSS -> {
                cluster.killNodes(nodeIds);
                beginDiskFault(fault);
            }
            case STALL, STALL_ALL, THROTTLE, IO_ERROR, FULL, COLD_CACHE -> beginDiskFault(fault);
            case CORRUPT_WAL, CORRUPT_CHECKPOINT, CORRUPT_SEGMENTS -> corrupter.corruptFiles(fault);
        }
    }

    private void sustainFault(Fault fault) {
        switch (fault.kind()) {
            case COLD_CACHE -> {}
            case SLOW_CPU, SHORT_PAUSES, LONG_PAUSES, JITTER -> repeatPauses(fault);
            default -> Waits.sleepFor(fault.length());
        }
    }

    private void repeatPauses(Fault fault) {
        long startNs = context.clock().getNowNs();
        List<? extends Future<?>> tasks = fault.nodeIds().stream()
                .map(nodeId -> Tasks.startTask("pauses-" + nodeId, () -> repeatPauses(fault, nodeId, startNs)))
                .toList();
        tasks.forEach(Tasks::joinTask);
        context.clock().sleepUntil(startNs + fault.length().toNanos());
    }

    private void repeatPauses(Fault fault, int nodeId, long startNs) {
        for (PauseSchedule.Pause pause : PauseSchedule.listPauses(fault.kind(), nodeId, fault.length())) {
            context.clock().sleepUntil(startNs + TimeUnit.MILLISECONDS.toNanos(pause.startMs()));
            cluster.pauseNode(nodeId);
            context.clock().sleepUntil(startNs + TimeUnit.MILLISECONDS.toNanos(pause.endMs()));
            cluster.resumeNode(nodeId);
        }
    }

    private void endFault(Fault fault) {
        List<Integer> nodeIds = fault.nodeIds();
        switch (fault.kind()) {
            case KILL, STOP -> cluster.startNodes(nodeIds);
            case PAUSE, SLOW_CPU, SHORT_PAUSES, LONG_PAUSES, JITTER -> nodeIds.forEach(cluster::resumeNode);
            case WIPE -> {
                nodeIds.forEach(cluster::wipeDisk);
                cluster.startNodes(nodeIds);
            }
            case OLD_DISK -> {
                cluster.killNodes(nodeIds);
                nodeIds.forEach(cluster::restoreDisk);
                cluster.startNodes(nodeIds);
            }
            case IO_ERROR, POWER_LOSS -> {
                cluster.killNodes(nodeIds);
                endDiskFault(fault);
                cluster.startNodes(nodeIds);
            }
            case STALL, STALL_ALL, THROTTLE, FULL, COLD_CACHE -> endDiskFault(fault);
            case CORRUPT_WAL, CORRUPT_CHECKPOINT, CORRUPT_SEGMENTS -> {
                cluster.killNodes(nodeIds);
                cluster.startNodes(nodeIds);
            }
        }
    }

    private void beginDiskFault(Fault fault) {
        fault.nodeIds().forEach(nodeId -> disks.beginFault(fault.kind(), nodeId, fault.bytesPerSecond()));
    }

    private void endDiskFault(Fault fault) {
        fault.nodeIds().forEach(nodeId -> disks.endFault(fault.kind(), nodeId));
    }
}
