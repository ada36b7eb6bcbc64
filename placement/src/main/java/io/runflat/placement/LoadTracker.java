package io.runflat.placement;

import io.runflat.common.DirectoryId;
import io.runflat.common.PartitionId;
import io.runflat.common.TopicId;
import io.runflat.metadata.BrokerInfo;
import io.runflat.metadata.ClusterImage;
import io.runflat.metadata.LoadReport;
import io.runflat.metadata.PartitionInfo;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Turns the brokers' {@link LoadReport}s into the planner's view of load and space. Not thread-safe. */
public final class LoadTracker {
    /** The time constant of the mean load. */
    private static final int WINDOW_INTERVAL_COUNT = 30;

    /** A follower's cost. A leader has about twice that, besides its reads. */
    private static final double BATCH_COST_NANOS = 4_000;

    private static final double BYTE_COST_NANOS = 1;
    private static final double READ_COST_NANOS = 1_500;

    /** A replica whose move has started at {@code metadataVersion}. */
    record Addition(PartitionId partitionId, int brokerId, long metadataVersion) {}

    /** A replica that a started move removes. */
    private record Removal(PartitionId partitionId, int brokerId) {}

    /** {@code directories} and {@code copies} are those of the latest report. */
    record BrokerSpace(
            long brokerEpoch,
            List<LoadReport.Directory> directories,
            List<LoadReport.Copy> copies,
            Map<DirectoryId, Integer> highUseReportCounts) {}

    /** Exponentially decaying sums, whose quotient is an unbiased mean from the first sample on. */
    private static final class History {
        private double durationNanos;
        private double leaderNanos;
        private double followerNanos;
        private PartitionLoad load = PartitionLoad.NONE;
    }

    final BrokerWeights weights = new BrokerWeights();

    private final long windowMs;
    private final Map<TopicId, Map<Integer, History>> historiesByTopic = new HashMap<>();
    private final Map<Integer, BrokerSpace> spacesByBroker = new HashMap<>();
    /** Those that their broker's latest report precedes. */
    private final List<Addition> additions = new ArrayList<>();

    private final List<Removal> runningRemovals = new ArrayList<>();
    /** By broker ID, a metadata version that shows a completed removal, until a report has that version. */
    private final Map<Integer, Long> unreportedRemovalVersions = new HashMap<>();

    /** The brokers whose space relief continues after that report. */
    final Set<Integer> postponedReliefBrokerIds = new HashSet<>();

    public LoadTracker(long reportIntervalMs) {
        this.windowMs = WINDOW_INTERVAL_COUNT * reportIntervalMs;
    }

    public void addReport(int brokerId, long brokerEpoch, LoadReport report) {
        weights.addReport(brokerId, brokerEpoch, report.shardDelayMicros());
        BrokerSpace previous = spacesByBroker.get(brokerId);
        Map<DirectoryId, Integer> highUseCounts = new HashMap<>();
        for (LoadReport.Directory directory : report.directories()) {
            if (DirectorySpace.hasHighUse(directory)) {
                int count =
                        previous == null ? 0 : previous.highUseReportCounts().getOrDefault(directory.id(), 0);
                highUseCounts.put(directory.id(), count + 1);
            }
        }
        spacesByBroker.put(
                brokerId, new BrokerSpace(brokerEpoch, report.directories(), report.copies(), highUseCounts));
        additions.removeIf(
                addition -> addition.brokerId() == brokerId && addition.metadataVersion() <= report.metadataVersion());
        unreportedRemovalVersions.computeIfPresent(
                brokerId, (_, version) -> version <= report.metadataVersion() ? null : version);
        for (LoadReport.Topic topic : report.topics()) {
            Map<Integer, History> histories = historiesByTopic.computeIfAbsent(topic.id(), _ -> new HashMap<>());
            for (LoadReport.Partition sample : topic.partitions()) {
                addSample(histories.computeIfAbsent(sample.index(), _ -> new History()), sample);
            }
        }
    }

    private void addSample(History history, LoadReport.Partition sample) {
        LoadReport.Traffic traffic = sample.traffic();
        double followerNanos =
                traffic == null ? 0 : traffic.batchCount() * BATCH_COST_NANOS + traffic.batchBytes() * BYTE_COST_NANOS;
        double leaderNanos = traffic == null ? 0 : 2 * followerNanos + traffic.readCount() * READ_COST_NANOS;
        long durationMs = Math.max(1, sample.durationMs());
        double decay = StrictMath.exp(-(double) durationMs / windowMs);
        history.durationNanos = history.durationNanos * decay + durationMs * 1e6;
        history.leaderNanos = history.leaderNanos * decay + leaderNanos;
        history.followerNanos = history.followerNanos * decay + followerNanos;
        history.load = new PartitionLoad(
                Objects.requireNonNullElse(sample.storedBytes(), history.load.storedBytes()),
                history.leaderNanos / history.durationNanos,
                history.followerNanos / history.durationNanos,
                leaderNanos / (durationMs * 1e6),
                sample.hasUnsequencedProducer());
    }

    /** Keeps the space of a move reserved until a report includes it, even if it completes before. */
    public void recordStart(Move move, long metadataVersion) {
        move.getAddedReplicas().stream()
                .filter(spacesByBroker::containsKey)
                .forEach(brokerId -> additions.add(new Addition(move.partitionId(), brokerId, metadataVersion)));
        if (move.reason() == Move.Reason.DISK_SPACE) {
            move.replicas().stream()
                    .filter(brokerId -> !move.targetReplicas().contains(brokerId))
                    .forEach(brokerId -> runningRemovals.add(new Removal(move.partitionId(), brokerId)));
        }
    }

    /** Forgets what {@code image} no longer has. */
    void retainExisting(ClusterImage image) {
        historiesByTopic.keySet().removeIf(topicId -> !image.topics().containsKey(topicId));
        weights.retainBrokers(image.brokers().keySet());
        spacesByBroker.keySet().retainAll(image.brokers().keySet());
        additions.removeIf(addition -> !image.brokers().containsKey(addition.brokerId()));
        runningRemovals.removeIf(removal -> {
            PartitionInfo partition = image.findPartition(removal.partitionId());
            boolean hasEnded = partition == null
                    || !partition.replicas().contains(removal.brokerId())
                    || ReassignmentPlanner.getFinalReplicas(partition).contains(removal.brokerId());
            if (hasEnded) {
                unreportedRemovalVersions.put(removal.brokerId(), image.version());
            }
            return hasEnded;
        });
        unreportedRemovalVersions.keySet().retainAll(image.brokers().keySet());
    }

    /** Returns whether the broker's latest report may still count a replica that a space relief has removed. */
    boolean hasUnreportedRemoval(int brokerId) {
        return unreportedRemovalVersions.containsKey(brokerId);
    }

    IntFunction<PartitionLoad> getLoads(TopicId topicId) {
        Map<Integer, History> histories = historiesByTopic.getOrDefault(topicId, Map.of());
        return index -> {
            History history = histories.get(index);
            return history == null ? PartitionLoad.NONE : history.load;
        };
    }

    @Nullable
    BrokerSpace findSpace(BrokerInfo broker) {
        BrokerSpace space = spacesByBroker.get(broker.id());
        return space != null && space.brokerEpoch() == broker.epoch() ? space : null;
    }

    List<Addition> getAdditions() {
        return additions;
    }
}
