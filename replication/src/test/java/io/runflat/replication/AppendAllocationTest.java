package io.runflat.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.testkit.AllocationMeter;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The limit holds without escape analysis. */
class AppendAllocationTest {
    private static final int MAX_BYTES_PER_BATCH = 288;
    private static final int BATCH_COUNT = 101;

    private final TestCluster cluster = new TestCluster();
    private final TestBroker leader = cluster.getBroker(1);

    /** Each batch has its own WAL entry. The median excludes the batches that start a chunk. */
    @Test
    void ordinaryAppendAllocatesFewBytes() {
        ClientProfile profile = new ClientProfile(ForwardingPolicy.ALWAYS, true, true, true, true, false);
        AppendOrigin origin = new AppendOrigin(
                new RejectionHistory(), new ClientActivity(), profile, BatchSupport.UNACCOUNTED, 0, 30_000, 0, () -> 0);
        AppendRequest request = new AppendRequest(origin, 30_000);
        Partition partition = leader.getPartition();
        List<Long> offsets = new ArrayList<>();
        AppendCallback callback = (_, baseOffset, _) -> offsets.add(baseOffset);
        List<Long> byteCounts = new ArrayList<>();
        for (int sequence = 0; sequence < BATCH_COUNT; sequence++) {
            request.setBatch(leader.createBatch(sequence, 7, 0, sequence), 0, TestBroker.BATCH_SIZE);
            leader.execute(
                    () -> byteCounts.add(AllocationMeter.measureBytes(() -> partition.append(request, callback))));
            cluster.scheduler.runForMs(20);
        }

        assertThat(offsets).hasSize(BATCH_COUNT).endsWith(BATCH_COUNT - 1L);
        assertThat(byteCounts.stream().sorted().toList().get(BATCH_COUNT / 2)).isLessThanOrEqualTo(MAX_BYTES_PER_BATCH);
    }
}
