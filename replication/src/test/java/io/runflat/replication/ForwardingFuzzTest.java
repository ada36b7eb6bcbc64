package io.runflat.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.runflat.common.RecordBatches;
import io.runflat.replication.protocol.ForwardingMessages;
import io.runflat.replication.protocol.ForwardingMessages.Announcement;
import io.runflat.replication.protocol.ForwardingMessages.Append;
import io.runflat.replication.protocol.ForwardingMessages.Flush;
import io.runflat.replication.protocol.ForwardingMessages.FormerLeader;
import io.runflat.replication.protocol.ForwardingMessages.History;
import io.runflat.replication.protocol.ForwardingMessages.HistoryQuery;
import io.runflat.replication.protocol.ForwardingMessages.Message;
import io.runflat.replication.protocol.ForwardingMessages.Preparation;
import io.runflat.replication.protocol.ForwardingMessages.Probe;
import io.runflat.replication.protocol.ForwardingMessages.Result;
import io.runflat.replication.protocol.ForwardingMessages.Status;
import io.runflat.testkit.fuzz.FuzzMessage;
import io.runflat.testkit.fuzz.FuzzTest;
import io.runflat.testkit.fuzz.RawPeer;
import java.util.List;
import java.util.stream.Stream;

/** A peer sends arbitrary forwarding messages to a leader, which must keep its log and continue to commit. */
class ForwardingFuzzTest extends FuzzTest {
    private static final String SERVICE_NAME = ForwardingMessages.getServiceName(0);

    @Override
    protected List<byte[]> createSeeds() {
        TestCluster cluster = new TestCluster();
        TestBroker leader = cluster.getBroker(1);
        long timeMs = leader.process.getMonotonicMs();
        return Stream.<Message>of(
                        new Probe(0),
                        new Append(
                                1,
                                Append.NO_PREDECESSOR,
                                TestCluster.PARTITION_ID,
                                timeMs,
                                Long.MAX_VALUE,
                                cluster.leaderEpoch,
                                7,
                                0,
                                1_000,
                                false,
                                false,
                                Append.NO_INGRESS_EPOCH,
                                true),
                        new Append(
                                2,
                                1,
                                TestCluster.PARTITION_ID,
                                timeMs,
                                Long.MAX_VALUE,
                                cluster.leaderEpoch,
                                7,
                                0,
                                1_000,
                                true,
                                false,
                                cluster.leaderEpoch,
                                false),
                        new Announcement(3, TestCluster.PARTITION_ID, List.of(1, 2, 3)),
                        new Result(4, Status.APPENDED),
                        new Flush(5, TestCluster.PARTITION_ID, cluster.leaderEpoch),
                        new Preparation(6, TestCluster.PARTITION_ID, 0),
                        new HistoryQuery(7, TestCluster.PARTITION_ID, cluster.leaderEpoch),
                        new History(8, 1, List.of(new FormerLeader(2, 0, 1_000))))
                .map(message -> {
                    ByteBuf bytes = message.writeTo(Unpooled.buffer());
                    if (message instanceof Append) {
                        ByteBuf batch = leader.createBatch(9, RecordBatches.NO_PRODUCER_ID, -1, -1);
                        RecordBatches.setPosition(batch, 0, cluster.leaderEpoch, 1);
                        bytes.writeBytes(batch);
                    }
                    return FuzzMessage.encodeInput(new FuzzMessage(0, ByteBufUtil.getBytes(bytes)));
                })
                .toList();
    }

    @Override
    protected void runInput(byte[] input) {
        TestCluster cluster = new TestCluster();
        TestBroker leader = cluster.getBroker(1);
        cluster.commitValues(0, 1, 2);
        cluster.getBroker(4).crash();

        RawPeer peer = new RawPeer(cluster.scheduler, cluster.network, cluster.getBroker(4).endpoint);
        for (FuzzMessage message : FuzzMessage.decodeInput(input)) {
            peer.connectIfClosed(leader.endpoint, SERVICE_NAME);
            peer.sendMessage(SERVICE_NAME, message.payload());
            cluster.scheduler.runForMs(10);
        }

        assertThat(cluster.waitForResult(leader.append(3)).error).isEqualTo(PartitionError.NONE);
        assertThat(leader.readRange(0, 3)).containsExactly(0L, 1L, 2L);
    }
}
