package io.runflat.simulator.workload;

import static io.runflat.simulator.check.SimulationViolations.checkPromise;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.runflat.metadata.TopicInfo;
import io.runflat.simulator.check.GroupChecker;
import io.runflat.simulator.client.ClientPolicy;
import io.runflat.simulator.client.KafkaClient;
import io.runflat.simulator.cluster.Randomness;
import java.util.List;
import java.util.Objects;
import java.util.random.RandomGenerator;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.HeartbeatResponseData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.JoinGroupResponseData.JoinGroupResponseMember;
import org.apache.kafka.common.message.LeaveGroupRequestData;
import org.apache.kafka.common.message.LeaveGroupResponseData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponsePartitions;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.message.SyncGroupResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * A member of the classic group protocol, with one request in flight. It joins, syncs, heartbeats, commits and fetches
 * offsets, and now and then leaves, restarts or falls unresponsive for longer than its session.
 */
final class SimulatedGroupMember {
    private static final String PROTOCOL_TYPE = "simulation";
    private static final String PROTOCOL_NAME = "tagged";
    private static final int NO_GENERATION = -1;
    private static final int INTERRUPTION_ONE_IN = 40;
    private static final int FIRST_BATCHED_LEAVE_VERSION = 3;

    /** Offsets are committed for partitions of the offsets topic itself, because that topic is never deleted. */
    private static final List<Integer> PARTITION_INDEXES = List.of(0, 1);

    private final GroupClient group;
    private final RandomGenerator random;
    private final ClientPolicy policy;
    private final CoordinatorConnection connection;
    private final @Nullable String instanceId;
    private final int sessionTimeoutMs;
    private final int rebalanceTimeoutMs;
    private String memberId = "";
    private int generation = NO_GENERATION;
    private long resumeTimeMs;
    private boolean assigned;
    private boolean fetchedAfterFaults;
    private boolean committedAfterFaults;

    SimulatedGroupMember(GroupClient group, ClientPolicy policy, @Nullable String instanceId) {
        this.group = group;
        this.random = group.random;
        this.policy = policy;
        this.connection = new CoordinatorConnection(new KafkaClient(group.cluster, policy), group.groupId, this);
        this.instanceId = instanceId;
        this.sessionTimeoutMs = Randomness.drawLogUniform(random, 1_000, 4_000);
        this.rebalanceTimeoutMs = Randomness.drawLogUniform(random, 1_000, 4_000);
    }

    int getGeneration() {
        return generation;
    }

    boolean isFinished() {
        return assigned && committedAfterFaults;
    }

    void runStep() {
        if (group.scheduler.getNowMs() < resumeTimeMs || !connection.prepareRequest()) {
            return;
        }
        if (!assigned) {
            joinGroup();
        } else if (!group.isFinishing() && random.nextInt(INTERRUPTION_ONE_IN) == 0) {
            interruptMembership();
        } else {
            switch (random.nextInt(4)) {
                case 0 -> sendHeartbeat();
                case 1 -> fetchOffsets();
                default -> commitOffsets();
            }
        }
    }

    private void joinGroup() {
        JoinGroupRequestData request = new JoinGroupRequestData()
                .setGroupId(group.groupId)
                .setMemberId(memberId)
                .setGroupInstanceId(instanceId)
                .setSessionTimeoutMs(sessionTimeoutMs)
                .setRebalanceTimeoutMs(rebalanceTimeoutMs)
                .setProtocolType(PROTOCOL_TYPE);
        request.protocols().add(new JoinGroupRequestData.JoinGroupRequestProtocol().setName(PROTOCOL_NAME));
        connection.sendRequest(request, rebalanceTimeoutMs, JoinGroupResponseData.class, response -> {
            if (response.errorCode() == Errors.MEMBER_ID_REQUIRED.code()) {
                memberId = response.memberId();
            } else if (handleError(response.errorCode())) {
                memberId = response.memberId();
                generation = response.generationId();
                syncGroup(
                        response.leader().equals(memberId) && !response.skipAssignment()
                                ? response.members()
                                : List.of());
            }
        });
    }

    /** A member's part of an assignment is the assignment's ID and the member's name. */
    private void syncGroup(List<JoinGroupResponseMember> assignees) {
        SyncGroupRequestData request = new SyncGroupRequestData()
                .setGroupId(group.groupId)
                .setMemberId(memberId)
                .setGroupInstanceId(instanceId)
                .setGenerationId(generation)
                .setProtocolType(PROTOCOL_TYPE)
                .setProtocolName(PROTOCOL_NAME);
        int assignmentId = assignees.isEmpty() ? -1 : group.checker.createAssignment(generation);
        for (JoinGroupResponseMember assignee : assignees) {
            String name = Objects.requireNonNullElse(assignee.groupInstanceId(), assignee.memberId());
            request.assignments()
                    .add(new SyncGroupRequestData.SyncGroupRequestAssignment()
                            .setMemberId(assignee.memberId())
                            .setAssignment((assignmentId + " " + name).getBytes(UTF_8)));
        }
        connection.sendRequest(request, 0, SyncGroupResponseData.class, response -> {
            if (handleError(response.errorCode())) {
                String assignment = new String(response.assignment(), UTF_8);
                checkPromise(
                        assignment.endsWith(" " + Objects.requireNonNullElse(instanceId, memberId)),
                        "Groups: %s got the assignment '%s'",
                        this,
                        assignment);
                group.checker.recordAssignment(
                        generation, Integer.parseInt(assignment.substring(0, assignment.indexOf(' '))));
                assigned = true;
                committedAfterFaults = false;
            }
        });
    }

    private void sendHeartbeat() {
        HeartbeatRequestData request = new HeartbeatRequestData()
                .setGroupId(group.groupId)
                .setMemberId(memberId)
                .setGroupInstanceId(instanceId)
                .setGenerationId(generation);
        connection.sendRequest(request, 0, HeartbeatResponseData.class, response -> handleError(response.errorCode()));
    }

    private void commitOffsets() {
        int offset = group.checker.startCommit(generation);
        var topic = new OffsetCommitRequestData.OffsetCommitRequestTopic().setName(TopicInfo.OFFSETS_TOPIC_NAME);
        for (int index : PARTITION_INDEXES) {
            topic.partitions()
                    .add(new OffsetCommitRequestPartition()
                            .setPartitionIndex(index)
                            .setCommittedOffset(offset)
                            .setCommittedMetadata("commit-" + offset));
        }
        OffsetCommitRequestData request = new OffsetCommitRequestData()
                .setGroupId(group.groupId)
                .setMemberId(memberId)
                .setGroupInstanceId(instanceId)
                .setGenerationIdOrMemberEpoch(generation)
                .setTopics(List.of(topic));
        connection.sendRequest(request, 0, OffsetCommitResponseData.class, response -> {
            short errorCode =
                    response.topics().getFirst().partitions().getFirst().errorCode();
            group.checker.recordCommitResult(offset, Errors.forCode(errorCode));
            committedAfterFaults |= handleError(errorCode) && fetchedAfterFaults;
        });
    }

    private void fetchOffsets() {
        GroupChecker.FetchCheck check = group.checker.startFetch();
        boolean afterFaults = group.isFinishing();
        var topic = new OffsetFetchRequestData.OffsetFetchRequestTopics()
                .setName(TopicInfo.OFFSETS_TOPIC_NAME)
                .setPartitionIndexes(PARTITION_INDEXES);
        OffsetFetchRequestData request = new OffsetFetchRequestData()
                .setGroups(List.of(new OffsetFetchRequestData.OffsetFetchRequestGroup()
                        .setGroupId(group.groupId)
                        .setTopics(List.of(topic))));
        connection.sendRequest(request, 0, OffsetFetchResponseData.class, response -> {
            var result = response.groups().getFirst();
            if (handleError(result.errorCode())) {
                check.checkOffsets(result.topics().getFirst().partitions().stream()
                        .map(OffsetFetchResponsePartitions::committedOffset)
                        .toList());
                fetchedAfterFaults |= afterFaults;
            }
        });
    }

    private void interruptMembership() {
        switch (random.nextInt(3)) {
            case 0 -> resumeTimeMs = group.scheduler.getNowMs() + random.nextLong(2L * sessionTimeoutMs);
            case 1 -> leaveGroup();
            default -> {
                connection.closeConnections();
                resetMembership();
            }
        }
    }

    private void leaveGroup() {
        LeaveGroupRequestData request = new LeaveGroupRequestData().setGroupId(group.groupId);
        if (policy.getVersion(ApiKeys.LEAVE_GROUP) >= FIRST_BATCHED_LEAVE_VERSION) {
            request.members().add(new LeaveGroupRequestData.MemberIdentity().setMemberId(memberId));
        } else {
            request.setMemberId(memberId);
        }
        resetMembership();
        connection.sendRequest(request, 0, LeaveGroupResponseData.class, response -> handleError(response.errorCode()));
    }

    /** Returns whether {@code errorCode} is a success. */
    private boolean handleError(short errorCode) {
        Errors error = Errors.forCode(errorCode);
        switch (error) {
            case REBALANCE_IN_PROGRESS, ILLEGAL_GENERATION -> assigned = false;
            // A delayed JoinGroup of an earlier process can fence a static member, whose process then restarts.
            case UNKNOWN_MEMBER_ID, FENCED_INSTANCE_ID -> resetMembership();
            default -> {
                return connection.handleError(error);
            }
        }
        CoordinatorConnection.recordError(error);
        return false;
    }

    private void resetMembership() {
        memberId = "";
        generation = NO_GENERATION;
        assigned = false;
    }

    @Override
    public String toString() {
        return policy + " member '" + memberId + "' of " + group.groupId + " in generation " + generation;
    }
}
