package io.runflat.kafka.group;

import static io.runflat.kafka.group.GroupErrors.toErrorCode;

import io.runflat.common.PartitionId;
import io.runflat.coordinator.CoordinatorError;
import io.runflat.groups.GroupCoordinators;
import io.runflat.groups.model.CommitRequest;
import io.runflat.groups.model.CommittedOffset;
import io.runflat.groups.model.ItemErrors;
import io.runflat.groups.model.MemberIdentity;
import io.runflat.kafka.api.AccessRule;
import io.runflat.kafka.api.ApiFamily;
import io.runflat.kafka.api.ApiRegistry;
import io.runflat.kafka.api.Permissions;
import io.runflat.kafka.api.RequestContext;
import io.runflat.kafka.protocol.ResponseElements;
import io.runflat.metadata.ClusterImage;
import io.runflat.metadata.security.AclOperation;
import io.runflat.replication.Shards;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.OffsetCommitResponseData.OffsetCommitResponsePartition;
import org.apache.kafka.common.message.OffsetCommitResponseData.OffsetCommitResponseTopic;
import org.apache.kafka.common.message.OffsetDeleteRequestData;
import org.apache.kafka.common.message.OffsetDeleteResponseData;
import org.apache.kafka.common.message.OffsetDeleteResponseData.OffsetDeleteResponseTopic;
import org.apache.kafka.common.protocol.ApiKeys;

/** OffsetCommit and OffsetDelete. A request and its response resolve topics in the same image. */
final class OffsetWriteApis implements ApiFamily {
    private final GroupCoordinators coordinators;
    private final Shards shards;

    OffsetWriteApis(GroupCoordinators coordinators, Shards shards) {
        this.coordinators = coordinators;
        this.shards = shards;
    }

    @Override
    public void registerHandlers(ApiRegistry registry) {
        registry.registerApi(
                ApiKeys.OFFSET_COMMIT,
                2,
                10,
                OffsetCommitRequestData.class,
                AccessRule.requireGroupOperation(AclOperation.READ, OffsetCommitRequestData::groupId),
                this::commitOffsets);
        registry.registerApi(
                ApiKeys.OFFSET_DELETE,
                0,
                0,
                OffsetDeleteRequestData.class,
                AccessRule.requireGroupOperation(AclOperation.DELETE, OffsetDeleteRequestData::groupId),
                this::deleteOffsets);
    }

    private void commitOffsets(OffsetCommitRequestData request, RequestContext context) {
        ClusterImage image = shards.getImage();
        Permissions permissions = context.getPermissions();
        SortedMap<PartitionId, CommittedOffset> offsets = new TreeMap<>();
        for (var topic : request.topics()) {
            ResolvedTopic resolved =
                    ResolvedTopic.resolveTopic(image, permissions, AclOperation.READ, topic.name(), topic.topicId());
            for (var partition : topic.partitions()) {
                PartitionId partitionId = resolved.findPartitionId(partition.partitionIndex());
                if (partitionId != null) {
                    offsets.put(
                            partitionId,
                            resolved.createOffset(
                                    partition.committedOffset(),
                                    partition.committedLeaderEpoch(),
                                    partition.committedMetadata()));
                }
            }
        }
        CommitRequest commit = new CommitRequest(
                request.groupId(),
                new MemberIdentity(request.memberId(), request.groupInstanceId()),
                request.generationIdOrMemberEpoch(),
                request.retentionTimeMs(),
                offsets);
        coordinators.commitOffsets(
                commit,
                context.getOrigin(),
                errors -> context.buildResponse(
                        offsets.size(), () -> createCommitResponse(request, image, permissions, errors)));
    }

    private static OffsetCommitResponseData createCommitResponse(
            OffsetCommitRequestData request,
            ClusterImage image,
            Permissions permissions,
            ItemErrors<PartitionId> errors) {
        OffsetCommitResponseData response = new OffsetCommitResponseData();
        for (var topic : request.topics()) {
            ResolvedTopic resolved =
                    ResolvedTopic.resolveTopic(image, permissions, AclOperation.READ, topic.name(), topic.topicId());
            response.topics()
                    .add(new OffsetCommitResponseTopic()
                            .setName(topic.name())
                            .setTopicId(topic.topicId())
                            .setPartitions(topic.partitions().stream()
                                    .map(partition -> new OffsetCommitResponsePartition()
                                            .setPartitionIndex(partition.partitionIndex())
                                            .setErrorCode(resolved.getErrorCode(partition.partitionIndex(), errors)))
                                    .toList()));
        }
        return response;
    }

    private void deleteOffsets(OffsetDeleteRequestData request, RequestContext context) {
        ClusterImage image = shards.getImage();
        Permissions permissions = context.getPermissions();
        List<PartitionId> partitionIds = new ArrayList<>();
        for (var topic : request.topics()) {
            ResolvedTopic resolved =
                    ResolvedTopic.resolveTopic(image, permissions, AclOperation.READ, topic.name(), Uuid.ZERO_UUID);
            for (var partition : topic.partitions()) {
                PartitionId partitionId = resolved.findPartitionId(partition.partitionIndex());
                if (partitionId != null) {
                    partitionIds.add(partitionId);
                }
            }
        }
        coordinators.deleteOffsets(
                request.groupId(),
                partitionIds,
                context.getOrigin(),
                errors -> context.buildResponse(
                        partitionIds.size(), () -> createDeleteResponse(request, image, permissions, errors)));
    }

    private static OffsetDeleteResponseData createDeleteResponse(
            OffsetDeleteRequestData request,
            ClusterImage image,
            Permissions permissions,
            ItemErrors<PartitionId> errors) {
        OffsetDeleteResponseData response = new OffsetDeleteResponseData()
                .setTopics(new OffsetDeleteResponseData.OffsetDeleteResponseTopicCollection(
                        request.topics().size()))
                .setErrorCode(toErrorCode(errors.error()));
        if (errors.error() != CoordinatorError.NONE) {
            return response;
        }
        for (var topic : request.topics()) {
            ResolvedTopic resolved =
                    ResolvedTopic.resolveTopic(image, permissions, AclOperation.READ, topic.name(), Uuid.ZERO_UUID);
            OffsetDeleteResponseTopic result = ResponseElements.createOffsetDeleteResponseTopic()
                    .setPartitions(new OffsetDeleteResponseData.OffsetDeleteResponsePartitionCollection(
                            topic.partitions().size()))
                    .setName(topic.name());
            for (var partition : topic.partitions()) {
                result.partitions()
                        .add(ResponseElements.createOffsetDeleteResponsePartition()
                                .setPartitionIndex(partition.partitionIndex())
                                .setErrorCode(resolved.getErrorCode(partition.partitionIndex(), errors)));
            }
            response.topics().add(result);
        }
        return response;
    }
}
