package io.runflat.simulator.check;

import static io.runflat.simulator.check.SimulationViolations.checkPromise;

import io.runflat.common.CodeProbes;
import io.runflat.metadata.BrokerInfo;
import io.runflat.metadata.ClusterImage;
import io.runflat.metadata.PartitionInfo;
import io.runflat.replication.Partition;
import io.runflat.replication.PartitionError;
import io.runflat.replication.Shard;
import io.runflat.replication.Shards;
import io.runflat.simulator.cluster.SimulatedBroker;
import io.runflat.simulator.cluster.SimulatedCluster;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * Checks that a leader appends only with {@code min.insync.replicas} in its ISR and with more than one of its racks,
 * and commits only with that many copies.
 */
public final class MinInsyncChecker {
    private static final long SAMPLE_INTERVAL_MS = 25;

    private record Sample(PartitionInfo info, long logEndOffset) {}

    private final SimulatedCluster cluster;
    private final HistoryChecker history;
    private Map<Partition, Sample> samples = new HashMap<>();

    public MinInsyncChecker(SimulatedCluster cluster, HistoryChecker history) {
        this.history = history;
        this.cluster = cluster;
    }

    /** Called when a replica opens, after the {@link ReplicaChecker}, whose reads show the batches at its offsets. */
    public void observeReplica(Partition partition) {
        partition.addListener(new Runnable() {
            private PartitionInfo info = partition.getInfo();
            private long highWatermark = partition.getHighWatermark();

            @Override
            public void run() {
                if (isLeader(partition)
                        && info.equals(partition.getInfo())
                        && partition.getHighWatermark() > highWatermark) {
                    CommittedLog log = history.getLog(partition.getId());
                    long fromOffset = Math.max(highWatermark, log.getEndOffsetBeforeEpoch(info.leaderEpoch()));
                    log.getBatches(fromOffset, Math.max(fromOffset, partition.getHighWatermark()))
                            .forEach(batch -> HistoryChecker.checkDurableCopies(batch, info.minInsyncReplicas()));
                }
                if (!partition.isClosed()) {
                    info = partition.getInfo();
                    highWatermark = partition.getHighWatermark();
                }
            }
        });
    }

    /** Repeats periodically, because an append notifies no listener. */
    public void sampleLeaders() {
        Map<Partition, Sample> previousSamples = samples;
        samples = new HashMap<>();
        for (SimulatedBroker broker : cluster.getBrokers()) {
            Shards shards = broker.findShards();
            if (shards != null) {
                for (Shard shard : shards.getShards()) {
                    shard.getPartitions()
                            .forEach(partition -> sampleLeader(shard.getImage(), partition, previousSamples));
                }
            }
        }
        cluster.getScheduler().scheduleMs(SAMPLE_INTERVAL_MS, this::sampleLeaders);
    }

    /** Returns whether each slot belongs in another rack, and only one rack has an unfenced replica. */
    private static boolean hasOnlyOneRack(ClusterImage image, PartitionInfo info) {
        if (info.substitutes().isEmpty() || info.minInsyncReplicas() == 1) {
            return false;
        }
        List<Integer> ownerIds =
                info.getAssignedReplicas().stream().map(info::getSlotOwner).toList();
        boolean hasOneRack = countRacks(image, ownerIds, _ -> true) == ownerIds.size()
                && countRacks(image, info.replicas(), broker -> !broker.fenced()) == 1;
        if (hasOneRack && info.isr().size() >= info.minInsyncReplicas()) {
            CodeProbes.recordHit("check.isr_in_the_last_rack");
        }
        return hasOneRack;
    }

    private static long countRacks(ClusterImage image, List<Integer> brokerIds, Predicate<BrokerInfo> filter) {
        return brokerIds.stream()
                .map(id -> image.brokers().get(id))
                .filter(broker -> broker != null && broker.rack() != null && filter.test(broker))
                .map(BrokerInfo::rack)
                .distinct()
                .count();
    }

    private static boolean isLeader(Partition partition) {
        return !partition.isClosed() && partition.checkLeader(Partition.ANY_EPOCH) == PartitionError.NONE;
    }

    private void sampleLeader(ClusterImage image, Partition partition, Map<Partition, Sample> previousSamples) {
        PartitionInfo info = partition.getInfo();
        if (!isLeader(partition)
                || (info.isr().stream().map(info::getSlot).distinct().count() >= info.minInsyncReplicas()
                        && !hasOnlyOneRack(image, info))) {
            return;
        }
        Sample sample = new Sample(info, partition.getLogEndOffset());
        samples.put(partition, sample);
        Sample previous = previousSamples.getOrDefault(partition, sample);
        checkPromise(
                !previous.info().equals(info) || previous.logEndOffset() == sample.logEndOffset(),
                "P5: %s was appended to with too few in-sync replicas or racks: %s",
                partition.getId(),
                info);
    }
}
