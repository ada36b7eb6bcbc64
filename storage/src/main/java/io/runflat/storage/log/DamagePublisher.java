package io.runflat.storage.log;

import io.runflat.common.PartitionId;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;

/** Persists the integrity of one shard's logs, and publishes which are damaged. Owned by the shard's event loop. */
final class DamagePublisher {
    private final SequencedSet<JournaledLog> changedLogs = new LinkedHashSet<>();
    private final SequencedSet<JournaledLog> damagedLogs = new LinkedHashSet<>();
    private volatile List<PartitionId> damagedPartitions = List.of();

    /** Thread-safe. */
    List<PartitionId> getDamagedPartitions() {
        return damagedPartitions;
    }

    /** Takes effect with the next call of {@link #persistChanges}. */
    void recordChange(JournaledLog log) {
        changedLogs.add(log);
    }

    void persistChanges() {
        if (!changedLogs.isEmpty()) {
            changedLogs.forEach(JournaledLog::persistIntegrity);
            publishDamage(changedLogs);
            changedLogs.clear();
        }
    }

    void publishDamage(Collection<JournaledLog> logs) {
        damagedLogs.addAll(logs);
        damagedLogs.removeIf(log -> !log.state.integrity.isDamaged());
        damagedPartitions =
                damagedLogs.stream().map(log -> log.state.partitionId).toList();
    }
}
