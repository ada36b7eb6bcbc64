package io.runflat.control.protocol;

import io.runflat.common.DirectoryHealth;
import io.runflat.common.DirectoryId;
import io.runflat.common.PartitionId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A broker's report about one data directory.
 *
 * @param durableSequence its last durable WAL sequence number
 * @param damagedPartitions the replicas that have corrupt or lost ranges, or null if there is none
 */
public record DirectoryStatus(
        DirectoryId id,
        DirectoryHealth health,
        long durableSequence,
        @Nullable List<PartitionId> damagedPartitions) {
    public DirectoryStatus(DirectoryId id, DirectoryHealth health, long durableSequence) {
        this(id, health, durableSequence, null);
    }
}
