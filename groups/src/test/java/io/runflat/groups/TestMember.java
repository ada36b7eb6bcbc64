package io.runflat.groups;

import static io.runflat.groups.GroupCluster.GROUP_ID;
import static io.runflat.groups.GroupCluster.startCall;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.common.PartitionId;
import io.runflat.control.protocol.RequestOrigin;
import io.runflat.coordinator.CoordinatorError;
import io.runflat.groups.model.GroupProtocol;
import io.runflat.groups.model.ItemErrors;
import io.runflat.groups.model.JoinRequest;
import io.runflat.groups.model.JoinResult;
import io.runflat.groups.model.MemberIdentity;
import io.runflat.groups.model.MemberProfile;
import io.runflat.groups.model.SyncRequest;
import io.runflat.groups.model.SyncResult;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** A client of the current coordinator. As the leader, it assigns to each member that member's ID. */
final class TestMember {
    static final int SESSION_TIMEOUT_MS = 10_000;
    static final int REBALANCE_TIMEOUT_MS = 30_000;

    String memberId = "";
    int generation = -1;
    String clientId = "client";
    String protocolType = "consumer";
    List<String> protocolNames = List.of("range");
    byte[] metadata = encodeSubscription("orders");
    int sessionTimeoutMs = SESSION_TIMEOUT_MS;
    int rebalanceTimeoutMs = REBALANCE_TIMEOUT_MS;
    boolean memberIdRequired;
    boolean skipAssignmentSupported = true;
    JoinResult lastJoin;

    private final GroupCluster cluster;
    private final String instanceId;

    TestMember(GroupCluster cluster) {
        this(cluster, null);
    }

    TestMember(GroupCluster cluster, String instanceId) {
        this.cluster = cluster;
        this.instanceId = instanceId;
    }

    static byte[] encodeSubscription(String topicName) {
        byte[] name = topicName.getBytes(UTF_8);
        return ByteBuffer.allocate(8 + name.length)
                .putShort((short) 0)
                .putInt(1)
                .putShort((short) name.length)
                .put(name)
                .array();
    }

    /** Runs one rebalance with exactly these members, which join in this order. */
    static void completeRebalance(TestMember... members) {
        GroupCluster cluster = members[0].cluster;
        for (var join : Stream.of(members).map(TestMember::startJoin).toList()) {
            assertThat(cluster.awaitResult(join).error()).isEqualTo(CoordinatorError.NONE);
        }
        for (var sync : Stream.of(members).map(TestMember::startSync).toList()) {
            assertThat(cluster.awaitResult(sync).error()).isEqualTo(CoordinatorError.NONE);
        }
    }

    MemberIdentity getIdentity() {
        return new MemberIdentity(memberId, instanceId);
    }

    CompletableFuture<JoinResult> startJoin() {
        return startJoin(cluster.createOrigin());
    }

    CompletableFuture<JoinResult> startJoin(RequestOrigin origin) {
        List<GroupProtocol> protocols = protocolNames.stream()
                .map(name -> new GroupProtocol(name, metadata))
                .toList();
        MemberProfile profile =
                new MemberProfile(clientId, "/10.0.0.1", sessionTimeoutMs, rebalanceTimeoutMs, protocols);
        JoinRequest request = new JoinRequest(
                GROUP_ID, getIdentity(), protocolType, profile, memberIdRequired, skipAssignmentSupported);
        return startCall(callback -> cluster.getLeader().joinGroup(request, origin, () -> {}, result -> {
            memberId = result.memberId();
            generation = result.generation();
            lastJoin = result;
            callback.accept(result);
        }));
    }

    JoinResult joinGroup() {
        return cluster.awaitResult(startJoin());
    }

    CompletableFuture<SyncResult> startSync() {
        Map<String, byte[]> assignments = new HashMap<>();
        lastJoin.members().stream()
                .map(member -> member.identity().memberId())
                .forEach(id -> assignments.put(id, id.getBytes(UTF_8)));
        SyncRequest request = new SyncRequest(GROUP_ID, getIdentity(), generation, protocolType, null, assignments);
        return startCall(callback -> cluster.getLeader().syncGroup(request, () -> {}, callback));
    }

    SyncResult syncGroup() {
        return cluster.awaitResult(startSync());
    }

    CoordinatorError sendHeartbeat() {
        return cluster.runCall(
                callback -> cluster.getLeader().sendHeartbeat(GROUP_ID, getIdentity(), generation, callback));
    }

    /** Sends a heartbeat every second, and returns the result of the last. */
    CoordinatorError sendHeartbeatsForMs(long durationMs) {
        for (long elapsedMs = 0; elapsedMs < durationMs; elapsedMs += 1_000) {
            sendHeartbeat();
            cluster.runForMs(1_000);
        }
        return sendHeartbeat();
    }

    CoordinatorError commitOffset(PartitionId partitionId, long offset) {
        return cluster.awaitResult(
                        cluster.startCommit(GroupCluster.createCommit(getIdentity(), generation, partitionId, offset)))
                .getError(partitionId);
    }

    CoordinatorError leaveGroup() {
        ItemErrors<MemberIdentity> errors = cluster.runCall(callback ->
                cluster.getLeader().leaveGroup(GROUP_ID, List.of(getIdentity()), cluster.createOrigin(), callback));
        return errors.getError(getIdentity());
    }
}
