package io.runflat.kafka.group;

import static io.runflat.kafka.group.GroupErrors.toErrorCode;

import io.runflat.common.EventLoop;
import io.runflat.common.PartitionId;
import io.runflat.common.TopicId;
import io.runflat.coordinator.CoordinatorError;
import io.runflat.groups.GroupCoordinators;
import io.runflat.groups.assignment.Assignor;
import io.runflat.groups.assignment.TopicPatterns;
import io.runflat.groups.model.ConsumerHeartbeat;
import io.runflat.groups.model.ConsumerMember;
import io.runflat.groups.model.MemberIdentity;
import io.runflat.groups.model.Subscription;
import io.runflat.kafka.api.AccessRule;
import io.runflat.kafka.api.ApiFamily;
import io.runflat.kafka.api.ApiRegistry;
import io.runflat.kafka.api.Permissions;
import io.runflat.kafka.api.RequestContext;
import io.runflat.kafka.protocol.ClientSoftware;
import io.runflat.kafka.protocol.TopicReference;
import io.runflat.metadata.security.AclOperation;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** ConsumerGroupHeartbeat. */
final class ConsumerHeartbeatApi implements ApiFamily {
    private static final int FIRST_VERSION_WITH_CLIENT_MEMBER_ID = 1;

    private static final int MAX_TOPIC_NAME_LENGTH = 249;
    private static final int MAX_JOIN_WAIT_MS = 1_000;

    private final GroupCoordinators coordinators;

    ConsumerHeartbeatApi(GroupCoordinators coordinators) {
        this.coordinators = coordinators;
    }

    @Override
    public void registerHandlers(ApiRegistry registry) {
        registry.registerApi(
                ApiKeys.CONSUMER_GROUP_HEARTBEAT,
                0,
                1,
                ConsumerGroupHeartbeatRequestData.class,
                AccessRule.requireGroupOperation(AclOperation.READ, ConsumerGroupHeartbeatRequestData::groupId),
                (request, context) -> {
                    if (request.subscribedTopicRegex() == null
                            || request.subscribedTopicRegex().isEmpty()) {
                        sendHeartbeat(request, context);
                    } else {
                        context.runOnWorker(() -> sendHeartbeat(request, context));
                    }
                });
    }

    private void sendHeartbeat(ConsumerGroupHeartbeatRequestData request, RequestContext context) {
        Permissions permissions = context.getPermissions();
        ConsumerGroupHeartbeatResponseData rejection = findRejection(request, context.getVersion(), permissions);
        if (rejection != null) {
            context.sendResponse(rejection);
            return;
        }
        List<String> topicNames = request.subscribedTopicNames();
        ConsumerHeartbeat heartbeat = new ConsumerHeartbeat(
                request.groupId(),
                new MemberIdentity(request.memberId(), request.instanceId()),
                request.memberEpoch(),
                new ConsumerMember.Profile(
                        context.getClientId(),
                        MembershipApis.formatHost(context.getRemoteAddress()),
                        request.rackId(),
                        request.rebalanceTimeoutMs(),
                        request.serverAssignor(),
                        null),
                topicNames == null ? null : List.copyOf(new TreeSet<>(topicNames)),
                request.subscribedTopicRegex(),
                createSubject(permissions),
                request.topicPartitions() == null ? null : listOwnedPartitions(request));
        boolean waitsForPartitions =
                usesIntervalAsTimeout(context) && heartbeat.epoch() == ConsumerHeartbeat.JOIN_EPOCH;
        submitHeartbeat(heartbeat, context, waitsForPartitions ? MAX_JOIN_WAIT_MS : 0);
    }

    /** For up to {@code maxWaitMs}, sends the heartbeats that a member without partitions would send meanwhile. */
    private void submitHeartbeat(ConsumerHeartbeat heartbeat, RequestContext context, int maxWaitMs) {
        coordinators.sendConsumerHeartbeat(heartbeat, context.getOrigin(), result -> {
            int partitionCount =
                    result.assignment() == null ? 0 : result.assignment().size();
            if (result.error() == CoordinatorError.NONE && partitionCount == 0 && result.intervalMs() < maxWaitMs) {
                EventLoop loop = context.getLoop();
                loop.execute(() -> loop.scheduleMs(
                        result.intervalMs(),
                        () -> submitHeartbeat(
                                heartbeat.createFollowUp(result), context, maxWaitMs - result.intervalMs())));
            } else {
                context.buildResponse(partitionCount, () -> createResponse(result, usesIntervalAsTimeout(context)));
            }
        });
    }

    /** After one such timeout on a slow link, librdkafka never again completes a connection within the next. */
    private static boolean usesIntervalAsTimeout(RequestContext context) {
        return context.getClientSoftware() == ClientSoftware.LIBRDKAFKA;
    }

    private static @Nullable ConsumerGroupHeartbeatResponseData findRejection(
            ConsumerGroupHeartbeatRequestData request, short version, Permissions permissions) {
        String reason = findInvalidField(request, version);
        if (reason != null) {
            return createFailure(Errors.INVALID_REQUEST, reason);
        }
        if (request.serverAssignor() != null && Assignor.findAssignor(request.serverAssignor()) == null) {
            return createFailure(Errors.UNSUPPORTED_ASSIGNOR, "group.remote.assignor must be uniform or range");
        }
        if (request.subscribedTopicNames() != null
                && !request.subscribedTopicNames().stream()
                        .allMatch(name -> permissions.isAllowedOnTopic(AclOperation.DESCRIBE, name))) {
            return createFailure(Errors.TOPIC_AUTHORIZATION_FAILED, null);
        }
        reason =
                request.subscribedTopicRegex() == null ? null : TopicPatterns.findError(request.subscribedTopicRegex());
        return reason == null ? null : createFailure(Errors.INVALID_REGULAR_EXPRESSION, reason);
    }

    private static @Nullable String findInvalidField(ConsumerGroupHeartbeatRequestData request, short version) {
        int epoch = request.memberEpoch();
        List<String> topicNames = request.subscribedTopicNames();
        boolean isJoin = epoch == ConsumerHeartbeat.JOIN_EPOCH;
        if (request.groupId().isEmpty()) {
            return "GroupId is empty";
        }
        if (request.memberId().isEmpty() && (!isJoin || version >= FIRST_VERSION_WITH_CLIENT_MEMBER_ID)) {
            return "MemberId is empty";
        }
        if (epoch < ConsumerHeartbeat.STATIC_LEAVE_EPOCH
                || (epoch == ConsumerHeartbeat.STATIC_LEAVE_EPOCH && request.instanceId() == null)) {
            return "MemberEpoch " + epoch + " is not valid for this member";
        }
        if (isJoin
                && (request.rebalanceTimeoutMs() < 0
                        || (topicNames == null && request.subscribedTopicRegex() == null))) {
            return "A join needs RebalanceTimeoutMs, and SubscribedTopicNames or SubscribedTopicRegex";
        }
        if (topicNames != null
                && (topicNames.size() > Subscription.MAX_TOPIC_COUNT
                        || topicNames.stream().anyMatch(name -> name.length() > MAX_TOPIC_NAME_LENGTH))) {
            return "A member can subscribe to at most " + Subscription.MAX_TOPIC_COUNT + " names of at most "
                    + MAX_TOPIC_NAME_LENGTH + " characters";
        }
        return null;
    }

    private static Subscription.@Nullable Subject createSubject(Permissions permissions) {
        Permissions.Subject subject = permissions.getSubject();
        return permissions.equals(Permissions.UNRESTRICTED)
                ? null
                : new Subscription.Subject(subject.principal(), subject.host(), permissions.allowsIfNoAcl());
    }

    private static Set<PartitionId> listOwnedPartitions(ConsumerGroupHeartbeatRequestData request) {
        Set<PartitionId> partitionIds = new TreeSet<>();
        for (var topic : request.topicPartitions()) {
            TopicId topicId = TopicReference.convertToTopicId(topic.topicId());
            topic.partitions().forEach(index -> partitionIds.add(new PartitionId(topicId, index)));
        }
        return partitionIds;
    }

    private static ConsumerGroupHeartbeatResponseData createResponse(
            ConsumerHeartbeat.Result result, boolean needsLongInterval) {
        ConsumerGroupHeartbeatResponseData response = new ConsumerGroupHeartbeatResponseData()
                .setErrorCode(toErrorCode(result.error()))
                .setErrorMessage(describeError(result.error()))
                .setMemberId(result.error() == CoordinatorError.NONE ? result.memberId() : null)
                .setMemberEpoch(result.epoch())
                .setHeartbeatIntervalMs(needsLongInterval ? result.longIntervalMs() : result.intervalMs());
        if (result.assignment() != null) {
            var assignment = new ConsumerGroupHeartbeatResponseData.Assignment();
            groupByTopic(result.assignment())
                    .forEach((topicId, indexes) -> assignment
                            .topicPartitions()
                            .add(new ConsumerGroupHeartbeatResponseData.TopicPartitions()
                                    .setTopicId(TopicReference.convertToUuid(topicId))
                                    .setPartitions(indexes)));
            response.setAssignment(assignment);
        }
        return response;
    }

    static SortedMap<TopicId, List<Integer>> groupByTopic(Set<PartitionId> partitionIds) {
        return partitionIds.stream()
                .collect(Collectors.groupingBy(
                        PartitionId::topicId,
                        TreeMap::new,
                        Collectors.mapping(PartitionId::index, Collectors.toList())));
    }

    private static @Nullable String describeError(CoordinatorError error) {
        return switch (error) {
            case GROUP_ID_NOT_FOUND ->
                "The group's classic members are not consumers, or their assignor uses user data. Stop them first";
            case UNSUPPORTED_VERSION ->
                "group.protocol=consumer needs every node of the cluster on release 0.4.0 or later";
            case GROUP_MAX_SIZE_REACHED -> "The group has reached group.max.size, or the broker group.memory.bytes";
            default -> null;
        };
    }

    private static ConsumerGroupHeartbeatResponseData createFailure(Errors error, @Nullable String message) {
        return new ConsumerGroupHeartbeatResponseData()
                .setErrorCode(error.code())
                .setErrorMessage(message);
    }
}
