package io.runflat.kafka.group;

import io.runflat.common.PartitionId;
import io.runflat.kafka.api.Permissions;
import io.runflat.kafka.protocol.TopicReference;
import io.runflat.metadata.ClusterImage;
import io.runflat.metadata.TopicInfo;
import io.runflat.metadata.security.AclOperation;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * A topic of an offset request, as one image has it.
 *
 * @param topic null if the topic does not exist or the client may not use it
 * @param missingError the error for a partition that does not exist
 */
record ResolvedTopic(@Nullable TopicInfo topic, Errors missingError) {
    static ResolvedTopic resolveTopic(
            ClusterImage image, Permissions permissions, AclOperation operation, String name, Uuid id) {
        TopicReference reference = new TopicReference(name, id);
        TopicInfo topic = reference.findTopic(image);
        return permissions.isAllowedOnTopic(operation, reference, topic)
                ? new ResolvedTopic(topic, reference.getMissingError(topic))
                : new ResolvedTopic(null, Errors.TOPIC_AUTHORIZATION_FAILED);
    }

    @Nullable
    PartitionId findPartitionId(int index) {
        return topic == null || index < 0 || index >= topic.partitions().size()
                ? null
                : new PartitionId(topic.id(), index);
    }
}
