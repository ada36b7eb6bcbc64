package io.runflat.kafka.group;

import static io.runflat.groups.GroupCluster.GROUP_ID;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.runflat.coordinator.CoordinatorError;
import io.runflat.groups.GroupCluster;
import io.runflat.groups.model.GroupPosition;
import io.runflat.kafka.api.Permissions;
import io.runflat.kafka.protocol.ClientSoftware;
import io.runflat.metadata.security.Acl;
import io.runflat.metadata.security.AclOperation;
import io.runflat.metadata.security.AclSet;
import io.runflat.metadata.security.ResourcePattern;
import io.runflat.metadata.security.ResourceType;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData;
import org.apache.kafka.common.message.DeleteGroupsRequestData;
import org.apache.kafka.common.message.DeleteGroupsResponseData;
import org.apache.kafka.common.message.DescribeGroupsRequestData;
import org.apache.kafka.common.message.DescribeGroupsResponseData;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.FindCoordinatorResponseData;
import org.apache.kafka.common.message.FindCoordinatorResponseData.Coordinator;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.HeartbeatResponseData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.LeaveGroupRequestData;
import org.apache.kafka.common.message.LeaveGroupResponseData;
import org.apache.kafka.common.message.ListGroupsRequestData;
import org.apache.kafka.common.message.ListGroupsResponseData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.message.SyncGroupResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FindCoordinatorResponse;
import org.apache.kafka.common.requests.LeaveGroupResponse;
import org.apache.kafka.common.requests.OffsetFetchRequest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A parameter is a JoinGroup version. The other APIs use the same version or their highest, so all are covered. */
class MembershipApisTest {
    private static final byte[] METADATA = {1, 2};
    private static final byte[] ASSIGNMENT = {3, 4};

    private final GroupCluster cluster = new GroupCluster(1);
    private final WireClient client = new WireClient(cluster, 0);

    static Stream<Integer> listVersions() {
        return WireClient.listVersions(ApiKeys.JOIN_GROUP);
    }

    @ParameterizedTest
    @MethodSource("listVersions")
    void runsLifecycleOfGroup(int version) {
        JoinGroupResponseData join = joinGroup(createJoin(), version);
        if (version >= 4) {
            assertThat(join.errorCode()).isEqualTo(Errors.MEMBER_ID_REQUIRED.code());
            join = joinGroup(createJoin().setMemberId(join.memberId()), version);
        }
        String memberId = join.memberId();
        assertThat(join.leader()).isEqualTo(memberId);
        assertThat(join.protocolName()).isEqualTo("range");
        assertThat(join.members().getFirst().metadata()).isEqualTo(METADATA);
        assertThat(syncGroup(memberId, version).assignment()).isEqualTo(ASSIGNMENT);
        assertThat(sendHeartbeat(client, memberId, version)).isEqualTo(Errors.NONE);

        var described = describeGroup(version);
        assertThat(described.groupState()).isEqualTo("Stable");
        assertThat(described.members().getFirst().clientHost()).isEqualTo("/127.0.0.1");
        assertThat(described.members().getFirst().memberAssignment()).isEqualTo(ASSIGNMENT);
        assertThat(listGroups(new ListGroupsRequestData(), version)).containsExactly(GROUP_ID);
        assertThat(deleteGroup(version)).isEqualTo(Errors.NON_EMPTY_GROUP);

        assertThat(leaveGroup(memberId, version)).isEqualTo(Errors.NONE);
        assertThat(leaveGroup(memberId, version)).isEqualTo(Errors.UNKNOWN_MEMBER_ID);
        assertThat(deleteGroup(version)).isEqualTo(Errors.NONE);
        assertThat(describeGroup(version).groupState()).isEqualTo("Dead");
        assertThat(Errors.forCode(describeGroup(version).errorCode()))
                .isEqualTo(version < 6 ? Errors.NONE : Errors.GROUP_ID_NOT_FOUND);
    }

    /** Java 2.8.0 discards its member ID after any retriable error, so it would never get past one. */
    @ParameterizedTest
    @EnumSource
    void holdsTheFirstJoinOfEveryClientDuringTheInitialDelay(ClientSoftware software) {
        client.software = software;
        String memberId = joinGroup(createJoin(), 7).memberId();

        JoinGroupResponseData join = joinGroup(createJoin().setMemberId(memberId), 7);

        assertThat(Errors.forCode(join.errorCode())).isEqualTo(Errors.NONE);
        assertThat(join.generationId()).isEqualTo(1);
    }

    @ParameterizedTest
    @MethodSource("listVersions")
    void redirectsToCoordinator(int version) {
        WireClient other = new WireClient(cluster, 1);
        assertThat(other.sendRequest(createJoin(), version, JoinGroupResponseData.class)
                        .errorCode())
                .isEqualTo(Errors.NOT_COORDINATOR.code());
        assertThat(sendHeartbeat(other, "member", version)).isEqualTo(Errors.NOT_COORDINATOR);
        Coordinator coordinator = findCoordinator(0, Math.min(version, 6));
        assertThat(coordinator.host() + ":" + coordinator.port()).isEqualTo("broker-0:9092");
    }

    @ParameterizedTest
    @ValueSource(ints = {5, 8, 9})
    void setsSkipAssignmentOnlyInVersionsThatHaveIt(int version) {
        syncGroup(
                joinGroup(createJoin().setGroupInstanceId("instance"), version).memberId(), version);
        JoinGroupResponseData restart = joinGroup(createJoin().setGroupInstanceId("instance"), version);
        assertThat(restart.generationId()).isEqualTo(1);
        assertThat(restart.skipAssignment()).isEqualTo(version == 9);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 6})
    void rejectsOtherKeyTypesWithoutRetry(int version) {
        assertThat(findCoordinator(2, version).errorMessage()).contains("does not support share groups");
        assertThat(findCoordinator(9, version).errorCode()).isEqualTo(Errors.INVALID_REQUEST.code());
    }

    @Test
    void rejectsAJoinWithTooManyProtocols() {
        JoinGroupRequestData request = new JoinGroupRequestData()
                .setGroupId("group")
                .setProtocolType("consumer")
                .setSessionTimeoutMs(10_000);
        for (int index = 0; index <= 64; index++) {
            request.protocols().add(new JoinGroupRequestData.JoinGroupRequestProtocol().setName("protocol" + index));
        }

        assertThat(client.sendRequest(request, 9, JoinGroupResponseData.class).errorCode())
                .isEqualTo(Errors.INCONSISTENT_GROUP_PROTOCOL.code());
    }

    @Test
    void rejectsEmptyGroupId() {
        assertThat(joinGroup(createJoin().setGroupId(""), 9).errorCode()).isEqualTo(Errors.INVALID_GROUP_ID.code());
    }

    @Test
    void filtersListingByStateAndType() {
        joinGroup(createJoin(), 3);
        assertThat(listGroups(new ListGroupsRequestData().setStatesFilter(List.of("completingrebalance")), 5))
                .hasSize(1);
        assertThat(listGroups(new ListGroupsRequestData().setStatesFilter(List.of("Stable")), 5))
                .isEmpty();
        assertThat(listGroups(new ListGroupsRequestData().setTypesFilter(List.of("Classic")), 5))
                .hasSize(1);
        assertThat(listGroups(new ListGroupsRequestData().setTypesFilter(List.of("Consumer")), 5))
                .isEmpty();
    }

    /** The member commits offset 42, and the new topic's leader epochs start at 8. */
    @ParameterizedTest
    @CsvSource({
        "JAVA, 7, true, 0:8",
        "LIBRDKAFKA, 0, true, 0:8",
        "JAVA, 8, true, 42:8",
        "JAVA, -1, true, 42:-1",
        "JAVA, 0, false, 42:0",
        "OTHER, 0, true, 0:8"
    })
    void membersPositionInADeletedTopicIsReplacedForEveryClient(
            ClientSoftware software, int leaderEpoch, boolean hasPredecessor, String expectedPosition) {
        commitAfterCreation(software, leaderEpoch, hasPredecessor);

        for (ClientSoftware reader : ClientSoftware.values()) {
            assertThat(fetchPosition(reader)).as(reader.name()).isEqualTo(expectedPosition);
        }
    }

    /** Broker 0 is the coordinator. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void positionInADeletedTopicIsReplacedWithTheLeadersLogStart(int leaderId) {
        commitAfterCreation(ClientSoftware.LIBRDKAFKA, 7, /* hasPredecessor= */ true);
        cluster.createLeaderReplica("orders", leaderId, 10);

        assertThat(fetchPosition(ClientSoftware.LIBRDKAFKA)).isEqualTo("10:8");
    }

    @ParameterizedTest
    @EnumSource
    void fetchOfAPositionInADeletedTopicFailsRetriablyIfTheLeaderIsUnreachable(ClientSoftware software) {
        commitWithUnreachableLeader();
        client.software = software;

        assertThat(fetchErrorCode(0)).isEqualTo(Errors.COORDINATOR_LOAD_IN_PROGRESS.code());
    }

    /** A committed log start of -1 is unknown, as on a leader whose marker is uncommitted. */
    @ParameterizedTest
    @CsvSource({"0, 0", "1, 0", "1, -1"})
    void fetchOfAPositionInADeletedTopicFailsRetriablyUntilTheLogStartCommits(int leaderId, long committedStartOffset) {
        commitAfterCreation(ClientSoftware.JAVA, 7, /* hasPredecessor= */ true);
        cluster.createLeaderReplica("orders", leaderId, 10);
        cluster.setCommittedLogStartOffset("orders", committedStartOffset);
        assertThat(fetchErrorCode(0)).isEqualTo(Errors.COORDINATOR_LOAD_IN_PROGRESS.code());

        cluster.setCommittedLogStartOffset("orders", 10);
        assertThat(fetchPosition(ClientSoftware.JAVA)).isEqualTo("10:8");
    }

    @Test
    @ExpectedToFail(value = "offset-fetch-stalls-healthy-partitions", withExceptions = AssertionError.class)
    void unreachableLeaderDoesNotFailAFetchThatIncludesAnotherPartition() {
        commitWithUnreachableLeader();

        assertThat(fetchErrorCode(0, 1)).isEqualTo(Errors.NONE.code());
    }

    @Test
    void positionInADeletedTopicDoesNotFailAFetchOfAnotherPartition() {
        commitWithUnreachableLeader();

        assertThat(fetchErrorCode(1)).isEqualTo(Errors.NONE.code());
    }

    @Test
    void positionOfADeniedTopicIsValidatedBecauseItsAclCanChangeDuringTheFetch() {
        commitWithUnreachableLeader();
        Acl groupAcl = new Acl(
                new ResourcePattern(ResourceType.GROUP, GROUP_ID, false),
                "User:reader",
                "*",
                AclOperation.DESCRIBE,
                true);
        client.permissions = new Permissions(new AclSet(List.of(groupAcl)), "User:reader", "127.0.0.1", false);

        assertThat(fetchErrorCode(0)).isEqualTo(Errors.COORDINATOR_LOAD_IN_PROGRESS.code());
    }

    private short fetchErrorCode(Integer... partitionIndexes) {
        var topic = new OffsetFetchRequestData.OffsetFetchRequestTopic()
                .setName("orders")
                .setPartitionIndexes(List.of(partitionIndexes));
        var request = new OffsetFetchRequestData()
                .setGroupId(GROUP_ID)
                .setTopics(List.of(topic))
                .setRequireStable(true);
        return client.sendRequest(request, 7, OffsetFetchResponseData.class).errorCode();
    }

    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void positionInADeletedTopicIsNeverServedUnvalidated(boolean namesTopics, boolean requireStable) {
        commitAfterCreation(ClientSoftware.JAVA, 7, /* hasPredecessor= */ true);
        cluster.createLeaderReplica("orders", 1, 10);

        for (ClientSoftware reader : ClientSoftware.values()) {
            assertThat(fetchPosition(reader, namesTopics, requireStable))
                    .as(reader.name())
                    .isEqualTo("10:8");
        }
    }

    @Test
    void metricOfAPositionInADeletedTopicIsZero() {
        commitAfterCreation(ClientSoftware.JAVA, 7, /* hasPredecessor= */ true);

        assertThat(cluster.getBroker(0)
                        .listPositions(cluster.getShards(0).getShards().getFirst(), 10))
                .extracting(GroupPosition::offset)
                .containsExactly(0L);
    }

    private void commitWithUnreachableLeader() {
        commitAfterCreation(ClientSoftware.LIBRDKAFKA, 7, /* hasPredecessor= */ true);
        cluster.createLeaderReplica("orders", 1, 10);
        cluster.blockLink(0, 1);
    }

    private void commitAfterCreation(ClientSoftware software, int leaderEpoch, boolean hasPredecessor) {
        client.software = software;
        cluster.raiseLeaderEpochTo(8);
        String memberId = joinGroup(createJoin(), 3).memberId();
        syncGroup(memberId, 3);
        cluster.createTopic("orders", hasPredecessor);
        cluster.createLeaderReplica("orders", 0, 0);
        var partition =
                new OffsetCommitRequestPartition().setCommittedOffset(42).setCommittedLeaderEpoch(leaderEpoch);
        var request = new OffsetCommitRequestData()
                .setGroupId(GROUP_ID)
                .setMemberId(memberId)
                .setGenerationIdOrMemberEpoch(1)
                .setTopics(
                        List.of(new OffsetCommitRequestTopic().setName("orders").setPartitions(List.of(partition))));

        client.sendRequest(request, 9, OffsetCommitResponseData.class);
    }

    /** Sends a consumer's request. */
    private String fetchPosition(ClientSoftware software) {
        return fetchPosition(software, /* namesTopics= */ true, /* requireStable= */ true);
    }

    /** Returns the group's only offset and its leader epoch. */
    private String fetchPosition(ClientSoftware software, boolean namesTopics, boolean requireStable) {
        client.software = software;
        var topic = new OffsetFetchRequestData.OffsetFetchRequestTopic()
                .setName("orders")
                .setPartitionIndexes(List.of(0));
        var request = new OffsetFetchRequestData()
                .setGroupId(GROUP_ID)
                .setTopics(namesTopics ? List.of(topic) : null)
                .setRequireStable(requireStable);
        var partition = client.sendRequest(request, 7, OffsetFetchResponseData.class)
                .topics()
                .getFirst()
                .partitions()
                .getFirst();
        return partition.committedOffset() + ":" + partition.committedLeaderEpoch();
    }

    @Test
    void respondsToRequestWithoutGroups() {
        assertThat(client.sendRequest(new DescribeGroupsRequestData(), 6, DescribeGroupsResponseData.class)
                        .groups())
                .isEmpty();
    }

    @Test
    void closesConnectionForTooManyGroups() {
        var request = new DescribeGroupsRequestData()
                .setGroups(Collections.nCopies(MultiGroupRequest.MAX_GROUP_COUNT + 1, GROUP_ID));
        assertThatThrownBy(() -> client.sendRequest(request, 6, DescribeGroupsResponseData.class))
                .hasMessageContaining("the limit is");
    }

    @Test
    void avoidsLoadingErrorWhereClientsDoNotExpectIt() {
        cluster.suspendCoordinator(0);
        assertThat(joinGroup(createJoin(), 9).errorCode()).isEqualTo(Errors.COORDINATOR_LOAD_IN_PROGRESS.code());
        assertThat(syncGroup("member", 5).errorCode()).isEqualTo(Errors.REBALANCE_IN_PROGRESS.code());
        assertThat(sendHeartbeat(client, "member", 4)).isEqualTo(Errors.COORDINATOR_NOT_AVAILABLE);
    }

    @ParameterizedTest
    @CsvSource({"JAVA, 50, 0", "LIBRDKAFKA, 3000, 1"})
    void onlyAClientThatToleratesItGetsAShortHeartbeatInterval(
            ClientSoftware software, int expectedIntervalMs, int expectedTopicCount) {
        client.software = software;
        var join = new ConsumerGroupHeartbeatRequestData()
                .setGroupId(GROUP_ID)
                .setMemberId("member")
                .setRebalanceTimeoutMs(10_000)
                .setSubscribedTopicRegex("orders");

        var response = client.sendRequest(join, 1, ConsumerGroupHeartbeatResponseData.class);

        assertThat(response.heartbeatIntervalMs()).isEqualTo(expectedIntervalMs);
        assertThat(response.assignment().topicPartitions()).hasSize(expectedTopicCount);
    }

    @Test
    void librdkafkaAdminClientNeverGetsNotCoordinatorForAnOffsetFetch() {
        client.software = ClientSoftware.LIBRDKAFKA;
        cluster.moveCoordinator(1);
        var request = new OffsetFetchRequestData().setGroupId(GROUP_ID).setTopics(null);

        assertThat(client.sendRequest(request, 7, OffsetFetchResponseData.class).errorCode())
                .isEqualTo(Errors.COORDINATOR_LOAD_IN_PROGRESS.code());
        request.setTopics(List.of(new OffsetFetchRequestData.OffsetFetchRequestTopic()
                .setName("orders")
                .setPartitionIndexes(List.of(0))));
        assertThatThrownBy(() -> client.sendRequest(request, 7, OffsetFetchResponseData.class))
                .hasStackTraceContaining("not the confirmed coordinator");
    }

    @Test
    void heartbeatWaitsForALoadingCoordinator() {
        String memberId = joinGroup(createJoin(), 3).memberId();
        syncGroup(memberId, 3);
        cluster.suspendCoordinator(0);
        cluster.getShards(0).getShards().getFirst().getLoop().scheduleMs(300, cluster::resumeCommits);

        assertThat(sendHeartbeat(client, memberId, 4)).isEqualTo(Errors.NONE);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void replacedCoordinatorClosesTheConnectionInsteadOfNamingItself(int keyType) {
        cluster.expireLease(0);
        assertThat(findCoordinator(keyType, 3).nodeId()).isZero();

        cluster.cutOffBroker(0);
        cluster.moveCoordinator(1);

        assertThatThrownBy(() -> findCoordinator(keyType, 3)).hasMessageContaining("another one must answer");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void brokerInAMinorityNamesNoCoordinatorOutsideIt(int keyType) {
        cluster.moveCoordinator(1);
        assertThat(findCoordinator(keyType, 3).nodeId()).isEqualTo(1);

        cluster.putIntoMinority(0);

        assertThatThrownBy(() -> findCoordinator(keyType, 3)).hasMessageContaining("another one must answer");
    }

    @ParameterizedTest
    @ValueSource(ints = {7, 9})
    void offsetFetchOnAFormerCoordinatorHasThePartitionErrorThatLibrdkafkaRetries(int version) {
        client.hasJoinedGroup = true;
        client.software = ClientSoftware.LIBRDKAFKA;
        cluster.moveCoordinator(1);
        var group = new OffsetFetchRequestData.OffsetFetchRequestGroup()
                .setGroupId(GROUP_ID)
                .setTopics(List.of(new OffsetFetchRequestData.OffsetFetchRequestTopics()
                        .setName("orders")
                        .setPartitionIndexes(List.of(0, 1))));
        var request = OffsetFetchRequest.Builder.forTopicNames(
                        new OffsetFetchRequestData().setGroups(List.of(group)), false)
                .build((short) version)
                .data();

        var response = client.sendRequest(request, version, OffsetFetchResponseData.class);

        assertThat(Errors.forCode(
                        version < 8
                                ? response.errorCode()
                                : response.groups().getFirst().errorCode()))
                .isEqualTo(Errors.NOT_COORDINATOR);
        Stream<String> partitions = version < 8
                ? response.topics().getFirst().partitions().stream()
                        .map(partition -> Errors.forCode(partition.errorCode()) + " " + partition.committedOffset())
                : response.groups().getFirst().topics().getFirst().partitions().stream()
                        .map(partition -> Errors.forCode(partition.errorCode()) + " " + partition.committedOffset());
        assertThat(partitions).hasSize(2).containsOnly("UNSTABLE_OFFSET_COMMIT -1000");
    }

    @ParameterizedTest
    @EnumSource
    void mapsEveryGroupError(CoordinatorError error) {
        assertThat(Errors.forCode(GroupErrors.toErrorCode(error)).name()).isEqualTo(error.name());
    }

    private static JoinGroupRequestData createJoin() {
        JoinGroupRequestData request = new JoinGroupRequestData()
                .setGroupId(GROUP_ID)
                .setSessionTimeoutMs(10_000)
                .setProtocolType("consumer");
        request.protocols()
                .add(new JoinGroupRequestData.JoinGroupRequestProtocol()
                        .setName("range")
                        .setMetadata(METADATA));
        return request;
    }

    private JoinGroupResponseData joinGroup(JoinGroupRequestData request, int version) {
        return client.sendRequest(request, version, JoinGroupResponseData.class);
    }

    private SyncGroupResponseData syncGroup(String memberId, int version) {
        var assignment = new SyncGroupRequestData.SyncGroupRequestAssignment()
                .setMemberId(memberId)
                .setAssignment(ASSIGNMENT);
        var request = new SyncGroupRequestData()
                .setGroupId(GROUP_ID)
                .setMemberId(memberId)
                .setGenerationId(1)
                .setAssignments(List.of(assignment));
        return client.sendRequest(request, Math.min(version, 5), SyncGroupResponseData.class);
    }

    private static Errors sendHeartbeat(WireClient target, String memberId, int version) {
        var request = new HeartbeatRequestData()
                .setGroupId(GROUP_ID)
                .setMemberId(memberId)
                .setGenerationId(1);
        return Errors.forCode(target.sendRequest(request, Math.min(version, 4), HeartbeatResponseData.class)
                .errorCode());
    }

    private Errors leaveGroup(String memberId, int version) {
        LeaveGroupRequestData request = new LeaveGroupRequestData().setGroupId(GROUP_ID);
        if (version < 3) {
            request.setMemberId(memberId);
        } else {
            request.members().add(new LeaveGroupRequestData.MemberIdentity().setMemberId(memberId));
        }
        return new LeaveGroupResponse(client.sendRequest(request, Math.min(version, 5), LeaveGroupResponseData.class))
                .error();
    }

    private DescribeGroupsResponseData.DescribedGroup describeGroup(int version) {
        var request = new DescribeGroupsRequestData().setGroups(List.of("other", GROUP_ID));
        return client.sendRequest(request, Math.min(version, 6), DescribeGroupsResponseData.class)
                .groups()
                .getLast();
    }

    private List<String> listGroups(ListGroupsRequestData request, int version) {
        return client.sendRequest(request, Math.min(version, 5), ListGroupsResponseData.class).groups().stream()
                .map(ListGroupsResponseData.ListedGroup::groupId)
                .toList();
    }

    private Errors deleteGroup(int version) {
        var request = new DeleteGroupsRequestData().setGroupsNames(List.of(GROUP_ID, GROUP_ID));
        var results = client.sendRequest(request, Math.min(version, 3), DeleteGroupsResponseData.class)
                .results();
        assertThat(results).hasSize(1);
        return Errors.forCode(results.find(GROUP_ID).errorCode());
    }

    private Coordinator findCoordinator(int keyType, int version) {
        FindCoordinatorRequestData request = new FindCoordinatorRequestData().setKeyType((byte) keyType);
        if (version < 4) {
            request.setKey(GROUP_ID);
        } else {
            request.setCoordinatorKeys(List.of("other", GROUP_ID));
        }
        return new FindCoordinatorResponse(client.sendRequest(request, version, FindCoordinatorResponseData.class))
                .coordinatorByKey(GROUP_ID)
                .orElseThrow();
    }
}
