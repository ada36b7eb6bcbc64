package io.runflat.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import io.runflat.groups.GroupCluster;
import io.runflat.kafka.config.KafkaServerConfig;
import io.runflat.kafka.group.GroupApis;
import io.runflat.kafka.network.ClientMemory;
import io.runflat.kafka.network.ClientMemory.Pool;
import io.runflat.kafka.security.SecurityConfig;
import io.runflat.metadata.TopicDefaults;
import java.lang.ref.WeakReference;
import java.util.List;
import java.util.TreeMap;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** JoinGroup and SyncGroup requests that wait for another member. */
class HeldGroupRequestTest {
    private static final int MEMORY_BYTES = 1 << 20;

    private final GroupCluster cluster = new GroupCluster(1);

    /** Only serves as the controller. */
    @AutoClose
    private final TestBroker controller = new TestBroker();

    private final ClientMemory memory = new ClientMemory(pool -> pool == Pool.OTHER_HEAP ? 64 << 20 : MEMORY_BYTES);

    @AutoClose
    private final KafkaServer server = new KafkaServer(
            new KafkaServerConfig(
                    0,
                    "cluster",
                    false,
                    TopicDefaults.STANDARD,
                    20 << 20,
                    600_000,
                    MEMORY_BYTES,
                    MEMORY_BYTES,
                    new TreeMap<>(),
                    SecurityConfig.DISABLED),
            cluster.getShards(0),
            controller,
            List.of(),
            List.of(new GroupApis(cluster.getBroker(0), cluster.getShards(0))),
            new KafkaEnvironment(
                    1 << 30,
                    cluster.getScheduler().createProcess("workers")::createLoop,
                    cluster.getScheduler().createRandom()),
            memory);

    private final TestClient leader = connectClient();

    @BeforeEach
    void joinLeader() {
        cluster.getScheduler().runForMs(1_000);
        assertThat(leader.callApi(createJoin("leader", 1), 6, JoinGroupResponseData.class)
                        .errorCode())
                .isZero();
    }

    @Test
    void heldJoinIsChargedOnlyToItsGroup() {
        TestClient follower = connectClient();
        follower.sendRequest(createJoin("follower", 1_000_000), 6);

        assertThat(follower.hasResponseWithin(1_000)).isFalse();
        assertThat(follower.channel.isOpen()).isTrue();
        assertThat(memory.getBudget(Pool.OTHER_HEAP).getUsedBytes()).isZero();
        assertThat(cluster.getBroker(0).getMemoryBytes()).isGreaterThan(1_000_000);
    }

    @Test
    void heldSyncRetainsNoAssignment() {
        TestClient follower = connectClient();
        follower.sendRequest(createJoin("follower", 1), 6);
        // The group's leader does not join again, and the other member waits for the rebalance timeout.
        TestClient second = connectClient();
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
        TestClient follower = connectClient();
        follower.sendRequest(createJoin("follower", 1), 6);
        follower.sendRequest(createJoin("follower", MEMORY_BYTES), 6);

        assertThat(follower.isClosedWithin(19_000)).isFalse();
        assertThat(follower.isClosedWithin(12_000)).isTrue();
        assertThat(memory.getBudget(Pool.REQUESTS).getUsedBytes()).isZero();
    }

    private WeakReference<EmbeddedChannel> joinAndClose() {
        TestClient follower = connectClient();
        follower.sendRequest(createJoin("follower", 1), 6);
        assertThat(follower.hasResponseWithin(1_000)).isFalse();
        follower.channel.finishAndReleaseAll();
        return new WeakReference<>(follower.channel);
    }

    private TestClient connectClient() {
        EmbeddedChannel channel = new EmbeddedChannel();
        server.acceptChannel(channel, "CLIENT", 0);
        return new TestClient(channel, cluster.getScheduler());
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
