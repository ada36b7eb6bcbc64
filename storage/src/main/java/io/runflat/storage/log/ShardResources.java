package io.runflat.storage.log;

import io.runflat.common.ClusterClock;
import io.runflat.common.ClusterTime;
import io.runflat.common.CodeProbes;
import io.runflat.common.EventLoop;
import io.runflat.storage.StorageConfig;
import io.runflat.storage.memory.ShardMemory;
import io.runflat.storage.segment.Segment;
import io.runflat.storage.wal.WalSubmitter;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** What the logs of one shard share. Owned by the shard's event loop. */
final class ShardResources {
    final DirectoryServices services;
    final StorageConfig config;
    final EventLoop loop;
    final ShardMemory memory;
    final WalSubmitter submitter;
    final ProducerExpirer producerExpirer;
    final ProducerPageLoader pageLoader;

    /** Segments whose removal is not yet durable, in WAL order. */
    private final Queue<List<Segment>> pendingDeletions = new ArrayDeque<>();

    private volatile @Nullable ClusterClock clusterClock;
    private long tickTimeMs;

    ShardResources(DirectoryServices services, EventLoop loop, ShardMemory memory) {
        this.services = services;
        this.config = services.context().config();
        this.loop = loop;
        this.memory = memory;
        this.submitter = new WalSubmitter(loop, services.walWriter());
        updateTickTime();
        this.pageLoader = new ProducerPageLoader(services, loop);
        this.producerExpirer = new ProducerExpirer(
                services,
                new ProducerEvictor(services, loop, pageLoader),
                memory.getBudget().getShardCount(),
                tickTimeMs);
    }

    /** Thread-safe. */
    void setClusterClock(ClusterClock clock) {
        clusterClock = clock;
    }

    /** Returns null before the first reading. */
    @Nullable
    ClusterTime getClusterTime() {
        ClusterClock clock = clusterClock;
        return clock == null ? null : clock.getTime();
    }

    /** The monotonic time of the last tick, which saves a clock call per batch. */
    long getTickTimeMs() {
        return tickTimeMs;
    }

    void updateTickTime() {
        tickTimeMs = loop.getClock().getMonotonicMs();
    }

    /** Deletes the files once the entry that removed them from their log is durable, since recovery expects them. */
    void deleteSegmentsWhenDurable(List<Segment> segments) {
        if (!segments.isEmpty()) {
            pendingDeletions.add(segments);
            submitter.submitBarrier(() -> services.segmentFiles().deleteSegments(pendingDeletions.remove()));
        }
    }

    /**
     * Frees space when the WAL waits for a checkpoint that a full disk blocks. A crash then leaves these segments
     * missing, but they hold only data that is then deleted again.
     */
    void deleteSegmentsBeforeDurable() {
        if (!pendingDeletions.isEmpty()) {
            CodeProbes.recordHit("storage.deletion_before_durable");
            pendingDeletions.forEach(services.segmentFiles()::deleteSegments);
        }
    }
}
