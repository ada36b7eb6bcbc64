package io.runflat.replication;

import io.runflat.common.EventLoop;
import io.runflat.common.PartitionId;
import io.runflat.metadata.ClusterImage;
import java.util.Collection;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The replicas that one event loop owns. Only {@link #getIndex} and {@link #getLoop} are thread-safe. */
public interface Shard {
    int getIndex();

    EventLoop getLoop();

    /** The image that this shard has applied. */
    ClusterImage getImage();

    /** The shortest time between two packets of a replication socket. It is 0 unless packets wait in queues. */
    default long getPacingIntervalNanos() {
        return 0;
    }

    /**
     * Invokes {@code callback} exactly once. It is confirmed when the controller has granted a lease after the
     * monotonic {@code timeNanos}, so that the image has every earlier decision.
     */
    void awaitLease(long timeNanos, long timeoutMs, Consumer<Confirmation> callback);

    /** Returns null if the broker holds no usable replica of the partition. */
    @Nullable
    Partition findPartition(PartitionId partitionId);

    /** Stands in for {@link Partition#append} if {@link #findPartition} returns null. The result is always an error. */
    void redirectAppend(PartitionId partitionId, AppendRequest request, AppendCallback callback);

    Collection<? extends Partition> getPartitions();

    /** Invokes {@code listener} for each existing and future replica of this shard. */
    void addReplicaListener(Consumer<Partition> listener);
}
