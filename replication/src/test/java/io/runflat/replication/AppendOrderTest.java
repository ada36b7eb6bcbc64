package io.runflat.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.runflat.common.RecordBatches;
import io.runflat.replication.TestBroker.AppendResult;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The order of batches without a producer ID. */
class AppendOrderTest {
    private final TestCluster cluster = new TestCluster();

    @Test
    void batchDoesNotOvertakeTheRetryOfARefusedOne() {
        cluster.getBroker(1).grantLease(60_000);
        TestBroker leader = cluster.getBroker(1);
        ByteBuf first = createBatch(1);
        cluster.commitIsr(1);
        assertThat(cluster.waitForResult(leader.appendBatch(first, 1)).error)
                .isEqualTo(PartitionError.NOT_ENOUGH_REPLICAS);
        cluster.commitIsr(1, 2, 3);

        assertThat(cluster.waitForResult(leader.appendFromClient(2, 1)).error)
                .isEqualTo(PartitionError.EARLIER_BATCH_REFUSED);
        leader.appendFromClient(100, 2);
        leader.appendBatch(first, 1);
        cluster.waitForResult(leader.appendFromClient(2, 1));
        assertThat(leader.readCommitted()).containsExactly(100L, 1L, 2L);
    }

    @Test
    void slowDisksDelayBatchesAndRefuseNone() {
        List.of(1, 2, 3).forEach(id -> cluster.getBroker(id).setDiskStalled(true));
        List<AppendResult> results = LongStream.range(0, 1_000)
                .mapToObj(value -> cluster.getBroker(1).appendFromClient(value, 1))
                .toList();
        cluster.scheduler.runForMs(2_000);
        assertThat(cluster.getBroker(1).getLog().getEndOffset()).isLessThan(results.size());
        List.of(1, 2, 3).forEach(id -> cluster.getBroker(id).setDiskStalled(false));

        for (int index = 0; index < results.size(); index++) {
            assertThat(cluster.waitForResult(results.get(index)).baseOffset).isEqualTo(index);
        }
    }

    @Test
    void unconfirmedLeaderWithTooFewReplicasSendsClientsElsewhere() {
        cluster.isolate(1);

        for (int value = 0; value < 2; value++) {
            assertThat(cluster.waitForResult(cluster.getBroker(1).append(value)).error)
                    .isEqualTo(PartitionError.NOT_LEADER_OR_FOLLOWER);
        }
    }

    private ByteBuf createBatch(long value) {
        return cluster.getBroker(1).createBatch(value, RecordBatches.NO_PRODUCER_ID, -1, -1);
    }
}
