package io.runflat.replication.shard;

import io.runflat.common.PartitionId;
import io.runflat.metadata.BrokerInfo;
import io.runflat.metadata.ClusterImage;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Tells the broker changes that leaders must act on from the frequent updates of witness sequences. */
final class BrokerChanges {
    private BrokerChanges() {}

    static Set<Integer> findChangedBrokers(ClusterImage previous, ClusterImage current) {
        return current.brokers().values().stream()
                .filter(broker -> hasChanged(previous.brokers().get(broker.id()), broker))
                .map(BrokerInfo::id)
                .collect(Collectors.toSet());
    }

    private static boolean hasChanged(@Nullable BrokerInfo previous, BrokerInfo current) {
        return previous == null
                || previous.epoch() != current.epoch()
                || previous.fenced() != current.fenced()
                || previous.shuttingDown() != current.shuttingDown()
                || previous.impairment() != current.impairment()
                || current.directories().stream()
                        .anyMatch(directory -> previous.getDirectoryHealth(directory.id()) != directory.health())
                || !listDamage(previous).equals(listDamage(current));
    }

    private static List<List<PartitionId>> listDamage(BrokerInfo broker) {
        return broker.directories().stream()
                .map(directory -> Objects.requireNonNullElse(directory.damagedPartitions(), List.<PartitionId>of()))
                .toList();
    }
}
