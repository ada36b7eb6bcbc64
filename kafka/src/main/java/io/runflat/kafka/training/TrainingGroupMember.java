package io.runflat.kafka.training;

import java.io.IOException;
import java.net.SocketAddress;
import java.util.List;
import java.util.function.IntFunction;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.FindCoordinatorResponseData;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.HeartbeatResponseData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData.JoinGroupRequestProtocol;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestGroup;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.message.SyncGroupResponseData;
import org.apache.kafka.common.utils.Utils;

/** Joins a new group in every round, and sends heartbeats and offset commits. */
final class TrainingGroupMember extends TrainingClient {
    private static final int SESSION_TIMEOUT_MS = 45_000;
    private static final int COMMITS_PER_ROUND = 10;
    private static final long COMMIT_INTERVAL_MS = 5;

    private int groupCount;

    TrainingGroupMember(IntFunction<SocketAddress> getAddress, int bootstrapPort) {
        super(getAddress, bootstrapPort);
    }

    @Override
    void runRound(Topic topic) throws IOException {
        String groupId = "training-" + groupCount++;
        TrainingConnection coordinator = findCoordinator(groupId);
        JoinGroupResponseData member = joinGroup(coordinator, groupId);
        coordinator.sendRequest(
                new OffsetFetchRequestData()
                        .setGroups(List.of(new OffsetFetchRequestGroup()
                                .setGroupId(groupId)
                                .setTopics(null))),
                9,
                OffsetFetchResponseData.class);
        HeartbeatRequestData heartbeat = new HeartbeatRequestData()
                .setGroupId(groupId)
                .setMemberId(member.memberId())
                .setGenerationId(member.generationId());
        OffsetCommitRequestData commit = new OffsetCommitRequestData()
                .setGroupId(groupId)
                .setMemberId(member.memberId())
                .setGenerationIdOrMemberEpoch(member.generationId())
                .setTopics(List.of(createOffsets(topic)));
        for (int index = 0; index < COMMITS_PER_ROUND; index++) {
            coordinator.sendRequest(heartbeat, 4, HeartbeatResponseData.class);
            coordinator.sendRequest(commit, 9, OffsetCommitResponseData.class);
            Utils.sleep(COMMIT_INTERVAL_MS);
        }
    }

    private TrainingConnection findCoordinator(String groupId) throws IOException {
        FindCoordinatorRequestData request = new FindCoordinatorRequestData().setCoordinatorKeys(List.of(groupId));
        return getConnection(getConnection(bootstrapPort)
                .sendRequest(request, 4, FindCoordinatorResponseData.class)
                .coordinators()
                .getFirst()
                .port());
    }

    private static JoinGroupResponseData joinGroup(TrainingConnection coordinator, String groupId) throws IOException {
        JoinGroupRequestData request = new JoinGroupRequestData()
                .setGroupId(groupId)
                .setSessionTimeoutMs(SESSION_TIMEOUT_MS)
                .setRebalanceTimeoutMs(SESSION_TIMEOUT_MS)
                .setProtocolType("consumer");
        request.protocols().add(new JoinGroupRequestProtocol().setName("range"));
        // The first attempt only obtains a member ID.
        request.setMemberId(((JoinGroupResponseData)
                        coordinator.exchangeMessages(request, 9).data())
                .memberId());
        JoinGroupResponseData member = coordinator.sendRequest(request, 9, JoinGroupResponseData.class);
        coordinator.sendRequest(
                new SyncGroupRequestData()
                        .setGroupId(groupId)
                        .setMemberId(member.memberId())
                        .setGenerationId(member.generationId())
                        .setProtocolType(member.protocolType())
                        .setProtocolName(member.protocolName()),
                5,
                SyncGroupResponseData.class);
        return member;
    }

    private static OffsetCommitRequestTopic createOffsets(Topic topic) {
        return new OffsetCommitRequestTopic()
                .setName(TOPIC_NAME)
                .setPartitions(topic.partitionsByLeaderPort().values().stream()
                        .flatMap(List::stream)
                        .map(partition ->
                                new OffsetCommitRequestPartition().setPartitionIndex(partition.partitionIndex()))
                        .toList());
    }
}
