package io.runflat.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class BatchCopyTest {
    private final TestCluster cluster = new TestCluster();
    private final TestBroker leader = cluster.getBroker(1);
    private final List<ByteBuf> copies = new ArrayList<>();
    private final List<PartitionError> results = new ArrayList<>();

    @Test
    void heldBatchIsInItsConnectionsCopyUntilItsAppend() {
        cluster.commitValues(1);
        List.of(2, 3).forEach(brokerId -> cluster.getBroker(brokerId).setDiskStalled(true));
        int batchCount = 0;
        while (copies.isEmpty() && batchCount < 10_000) {
            ByteBuf batch = leader.createBatch(++batchCount, -1, -1, -1);
            AppendOrigin origin = new AppendOrigin(
                    new RejectionHistory(),
                    new ClientActivity(),
                    ClientProfile.NO_RETRIES,
                    new CopyingSupport(),
                    0,
                    0,
                    0,
                    () -> 0);
            AppendRequest request = new AppendRequest(origin, 30_000).setBatch(batch, 0, TestBroker.BATCH_SIZE);
            leader.execute(() -> leader.getPartition().append(request, (error, _, _) -> results.add(error)));
            cluster.scheduler.runForMs(1);
        }
        assertThat(copies).hasSize(1);

        List.of(2, 3).forEach(brokerId -> cluster.getBroker(brokerId).setDiskStalled(false));
        cluster.scheduler.runForMs(1_000);

        assertThat(copies).isEmpty();
        assertThat(results).hasSize(batchCount).containsOnly(PartitionError.NONE);
        assertThat(leader.readCommitted()).last().isEqualTo((long) batchCount);
    }

    private final class CopyingSupport implements BatchSupport {
        @Override
        public ByteBuf copyBatch(ByteBuf source, int index, int length) {
            copies.add(source.copy(index, length));
            return copies.getLast();
        }

        @Override
        public void releaseCopy(ByteBuf copy) {
            assertThat(copies.remove(copy)).isTrue();
            copy.release();
        }
    }
}
