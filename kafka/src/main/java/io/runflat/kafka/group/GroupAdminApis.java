package io.runflat.kafka.group;

import static io.runflat.kafka.group.GroupErrors.toErrorCode;

import io.runflat.control.protocol.RequestOrigin;
import io.runflat.coordinator.CoordinatorError;
import io.runflat.groups.GroupCoordinators;
import io.runflat.groups.model.GroupDescription;
import io.runflat.groups.model.GroupListing;
import io.runflat.groups.model.GroupState;
import io.runflat.groups.model.GroupType;
import io.runflat.groups.model.ListingRequest;
import io.runflat.kafka.api.AccessRule;
import io.runflat.kafka.api.ApiFamily;
import io.runflat.kafka.api.ApiRegistry;
import io.runflat.kafka.api.Permissions;
import io.runflat.kafka.api.RequestContext;
import io.runflat.kafka.protocol.ClientSoftware;
import io.runflat.kafka.protocol.ProtocolStrings;
import io.runflat.kafka.protocol.ResponseElements;
import io.runflat.metadata.security.AclOperation;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.kafka.common.message.DeleteGroupsRequestData;
import org.apache.kafka.common.message.DeleteGroupsResponseData;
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

    private static final int LISTING_ENTRY_BYTES = 32;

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
        MultiGroupRequest.serveGroups(
                context,
                request.groups(),
                new MultiGroupRequest.Call<GroupDescription>(
                        AclOperation.DESCRIBE,
                        (groupId, callback) -> coordinators.describeGroup(groupId, callback),
                        group -> group.members().size(),
                        GroupDescription::createFailure),
                results -> {
                    DescribeGroupsResponseData response = new DescribeGroupsResponseData();
                    results.forEach((groupId, group) -> {
                        DescribedGroup described = convertDescription(groupId, group, context.getVersion());
                        if (request.includeAuthorizedOperations()) {
                            described.setAuthorizedOperations(
                                    context.getPermissions().getGroupOperations(groupId));
                        }
                        response.groups().add(described);
                    });
                    return response;
                });
    }

    private static DescribedGroup convertDescription(String groupId, GroupDescription group, short version) {
        DescribedGroup described = new DescribedGroup()
                .setGroupId(groupId)
                .setGroupState(
                        group.error() == CoordinatorError.GROUP_AUTHORIZATION_FAILED ? "" : getStateName(group.state()))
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
        if (group.error() != CoordinatorError.GROUP_ID_NOT_FOUND || version >= FIRST_DESCRIBE_VERSION_WITH_NOT_FOUND) {
            described.setErrorCode(toErrorCode(group.error()));
        }
        return described;
    }

    private void listGroups(ListGroupsRequestData request, RequestContext context) {
        ListingRequest listingRequest = new ListingRequest(
                selectListingScope(context.getClientSoftware()),
                context.getConnectionKey(),
                context.getClientId().hashCode(),
                context.getOrigin());
        coordinators.listGroups(listingRequest, listing -> {
            int groupCount = listing.groups().size();
            if (groupCount <= RequestContext.MAX_INLINE_ITEM_COUNT
                    || context.tryReserveHeap((long) groupCount * LISTING_ENTRY_BYTES)) {
                context.buildResponse(groupCount, () -> createListResponse(request, context.getPermissions(), listing));
            } else {
                context.sendResponse(
                        new ListGroupsResponseData().setErrorCode(Errors.COORDINATOR_LOAD_IN_PROGRESS.code()));
            }
        });
    }

    private static ListingRequest.Scope selectListingScope(ClientSoftware software) {
        return switch (software) {
            // Merges by group ID, never exposes one broker's response, and retries a broker across its restart.
            case JAVA -> ListingRequest.Scope.REPLICATED_PARTITIONS;
            // Keeps duplicates, and refreshes its broker list before each listing.
            case KAFKAJS -> ListingRequest.Scope.LED_PARTITIONS;
            // A cached broker list can lack the current coordinator.
            case LIBRDKAFKA, KAFKA_PYTHON, LIKE_KAFKA_PYTHON, FRANZ_GO, OTHER_NAMED, OTHER ->
                ListingRequest.Scope.PREVIOUS_PARTITIONS;
        };
    }

    /**
     * Omits a group whose names cannot be encoded, which earlier releases accepted, so that the others stay visible.
     */
    private static ListGroupsResponseData createListResponse(
            ListGroupsRequestData request, Permissions permissions, GroupListing listing) {
        boolean listsAll = permissions.hasClusterOperation(AclOperation.DESCRIBE);
        Set<GroupState> states = Arrays.stream(GroupState.values())
                .filter(state -> matchesFilter(request.statesFilter(), getStateName(state)))
                .collect(Collectors.toSet());
        Set<GroupType> types = Arrays.stream(GroupType.values())
                .filter(type -> matchesFilter(request.typesFilter(), type.name()))
                .collect(Collectors.toSet());
        return new ListGroupsResponseData()
                .setErrorCode(toErrorCode(listing.error()))
                .setGroups(listing.groups().stream()
                        .filter(group -> states.contains(group.state())
                                && types.contains(group.getType())
                                && ProtocolStrings.isEncodable(group.groupId())
                                && ProtocolStrings.isEncodable(group.protocolType())
                                && (listsAll || permissions.hasGroupOperation(AclOperation.DESCRIBE, group.groupId())))
                        .map(group -> new ListedGroup()
                                .setGroupId(group.groupId())
                                .setProtocolType(group.protocolType())
                                .setGroupState(getStateName(group.state()))
                                .setGroupType(group.getType().name().toLowerCase(Locale.ROOT)))
                        .toList());
    }

    private void deleteGroups(DeleteGroupsRequestData request, RequestContext context) {
        RequestOrigin origin = context.getOrigin();
        MultiGroupRequest.serveGroups(
                context,
                request.groupsNames(),
                new MultiGroupRequest.Call<CoordinatorError>(
                        AclOperation.DELETE,
                        (groupId, callback) -> coordinators.deleteGroup(groupId, origin, callback),
                        _ -> 0,
                        error -> error),
                results -> {
                    DeleteGroupsResponseData response = new DeleteGroupsResponseData()
                            .setResults(new DeleteGroupsResponseData.DeletableGroupResultCollection(results.size()));
                    results.forEach((groupId, error) -> response.results()
                            .add(ResponseElements.createDeletableGroupResult()
                                    .setGroupId(groupId)
                                    .setErrorCode(toErrorCode(error))));
                    return response;
                });
    }

    private static boolean matchesFilter(List<String> filter, String value) {
        return filter.isEmpty() || filter.stream().map(String::strip).anyMatch(value::equalsIgnoreCase);
    }

    static String getStateName(GroupState state) {
        return org.apache.kafka.common.GroupState.valueOf(state.name()).toString();
    }
}
