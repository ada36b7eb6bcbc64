package io.runflat.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.common.DirectoryHealth;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The directory of broker 3 recovers, with many followers outside the ISR. */
class RejoinPacingTest {
    private static final int PARTITION_COUNT = 40;

    private final TestCluster cluster = new TestCluster();
    private final TestBroker follower = cluster.getBroker(3);

    @BeforeEach
    void degradeDirectory() {
        cluster.partitionCount = PARTITION_COUNT;
        cluster.publishImage();
        cluster.scheduler.runForMs(500);
        follower.setDiskStalled(true);
        cluster.commitValues(1);
        cluster.waitUntil(() -> follower.directory.getHealth() == DirectoryHealth.DEGRADED);
        follower.reportedHealth = DirectoryHealth.DEGRADED;
        cluster.electLeader(1, List.of(1, 2));
        follower.setDiskStalled(false);
    }

    @Test
    void followersSubscribeOneAfterAnother() {
        recoverDirectory();
        assertThat(countRejoinedFollowers()).isBetween(1L, PARTITION_COUNT / 2L);

        cluster.scheduler.runForMs(2_000);
        assertThat(countRejoinedFollowers()).isEqualTo(PARTITION_COUNT);
    }

    @Test
    void followersAlsoWaitBeforeTheMetadataShowsTheRecovery() {
        cluster.waitUntil(() -> follower.directory.getHealth() == DirectoryHealth.HEALTHY);
        cluster.scheduler.runForMs(200);

        assertThat(countRejoinedFollowers()).isBetween(1L, PARTITION_COUNT / 2L);
    }

    @Test
    void followersDoNotWaitIfTheIsrNeedsThem() {
        cluster.getBroker(2).reportedHealth = DirectoryHealth.DEGRADED;
        recoverDirectory();

        assertThat(countRejoinedFollowers()).isEqualTo(PARTITION_COUNT);
    }

    private void recoverDirectory() {
        cluster.waitUntil(() -> follower.directory.getHealth() == DirectoryHealth.HEALTHY);
        follower.reportedHealth = DirectoryHealth.HEALTHY;
        cluster.publishImage();
        cluster.scheduler.runForMs(200);
    }

    private long countRejoinedFollowers() {
        return IntStream.range(0, PARTITION_COUNT)
                .filter(index -> {
                    follower.selectPartition(index);
                    return follower.getLog().getEndEpoch() == cluster.leaderEpoch;
                })
                .count();
    }
}
