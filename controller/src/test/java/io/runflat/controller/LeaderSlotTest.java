package io.runflat.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.common.DirectoryHealth;
import io.runflat.control.protocol.AlterPartitionsRequest.Action;
import io.runflat.control.protocol.ControllerError;
import io.runflat.metadata.CommitRule;
import io.runflat.metadata.Substitute.Role;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The ISR of a partition whose leader 1 has a degraded directory, and shares its slot with broker 4. */
class LeaderSlotTest extends SubstituteFixture {
    @Test
    void substituteLeavesOnceTheLeaderIsHealthy() {
        admitLeaderSubstitute();
        runForMs(30_000);
        assertThat(getPartition().isr()).containsExactly(1, 2, 3, 4);

        setHealth(1, DirectoryHealth.HEALTHY);
        assertThat(getPartition().isr()).containsExactly(1, 2, 3);
        assertThat(releaseReplicas()).isEqualTo(ControllerError.NONE);
        assertThat(getPartition().leaderEpoch()).isZero();
    }

    @Test
    void formerLeaderLeavesTheSlotToItsSubstitute() {
        admitLeaderSubstitute();
        assertThat(sendProposal(Action.COMPLETE_HANDOVER, getPartition().isr(), null))
                .isEqualTo(ControllerError.NONE);

        assertThat(getPartition().isr()).containsExactly(2, 3, 4);
    }

    @Test
    void sharedSlotCountsOnceForTheCommitRuleAndTheMinimum() {
        admitLeaderSubstitute();
        cluster.crashBroker(3);
        assertThat(getPartition().isr()).containsExactly(1, 2, 4);
        assertThat(getPartition().commitRule()).isEqualTo(CommitRule.LEAVING_QUORUM);

        setHealth(2, DirectoryHealth.FULL);
        assertThat(getPartition().isr()).containsExactly(1, 2, 4);
    }

    @Test
    void followerAndItsSubstituteCannotShareTheIsr() {
        startCluster(4);
        CompletableFuture<Void> shutdown = cluster.getBroker(3).lifecycle.shutDown(10_000);
        runForMs(500);
        assertThat(shutdown).isNotDone();

        assertThat(sendProposal(Action.CHANGE_ISR, List.of(1, 2, 3, 4), null))
                .isEqualTo(ControllerError.INVALID_REQUEST);
    }

    @Test
    void degradedFollowerStaysBesideADegradedLeaderWithoutASubstitute() {
        startCluster(3);
        setHealth(1, DirectoryHealth.DEGRADED);
        setHealth(3, DirectoryHealth.DEGRADED);

        assertThat(getPartition().isr()).containsExactly(1, 2, 3);
    }

    @Test
    void permanentSubstituteCopiesTheLogWhileTheLeaderStays() {
        admitLeaderSubstitute();
        changeIsr(List.of(1, 2, 3, 4), List.of(1, 4));
        runForMs(GRACE_PERIOD_MS);
        assertThat(getPartition().findSlotSubstitute(1, Role.PERMANENT)).isNotNull();
        assertThat(getPartition().shouldBackfill(4)).isTrue();
        changeIsr(List.of(1, 2, 3, 4), List.of(1));
        assertThat(getPartition().getReleasableReplicas()).isEmpty();

        setHealth(1, DirectoryHealth.HEALTHY);
        assertThat(getPartition().shouldBackfill(1)).isTrue();
        changeIsr(List.of(1, 2, 3), List.of());
        assertThat(releaseReplicas()).isEqualTo(ControllerError.NONE);
        assertThat(getSubstitutes()).isEmpty();
        assertThat(getPartition().leaderEpoch()).isZero();
    }

    private void admitLeaderSubstitute() {
        startCluster(4);
        setHealth(1, DirectoryHealth.DEGRADED);
        changeIsr(List.of(1, 2, 3, 4), List.of(4));
    }

    private void setHealth(int brokerId, DirectoryHealth health) {
        cluster.getBroker(brokerId).directory.health = health;
        runForMs(2_000);
    }
}
