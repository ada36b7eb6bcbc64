package io.runflat.controller;

import static io.runflat.metadata.PartitionInfo.NO_BROKER;
import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.common.DirectoryHealth;
import io.runflat.common.PartitionId;
import io.runflat.control.protocol.AlterPartitionsRequest.Action;
import io.runflat.control.protocol.AlterReassignmentsRequest;
import io.runflat.control.protocol.ControllerError;
import io.runflat.metadata.Substitute.Role;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Leader 1 defers its handover during a stall of its disk, and does not admit its substitute. */
class RecoveredLeaderTest extends SubstituteFixture {
    private static final List<Integer> ISR = List.of(1, 2, 3);

    @Test
    void leaderStaysAfterAStallBeyondTheGracePeriod() {
        startCluster(4);
        setLeaderHealth(DirectoryHealth.DEGRADED);
        changeIsr(ISR, List.of(1));
        runForMs(GRACE_PERIOD_MS);
        setLeaderHealth(DirectoryHealth.HEALTHY);
        assertThat(getPartition().shouldBackfill(1)).isTrue();
        changeIsr(ISR, List.of());
        runForMs(5_000);

        assertThat(getSubstitutes()).isEmpty();
        assertThat(getPartition().handoverTarget()).isEqualTo(NO_BROKER);
        assertThat(getPartition().leaderEpoch()).isZero();
    }

    @Test
    void formerLeaderIsReplacedOnceItHasHandedOver() {
        startCluster(5);
        setLeaderHealth(DirectoryHealth.DEGRADED);
        runForMs(GRACE_PERIOD_MS);
        assertThat(sendProposal(Action.COMPLETE_HANDOVER, ISR, null)).isEqualTo(ControllerError.NONE);
        runForMs(1_000);

        assertThat(getPartition().findSlotSubstitute(1, Role.PERMANENT)).isNotNull();
    }

    /** With over 1,000 affected partitions, substitutes are retired after the change of the broker. */
    @Test
    void leaderStaysIfItRecoversBeforeItsSubstituteIsRetired() {
        startCluster(4);
        List<PartitionId> partitionIds = IntStream.range(0, 1_000)
                .mapToObj(index -> cluster.createPartition("topic" + index, 1, 2, 3))
                .toList();
        setLeaderHealth(DirectoryHealth.DEGRADED);
        assertThat(getSubstitutes()).hasSize(1);
        setLeaderHealth(DirectoryHealth.HEALTHY);

        assertThat(partitionIds.stream()
                        .map(cluster::getPartition)
                        .filter(partition -> partition.leaderEpoch() > 0)
                        .count())
                .isZero();
    }

    @Test
    void leaderStaysDuringAReassignmentThatRetainsIt() {
        startCluster(5);
        cluster.send(new AlterReassignmentsRequest(
                List.of(new AlterReassignmentsRequest.Reassignment(partitionId, List.of(1, 2, 5))), true));
        setLeaderHealth(DirectoryHealth.DEGRADED);

        assertThat(getPartition().targetReplicas()).isNotEmpty();
        assertThat(getPartition().leaderEpoch()).isZero();
    }

    private void setLeaderHealth(DirectoryHealth health) {
        cluster.getBroker(1).directory.health = health;
        runForMs(2_000);
    }
}
