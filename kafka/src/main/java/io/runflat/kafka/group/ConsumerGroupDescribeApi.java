package io.runflat.kafka.group;

import static io.runflat.kafka.group.GroupErrors.toErrorCode;

import io.runflat.common.PartitionId;
import io.runflat.coordinator.CoordinatorError;
import io.runflat.groups.GroupCoordinators;
import io.runflat.groups.model.ConsumerGroupDescription;
import io.runflat.groups.model.ConsumerHeartbeat;
import io.runflat.groups.model.ConsumerMember;
import io.runflat.kafka.api.AccessRule;
import io.runflat.kafka.api.ApiFamily;
import io.runflat.kafka.api.ApiRegistry;
import io.runflat.kafka.api.Permissions;
import io.runflat.kafka.api.RequestContext;
import io.runflat.kafka.protocol.TopicReference;
import io.runflat.metadata.ClusterImage;
import io.runflat.metadata.TopicInfo;
import io.runflat.metadata.security.AclOperation;
import io.runflat.replication.Shards;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.kafka.common.message.ConsumerGroupDescribeRequestData;
import org.apache.kafka.common.message.ConsumerGroupDescribeResponseData;
import org.apache.kafka.common.message.ConsumerGroupDescribeResponseData.Assignment;
import org.apache.kafka.common.message.ConsumerGroupDescribeResponseData.DescribedGroup;
import org.apache.kafka.common.message.ConsumerGroupDescribeResponseData.Member;
import org.apache.kafka.common.message.ConsumerGroupDescribeResponseData.TopicPartitions;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;

/** ConsumerGroupDescribe. A classic group is not found, which makes admin clients send DescribeGroups. */
final class ConsumerGroupDescribeApi implements ApiFamily {
    private static final byte CLASSIC_MEMBER_TYPE = 0;
    private static final byte CONSUMER_MEMBER_TYPE = 1;

    private final GroupCoordinators coordinators;
    private final Shards shards;

    ConsumerGroupDescribeApi(GroupCoordinators coordinators, Shards shards) {
        this.coordinators = coordinators;
        this.shards = shards;
    }

    @Override
    public void registerHandlers(ApiRegistry registry) {
        registry.registerApi(
                ApiKeys.CONSUMER_GROUP_DESCRIBE,
                0,
                1,
                ConsumerGroupDescribeRequestData.class,
                AccessRule.checkInHandler(),
                this::describeGroups);
    }

    private void describeGroups(ConsumerGroupDescribeRequestData request, RequestContext context) {
        MultiGroupRequest.serveGroups(
                context,
                request.groupIds(),
                new MultiGroupRequest.Call<ConsumerGroupDescription>(
                        AclOperation.DESCRIBE,
                        (groupId, callback) -> coordinators.describeConsumerGroup(groupId, callback),
                        ConsumerGroupDescribeApi::countItems,
                        ConsumerGroupDescription::createFailure),
                results -> {
                    Permissions permissions = context.getPermissions();
                    ConsumerGroupDescribeResponseData response = new ConsumerGroupDescribeResponseData();
                    results.forEach((groupId, group) -> {
                        DescribedGroup described =
                                convertGroup(group, permissions).setGroupId(groupId);
                        if (request.includeAuthorizedOperations()) {
                            described.setAuthorizedOperations(permissions.getGroupOperations(groupId));
                        }
                        response.groups().add(described);
                    });
                    return response;
                });
    }

    /** A partition index or a shared topic name takes a small part of an item's heap. */
    private static int countItems(ConsumerGroupDescription group) {
        return group.members().stream()
                .mapToInt(entry -> 1
                        + (entry.member().assigned().size()
                                        + entry.target().size()
                                        + entry.subscription().topicNames().size())
                                / 4)
                .sum();
    }

    private DescribedGroup convertGroup(ConsumerGroupDescription group, Permissions permissions) {
        if (group.error() != CoordinatorError.NONE) {
            return new DescribedGroup().setErrorCode(toErrorCode(group.error()));
        }
        ClusterImage image = shards.getImage();
        List<Member> members = group.members().stream()
                .map(entry -> convertMember(entry, image))
                .toList();
        boolean mayDescribeTopics = members.stream()
                .flatMap(member -> Stream.of(member.assignment(), member.targetAssignment()))
                .flatMap(assignment -> assignment.topicPartitions().stream())
                .map(TopicPartitions::topicName)
                .distinct()
                .allMatch(name -> permissions.isAllowedOnTopic(AclOperation.DESCRIBE, name));
        if (!mayDescribeTopics) {
            return new DescribedGroup().setErrorCode(Errors.TOPIC_AUTHORIZATION_FAILED.code());
        }
        return new DescribedGroup()
                .setGroupState(GroupAdminApis.getStateName(group.state()))
                .setGroupEpoch(group.epoch())
                .setAssignmentEpoch(group.epoch())
                .setAssignorName(group.assignorName())
                .setMembers(members);
    }

    private static Member convertMember(ConsumerGroupDescription.Entry entry, ClusterImage image) {
        ConsumerMember member = entry.member();
        String pattern = entry.subscription().pattern();
        return new Member()
                .setMemberId(member.identity().memberId())
                .setInstanceId(member.identity().instanceId())
                .setRackId(member.profile().rackId())
                .setMemberEpoch(member.hasLeft() ? ConsumerHeartbeat.STATIC_LEAVE_EPOCH : member.epoch())
                .setClientId(member.profile().clientId())
                .setClientHost(member.profile().clientHost())
                .setSubscribedTopicNames(entry.subscription().topicNames())
                .setSubscribedTopicRegex(pattern.isEmpty() ? null : pattern)
                .setAssignment(convertAssignment(member.assigned().keySet(), image))
                .setTargetAssignment(convertAssignment(entry.target(), image))
                .setMemberType(member.isClassic() ? CLASSIC_MEMBER_TYPE : CONSUMER_MEMBER_TYPE);
    }

    /** Omits deleted topics, which have no name. */
    private static Assignment convertAssignment(Set<PartitionId> partitionIds, ClusterImage image) {
        Assignment assignment = new Assignment();
        ConsumerHeartbeatApi.groupByTopic(partitionIds).forEach((topicId, indexes) -> {
            TopicInfo topic = image.topics().get(topicId);
            if (topic != null) {
                assignment
                        .topicPartitions()
                        .add(new TopicPartitions()
                                .setTopicId(TopicReference.convertToUuid(topicId))
                                .setTopicName(topic.name())
                                .setPartitions(indexes));
            }
        });
        return assignment;
    }
}
