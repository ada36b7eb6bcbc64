package io.runflat.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BackfillConnectionTest {
    private static final int PARTITION_COUNT = 60;

    private final TestCluster cluster = new TestCluster();
    private final TestBroker first = cluster.getBroker(1);
    private final TestBroker third = cluster.getBroker(3);

    @Test
    void backfillOfManyReplicasNeedsFewConnections() {
        cluster.partitionCount = PARTITION_COUNT;
        cluster.publishImage();
        cluster.scheduler.runForMs(1_000);
        cluster.isolate(3);
        cluster.commitIsr(1, 2);
        for (int index = 0; index < PARTITION_COUNT; index++) {
            first.selectPartition(index);
            third.selectPartition(index);
            cluster.commitValues(1, 2);
            third.getLog().skipTo(first.getLog().createCommittedSnapshot(), 1, 0);
        }
        cluster.scheduler.runForMs(10_000);
        third.crash();
        cluster.network.unblockAllLinks();
        third.start();
        cluster.sendImage();
        cluster.waitUntil(() -> third.getPartition(PARTITION_COUNT - 1) != null);
        assertThat(third.getPartition(PARTITION_COUNT - 1).countMissingOffsets())
                .isPositive();

        AtomicInteger maxCount = new AtomicInteger();
        cluster.waitUntil(() -> {
            maxCount.accumulateAndGet(cluster.network.countConnections(third.endpoint), Math::max);
            return IntStream.range(0, PARTITION_COUNT)
                    .allMatch(index -> third.getPartition(index).countMissingOffsets() == 0);
        });

        assertThat(maxCount).hasValueBetween(1, 20);
    }
}
