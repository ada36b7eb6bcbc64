package io.runflat.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import io.runflat.groups.GroupCluster;
import io.runflat.kafka.memory.ClientMemory;
import io.runflat.kafka.memory.ClientMemory.Pool;
import java.lang.ref.WeakReference;
import java.util.List;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** JoinGroup and SyncGroup requests that wait for another member. */
class HeldGroupRequestTest {
    @AutoClose
    private final GroupServer server = new GroupServer();

    private final GroupCluster cluster = server.cluster;
    private final ClientMemory memory = server.memory;
    private final TestClient leader = server.connectClient();

    @BeforeEach
    void joinLeader() {
        cluster.getScheduler().runForMs(1_000);
        assertThat(leader.callApi(createJoin("leader", 1), 6, JoinGroupResponseData.class)
                        .errorCode())
                .isZero();
    }

    @Test
    void heldJoinIsChargedOnlyToItsGroup() {
        TestClient follower = server.connectClient();
        follower.sendRequest(createJoin("follower", 1_000_000), 6);

        assertThat(follower.hasResponseWithin(1_000)).isFalse();
        assertThat(follower.channel.isOpen()).isTrue();
        assertThat(memory.getBudget(Pool.OTHER_HEAP).getUsedBytes()).isZero();
        assertThat(cluster.getBroker(0).getMemoryBytes()).isGreaterThan(1_000_000);
    }

    @Test
    void heldSyncRetainsNoAssignment() {
        TestClient follower = server.connectClient();
        follower.sendRequest(createJoin("follower", 1), 6);
        // The group's leader does not join again, and the other member waits for the rebalance timeout.
        TestClient second = server.connectClient();
        second.sendRequest(createJoin("second", 1), 6);
        follower.receiveResponse(JoinGroupResponseData.class);
        JoinGroupResponseData join = second.receiveResponse(JoinGroupResponseData.class);
        assertThat(Errors.forCode(join.errorCode())).isEqualTo(Errors.NONE);
        var sync = new SyncGroupRequestData()
                .setGroupId(GroupCluster.GROUP_ID)
                .setMemberId(join.memberId())
                .setGroupInstanceId("second")
                .setGenerationId(join.generationId())
                .setAssignments(List.of(new SyncGroupRequestData.SyncGroupRequestAssignment()
                        .setMemberId("other")
                        .setAssignment(new byte[3_000_000])));

        long growthBytes = new HeapMeter(memory).measureUnchargedGrowth(() -> {
            second.sendRequest(sync, 4);
            assertThat(second.hasResponseWithin(1_000)).isFalse();
        });

        assertThat(second.channel.isOpen()).isTrue();
        assertThat(memory.getBudget(Pool.OTHER_HEAP).getUsedBytes()).isZero();
        assertThat(growthBytes).isLessThan(1_500_000);
    }

    @Test
    void memberDoesNotRetainItsClosedConnection() {
        WeakReference<EmbeddedChannel> channel = joinAndClose();
        cluster.getScheduler().runForMs(20_000);

        System.gc();

        assertThat(channel.get()).isNull();
    }

    @Test
    void requestBehindAHeldJoinDoesNotKeepThePoolExhausted() {
        TestClient follower = server.connectClient();
        follower.sendRequest(createJoin("follower", 1), 6);
        follower.sendRequest(createJoin("follower", GroupServer.MEMORY_BYTES), 6);

        assertThat(follower.isClosedWithin(19_000)).isFalse();
        assertThat(follower.isClosedWithin(12_000)).isTrue();
        assertThat(memory.getBudget(Pool.REQUESTS).getUsedBytes()).isZero();
    }

    private WeakReference<EmbeddedChannel> joinAndClose() {
        TestClient follower = server.connectClient();
        follower.sendRequest(createJoin("follower", 1), 6);
        assertThat(follower.hasResponseWithin(1_000)).isFalse();
        follower.channel.finishAndReleaseAll();
        return new WeakReference<>(follower.channel);
    }

    private static JoinGroupRequestData createJoin(String instanceId, int metadataBytes) {
        var request = new JoinGroupRequestData()
                .setGroupId(GroupCluster.GROUP_ID)
                .setGroupInstanceId(instanceId)
                .setProtocolType("consumer")
                .setSessionTimeoutMs(60_000)
                .setRebalanceTimeoutMs(50_000);
        request.protocols()
                .add(new JoinGroupRequestData.JoinGroupRequestProtocol()
                        .setName("range")
                        .setMetadata(new byte[metadataBytes]));
        return request;
    }
}
