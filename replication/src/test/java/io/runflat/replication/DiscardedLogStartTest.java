package io.runflat.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Broker 3 has offsets 0 to 9 and wins a forced election. Broker 2 has rejoined the ISR from the discarded history, which appended
 * offsets 10 to 19 and then raised the log start to 5, as the group log does after a snapshot.
 */
class DiscardedLogStartTest {
    private static final List<Long> SURVIVING_VALUES =
            LongStream.range(0, 10).boxed().toList();

    private final TestCluster cluster = new TestCluster();
    private final TestBroker first = cluster.getBroker(1);
    private final TestBroker second = cluster.getBroker(2);
    private final TestBroker third = cluster.getBroker(3);

    @BeforeEach
    void forceElectionOfAReplicaThatMissedADeletion() {
        cluster.commitValues(LongStream.range(0, 10).toArray());
        cluster.waitUntil(() -> third.getLog().getDurableOffset() == 10);
        third.crash();
        cluster.commitIsr(1, 2);
        cluster.commitValues(LongStream.range(10, 20).toArray());
        List<PartitionError> results = new ArrayList<>();
        first.execute(() -> first.getPartition().advanceLogStartOffset(5, 5_000, results::add));
        cluster.waitUntil(() -> !results.isEmpty());
        assertThat(results).containsExactly(PartitionError.NONE);

        first.crash();
        third.start();
        cluster.forcedElectionEpoch = cluster.leaderEpoch + 1;
        cluster.electLeader(3, List.of(3));
        cluster.waitUntil(() -> second.getLog().getEndEpoch() == cluster.leaderEpoch);
        cluster.commitIsr(3, 2);
        cluster.waitForCatchUp(2);
        cluster.scheduler.runForMs(10_000);
    }

    @Test
    void forcedLeaderKeepsTheRecordsBelowADiscardedLogStart() {
        assertThat(third.readCommitted()).isEqualTo(SURVIVING_VALUES);
    }

    @Test
    @ExpectedToFail(value = "log-start-survives-forced-election", withExceptions = AssertionError.class)
    void nextLeaderKeepsTheRecordsBelowADiscardedLogStart() {
        cluster.electLeader(2, List.of(2, 3));
        cluster.waitForCatchUp(3);

        assertThat(second.readCommitted()).isEqualTo(SURVIVING_VALUES);
    }
}
