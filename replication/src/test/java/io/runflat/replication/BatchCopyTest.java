package io.runflat.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class BatchCopyTest {
    private final TestCluster cluster = new TestCluster();
    private final TestBroker leader = cluster.getBroker(1);
    private final Set<AppendCallback> copyOwners = new HashSet<>();
    private final List<PartitionError> results = new ArrayList<>();

    @Test
    void heldBatchIsInItsCallbacksCopyUntilItsAppend() {
        cluster.commitValues(1);
        List.of(2, 3).forEach(brokerId -> cluster.getBroker(brokerId).setDiskStalled(true));
        int batchCount = 0;
        while (copyOwners.isEmpty() && batchCount < 10_000) {
            ByteBuf batch = leader.createBatch(++batchCount, -1, -1, -1);
            leader.execute(
                    () -> leader.getPartition().append(batch, 0, TestBroker.BATCH_SIZE, 30_000, new CopyingCallback()));
            cluster.scheduler.runForMs(1);
        }
        assertThat(copyOwners).hasSize(1);

        List.of(2, 3).forEach(brokerId -> cluster.getBroker(brokerId).setDiskStalled(false));
        cluster.scheduler.runForMs(1_000);

        assertThat(copyOwners).isEmpty();
        assertThat(results).hasSize(batchCount).containsOnly(PartitionError.NONE);
        assertThat(leader.readCommitted()).last().isEqualTo((long) batchCount);
    }

    private final class CopyingCallback implements AppendCallback {
        private ByteBuf copy;

        @Override
        public void onAppendComplete(PartitionError error, long baseOffset) {
            results.add(error);
        }

        @Override
        public ByteBuf copyBatch(ByteBuf source, int index, int length) {
            copyOwners.add(this);
            copy = source.copy(index, length);
            return copy;
        }

        @Override
        public void releaseBatchCopy() {
            if (copyOwners.remove(this)) {
                copy.release();
            }
        }
    }
}
