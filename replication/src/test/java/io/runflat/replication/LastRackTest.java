package io.runflat.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.common.DirectoryHealth;
import io.runflat.metadata.Substitute;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * The rack of broker 3 has failed. Its substitute, broker 4, is in the rack of leader 1. Broker 2 is in a second rack.
 */
class LastRackTest {
    private final TestCluster cluster = new TestCluster();
    private final TestBroker leader = cluster.getBroker(1);
    private final TestBroker second = cluster.getBroker(2);

    @BeforeEach
    void substituteFirstRack() {
        List.of(1, 2, 3, 4).forEach(id -> cluster.getBroker(id).rack = "rack-" + id % 3);
        cluster.getBroker(3).crash();
        cluster.getBroker(3).fenced = true;
        cluster.replicas = List.of(1, 2, 3, 4);
        cluster.substitutes = List.of(new Substitute(4, 3, Substitute.Role.TEMPORARY));
        cluster.commitIsr(1, 2);
        cluster.waitForCatchUp(4);
        cluster.commitIsr(1, 2, 4);
        cluster.commitValues(0);
    }

    @Test
    void rejectsWritesOnceTheSecondRackIsFenced() {
        second.crash();
        second.fenced = true;
        cluster.commitIsr(1, 4);
        assertThat(appendValue()).isEqualTo(PartitionError.NOT_ENOUGH_REPLICAS);

        second.start();
        second.fenced = false;
        cluster.publishImage();
        cluster.waitForCatchUp(2);
        cluster.commitValues(2);
    }

    @Test
    void rejectsWritesWithoutAControllerOnceTheMemberInTheSecondRackIsUnavailable() {
        cluster.isolate(2);
        appendValue();
        cluster.scheduler.runForMs(1_100);
        assertThat(appendValue()).isEqualTo(PartitionError.NOT_ENOUGH_REPLICAS);

        cluster.network.unblockAllLinks();
        cluster.waitForCatchUp(2);
        cluster.scheduler.runForMs(100);
        cluster.commitValues(2);
    }

    @Test
    void rejectsWritesWithoutAControllerOnceAFollowerOutsideTheIsrIsSilent() {
        cluster.commitIsr(1, 4);
        cluster.isolate(2);
        for (int index = 0; index < 16; index++) {
            appendValue();
            cluster.scheduler.runForMs(100);
        }
        // Without a lease, an idle leader cannot rule out a successor.
        assertThat(appendValue()).isIn(PartitionError.NOT_ENOUGH_REPLICAS, PartitionError.NOT_LEADER_OR_FOLLOWER);

        cluster.network.unblockAllLinks();
        cluster.waitForCatchUp(2);
        cluster.scheduler.runForMs(100);
        cluster.commitValues(2);
    }

    @ParameterizedTest
    @CsvSource({"true, true", "true, false", "false, true", "false, false"})
    void rejectsTheFirstWriteToAnIdlePartitionWithoutAController(boolean isInIsr, boolean crashes) {
        if (!isInIsr) {
            cluster.commitIsr(1, 4);
        }
        cluster.scheduler.runForMs(3_000);
        cluster.commitValues(1);
        cluster.scheduler.runForMs(3_000);
        if (crashes) {
            second.crash();
        } else {
            cluster.isolate(2);
        }
        cluster.scheduler.runForMs(1_600);

        assertThat(appendValue()).isIn(PartitionError.NOT_ENOUGH_REPLICAS, PartitionError.NOT_LEADER_OR_FOLLOWER);
    }

    @Test
    void hidesAStalledDiskInTheSecondRack() {
        second.setDiskStalled(true);
        cluster.commitValues(1);
        cluster.waitUntil(() -> second.directory.getHealth() == DirectoryHealth.DEGRADED);
        second.reportedHealth = DirectoryHealth.DEGRADED;
        cluster.commitIsr(1, 4);
        for (int index = 0; index < 20; index++) {
            cluster.commitValues(index);
            cluster.scheduler.runForMs(index % 10 == 0 ? 3_000 : 100);
        }
        assertThat(second.getLog().getEndOffset()).isLessThan(leader.getLog().getEndOffset());
    }

    /** A follower without streams closes its connection after 10 s. */
    @Test
    @ExpectedToFail(value = "quorum-2-rack-rule-rejects-after-10s", withExceptions = AssertionError.class)
    void hidesADiskStallOf20SecondsInTheSecondRack() {
        second.setDiskStalled(true);
        cluster.commitValues(1);
        cluster.waitUntil(() -> second.directory.getHealth() == DirectoryHealth.DEGRADED);
        second.reportedHealth = DirectoryHealth.DEGRADED;
        cluster.commitIsr(1, 4);

        for (int elapsedMs = 0; elapsedMs <= 20_000; elapsedMs += 500) {
            assertThat(appendValue()).as("append after %d ms", elapsedMs).isEqualTo(PartitionError.NONE);
            cluster.scheduler.runForMs(500);
        }
    }

    @Test
    void newLeaderAcceptsWritesBeforeTheSecondRackHasSubscribed() {
        cluster.electLeader(4, List.of(1, 4), 1, 4);
        cluster.scheduler.runForMs(100);

        cluster.commitValues(1);
    }

    @Test
    void substituteInTheRackOfItsOriginalCounts() {
        cluster.getBroker(3).rack = leader.rack;
        second.crash();
        second.fenced = true;
        cluster.commitIsr(1, 4);

        cluster.commitValues(1);
    }

    private PartitionError appendValue() {
        return cluster.waitForResult(leader.append(1)).error;
    }
}
