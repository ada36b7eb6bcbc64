package io.runflat.kafka.fetch;

import io.runflat.common.CodeProbes;
import io.runflat.kafka.protocol.Partitions;
import io.runflat.replication.ReadablePartition;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * Checks the results of one Fetch against their replicas. A result that reaches the high watermark tells the client
 * that nothing else is committed, so it needs proof that this held when the request arrived. For
 * {@code read_committed}, the last stable offset has that role, and the same proof covers it. Runs on any shard.
 */
record ResultVerifier(String clientRack, long arrivalNanos) {
    /** Ordered by how long a response may wait for the result. */
    enum Status {
        VERIFIED,
        /** Only the high watermark of a result without records is unconfirmed. */
        IDLE_UNCONFIRMED,
        /** The unconfirmed result has records, or a fetch offset above the log end. */
        ACTIVE_UNCONFIRMED
    }

    /** For a result that was read in an earlier task or request. Discards records that may no longer be served. */
    Status verifyResult(FetchSessionPartition partition, @Nullable ReadablePartition replica) {
        if (partition.hasFailed()) {
            return Status.VERIFIED;
        }
        if (replica == null) {
            partition.discardRecords();
            partition.setError(Errors.NOT_LEADER_OR_FOLLOWER);
            return Status.VERIFIED;
        }
        Errors error = Partitions.checkLeader(replica, partition.getPosition().currentLeaderEpoch());
        boolean readsAsFollower = error == Errors.NOT_LEADER_OR_FOLLOWER && replica.canServeFollowerReads(clientRack);
        if (error != Errors.NONE && !readsAsFollower) {
            // This replica would not learn of a deletion.
            partition.discardRecords();
            if (!replica.isLeadershipExpected()) {
                partition.setError(error);
            }
            return Status.VERIFIED;
        }
        return verifyRead(partition, replica);
    }

    /** For a result that {@code replica} has served in the current task. */
    Status verifyRead(FetchSessionPartition partition, ReadablePartition replica) {
        if (partition.hasFailed()) {
            return Status.VERIFIED;
        }
        if (partition.getPosition().fetchOffset() < replica.getLogStartOffset()) {
            // A high watermark below the log start is outdated.
            if (partition.hasRecords() || partition.hasReachedEnd()) {
                partition.discardRecords();
            }
            return Status.VERIFIED;
        }
        return partition.hasReachedEnd() ? confirmLogEnd(partition, replica) : Status.VERIFIED;
    }

    /** A high watermark that has passed the result is a lower bound, which needs no confirmation. */
    private Status confirmLogEnd(FetchSessionPartition partition, ReadablePartition replica) {
        boolean isAboveLogEnd = partition.getReadOffset() > replica.getLogEndOffset();
        if (partition.getReadLimit(replica) <= partition.getReadOffset()
                && !replica.confirmHighWatermarkAt(arrivalNanos)) {
            return partition.hasRecords() || isAboveLogEnd ? Status.ACTIVE_UNCONFIRMED : Status.IDLE_UNCONFIRMED;
        }
        partition.setBounds(replica.getReadBounds());
        if (isAboveLogEnd && replica.isEpochMarkerCommitted()) {
            partition.setError(Errors.OFFSET_OUT_OF_RANGE);
        }
        return Status.VERIFIED;
    }

    /** Ends the wait for a confirmation. The response then has an unknown high watermark. */
    void withholdLogEnd(FetchSessionPartition partition) {
        CodeProbes.recordHit("kafka.fetch_end_unconfirmed");
        partition.markUnverified();
    }
}
