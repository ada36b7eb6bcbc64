package io.runflat.controller;

import io.runflat.control.log.MetadataWriter;
import io.runflat.control.protocol.AllocateProducerIdsRequest;
import io.runflat.controller.partition.PartitionChange;
import io.runflat.controller.partition.PartitionControl;
import io.runflat.metadata.BrokerOverrides;
import io.runflat.metadata.BrokerSetting;
import io.runflat.metadata.ClusterVersion;
import io.runflat.metadata.MetadataRecord;
import io.runflat.metadata.MetadataState;
import java.util.Map;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Writes the entry after which brokers may follow a log that lacks entries which they have applied. */
final class LossAcceptance {
    private static final Logger LOG = LoggerFactory.getLogger(LossAcceptance.class);

    /** Skips the producer IDs that the lost entries may have allocated. */
    private static final long PRODUCER_ID_MARGIN = 1L << 40;

    /** Separates two acceptances from one backup: the second must cover the versions that followed the first. */
    private static final long PRODUCER_IDS_PER_VERSION = 1L << 20;

    private LossAcceptance() {}

    /** Closes {@code writer}. */
    static void acceptLoss(ControllerConfig config, MetadataWriter writer) {
        LOG.warn(
                "Accepting the loss of metadata versions after {} up to accepted.metadata.loss.version={}. Brokers must restart, and keep all logs while {}=true",
                writer.getCommittedVersion(),
                config.acceptedLossVersion(),
                BrokerSetting.RETAIN_UNASSIGNED_LOGS.getName());
        MetadataState state = writer.getState();
        if (state.getClusterVersion() < ClusterVersion.CONFIRMED_DECISIONS) {
            writer.writeRecord(new MetadataRecord.ClusterVersionChange(ClusterVersion.CONFIRMED_DECISIONS));
        }
        Map<String, String> defaults =
                new TreeMap<>(state.getBrokerOverrides().getValues(BrokerOverrides.CLUSTER_DEFAULT));
        defaults.put(BrokerSetting.RETAIN_UNASSIGNED_LOGS.getName(), "true");
        writer.writeRecord(new MetadataRecord.BrokerConfig(BrokerOverrides.CLUSTER_DEFAULT, defaults));
        writer.writeRecord(new MetadataRecord.InitialLeaderEpoch(
                state.getInitialLeaderEpoch() + PartitionChange.LOST_EPOCH_MARGIN));
        // The first allocation starts at a random ID anyway.
        if (state.getNextProducerId() >= AllocateProducerIdsRequest.MIN_PRODUCER_ID) {
            long skippedIdCount = PRODUCER_ID_MARGIN + config.acceptedLossVersion() * PRODUCER_IDS_PER_VERSION;
            writer.writeRecord(new MetadataRecord.NextProducerId(state.getNextProducerId() + skippedIdCount));
        }
        // Replicas, ISRs and elections may be outdated, so a recovery election compares the logs on all brokers.
        PartitionControl partitions = new PartitionControl(writer, config.substitutes());
        state.forEachPartition((partitionId, partition) -> {
            PartitionChange change = new PartitionChange(partition);
            change.startLogSearch(PartitionChange.LOST_EPOCH_MARGIN);
            partitions.writeChange(partitionId, change);
        });
        writer.acceptLoss(config.acceptedLossVersion());
    }
}
