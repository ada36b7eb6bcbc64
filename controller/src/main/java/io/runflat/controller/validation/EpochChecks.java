package io.runflat.controller.validation;

import io.runflat.common.CodeProbes;
import io.runflat.common.PartitionId;
import io.runflat.common.TopicId;
import io.runflat.control.protocol.AllocateProducerIdsRequest;
import io.runflat.control.protocol.AlterPartitionsRequest;
import io.runflat.control.protocol.ControllerError;
import io.runflat.control.protocol.ControllerRequest;
import io.runflat.control.protocol.ElectLeadersRequest;
import io.runflat.control.protocol.ReportPositionsRequest;
import io.runflat.metadata.BrokerInfo;
import io.runflat.metadata.MetadataState;
import io.runflat.metadata.PartitionInfo;
import io.runflat.metadata.TopicState;

/** Compares the identities and epochs in a request with the metadata. */
public final class EpochChecks {
    private EpochChecks() {}

    /**
     * An epoch above the known one means that this controller was deposed. The sender must then retry elsewhere, which
     * it would not do if it were told that its epoch is stale.
     */
    public static ControllerError checkSenderIsNotAhead(MetadataState state, ControllerRequest<?> body) {
        boolean ahead = switch (body) {
            case AlterPartitionsRequest request ->
                isBrokerAhead(state, request.brokerId(), request.brokerEpoch())
                        || request.proposals().stream().anyMatch(proposal -> isProposalAhead(state, proposal));
            case ReportPositionsRequest request -> isBrokerAhead(state, request.brokerId(), request.brokerEpoch());
            case AllocateProducerIdsRequest request -> isBrokerAhead(state, request.brokerId(), request.brokerEpoch());
            default -> false;
        };
        if (!ahead) {
            return ControllerError.NONE;
        }
        CodeProbes.recordHit("controller.request_with_newer_epoch");
        return ControllerError.NOT_CONTROLLER;
    }

    private static boolean isBrokerAhead(MetadataState state, int brokerId, long brokerEpoch) {
        BrokerInfo broker = state.findBroker(brokerId);
        return broker != null && brokerEpoch > broker.epoch();
    }

    private static boolean isProposalAhead(MetadataState state, AlterPartitionsRequest.Proposal proposal) {
        PartitionInfo partition = state.findPartition(proposal.partitionId());
        return partition != null
                && (proposal.leaderEpoch() > partition.leaderEpoch()
                        || proposal.partitionEpoch() > partition.partitionEpoch());
    }

    public static boolean isCurrentIncarnation(MetadataState state, int brokerId, long brokerEpoch) {
        BrokerInfo broker = state.findBroker(brokerId);
        return broker != null && broker.epoch() == brokerEpoch;
    }

    public static TopicState requireTopic(MetadataState state, TopicId topicId) {
        TopicState topic = state.findTopic(topicId);
        if (topic == null) {
            throw new RejectionException(ControllerError.UNKNOWN_TOPIC_ID, "No topic has ID " + topicId);
        }
        return topic;
    }

    public static PartitionInfo requirePartition(MetadataState state, PartitionId partitionId) {
        TopicState topic = requireTopic(state, partitionId.topicId());
        PartitionInfo partition = state.findPartition(partitionId);
        if (partition == null) {
            throw new RejectionException(
                    ControllerError.UNKNOWN_TOPIC_OR_PARTITION,
                    "Topic " + topic.getName() + " has no partition " + partitionId.index());
        }
        return partition;
    }

    public static PartitionInfo requireElectionTarget(MetadataState state, ElectLeadersRequest.Target target) {
        PartitionInfo partition = requirePartition(state, target.partitionId());
        if (target.leaderEpoch() != partition.leaderEpoch()) {
            CodeProbes.recordHit("controller.election_with_stale_leader_epoch");
            throw new RejectionException(
                    ControllerError.STALE_LEADER_EPOCH,
                    "The election names leader epoch " + target.leaderEpoch() + ", but the partition is in epoch "
                            + partition.leaderEpoch());
        }
        return partition;
    }
}
