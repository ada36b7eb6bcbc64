package io.runflat.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.common.DirectoryHealth;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads continue while the directory of one follower is full. */
class FullFollowerTest {
    private final TestCluster cluster = new TestCluster();
    private final TestBroker first = cluster.getBroker(1);
    private final TestBroker second = cluster.getBroker(2);
    private final TestBroker third = cluster.getBroker(3);

    @BeforeEach
    void fillDirectory() {
        cluster.commitValues(1);
        cluster.waitForCatchUp(3);
        third.fileSystem.setFull(true);
        cluster.waitUntil(() -> third.directory.getHealth() == DirectoryHealth.FULL);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void fullFollowerReplacesAFencedIsrMember(boolean lacksRecords) {
        third.reportedHealth = DirectoryHealth.FULL;
        cluster.commitIsr(1, 2);
        if (lacksRecords) {
            cluster.commitValues(2, 3);
        }
        cluster.waitForCatchUp(2);
        first.crash();
        first.fenced = true;
        cluster.electLeader(2, List.of(1, 2));

        cluster.waitUntil(() ->
                cluster.proposals.stream().anyMatch(proposal -> proposal.isr().contains(3)));
        cluster.commitIsr(2, 3);
        cluster.waitUntil(second.getPartition()::isEpochMarkerCommitted);
    }

    @Test
    void writesContinueWithoutAController() {
        TestBroker.AppendResult result = first.append(2);
        cluster.scheduler.runForMs(5_000);

        assertThat(result.error).isEqualTo(PartitionError.NONE);
    }

    @Test
    void fullFollowerConfirmsTheLeaderWithoutAController() {
        first.append(2);
        cluster.scheduler.runForMs(15_000);
        assertThat(third.getLog().getEndOffset()).isEqualTo(1);
        assertThat(first.getPartition().isLeadershipConfirmed()).isTrue();
        long queryTimeNanos = first.process.getMonotonicNanos();
        cluster.scheduler.runUntil(() -> first.getPartition().confirmLeadershipAfter(queryTimeNanos), 100);

        third.fileSystem.setFull(false);
        cluster.waitForCatchUp(3);
        assertThat(third.readCommitted()).containsExactly(1L, 2L);
    }
}
