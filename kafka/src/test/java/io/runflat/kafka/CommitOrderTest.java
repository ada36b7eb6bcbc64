package io.runflat.kafka;

import static io.runflat.groups.GroupCluster.GROUP_ID;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.runflat.groups.GroupCluster;
import java.util.List;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.LeaveGroupRequestData;
import org.apache.kafka.common.message.LeaveGroupResponseData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.message.SyncGroupResponseData;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A consumer's commit follows that of another connection, and the consumer does not wait for the response. */
class CommitOrderTest {
    @AutoClose
    private final GroupServer server = new GroupServer();

    private final GroupCluster cluster = server.cluster;
    private final TestConsumer consumer = new TestConsumer();
    private final TestConsumer predecessor = new TestConsumer();

    @BeforeEach
    void startCoordinator() {
        cluster.runForMs(1_000);
    }

    @Test
    void offsetFetchReturnsAHeldCommitOfItsConnection() {
        predecessor.commitOffset(1);

        consumer.sendCommit(2);
        consumer.sendOffsetFetch();

        consumer.client.receiveResponse(OffsetCommitResponseData.class);
        assertThat(consumer.receiveOffset()).isEqualTo(2);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void membershipChangeDoesNotInvalidateAHeldCommit(boolean leavesGroup) {
        sendHeldCommit();

        consumer.client.sendRequest(leavesGroup ? consumer.createLeave() : consumer.createJoin(), 2);

        assertStoredOffset(2);
    }

    @Test
    void readsTheCloseWhileARequestWaitsForAHeldCommit() {
        sendHeldCommit();
        consumer.client.sendRequest(consumer.createLeave(), 2);
        assertThat(consumer.client.hasResponseWithin(200)).isFalse();
        assertThat(consumer.client.channel.config().isAutoRead()).isTrue();

        consumer.closeConnection();

        assertStoredOffset(1);
        // A client without a generation can commit only if the member has left.
        new TestConsumer().commitOffset(3);
    }

    @ParameterizedTest
    @ValueSource(longs = {10, 2_000})
    void storesTheOnlyCommitOfANewOwnerThatExitsWithoutWaiting(long processingMs) {
        predecessor.joinGroup();
        predecessor.commitOffset(1);
        predecessor.client.callApi(predecessor.createLeave(), 2, LeaveGroupResponseData.class);
        consumer.joinGroup();
        cluster.runForMs(processingMs);

        consumer.sendCommit(2);
        consumer.closeConnection();

        assertStoredOffset(2);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void storesTheOnlyCommitOfANewOwnerThatJoinedOnAnotherConnection(boolean reelectsCoordinator) {
        predecessor.commitOffset(1);
        joinOnAnotherConnection();
        if (reelectsCoordinator) {
            cluster.moveCoordinator(1);
            cluster.moveCoordinator(0);
        }
        cluster.runForMs(2_000);

        consumer.sendCommit(2);
        consumer.closeConnection();

        assertStoredOffset(2);
    }

    @Test
    void dropsACommitOfAClosedConnectionAfterAnotherCommitOfItsGeneration() {
        TestConsumer member = joinOnAnotherConnection();
        cluster.runForMs(2_000);
        member.commitOffset(3);

        consumer.sendCommit(2);
        consumer.closeConnection();

        assertStoredOffset(3);
    }

    /**
     * A protocol limit. In both histories the broker reads an OffsetFetch after the other commit, and later a commit
     * and the close. The consumer sent them at that time, or the network has delayed them since before that commit.
     */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void dropsTheOnlyCommitOfAManuallyAssignedConsumerThatExitsWithoutWaiting(boolean isDelayed) {
        if (isDelayed) {
            byte[] offsetFetch = consumer.client.encodeRequest(consumer.createOffsetFetch(), 7);
            byte[] commit = consumer.client.encodeRequest(consumer.createCommit(2), 7);
            predecessor.commitOffset(1);
            consumer.client.sendBytes(offsetFetch);
            cluster.runForMs(2_000);
            consumer.client.sendBytes(commit);
        } else {
            predecessor.commitOffset(1);
            consumer.sendOffsetFetch();
            consumer.receiveOffset();
            cluster.runForMs(2_000);
            consumer.sendCommit(2);
        }
        consumer.closeConnection();

        assertStoredOffset(1);
    }

    @Test
    void storesTheLastCommitOfAManuallyAssignedConsumerThatHasWaitedForAnEarlierOne() {
        predecessor.commitOffset(1);
        consumer.commitOffset(2);
        cluster.runForMs(2_000);

        consumer.sendCommit(3);
        consumer.closeConnection();

        assertStoredOffset(3);
    }

    @Test
    void probesWithTheFirstByteOfTheResponseOnlyAfterAConflict() {
        predecessor.commitOffset(1);
        predecessor.sendCommit(2);
        cluster.runForMs(100);
        assertThat(predecessor.client.channel.outboundMessages()).hasSize(1);

        consumer.sendCommit(3);
        cluster.runForMs(100);

        assertThat(consumer.client.channel.outboundMessages()).containsExactly(Unpooled.wrappedBuffer(new byte[1]));
        consumer.receiveCommitResponse();
        assertStoredOffset(3);
    }

    @Test
    void busyConnectionDoesNotStarveAHeldCommit() {
        predecessor.commitOffset(1);
        consumer.sendCommit(2);
        cluster.runForMs(100);
        predecessor.sendCommit(3);

        consumer.receiveCommitResponse();
        predecessor.receiveCommitResponse();
        assertStoredOffset(3);
    }

    @Test
    void commitThatTheGroupRejectsDoesNotDelayOrFailAnother() {
        consumer.joinGroup();
        cluster.runForMs(1_000);
        predecessor.sendCommit(1);
        predecessor.client.receiveResponse(OffsetCommitResponseData.class);

        consumer.sendCommit(2);

        assertThat(consumer.client.hasResponseWithin(100)).isTrue();
        assertStoredOffset(2);
    }

    /** The leave waits for the commit or the offset fetch when the close arrives. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void leaveOfTheConsumerProtocolCountsAfterAClose(boolean followsOffsetFetch) {
        var heartbeat = new ConsumerGroupHeartbeatRequestData()
                .setGroupId(GROUP_ID)
                .setMemberId("member")
                .setRebalanceTimeoutMs(50_000)
                .setSubscribedTopicNames(List.of("orders"));
        consumer.memberId = heartbeat.memberId();
        consumer.generation = consumer.client
                .callApi(heartbeat, 1, ConsumerGroupHeartbeatResponseData.class)
                .memberEpoch();
        cluster.suspendCommits();
        if (followsOffsetFetch) {
            predecessor.memberId = consumer.memberId;
            predecessor.generation = consumer.generation;
            predecessor.sendCommit(2);
            consumer.sendOffsetFetch();
        } else {
            consumer.sendCommit(2);
        }
        consumer.client.sendRequest(heartbeat.setMemberEpoch(-1), 1);
        assertThat(consumer.client.hasResponseWithin(100)).isFalse();

        consumer.closeConnection();
        cluster.runForMs(100);
        cluster.resumeCommits();

        assertStoredOffset(2);
        // A client without a generation can commit only if the member has left.
        new TestConsumer().commitOffset(3);
    }

    /** The member commits offset 1 on another connection, and then sends offset 2 on its first one. */
    private void sendHeldCommit() {
        consumer.joinGroup();
        cluster.runForMs(1_000);
        predecessor.memberId = consumer.memberId;
        predecessor.generation = consumer.generation;
        predecessor.commitOffset(1);
        consumer.sendCommit(2);
    }

    /** Returns the connection on which {@code consumer} has joined. */
    private TestConsumer joinOnAnotherConnection() {
        TestConsumer member = new TestConsumer();
        member.joinGroup();
        consumer.memberId = member.memberId;
        consumer.generation = member.generation;
        return member;
    }

    private void assertStoredOffset(long expectedOffset) {
        cluster.runForMs(1_000);
        assertThat(cluster.fetchOffsets().values()).containsExactly(expectedOffset);
    }

    private final class TestConsumer {
        final TestClient client = server.connectClient();
        String memberId = "";
        int generation = -1;

        JoinGroupRequestData createJoin() {
            var request = new JoinGroupRequestData()
                    .setGroupId(GROUP_ID)
                    .setMemberId(memberId)
                    .setProtocolType("consumer")
                    .setSessionTimeoutMs(60_000)
                    .setRebalanceTimeoutMs(50_000);
            request.protocols().add(new JoinGroupRequestData.JoinGroupRequestProtocol().setName("range"));
            return request;
        }

        LeaveGroupRequestData createLeave() {
            return new LeaveGroupRequestData().setGroupId(GROUP_ID).setMemberId(memberId);
        }

        void joinGroup() {
            JoinGroupResponseData join = client.callApi(createJoin(), 2, JoinGroupResponseData.class);
            memberId = join.memberId();
            generation = join.generationId();
            var sync = new SyncGroupRequestData()
                    .setGroupId(GROUP_ID)
                    .setMemberId(memberId)
                    .setGenerationId(generation);
            assertThat(client.callApi(sync, 2, SyncGroupResponseData.class).errorCode())
                    .isZero();
        }

        void sendCommit(long offset) {
            client.sendRequest(createCommit(offset), 7);
        }

        OffsetCommitRequestData createCommit(long offset) {
            var partition = new OffsetCommitRequestData.OffsetCommitRequestPartition().setCommittedOffset(offset);
            var topic = new OffsetCommitRequestData.OffsetCommitRequestTopic()
                    .setName("orders")
                    .setPartitions(List.of(partition));
            return new OffsetCommitRequestData()
                    .setGroupId(GROUP_ID)
                    .setMemberId(memberId)
                    .setGenerationIdOrMemberEpoch(generation)
                    .setTopics(List.of(topic));
        }

        void commitOffset(long offset) {
            sendCommit(offset);
            receiveCommitResponse();
        }

        void receiveCommitResponse() {
            var topic = client.receiveResponse(OffsetCommitResponseData.class)
                    .topics()
                    .getFirst();
            assertThat(topic.partitions().getFirst().errorCode()).isZero();
        }

        void sendOffsetFetch() {
            client.sendRequest(createOffsetFetch(), 7);
        }

        OffsetFetchRequestData createOffsetFetch() {
            return new OffsetFetchRequestData().setGroupId(GROUP_ID).setTopics(null);
        }

        long receiveOffset() {
            return client.receiveResponse(OffsetFetchResponseData.class)
                    .topics()
                    .getFirst()
                    .partitions()
                    .getFirst()
                    .committedOffset();
        }

        void closeConnection() {
            client.channel.finishAndReleaseAll();
        }
    }
}
