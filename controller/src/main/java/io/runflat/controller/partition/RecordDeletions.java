package io.runflat.controller.partition;

import io.runflat.common.LogPosition;
import io.runflat.control.log.MetadataWriter;
import io.runflat.control.protocol.ControllerError;
import io.runflat.control.protocol.DeleteRecordsRequest;
import io.runflat.control.protocol.Outcome;
import io.runflat.controller.validation.EpochChecks;
import io.runflat.controller.validation.RejectionException;
import io.runflat.metadata.ClusterVersion;
import io.runflat.metadata.MetadataRecord;
import io.runflat.metadata.PartitionInfo;
import java.util.List;
import java.util.Set;

/**
 * Stores the deleted prefixes of partitions, which every later leader applies.
 *
 * <p>A deletion covers the records below its offset from leader epochs up to its own, so it spares the offsets that a
 * later forced election reuses. Each forced election records its winner's position, so a deletion also spares the
 * records that an earlier election discarded and a later one restores. That position is missing for an election of
 * release 0.3.0 or in lost metadata.
 */
public final class RecordDeletions {
    private final MetadataWriter writer;

    public RecordDeletions(MetadataWriter writer) {
        this.writer = writer;
    }

    public Outcome.Response deleteRecords(DeleteRecordsRequest request) {
        return RejectionException.collectOutcomes(request.deletions(), this::applyDeletion);
    }

    private void applyDeletion(DeleteRecordsRequest.Deletion deletion) {
        PartitionInfo partition = EpochChecks.requirePartition(writer.getState(), deletion.partitionId());
        validatePrefix(partition, deletion.prefix());
        // The partition epoch stays, or frequent deletions would invalidate every ISR proposal.
        PartitionInfo changed = partition.withDeletedPrefix(deletion.prefix());
        if (!changed.equals(partition)) {
            writer.writeRecord(new MetadataRecord.Partition(deletion.partitionId(), changed));
        }
        checkReplacedIsrs(partition);
    }

    /** The deletion stays stored, but an ISR that is cut off from the controllers serves those records without it. */
    private void checkReplacedIsrs(PartitionInfo partition) {
        Set<List<Integer>> isrs = writer.getState().getReplacedIsrs().keySet();
        if (partition.forcedElectionEpoch() >= 0 && !isrs.isEmpty()) {
            throw new RejectionException(
                    ControllerError.TIMED_OUT,
                    "The deletion is stored, but a forced election has replaced brokers "
                            + isrs.iterator().next()
                            + ", which may still serve those records until one of them is reconnected, restarted or unregistered");
        }
    }

    private void validatePrefix(PartitionInfo partition, LogPosition prefix) {
        int clusterVersion = writer.getState().getClusterVersion();
        if (clusterVersion < ClusterVersion.DELETED_PREFIXES || prefix.offset() < 0) {
            throw new RejectionException(
                    ControllerError.INVALID_REQUEST,
                    "Cannot store the deleted prefix " + prefix + " in cluster version " + clusterVersion);
        }
        if (prefix.epoch() != partition.leaderEpoch() || partition.recovering()) {
            throw new RejectionException(
                    ControllerError.STALE_LEADER_EPOCH,
                    "The deletion names leader epoch " + prefix.epoch() + ", but the partition is in epoch "
                            + partition.leaderEpoch());
        }
    }
}
