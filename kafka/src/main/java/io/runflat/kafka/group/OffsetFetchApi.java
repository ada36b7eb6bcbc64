package io.runflat.kafka.group;

import static io.runflat.kafka.group.GroupErrors.toErrorCode;

import io.runflat.common.PartitionId;
import io.runflat.common.TopicId;
import io.runflat.coordinator.CoordinatorError;
import io.runflat.groups.GroupCoordinators;
import io.runflat.groups.model.CommittedOffset;
import io.runflat.groups.model.GroupOffsets;
import io.runflat.kafka.api.AccessRule;
import io.runflat.kafka.api.ApiFamily;
import io.runflat.kafka.api.ApiRegistry;
import io.runflat.kafka.api.Permissions;
import io.runflat.kafka.api.RequestContext;
import io.runflat.kafka.protocol.ClientSoftware;
import io.runflat.kafka.protocol.TopicReference;
import io.runflat.metadata.ClusterImage;
import io.runflat.metadata.TopicInfo;
import io.runflat.metadata.security.AclOperation;
import io.runflat.replication.Shards;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestGroup;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestTopics;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponseGroup;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponsePartitions;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponseTopics;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.OffsetFetchRequest;
import org.apache.kafka.common.requests.OffsetFetchResponse;

/** OffsetFetch. */
final class OffsetFetchApi implements ApiFamily {
    private static final int FIRST_STABLE_VERSION = 7;
    private static final CommittedOffset NO_OFFSET = new CommittedOffset(-1, -1, "");

    /** No client can commit this value, because {@link #convertOffset} compares by identity. */
    private static final CommittedOffset UNSTABLE_OFFSET = new CommittedOffset(-1, -1, "");

    /**
     * librdkafka's marker for "query the committed offset". If its assignment has changed during the request, it starts
     * an unstable partition at the returned offset, and -1 would apply auto.offset.reset.
     */
    private static final long LIBRDKAFKA_STORED_OFFSET = -1_000;

    private final GroupCoordinators coordinators;
    private final Shards shards;

    OffsetFetchApi(GroupCoordinators coordinators, Shards shards) {
        this.coordinators = coordinators;
        this.shards = shards;
    }

    @Override
    public void registerHandlers(ApiRegistry registry) {
        registry.registerApi(
                ApiKeys.OFFSET_FETCH,
                1,
                10,
                OffsetFetchRequestData.class,
                AccessRule.checkInHandler(),
                this::fetchOffsets);
    }

    private void fetchOffsets(OffsetFetchRequestData request, RequestContext context) {
        short version = context.getVersion();
        Map<String, OffsetFetchRequestGroup> groups = new LinkedHashMap<>();
        if (version >= OffsetFetchRequest.BATCH_MIN_VERSION) {
            request.groups().forEach(group -> groups.putIfAbsent(group.groupId(), group));
        } else {
            groups.put(request.groupId(), convertToGroup(request));
        }
        // A consumer that cannot send requireStable would process the records of a pending offset again.
        boolean impliesStable = version < FIRST_STABLE_VERSION && context.hasJoinedGroup();
        MultiGroupRequest.serveGroups(
                context,
                groups.keySet(),
                new MultiGroupRequest.Call<GroupOffsets>(
                        AclOperation.DESCRIBE,
                        (groupId, callback) -> {
                            OffsetFetchRequestGroup group = Objects.requireNonNull(groups.get(groupId));
                            coordinators.fetchValidatedOffsets(
                                    groupId,
                                    createPartitionFilter(group),
                                    request.requireStable() || impliesStable,
                                    result -> adaptResult(
                                            impliesStable ? rejectUnstable(result) : result,
                                            group,
                                            groups.size(),
                                            context,
                                            callback));
                        },
                        GroupOffsets::offsetCount,
                        GroupOffsets::createFailure),
                results -> {
                    List<OffsetFetchResponseGroup> responses = new ArrayList<>();
                    results.forEach((groupId, result) -> responses.add(createGroupResponse(
                            Objects.requireNonNull(groups.get(groupId)),
                            context,
                            getErrorCode(result),
                            markUnstable(result))));
                    return new OffsetFetchResponse.Builder(responses)
                            .build(version)
                            .data();
                });
    }

    /**
     * Passes {@code result} on, unless it closes the connection. librdkafka's admin client has a segmentation fault at
     * NOT_COORDINATOR. A consumer with a manual assignment looks the same, and finds its coordinator after a close.
     */
    private static void adaptResult(
            GroupOffsets result,
            OffsetFetchRequestGroup group,
            int groupCount,
            RequestContext context,
            Consumer<GroupOffsets> callback) {
        if (getErrorCode(result) != Errors.NOT_COORDINATOR.code()
                || context.getClientSoftware() != ClientSoftware.LIBRDKAFKA
                || context.hasJoinedGroup()) {
            callback.accept(result);
        } else if (group.topics() == null || groupCount > 1) {
            callback.accept(GroupOffsets.createFailure(CoordinatorError.COORDINATOR_LOAD_IN_PROGRESS));
        } else {
            context.closeConnection("this broker is not the confirmed coordinator, so the client must find that");
        }
    }

    /** Ignores the ACLs, which can change before the response applies them. */
    private Predicate<PartitionId> createPartitionFilter(OffsetFetchRequestGroup group) {
        if (group.topics() == null) {
            return _ -> true;
        }
        ClusterImage image = shards.getImage();
        Set<PartitionId> partitionIds = new HashSet<>();
        for (OffsetFetchRequestTopics topic : group.topics()) {
            ResolvedTopic resolved = ResolvedTopic.resolveTopic(
                    image, Permissions.UNRESTRICTED, AclOperation.DESCRIBE, topic.name(), topic.topicId());
            topic.partitionIndexes().stream()
                    .map(resolved::findPartitionId)
                    .filter(Objects::nonNull)
                    .forEach(partitionIds::add);
        }
        return partitionIds::contains;
    }

    private static OffsetFetchRequestGroup convertToGroup(OffsetFetchRequestData request) {
        return new OffsetFetchRequestGroup()
                .setGroupId(request.groupId())
                .setTopics(
                        request.topics() == null
                                ? null
                                : request.topics().stream()
                                        .map(topic -> new OffsetFetchRequestTopics()
                                                .setName(topic.name())
                                                .setPartitionIndexes(topic.partitionIndexes()))
                                        .toList());
    }

    /** For a version that lacks UNSTABLE_OFFSET_COMMIT. */
    private static GroupOffsets rejectUnstable(GroupOffsets result) {
        return result.unstablePartitions().isEmpty()
                ? result
                : GroupOffsets.createFailure(CoordinatorError.COORDINATOR_LOAD_IN_PROGRESS);
    }

    private static Map<PartitionId, CommittedOffset> markUnstable(GroupOffsets result) {
        Map<PartitionId, CommittedOffset> offsets = result.offsets();
        result.unstablePartitions().forEach(partitionId -> offsets.put(partitionId, UNSTABLE_OFFSET));
        return offsets;
    }

    /** Older Java clients treat COORDINATOR_NOT_AVAILABLE as fatal in this API. */
    private static short getErrorCode(GroupOffsets result) {
        return toErrorCode(
                result.error() == CoordinatorError.COORDINATOR_NOT_AVAILABLE
                        ? CoordinatorError.NOT_COORDINATOR
                        : result.error());
    }

    private OffsetFetchResponseGroup createGroupResponse(
            OffsetFetchRequestGroup group,
            RequestContext context,
            short errorCode,
            Map<PartitionId, CommittedOffset> offsets) {
        // Read after the offsets, so that the image has every topic that they refer to, unless it was deleted.
        ClusterImage image = shards.getImage();
        Permissions permissions = context.getPermissions();
        OffsetFetchResponseGroup response =
                new OffsetFetchResponseGroup().setGroupId(group.groupId()).setErrorCode(errorCode);
        if (group.topics() == null) {
            return response.setTopics(listAllOffsets(image, permissions, offsets));
        }
        // Version 1 has no error code for the group, and repeats it for each partition.
        if (errorCode == Errors.NONE.code()
                || context.getVersion() < OffsetFetchRequest.TOP_LEVEL_ERROR_AND_NULL_TOPICS_MIN_VERSION) {
            response.setTopics(listRequestedOffsets(image, permissions, group.topics(), offsets, errorCode));
        } else if (context.getVersion() >= FIRST_STABLE_VERSION
                && Errors.forCode(errorCode).exception() instanceof RetriableException) {
            // librdkafka repeats an assignment's request only for this error of a partition. It still looks up the
            // coordinator for the group's error, which is the only one that other clients read.
            response.setTopics(listRequestedOffsets(
                    image, permissions, group.topics(), offsets, Errors.UNSTABLE_OFFSET_COMMIT.code()));
        }
        if (context.getClientSoftware() == ClientSoftware.LIBRDKAFKA) {
            response.topics().stream()
                    .flatMap(topic -> topic.partitions().stream())
                    .filter(partition -> partition.errorCode() == Errors.UNSTABLE_OFFSET_COMMIT.code())
                    .forEach(partition -> partition.setCommittedOffset(LIBRDKAFKA_STORED_OFFSET));
        }
        return response;
    }

    /** Lists a repeated partition once, so that a small request cannot multiply the offset's metadata. */
    private static List<OffsetFetchResponseTopics> listRequestedOffsets(
            ClusterImage image,
            Permissions permissions,
            List<OffsetFetchRequestTopics> requested,
            Map<PartitionId, CommittedOffset> offsets,
            short errorCode) {
        List<OffsetFetchResponseTopics> topics = new ArrayList<>();
        Set<PartitionId> listed = new HashSet<>();
        for (OffsetFetchRequestTopics topic : requested) {
            ResolvedTopic resolved = ResolvedTopic.resolveTopic(
                    image, permissions, AclOperation.DESCRIBE, topic.name(), topic.topicId());
            // An unknown name or index only means that there is no offset.
            short partitionErrorCode =
                    errorCode != Errors.NONE.code() || resolved.missingError() == Errors.UNKNOWN_TOPIC_OR_PARTITION
                            ? errorCode
                            : resolved.missingError().code();
            OffsetFetchResponseTopics response =
                    new OffsetFetchResponseTopics().setName(topic.name()).setTopicId(topic.topicId());
            for (int index : topic.partitionIndexes()) {
                PartitionId partitionId = resolved.findPartitionId(index);
                if (partitionId == null || listed.add(partitionId)) {
                    CommittedOffset offset =
                            partitionId == null ? NO_OFFSET : offsets.getOrDefault(partitionId, NO_OFFSET);
                    response.partitions().add(convertOffset(index, offset, partitionErrorCode));
                }
            }
            topics.add(response);
        }
        return topics;
    }

    private static List<OffsetFetchResponseTopics> listAllOffsets(
            ClusterImage image, Permissions permissions, Map<PartitionId, CommittedOffset> offsets) {
        Map<TopicId, OffsetFetchResponseTopics> topics = new LinkedHashMap<>();
        offsets.forEach((partitionId, offset) -> {
            TopicInfo topic = image.topics().get(partitionId.topicId());
            if (topic != null && permissions.hasTopicOperation(AclOperation.DESCRIBE, topic.name())) {
                topics.computeIfAbsent(
                                topic.id(),
                                id -> new OffsetFetchResponseTopics()
                                        .setName(topic.name())
                                        .setTopicId(TopicReference.convertToUuid(id)))
                        .partitions()
                        .add(convertOffset(partitionId.index(), offset, Errors.NONE.code()));
            }
        });
        return List.copyOf(topics.values());
    }

    @SuppressWarnings("ReferenceEquality")
    private static OffsetFetchResponsePartitions convertOffset(
            int partitionIndex, CommittedOffset offset, short errorCode) {
        return new OffsetFetchResponsePartitions()
                .setPartitionIndex(partitionIndex)
                .setErrorCode(offset == UNSTABLE_OFFSET ? Errors.UNSTABLE_OFFSET_COMMIT.code() : errorCode)
                .setCommittedOffset(offset.offset())
                .setCommittedLeaderEpoch(offset.leaderEpoch())
                .setMetadata(offset.metadata());
    }
}
