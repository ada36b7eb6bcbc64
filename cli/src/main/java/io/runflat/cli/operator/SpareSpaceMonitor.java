package io.runflat.cli.operator;

import io.runflat.cli.operator.ClusterConnection.ClusterState;
import io.runflat.common.DirectoryHealth;
import io.runflat.common.DirectoryId;
import io.runflat.metadata.BrokerInfo;
import io.runflat.replication.status.BrokerStatus;
import java.time.Duration;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Polls the brokers for the directories in which backfill is paused for lack of space. The metadata shows them as writable. */
final class SpareSpaceMonitor {
    private static final Duration QUERY_INTERVAL = Duration.ofSeconds(2);

    private final Function<Collection<BrokerInfo>, Map<Integer, BrokerStatus>> statusReader;
    private final Set<DirectoryId> fullIds = new HashSet<>();

    /** These stay full, since a redirection frees their space and the next plan would fill them again. */
    private @Nullable Set<DirectoryId> initiallyFullIds;

    private long nextQueryNanos = System.nanoTime();

    SpareSpaceMonitor(Function<Collection<BrokerInfo>, Map<Integer, BrokerStatus>> statusReader) {
        this.statusReader = statusReader;
    }

    /** Returns {@code state} with the health {@code FULL} for each writable directory that has no spare space. */
    ClusterState markFullDirectories(ClusterState state) {
        SortedMap<Integer, BrokerInfo> brokers = new TreeMap<>(state.image().brokers());
        if (System.nanoTime() - nextQueryNanos >= 0) {
            queryBrokers(
                    brokers.values().stream().filter(broker -> !broker.fenced()).toList());
            nextQueryNanos = System.nanoTime() + QUERY_INTERVAL.toNanos();
        }
        brokers.replaceAll((_, broker) -> markFullDirectories(broker));
        return state.replaceBrokers(brokers);
    }

    private BrokerInfo markFullDirectories(BrokerInfo broker) {
        List<BrokerInfo.Directory> directories = broker.directories().stream()
                .map(directory -> fullIds.contains(directory.id()) && broker.isWritable(directory.id())
                        ? new BrokerInfo.Directory(
                                directory.id(),
                                DirectoryHealth.FULL,
                                directory.witnessSequence(),
                                directory.damagedPartitions())
                        : directory)
                .toList();
        return new BrokerInfo(
                broker.id(),
                broker.epoch(),
                broker.rack(),
                broker.listeners(),
                broker.internalEndpoint(),
                broker.shardCount(),
                directories,
                broker.fenced(),
                broker.shuttingDown(),
                broker.impairment());
    }

    /** A broker that does not answer keeps its last result. */
    private void queryBrokers(List<BrokerInfo> brokers) {
        for (BrokerStatus status : statusReader.apply(brokers).values()) {
            for (BrokerStatus.Directory directory : status.directories()) {
                if (Boolean.FALSE.equals(directory.hasSpareSpace())) {
                    fullIds.add(directory.id());
                } else {
                    fullIds.remove(directory.id());
                }
            }
        }
        if (initiallyFullIds == null) {
            initiallyFullIds = Set.copyOf(fullIds);
        }
        fullIds.addAll(initiallyFullIds);
    }
}
