package io.runflat.replication.compaction;

import io.netty.buffer.ByteBuf;
import io.runflat.common.ClusterClock;
import io.runflat.common.CodeProbes;
import io.runflat.common.EventLoop;
import io.runflat.common.PartitionId;
import io.runflat.common.SlicedWork;
import io.runflat.replication.protocol.ExpiryRequest;
import io.runflat.replication.state.ReplicaState;
import io.runflat.storage.DataDirectory;
import io.runflat.transport.Connection;
import io.runflat.transport.ConnectionListener;
import io.runflat.transport.Transport;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Finds the replicas of one shard that need a pass, and runs one pass at a time, in that order. Owned by the shard's
 * event loop.
 */
public final class ShardCompactor {
    private static final long CHECK_INTERVAL_MS = 1_000;
    private static final int SLICE_LOG_COUNT = 32;

    private final EventLoop loop;
    private final Transport transport;
    private final CompactionWorker worker;
    private final ClusterClock clock;
    private final SlicedWork checks;
    private final Map<PartitionId, LogCompactor> logs = new LinkedHashMap<>();
    private final SequencedSet<PartitionId> dueIds = new LinkedHashSet<>();

    /** A subset of {@link #dueIds}. */
    private final Set<PartitionId> laggingIds = new HashSet<>();

    /** Those that have blocked the worker. They get no further pass until they are responsive. */
    private final Set<DataDirectory> suspendedDirectories = new HashSet<>();

    private @Nullable CompactionPass runningPass;
    private boolean turnRequested;

    public ShardCompactor(
            int shardIndex, EventLoop loop, Transport transport, CompactionWorker worker, ClusterClock clock) {
        this.loop = loop;
        this.transport = transport;
        this.worker = worker;
        this.clock = clock;
        this.checks = new SlicedWork(loop, SLICE_LOG_COUNT, () -> {});
        transport.registerService(ExpiryRequest.getServiceName(shardIndex), loop, this::acceptConnection);
        loop.schedulePeriodic(CHECK_INTERVAL_MS, this::checkLogs);
    }

    /** Called when a replica is opened, and when its topic changes. */
    public void updateReplica(ReplicaState replica) {
        if (replica.getTopic().config().isCompacted()) {
            logs.computeIfAbsent(replica.getId(), _ -> new LogCompactor(replica, transport))
                    .updateEpoch();
        } else {
            logs.remove(replica.getId());
        }
    }

    public void removeReplica(PartitionId partitionId) {
        logs.remove(partitionId);
    }

    private void checkLogs() {
        suspendedDirectories.removeIf(CompactionWorker::isResponsive);
        if (runningPass != null && worker.isBlockedBy(runningPass.getDirectory())) {
            suspendedDirectories.add(runningPass.getDirectory());
            runningPass.finishPass(false);
        }
        if (checks.isIdle() && !logs.isEmpty()) {
            logs.keySet().forEach(partitionId -> checks.addStep(() -> checkLog(partitionId)));
            checks.startSteps();
        }
    }

    private void checkLog(PartitionId partitionId) {
        LogCompactor log = logs.get(partitionId);
        if (log != null && (dueIds.contains(partitionId) || planPass(log) != null)) {
            dueIds.add(partitionId);
            worker.dueDirectories.put(partitionId, log.replica.getDirectory());
            if (CompactionPlanner.isLagging(log.replica) && laggingIds.add(partitionId)) {
                CodeProbes.recordHit("compaction.lagging");
                worker.laggingLogCount.incrementAndGet();
            }
            requestTurn();
        }
    }

    private @Nullable CompactionPlan planPass(LogCompactor log) {
        return suspendedDirectories.contains(log.replica.getDirectory()) ? null : log.planPass();
    }

    private void requestTurn() {
        if (!turnRequested && !dueIds.isEmpty()) {
            turnRequested = true;
            worker.requestTurn(loop, this::startPass);
        }
    }

    private void startPass() {
        LogCompactor log = logs.get(dueIds.getFirst());
        CompactionPlan plan = log == null ? null : planPass(log);
        if (log == null || plan == null) {
            endTurn();
            return;
        }
        runningPass = new CompactionPass(log.replica, worker, clock, transport, plan, log.backlog, isCompleted -> {
            log.recordPass(plan, isCompleted);
            endTurn();
        });
        runningPass.startPass();
    }

    private void endTurn() {
        runningPass = null;
        worker.dueDirectories.remove(dueIds.getFirst());
        if (laggingIds.remove(dueIds.removeFirst())) {
            worker.laggingLogCount.decrementAndGet();
        }
        turnRequested = false;
        worker.endTurn();
        requestTurn();
    }

    private ConnectionListener acceptConnection(Connection connection) {
        return new ConnectionListener() {
            @Override
            public void onMessage(ByteBuf message) {
                ExpiryRequest request = ExpiryRequest.readFrom(message);
                LogCompactor log = logs.get(request.partitionId());
                long expiredOffset = log == null ? 0 : log.respondToRequest(request);
                connection.send(connection.allocateMessage(Long.BYTES).writeLong(expiredOffset));
            }

            @Override
            public void onClosed(CloseCause cause) {}
        };
    }
}
