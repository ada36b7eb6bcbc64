package io.runflat.groups;

import io.runflat.common.EventLoop;
import io.runflat.common.PartitionId;
import io.runflat.metadata.ClusterImage;
import io.runflat.metadata.NetworkMinority;
import io.runflat.replication.AppendCallback;
import io.runflat.replication.AppendRequest;
import io.runflat.replication.Confirmation;
import io.runflat.replication.Partition;
import io.runflat.replication.PartitionError;
import io.runflat.replication.Shard;
import io.runflat.replication.Shards;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** A broker with one shard and one replica of the offsets topic. */
final class FakeShard implements Shard, Shards {
    private final EventLoop loop;
    private final Partition replica;
    private final Supplier<ClusterImage> image;
    final Map<PartitionId, Partition> dataReplicas = new HashMap<>();
    boolean isLeaseRenewed = true;
    boolean hasLease = true;
    NetworkMinority minority;

    FakeShard(EventLoop loop, Partition replica, Supplier<ClusterImage> image) {
        this.loop = loop;
        this.replica = replica;
        this.image = image;
    }

    @Override
    public int getIndex() {
        return 0;
    }

    @Override
    public EventLoop getLoop() {
        return loop;
    }

    @Override
    public List<Shard> getShards() {
        return List.of(this);
    }

    @Override
    public ClusterImage getImage() {
        return image.get();
    }

    @Override
    public NetworkMinority getMinority() {
        return minority;
    }

    @Override
    public boolean hasLease() {
        return hasLease;
    }

    @Override
    public boolean hasLeaseFromAfter(long timeNanos) {
        return isLeaseRenewed;
    }

    @Override
    public void awaitLease(long timeNanos, long timeoutMs, Consumer<Confirmation> callback) {
        ConfirmationPoll.awaitCondition(
                loop, timeoutMs, () -> isLeaseRenewed ? Confirmation.CONFIRMED : null, callback);
    }

    @Override
    public Partition findPartition(PartitionId partitionId) {
        return replica.getId().equals(partitionId) ? replica : dataReplicas.get(partitionId);
    }

    @Override
    public List<Partition> getPartitions() {
        return List.of(replica);
    }

    @Override
    public void redirectAppend(PartitionId partitionId, AppendRequest request, AppendCallback callback) {
        callback.failAppend(PartitionError.NOT_LEADER_OR_FOLLOWER);
    }

    @Override
    public void addReplicaListener(Consumer<Partition> listener) {
        listener.accept(replica);
    }
}
