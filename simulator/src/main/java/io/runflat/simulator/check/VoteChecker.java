package io.runflat.simulator.check;

import static io.runflat.simulator.check.SimulationViolations.checkPromise;

import io.runflat.common.PartitionId;
import io.runflat.metadata.PartitionInfo;
import io.runflat.replication.Partition;
import io.runflat.simulator.cluster.SimulatedBroker;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Checks that each quorum election had enough voters that were fenced and had not restarted. A missing one loses
 * records only after further faults.
 */
final class VoteChecker {
    private record Vote(PartitionId partitionId, int leaderEpoch, int brokerId) {}

    private final Set<Vote> votes = new HashSet<>();

    /** A replica can reply before it notifies its listeners, so each check runs the latest ones too. */
    private final Map<PartitionId, Map<Integer, Runnable>> listeners = new HashMap<>();

    /** A restart opens a new {@code partition}. */
    void observeReplica(SimulatedBroker broker, Partition partition) {
        Runnable listener = new Runnable() {
            private boolean wasInIsr;

            @Override
            public void run() {
                PartitionInfo info = partition.getInfo();
                wasInIsr = wasInIsr || info.isr().contains(broker.getNodeId());
                if (wasInIsr && info.recovering()) {
                    votes.add(new Vote(partition.getId(), info.leaderEpoch(), broker.getNodeId()));
                }
            }
        };
        listener.run();
        partition.addListener(listener);
        listeners.computeIfAbsent(partition.getId(), _ -> new HashMap<>()).put(broker.getNodeId(), listener);
    }

    /** Every other kind of election ends with a single ISR member, which cannot lag. */
    void checkChange(PartitionId partitionId, PartitionInfo before, PartitionInfo after) {
        if (!before.recovering()
                || after.recovering()
                || !before.commitRule().allowsLaggingMembers()
                || !after.commitRule().allowsLaggingMembers()) {
            return;
        }
        listeners.getOrDefault(partitionId, Map.of()).values().forEach(Runnable::run);
        List<Integer> absentSlots = before.getVoters().stream()
                .filter(brokerId -> !votes.contains(new Vote(partitionId, before.leaderEpoch(), brokerId)))
                .map(before::getSlot)
                .distinct()
                .toList();
        checkPromise(
                absentSlots.size() < Math.max(2, before.recoveryMinInsyncReplicas()),
                "P1: broker %d leads %s without a valid reply from slots %s of %s",
                after.leader(),
                partitionId,
                absentSlots,
                before);
    }
}
