package io.runflat.controller;

import io.runflat.common.TransactionalProducerIds;
import io.runflat.common.audit.AuditEvent;
import io.runflat.common.audit.AuditLog;
import io.runflat.common.audit.Caller;
import io.runflat.control.log.CommittedMetadata;
import io.runflat.control.log.MetadataWriter;
import io.runflat.control.log.VersionStamp;
import io.runflat.control.protocol.AllocateProducerIdsRequest;
import io.runflat.controller.broker.ClusterVersionControl;
import io.runflat.controller.partition.PartitionChange;
import io.runflat.controller.partition.PartitionControl;
import io.runflat.metadata.BrokerOverrides;
import io.runflat.metadata.BrokerSetting;
import io.runflat.metadata.ClusterVersion;
import io.runflat.metadata.MetadataRecord;
import io.runflat.metadata.MetadataState;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Writes the entry after which brokers may follow a log that lacks entries which they have applied. */
final class LossAcceptance {
    private static final Logger LOG = LoggerFactory.getLogger(LossAcceptance.class);

    /** Skips the producer IDs that the lost entries may have allocated. */
    private static final long PRODUCER_ID_MARGIN = 1L << 40;

    /** The further, random skip takes at most this part of the remaining producer IDs, so none ever overflows. */
    private static final long PRODUCER_ID_RANGE_DIVISOR = 256;

    /**
     * How far an acceptance may raise the metadata version above those that are known to exist. A {@link VersionStamp}
     * has 40 bits of version, so a thousand acceptances fit, whatever the operator sets.
     */
    static final long MAX_VERSION_INCREASE = 1_000_000_000;

    private LossAcceptance() {}

    static boolean isPending(ControllerConfig config, CommittedMetadata committed) {
        return committed.getVersion() > 0
                && config.acceptedLossVersion() > committed.getHistory().acceptedLossVersion();
    }

    /**
     * Returns why the acceptance must wait, or null.
     *
     * @param highestVersion of the metadata log and of all brokers that have reported
     */
    static @Nullable String findWaitReason(ControllerConfig config, long highestVersion) {
        return config.acceptedLossVersion() - highestVersion <= MAX_VERSION_INCREASE
                ? null
                : "accepted.metadata.loss.version=" + config.acceptedLossVersion() + " is more than "
                        + MAX_VERSION_INCREASE
                        + " above version " + highestVersion
                        + ", the highest that a node has reported. Start the broker with the highest version, or lower the setting";
    }

    /** Closes {@code writer}. */
    static void acceptLoss(ControllerConfig config, MetadataWriter writer, RandomGenerator random) {
        LOG.warn(
                "Accepting the loss of metadata versions after {} up to accepted.metadata.loss.version={}. Brokers must restart, and keep all logs while {}=true",
                writer.getCommittedVersion(),
                config.acceptedLossVersion(),
                BrokerSetting.RETAIN_UNASSIGNED_LOGS.getName());
        AuditLog.recordChange(new AuditEvent("change", Caller.PROPERTIES_FILE)
                .addField("api", "AcceptMetadataLoss")
                .addField("outcome", "accepted")
                .addField("resourceType", "metadata-version")
                .addField("old", writer.getCommittedVersion())
                .addField("new", config.acceptedLossVersion())
                .addField("expectedBrokerIds", config.acceptedLossBrokerIds()));
        MetadataState state = writer.getState();
        ClusterVersionControl.raiseVersion(writer, ClusterVersion.OPERATOR_CHOICES);
        writer.writeRecord(new MetadataRecord.ExpectedBrokers(config.acceptedLossBrokerIds().stream()
                .filter(brokerId -> state.findBroker(brokerId) == null)
                .toList()));
        Map<String, String> defaults =
                new TreeMap<>(state.getBrokerOverrides().getValues(BrokerOverrides.CLUSTER_DEFAULT));
        defaults.put(BrokerSetting.RETAIN_UNASSIGNED_LOGS.getName(), "true");
        writer.writeRecord(new MetadataRecord.BrokerConfig(BrokerOverrides.CLUSTER_DEFAULT, defaults));
        writer.writeRecord(new MetadataRecord.InitialLeaderEpoch(
                state.getInitialLeaderEpoch() + PartitionChange.LOST_EPOCH_MARGIN));
        // The first allocation starts at a random ID anyway.
        if (state.getNextProducerId() >= AllocateProducerIdsRequest.MIN_PRODUCER_ID) {
            // The random part separates this acceptance from lost ones that started from the same metadata.
            long skippedIdCount = PRODUCER_ID_MARGIN
                    + random.nextLong((TransactionalProducerIds.LOWEST_ID - state.getNextProducerId())
                            / PRODUCER_ID_RANGE_DIVISOR);
            writer.writeRecord(new MetadataRecord.NextProducerId(state.getNextProducerId() + skippedIdCount));
        }
        // Replicas, ISRs and elections may be outdated, so a recovery election compares the logs on all brokers.
        PartitionControl partitions = new PartitionControl(writer, config.substitutes());
        state.forEachPartition((partitionId, partition) -> {
            PartitionChange change = new PartitionChange(partition);
            change.startLogSearch(PartitionChange.LOST_EPOCH_MARGIN);
            partitions.writeChange(partitionId, change);
        });
        // A lost decision may have made any broker the only member of an ISR.
        state.getBrokers().forEach(broker -> partitions.recordReplacedIsr(List.of(broker.id())));
        writer.acceptLoss(config.acceptedLossVersion());
    }
}
