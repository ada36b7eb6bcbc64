package io.runflat.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.runflat.common.LogPosition;
import io.runflat.replication.protocol.ConnectionKind;
import io.runflat.replication.protocol.FollowerMessages;
import io.runflat.replication.protocol.LookupRequest;
import io.runflat.replication.protocol.ProducerRowRequest;
import io.runflat.replication.protocol.RangeRequest;
import io.runflat.replication.protocol.Subscription;
import io.runflat.storage.TimestampQuery;
import io.runflat.testkit.fuzz.FuzzMessage;
import io.runflat.testkit.fuzz.FuzzTest;
import io.runflat.testkit.fuzz.RawPeer;
import java.util.List;
import java.util.stream.Stream;

/** Broker 3 sends arbitrary messages to a live leader, which must keep its log and continue to commit without it. */
class LeaderFuzzTest extends FuzzTest {
    private static final List<String> SERVICES = List.of(
            ConnectionKind.LIVE.getServiceName(0),
            ConnectionKind.CATCH_UP.getServiceName(0),
            RangeRequest.getServiceName(0),
            LookupRequest.getServiceName(0),
            ProducerRowRequest.getServiceName(0));
    private static final long STREAM_ID = 9;

    @Override
    protected List<byte[]> createSeeds() {
        ByteBuf repair = Unpooled.buffer();
        new RangeRequest(TestCluster.PARTITION_ID, 1, 9, 2, RangeRequest.Purpose.BACKGROUND).writeTo(repair);
        Stream<byte[]> inputs = Stream.of(LogPosition.EMPTY, new LogPosition(0, 2), new LogPosition(0, 9))
                .flatMap(end -> Stream.of(createConnectionInput(0, end), createConnectionInput(1, end)));
        ByteBuf lookup = Unpooled.buffer();
        new LookupRequest(TestCluster.PARTITION_ID, new TimestampQuery.AtLeast(0, 1), 3).writeTo(lookup);
        ByteBuf row = Unpooled.buffer();
        new ProducerRowRequest(TestCluster.PARTITION_ID, 7, 3).writeTo(row);
        return Stream.concat(
                        inputs,
                        Stream.of(
                                FuzzMessage.encodeInput(new FuzzMessage(2, ByteBufUtil.getBytes(repair))),
                                FuzzMessage.encodeInput(new FuzzMessage(3, ByteBufUtil.getBytes(lookup))),
                                FuzzMessage.encodeInput(new FuzzMessage(4, ByteBufUtil.getBytes(row)))))
                .toList();
    }

    private static byte[] createConnectionInput(int selector, LogPosition end) {
        TestBroker follower = new TestCluster().getBroker(3);
        ByteBuf subscription = Unpooled.buffer();
        FollowerMessages.writeHeader(subscription, FollowerMessages.NO_ECHO, 0);
        FollowerMessages.writeSubscribe(
                subscription,
                new Subscription(STREAM_ID, TestCluster.PARTITION_ID, 2, 3, 1, follower.directory.getId(), end));
        ByteBuf reports = Unpooled.buffer();
        FollowerMessages.writeHeader(reports, 0, 1_000);
        FollowerMessages.writeReport(reports, STREAM_ID, 2, 4, 4, true);
        FollowerMessages.writeLogStartDurable(reports, STREAM_ID, 1);
        FollowerMessages.writeUnsubscribe(reports, STREAM_ID);
        return FuzzMessage.encodeInput(
                new FuzzMessage(selector, ByteBufUtil.getBytes(subscription)),
                new FuzzMessage(selector, ByteBufUtil.getBytes(reports)));
    }

    @Override
    protected void runInput(byte[] input) {
        TestCluster cluster = new TestCluster();
        TestBroker leader = cluster.getBroker(1);
        cluster.commitValues(0, 1, 2);
        cluster.getBroker(3).crash();
        cluster.leaderEpoch++;
        cluster.electLeader(1, List.of(1, 2));
        cluster.commitValues(3);
        leader.execute(() -> leader.getPartition().advanceLogStartOffset(1, 1_000, _ -> {}));

        RawPeer peer = new RawPeer(cluster.scheduler, cluster.network, cluster.getBroker(3).endpoint);
        for (FuzzMessage message : FuzzMessage.decodeInput(input)) {
            peer.connectIfClosed(leader.endpoint, message.selectFrom(SERVICES));
            peer.sendMessage(message.selectFrom(SERVICES), message.payload());
            cluster.scheduler.runForMs(10);
        }

        // A subscription in the name of broker 2 displaces that follower for the rest of its leader epoch. One for the
        // next epoch waits for it, so the leader must see the reset before the election.
        cluster.network.resetConnections(cluster.getBroker(3).endpoint, 1);
        cluster.scheduler.runForMs(10);
        cluster.getBroker(3).fenced = true;
        cluster.electLeader(1, List.of(1, 2));
        cluster.commitValues(4);
        assertThat(leader.readCommitted()).containsExactly(1L, 2L, 3L, 4L);
    }
}
