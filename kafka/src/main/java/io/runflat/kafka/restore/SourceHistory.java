package io.runflat.kafka.restore;

import io.runflat.common.LogPosition;
import io.runflat.metadata.DeletedPrefixes;
import io.runflat.replication.catalog.ReplicaCatalog;
import io.runflat.replication.catalog.TopicCatalog;
import io.runflat.storage.ObjectKey;
import java.util.Comparator;
import java.util.List;

/** Tells a partition's last log from the histories that its forced elections have discarded. */
record SourceHistory(TopicCatalog.Partition partition) {
    boolean containsBatch(int leaderEpoch, long endOffset) {
        LogPosition epochEnd = findEpochEnd(leaderEpoch);
        return epochEnd.epoch() == leaderEpoch && endOffset <= epochEnd.offset();
    }

    /** Returns an upper bound of the offset up to which the log that ends at {@code end} equals the last one. */
    long findCommonEndOffset(LogPosition end) {
        return new DeletedPrefixes(List.of(end), partition.deletedPrefixes().forks()).findEndOffset(this::findEpochEnd);
    }

    /** Returns the epoch at the log start of the newest replica, if that is known to have the last log. */
    int findStartEpoch(List<ReplicaCatalog.Replica> replicas) {
        return replicas.stream()
                .max(Comparator.comparing(ReplicaCatalog.Replica::highWatermark))
                .filter(replica -> partition.deletedPrefixes().forks().stream()
                        .allMatch(fork ->
                                fork.leaderEpoch() <= replica.highWatermark().epoch()))
                .map(ReplicaCatalog.Replica::startEpoch)
                .orElse(0);
    }

    /** Returns whether the object is from before a forced election of an empty log, which no quarantine records. */
    boolean precedesEmptyLog(ObjectKey key) {
        return partition.deletedPrefixes().forks().stream()
                .anyMatch(fork -> fork.base().offset() == 0 && key.uploaderEpoch() < fork.leaderEpoch());
    }

    long findDeletedEndOffset() {
        return partition.deletedPrefixes().findEndOffset(this::findEpochEnd);
    }

    private LogPosition findEpochEnd(int epoch) {
        return partition.deletedPrefixes().findEpochEndInLastHistory(epoch);
    }
}
