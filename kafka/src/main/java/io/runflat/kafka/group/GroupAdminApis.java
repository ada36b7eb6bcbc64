package io.runflat.kafka.group;

import static io.runflat.kafka.group.GroupErrors.toErrorCode;

import io.runflat.groups.GroupCoordinators;
import io.runflat.groups.model.GroupDescription;
import io.runflat.groups.model.GroupError;
import io.runflat.groups.model.GroupState;
import io.runflat.kafka.api.AccessRule;
import io.runflat.kafka.api.ApiFamily;
import io.runflat.kafka.api.ApiRegistry;
import io.runflat.kafka.api.Permissions;
import io.runflat.kafka.api.RequestContext;
import io.runflat.metadata.security.AclOperation;
import java.util.List;
import java.util.function.Consumer;
import org.apache.kafka.common.message.DeleteGroupsRequestData;
import org.apache.kafka.common.message.DeleteGroupsResponseData;
import org.apache.kafka.common.message.DeleteGroupsResponseData.DeletableGroupResult;
import org.apache.kafka.common.message.DeleteGroupsResponseData.DeletableGroupResultCollection;
import org.apache.kafka.common.message.DescribeGroupsRequestData;
import org.apache.kafka.common.message.DescribeGroupsResponseData;
import org.apache.kafka.common.message.DescribeGroupsResponseData.DescribedGroup;
import org.apache.kafka.common.message.DescribeGroupsResponseData.DescribedGroupMember;
import org.apache.kafka.common.message.ListGroupsRequestData;
import org.apache.kafka.common.message.ListGroupsResponseData;
import org.apache.kafka.common.message.ListGroupsResponseData.ListedGroup;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;

/** DescribeGroups, ListGroups and DeleteGroups. */
final class GroupAdminApis implements ApiFamily {
    private static final int FIRST_DESCRIBE_VERSION_WITH_NOT_FOUND = 6;
    private static final String GROUP_TYPE = "classic";

    private final GroupCoordinators coordinators;

    GroupAdminApis(GroupCoordinators coordinators) {
        this.coordinators = coordinators;
    }

    @Override
    public void registerHandlers(ApiRegistry registry) {
        registry.registerApi(
                ApiKeys.DESCRIBE_GROUPS,
                0,
                6,
                DescribeGroupsRequestData.class,
                AccessRule.checkInHandler(),
                this::describeGroups);
        registry.registerApi(
                ApiKeys.LIST_GROUPS, 0, 5, ListGroupsRequestData.class, AccessRule.checkInHandler(), this::listGroups);
        registry.registerApi(
                ApiKeys.DELETE_GROUPS,
                0,
                3,
                DeleteGroupsRequestData.class,
                AccessRule.checkInHandler(),
                this::deleteGroups);
    }

    private void describeGroups(DescribeGroupsRequestData request, RequestContext context) {
        MultiGroupRequests.serveGroups(
                context,
                request.groups(),
                AclOperation.DESCRIBE,
                groupId ->
                        new DescribedGroup().setGroupId(groupId).setErrorCode(Errors.GROUP_AUTHORIZATION_FAILED.code()),
                (String groupId, Consumer<DescribedGroup> callback) -> coordinators.describeGroup(
                        groupId, group -> callback.accept(convertDescription(groupId, group, context.getVersion()))),
                groups -> {
                    if (request.includeAuthorizedOperations()) {
                        groups.forEach(group -> group.setAuthorizedOperations(
                                context.getPermissions().getGroupOperations(group.groupId())));
                    }
                    return new DescribeGroupsResponseData().setGroups(groups);
                });
    }

    private static DescribedGroup convertDescription(String groupId, GroupDescription group, short version) {
        DescribedGroup described = new DescribedGroup()
                .setGroupId(groupId)
                .setGroupState(getStateName(group.state()))
                .setProtocolType(group.protocolType())
                .setProtocolData(group.protocolName())
                .setMembers(group.members().stream()
                        .map(member -> new DescribedGroupMember()
                                .setMemberId(member.identity().memberId())
                                .setGroupInstanceId(member.identity().instanceId())
                                .setClientId(member.clientId())
                                .setClientHost(member.clientHost())
                                .setMemberMetadata(member.metadata())
                                .setMemberAssignment(member.assignment()))
                        .toList());
        // Older versions report an unknown group only by its state.
        if (group.error() != GroupError.GROUP_ID_NOT_FOUND || version >= FIRST_DESCRIBE_VERSION_WITH_NOT_FOUND) {
            described.setErrorCode(toErrorCode(group.error()));
        }
        return described;
    }

    private void listGroups(ListGroupsRequestData request, RequestContext context) {
        Permissions permissions = context.getPermissions();
        boolean listsAll = permissions.isAllowedOnCluster(AclOperation.DESCRIBE);
        coordinators.listGroups(listing -> context.sendResponse(new ListGroupsResponseData()
                .setErrorCode(toErrorCode(listing.error()))
                .setGroups(listing.groups().stream()
                        .filter(group ->
                                listsAll || permissions.isAllowedOnGroup(AclOperation.DESCRIBE, group.groupId()))
                        .map(group -> new ListedGroup()
                                .setGroupId(group.groupId())
                                .setProtocolType(group.protocolType())
                                .setGroupState(getStateName(group.state()))
                                .setGroupType(GROUP_TYPE))
                        .filter(group -> matchesFilter(request.statesFilter(), group.groupState())
                                && matchesFilter(request.typesFilter(), group.groupType()))
                        .toList())));
    }

    private void deleteGroups(DeleteGroupsRequestData request, RequestContext context) {
        MultiGroupRequests.serveGroups(
                context,
                request.groupsNames(),
                AclOperation.DELETE,
                groupId -> new DeletableGroupResult()
                        .setGroupId(groupId)
                        .setErrorCode(Errors.GROUP_AUTHORIZATION_FAILED.code()),
                (String groupId, Consumer<DeletableGroupResult> callback) -> coordinators.deleteGroup(
                        groupId,
                        error -> callback.accept(
                                new DeletableGroupResult().setGroupId(groupId).setErrorCode(toErrorCode(error)))),
                results -> new DeleteGroupsResponseData().setResults(new DeletableGroupResultCollection(results)));
    }

    private static boolean matchesFilter(List<String> filter, String value) {
        return filter.isEmpty() || filter.stream().map(String::strip).anyMatch(value::equalsIgnoreCase);
    }

    private static String getStateName(GroupState state) {
        return org.apache.kafka.common.GroupState.valueOf(state.name()).toString();
    }
}
