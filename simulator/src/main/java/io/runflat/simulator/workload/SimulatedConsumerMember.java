package io.runflat.simulator.workload;

import static io.runflat.simulator.check.SimulationViolations.checkPromise;

import io.runflat.groups.model.ConsumerHeartbeat;
import io.runflat.metadata.TopicInfo;
import io.runflat.simulator.check.OwnershipChecker;
import io.runflat.simulator.client.ClientPolicy;
import io.runflat.simulator.client.KafkaClient;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * A member of the consumer group protocol. It subscribes to the offsets topic, which is never deleted, and takes some
 * steps to give up a partition. Now and then it leaves, restarts or is unresponsive for longer than its session.
 */
final class SimulatedConsumerMember {
    private static final int INTERRUPTION_ONE_IN = 40;
    private static final int MAX_UNRESPONSIVE_MS = 6_000;
    private static final int REBALANCE_TIMEOUT_MS = 2_000;

    private final ConsumerGroupClient group;
    private final RandomGenerator random;
    private final CoordinatorConnection connection;
    private final @Nullable String instanceId;

    /** By partition index, the epoch of the response that has assigned it. */
    private final SortedMap<Integer, Integer> ownedEpochs = new TreeMap<>();

    private List<Integer> assignedIndexes = List.of();
    private Uuid topicId = Uuid.ZERO_UUID;
    private String memberId = "";
    private int epoch;
    private long resumeTimeMs;
    private boolean isConfirmedAfterFaults;

    SimulatedConsumerMember(ConsumerGroupClient group, @Nullable String instanceId) {
        this.group = group;
        this.random = group.random;
        this.connection =
                new CoordinatorConnection(new KafkaClient(group.cluster, ClientPolicy.JAVA), group.groupId, this);
        this.instanceId = instanceId;
        restartProcess();
    }

    /** Returns null until a heartbeat after the faults has succeeded. */
    @Nullable
    Set<Integer> findFinalPartitions() {
        return isConfirmedAfterFaults ? ownedEpochs.keySet() : null;
    }

    void runStep() {
        if (group.scheduler.getNowMs() < resumeTimeMs || !connection.prepareRequest()) {
            return;
        }
        if (random.nextBoolean()) {
            ownedEpochs.keySet().retainAll(assignedIndexes);
        }
        if (!group.isFinishing() && random.nextInt(INTERRUPTION_ONE_IN) == 0) {
            interruptMembership();
        } else if (ownedEpochs.isEmpty() || random.nextBoolean()) {
            sendHeartbeat();
        } else {
            commitOffsets();
        }
    }

    private void sendHeartbeat() {
        ConsumerGroupHeartbeatRequestData request = createHeartbeat(epoch)
                .setRebalanceTimeoutMs(REBALANCE_TIMEOUT_MS)
                .setSubscribedTopicNames(List.of(TopicInfo.OFFSETS_TOPIC_NAME))
                .setTopicPartitions(List.of(new ConsumerGroupHeartbeatRequestData.TopicPartitions()
                        .setTopicId(topicId)
                        .setPartitions(List.copyOf(ownedEpochs.keySet()))));
        OwnershipChecker.RequestCheck check = group.checker.startRequest(ownedEpochs);
        boolean isAfterFaults = group.isFinishing();
        connection.sendRequest(request, 0, ConsumerGroupHeartbeatResponseData.class, response -> {
            if (handleError(response.errorCode())) {
                checkPromise(response.memberEpoch() >= epoch, "Groups: %s got epoch %d", this, response.memberEpoch());
                epoch = response.memberEpoch();
                check.recordSuccess(epoch, adoptAssignment(response.assignment()));
                isConfirmedAfterFaults = isAfterFaults;
            }
        });
    }

    /** Returns the new partitions. */
    private List<Integer> adoptAssignment(ConsumerGroupHeartbeatResponseData.Assignment assignment) {
        assignedIndexes = List.of();
        for (var topic : assignment.topicPartitions()) {
            topicId = topic.topicId();
            assignedIndexes = topic.partitions();
        }
        List<Integer> gainedIndexes = assignedIndexes.stream()
                .filter(index -> !ownedEpochs.containsKey(index))
                .toList();
        gainedIndexes.forEach(index -> ownedEpochs.put(index, epoch));
        return gainedIndexes;
    }

    private void commitOffsets() {
        var topic = new OffsetCommitRequestData.OffsetCommitRequestTopic().setName(TopicInfo.OFFSETS_TOPIC_NAME);
        ownedEpochs
                .keySet()
                .forEach(index -> topic.partitions()
                        .add(new OffsetCommitRequestData.OffsetCommitRequestPartition().setPartitionIndex(index)));
        OffsetCommitRequestData request = new OffsetCommitRequestData()
                .setGroupId(group.groupId)
                .setMemberId(memberId)
                .setGroupInstanceId(instanceId)
                .setGenerationIdOrMemberEpoch(epoch)
                .setTopics(List.of(topic));
        OwnershipChecker.RequestCheck check = group.checker.startRequest(ownedEpochs);
        connection.sendRequest(request, 0, OffsetCommitResponseData.class, response -> {
            if (handleError(response.topics().getFirst().partitions().getFirst().errorCode())) {
                check.recordSuccess(epoch, List.of());
                group.checker.recordCommit();
            }
        });
    }

    private void interruptMembership() {
        switch (random.nextInt(3)) {
            case 0 -> resumeTimeMs = group.scheduler.getNowMs() + random.nextInt(MAX_UNRESPONSIVE_MS);
            case 1 -> {
                connection.sendRequest(
                        createHeartbeat(
                                instanceId == null
                                        ? ConsumerHeartbeat.LEAVE_EPOCH
                                        : ConsumerHeartbeat.STATIC_LEAVE_EPOCH),
                        0,
                        ConsumerGroupHeartbeatResponseData.class,
                        response -> handleError(response.errorCode()));
                restartProcess();
            }
            default -> {
                connection.closeConnections();
                restartProcess();
            }
        }
    }

    private ConsumerGroupHeartbeatRequestData createHeartbeat(int memberEpoch) {
        return new ConsumerGroupHeartbeatRequestData()
                .setGroupId(group.groupId)
                .setMemberId(memberId)
                .setInstanceId(instanceId)
                .setMemberEpoch(memberEpoch);
    }

    private boolean handleError(short errorCode) {
        Errors error = Errors.forCode(errorCode);
        switch (error) {
            case UNKNOWN_MEMBER_ID, FENCED_MEMBER_EPOCH -> losePartitions();
            // An earlier process has not left, or its delayed join has taken the instance ID.
            case UNRELEASED_INSTANCE_ID, FENCED_INSTANCE_ID -> restartProcess();
            // The members of earlier processes count until their sessions end.
            case STALE_MEMBER_EPOCH, GROUP_MAX_SIZE_REACHED -> {}
            default -> {
                return connection.handleError(error);
            }
        }
        CoordinatorConnection.recordError(error);
        return false;
    }

    private void restartProcess() {
        memberId = Long.toHexString(random.nextLong());
        losePartitions();
    }

    private void losePartitions() {
        epoch = ConsumerHeartbeat.JOIN_EPOCH;
        ownedEpochs.clear();
        assignedIndexes = List.of();
        isConfirmedAfterFaults = false;
    }

    @Override
    public String toString() {
        return "member '" + memberId + "' of " + group.groupId + " in epoch " + epoch + " with " + ownedEpochs;
    }
}
