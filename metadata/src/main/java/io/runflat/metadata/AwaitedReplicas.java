package io.runflat.metadata;

import io.runflat.common.DirectoryHealth;
import io.runflat.common.DirectoryId;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Finds the replicas whose answers an election needs. */
public final class AwaitedReplicas {
    private AwaitedReplicas() {}

    /**
     * Returns the absent replicas that may hold one of the required copies of a committed record. That excludes a
     * superseded replica, and one whose recorded directory is not among those that its broker registered. A replica in
     * a failed directory is absent even if its broker replies from another one, because the directory can return
     * intact.
     */
    public static List<Integer> findPossibleCopies(
            PartitionInfo partition, IntFunction<@Nullable BrokerInfo> findBroker, IntPredicate isAbsent) {
        return findAbsentReplicas(partition, findBroker, isAbsent).stream()
                .filter(brokerId -> !partition.supersededReplicas().contains(brokerId))
                .toList();
    }

    /** Returns the available ISR members if their replies suffice to end a quorum election, and otherwise none. */
    public static List<Integer> findSufficientMembers(
            PartitionInfo partition, IntFunction<@Nullable BrokerInfo> findBroker) {
        List<Integer> availableIds = partition.isr().stream()
                .filter(brokerId -> {
                    BrokerInfo broker = findBroker.apply(brokerId);
                    return broker != null
                            && ReplicaCondition.evaluateReplica(broker, partition.getDirectoryId(brokerId))
                                    != ReplicaCondition.UNAVAILABLE;
                })
                .toList();
        return partition.isInQuorumElection() && partition.isElectionQuorum(availableIds) ? availableIds : List.of();
    }

    /**
     * Returns the brokers that must start, or restore a failed directory, for a recovery election to continue. A
     * superseded replica is named only if no other is absent, since the election then lacks intact responses.
     */
    public static List<Integer> findAwaitedBrokers(PartitionInfo partition, Map<Integer, BrokerInfo> brokers) {
        if (!partition.recovering()) {
            return List.of();
        }
        IntFunction<@Nullable BrokerInfo> findBroker = brokers::get;
        if (!findSufficientMembers(partition, findBroker).isEmpty()) {
            return List.of();
        }
        IntPredicate isStopped = brokerId -> {
            BrokerInfo broker = findBroker.apply(brokerId);
            return broker != null && (broker.fenced() || broker.shuttingDown());
        };
        if (partition.isSearchingLogs()) {
            return brokers.values().stream()
                    .filter(broker -> isStopped.test(broker.id()) || broker.hasFailedDirectory())
                    .map(BrokerInfo::id)
                    .toList();
        }
        List<Integer> possibleCopies = findPossibleCopies(partition, findBroker, isStopped);
        return possibleCopies.isEmpty() ? findAbsentReplicas(partition, findBroker, isStopped) : possibleCopies;
    }

    /**
     * Uses the active controller's {@code searchAwaitedIds} for a log search, which also waits for unregistered
     * brokers.
     */
    public static List<Integer> findAwaitedBrokers(
            PartitionInfo partition, Map<Integer, BrokerInfo> brokers, List<Integer> searchAwaitedIds) {
        return partition.isSearchingLogs() ? searchAwaitedIds : findAwaitedBrokers(partition, brokers);
    }

    private static List<Integer> findAbsentReplicas(
            PartitionInfo partition, IntFunction<@Nullable BrokerInfo> findBroker, IntPredicate isAbsent) {
        return partition.replicas().stream()
                .filter(brokerId -> {
                    BrokerInfo broker = findBroker.apply(brokerId);
                    DirectoryId directoryId = partition.getDirectoryId(brokerId);
                    return broker != null
                            && ReplicaCondition.hasDirectory(broker, directoryId)
                            && (broker.getDirectoryHealth(directoryId) == DirectoryHealth.FAILED
                                    || isAbsent.test(brokerId));
                })
                .toList();
    }
}
