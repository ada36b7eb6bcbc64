package io.runflat.simulator.workload;

import io.runflat.common.EventLoop;
import io.runflat.common.PartitionId;
import io.runflat.replication.AppendCallback;
import io.runflat.replication.AppendOrigin;
import io.runflat.replication.Partition;
import io.runflat.replication.PartitionError;
import io.runflat.replication.RefusalHistory;
import io.runflat.replication.Shard;
import io.runflat.replication.Shards;
import io.runflat.simulator.cluster.SimulatedBroker;
import io.runflat.simulator.cluster.SimulatedCluster;
import io.runflat.testkit.SimulatedProcess;
import io.runflat.testkit.SimulationScheduler;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * An ordered, delayed channel between a client and the shard that owns a partition in one broker process. Network
 * partitions do not affect it, so clients keep using deposed leaders. Requests still arrive after it is closed.
 */
final class ClientConnection {
    private final SimulatedCluster cluster;
    private final SimulationScheduler scheduler;
    private final SimulatedBroker broker;
    private final SimulatedProcess process;
    private final Shard shard;
    private final PartitionId partitionId;
    private final RefusalHistory refusals = new RefusalHistory();
    private long lastRequestArrivalNanos;
    private long lastResponseArrivalNanos;
    private boolean closed;

    private ClientConnection(SimulatedCluster cluster, SimulatedBroker broker, Shard shard, PartitionId partitionId) {
        this.cluster = cluster;
        this.scheduler = cluster.getScheduler();
        this.broker = broker;
        this.process = broker.getProcess();
        this.shard = shard;
        this.partitionId = partitionId;
    }

    /** Returns null if the broker is not serving. */
    static @Nullable ClientConnection connectTo(
            SimulatedCluster cluster, SimulatedBroker broker, PartitionId partitionId) {
        Shards shards = broker.findShards();
        return shards == null ? null : new ClientConnection(cluster, broker, shards.getShard(partitionId), partitionId);
    }

    /** Returns {@code callback} with the origin of this connection. */
    AppendCallback bindCallback(AppendCallback callback) {
        return new AppendCallback() {
            @Override
            public void onAppendComplete(PartitionError error, long baseOffset) {
                callback.onAppendComplete(error, baseOffset);
            }

            @Override
            public AppendOrigin getOrigin() {
                long nowMs = getLoop().getClock().getMonotonicMs();
                return new AppendOrigin(refusals, nowMs, () -> nowMs);
            }
        };
    }

    PartitionId getPartitionId() {
        return partitionId;
    }

    SimulatedBroker getBroker() {
        return broker;
    }

    EventLoop getLoop() {
        return shard.getLoop();
    }

    boolean isOpen() {
        return !closed && process.isRunning();
    }

    void close() {
        closed = true;
    }

    /** Runs {@code request} on the shard's loop. If the broker has no such replica, the connection closes instead. */
    void sendRequest(Consumer<Partition> request) {
        sendRequest(request, () -> sendResponse(this::close));
    }

    void sendRequest(Consumer<Partition> request, Runnable missingReplicaAction) {
        lastRequestArrivalNanos = scheduleAfter(
                lastRequestArrivalNanos,
                () -> getLoop().execute(() -> {
                    Partition partition = shard.findPartition(partitionId);
                    if (partition == null) {
                        missingReplicaAction.run();
                    } else {
                        request.accept(partition);
                    }
                }));
    }

    /** Runs {@code response} in the client, unless the connection has closed. */
    void sendResponse(Runnable response) {
        lastResponseArrivalNanos = scheduleAfter(lastResponseArrivalNanos, () -> {
            if (isOpen()) {
                response.run();
            }
        });
    }

    private long scheduleAfter(long previousArrivalNanos, Runnable action) {
        long nowNanos = scheduler.getNowNanos();
        long arrivalNanos =
                Math.max(previousArrivalNanos, nowNanos + cluster.getNetwork().drawDelayNanos());
        scheduler.scheduleNanos(arrivalNanos - nowNanos, action);
        return arrivalNanos;
    }
}
