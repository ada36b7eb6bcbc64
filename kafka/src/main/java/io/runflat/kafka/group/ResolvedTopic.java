package io.runflat.kafka.group;

import io.runflat.common.PartitionId;
import io.runflat.coordinator.CoordinatorError;
import io.runflat.groups.model.CommittedOffset;
import io.runflat.groups.model.ItemErrors;
import io.runflat.kafka.api.Permissions;
import io.runflat.kafka.protocol.TopicReference;
import io.runflat.metadata.ClusterImage;
import io.runflat.metadata.TopicInfo;
import io.runflat.metadata.security.AclOperation;
import java.util.Objects;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * A topic of an offset or transaction request, as one image has it.
 *
 * @param topic null if the topic does not exist or the client may not use it
 * @param missingError the error for a partition that does not exist
 */
public record ResolvedTopic(@Nullable TopicInfo topic, Errors missingError) {
    public static ResolvedTopic resolveTopic(
            ClusterImage image, Permissions permissions, AclOperation operation, String name, Uuid id) {
        TopicReference reference = new TopicReference(name, id);
        TopicInfo topic = reference.findTopic(image);
        return permissions.isAllowedOnTopic(operation, reference, topic)
                ? new ResolvedTopic(topic, reference.getMissingError(topic))
                : new ResolvedTopic(null, Errors.TOPIC_AUTHORIZATION_FAILED);
    }

    public @Nullable PartitionId findPartitionId(int index) {
        return topic == null || index < 0 || index >= topic.partitions().size()
                ? null
                : new PartitionId(topic.id(), index);
    }

    /** Requires that the topic exists. */
    CommittedOffset createOffset(long offset, int leaderEpoch, @Nullable String metadata) {
        boolean isFromPredecessor = Objects.requireNonNull(topic).isPredecessorEpoch(leaderEpoch);
        return new CommittedOffset(
                offset, leaderEpoch, Objects.requireNonNullElse(metadata, ""), isFromPredecessor ? true : null);
    }

    short getErrorCode(int partitionIndex, ItemErrors<PartitionId> errors) {
        PartitionId partitionId = findPartitionId(partitionIndex);
        if (partitionId == null) {
            return missingError.code();
        }
        CoordinatorError error = errors.getError(partitionId);
        return error == CoordinatorError.MESSAGE_TOO_LARGE
                ? Errors.INVALID_COMMIT_OFFSET_SIZE.code()
                : GroupErrors.toErrorCode(error);
    }
}
