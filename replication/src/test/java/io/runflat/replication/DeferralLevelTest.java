package io.runflat.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.runflat.storage.DeferralLevel;
import io.runflat.storage.StorageConfig;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A replica's role selects the level from which its directory defers its second write. */
class DeferralLevelTest {
    /** Each tick raises the level once, so this is the duration of the first level. */
    private static final long TICK_MS = 60_000;

    /** Below the size that is always shared, and most of a WAL block, so that the WAL uses shared files. */
    private static final int BATCH_SIZE = 3_000;

    private static final int BATCH_COUNT = 250;

    private final TestCluster cluster = new TestCluster();
    private final List<TestBroker> replicas =
            cluster.replicas.stream().map(cluster::getBroker).toList();

    /** Broker 1 leads first, so 2 tests a change of roles. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void leaderStaysSortedAtTheFirstLevel(int leaderId) {
        commitBatchesAtLevel(DeferralLevel.FOLLOWERS, leaderId);

        TestBroker leader = cluster.getBroker(leaderId);
        assertThat(leader.getLog().getRanges().listHeldRanges()).isNotEmpty();
        assertThat(leader.directory.getUnsortedBytes()).isZero();
        assertThat(replicas)
                .filteredOn(broker -> broker != leader)
                .allSatisfy(follower ->
                        assertThat(follower.directory.getUnsortedBytes()).isPositive());
    }

    @Test
    void leaderDefersAtTheSecondLevel() {
        commitBatchesAtLevel(DeferralLevel.ALL, 1);

        assertThat(replicas)
                .allSatisfy(broker ->
                        assertThat(broker.directory.getUnsortedBytes()).isPositive());
    }

    private void commitBatchesAtLevel(DeferralLevel level, int leaderId) {
        replicas.forEach(DeferralLevelTest::restartWithForcedDeferral);
        cluster.electLeader(1, List.of(1, 2, 3));
        cluster.electLeader(leaderId, List.of(1, 2, 3));
        cluster.scheduler.runUntil(
                () -> replicas.stream().allMatch(broker -> broker.directory.getDeferralLevel() == level), 3 * TICK_MS);

        TestBroker leader = cluster.getBroker(leaderId);
        for (int index = 0; index < BATCH_COUNT; index++) {
            byte[] filling = new byte[BATCH_SIZE - TestBroker.BATCH_SIZE];
            new SplittableRandom(index).nextBytes(filling);
            ByteBuf batch = leader.extendBatch(leader.createBatch(index, -1, -1, -1), filling);
            assertThat(cluster.waitForResult(leader.appendBatch(batch, TestBroker.NO_CONNECTION)).error)
                    .isEqualTo(PartitionError.NONE);
        }
        assertThat(replicas).map(broker -> broker.directory.getDeferralLevel()).containsOnly(level);
    }

    private static void restartWithForcedDeferral(TestBroker broker) {
        StorageConfig.Deferral deferral = new StorageConfig.Deferral(256, 0, 10 * TICK_MS);
        StorageConfig tiny = broker.storageConfig.withMemoryBudget(512 * 1024);
        // With tiny runs, a flush of references would be mostly padding.
        broker.storageConfig = new StorageConfig(
                tiny.memory(),
                tiny.wal(),
                new StorageConfig.Segments(8_192, 32_768, 1_024, 4, 2_048, 65_536),
                new StorageConfig.Sharing(4_096, 0.8, 8, 1 << 30, deferral),
                new StorageConfig.Timing(TICK_MS, 500, 5_000, TICK_MS, 3_000, 86_400_000),
                tiny.scrub());
        broker.crash();
        broker.start();
    }
}
