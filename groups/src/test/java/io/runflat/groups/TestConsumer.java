package io.runflat.groups;

import static io.runflat.groups.GroupCluster.GROUP_ID;

import io.runflat.common.PartitionId;
import io.runflat.control.protocol.RequestOrigin;
import io.runflat.coordinator.CoordinatorError;
import io.runflat.groups.model.ConsumerHeartbeat;
import io.runflat.groups.model.ConsumerHeartbeat.Result;
import io.runflat.groups.model.ConsumerMember;
import io.runflat.groups.model.MemberIdentity;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** A client of the consumer group protocol that adopts each assignment at once. Every request has all fields. */
final class TestConsumer {
    static final int REBALANCE_TIMEOUT_MS = 20_000;

    String groupId = GROUP_ID;
    String memberId;
    int epoch;
    Set<PartitionId> ownedPartitions = Set.of();
    List<String> topicNames = List.of("orders");
    String pattern = "";

    private final GroupCluster cluster;
    private final String instanceId;

    TestConsumer(GroupCluster cluster, String memberId) {
        this(cluster, memberId, null);
    }

    TestConsumer(GroupCluster cluster, String memberId, String instanceId) {
        this.cluster = cluster;
        this.memberId = memberId;
        this.instanceId = instanceId;
    }

    static void convergeMembers(TestConsumer... consumers) {
        for (int round = 0; round < 5; round++) {
            Stream.of(consumers).forEach(TestConsumer::sendHeartbeat);
        }
    }

    MemberIdentity getIdentity() {
        return new MemberIdentity(memberId, instanceId);
    }

    /** Does not adopt the result. */
    CompletableFuture<Result> startHeartbeat(int requestEpoch) {
        return startHeartbeat(requestEpoch, cluster.createOrigin());
    }

    CompletableFuture<Result> startHeartbeat(int requestEpoch, RequestOrigin origin) {
        ConsumerHeartbeat request = new ConsumerHeartbeat(
                groupId,
                getIdentity(),
                requestEpoch,
                new ConsumerMember.Profile("client", "/10.0.0.1", null, REBALANCE_TIMEOUT_MS, null, null),
                topicNames,
                pattern,
                null,
                ownedPartitions);
        return GroupCluster.startCall(callback -> cluster.getLeader().sendConsumerHeartbeat(request, origin, callback));
    }

    Result sendHeartbeat() {
        Result result = cluster.awaitResult(startHeartbeat(epoch));
        adoptResult(result);
        return result;
    }

    void adoptResult(Result result) {
        switch (result.error()) {
            case NONE -> {
                memberId = result.memberId();
                epoch = result.epoch();
                ownedPartitions = Objects.requireNonNullElse(result.assignment(), ownedPartitions);
            }
            case UNKNOWN_MEMBER_ID, FENCED_MEMBER_EPOCH -> {
                epoch = ConsumerHeartbeat.JOIN_EPOCH;
                ownedPartitions = Set.of();
            }
            default -> {}
        }
    }

    CoordinatorError leaveGroup(int leaveEpoch) {
        ownedPartitions = Set.of();
        epoch = ConsumerHeartbeat.JOIN_EPOCH;
        return cluster.awaitResult(startHeartbeat(leaveEpoch)).error();
    }

    CoordinatorError commitOffset(int commitEpoch, PartitionId partitionId) {
        return cluster.awaitResult(
                        cluster.startCommit(GroupCluster.createCommit(getIdentity(), commitEpoch, partitionId, 1)))
                .getError(partitionId);
    }
}
