package io.runflat.placement;

import io.runflat.common.DirectoryId;
import io.runflat.common.PartitionId;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/**
 * One planned change of a partition. A move of a replica to another directory of its broker has that broker in
 * {@code directoryIds} but not in {@code targetReplicas}: the replica is removed, and then added again.
 *
 * @param replicas the {@linkplain ReassignmentPlanner#getFinalReplicas final replicas} that the plan has assumed
 * @param directoryIds by broker ID, the directories in which the plan has reserved space
 */
public record Move(
        PartitionId partitionId,
        String topic,
        List<Integer> replicas,
        List<Integer> targetReplicas,
        Map<Integer, DirectoryId> directoryIds,
        Reason reason) {
    public enum Reason {
        /** A running move cannot complete, and is cancelled or gets another destination. */
        REDIRECTION,
        DRAIN,
        REQUESTED_DIRECTORY,
        RACK_CONFLICT,
        DISK_SPACE,
        REPLICA_COUNT,
        DIRECTORY_COUNT,
        LOAD;

        @Override
        public String toString() {
            return name().toLowerCase(Locale.ROOT).replace('_', '-');
        }
    }

    public List<Integer> getAddedReplicas() {
        return targetReplicas.stream()
                .filter(brokerId -> !replicas.contains(brokerId))
                .toList();
    }
}
