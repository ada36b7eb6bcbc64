package io.runflat.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.common.DirectoryHealth;
import io.runflat.control.protocol.AlterPartitionsRequest.Action;
import io.runflat.control.protocol.AlterReassignmentsRequest;
import io.runflat.control.protocol.ControllerError;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Leader 1 is asked to hand over, and its target reads a backlog. */
class HandoverExtensionTest extends SubstituteFixture {
    @BeforeEach
    void requestHandover() {
        startCluster(3);
        cluster.send(new AlterReassignmentsRequest(
                List.of(new AlterReassignmentsRequest.Reassignment(partitionId, List.of(2, 3))), true));
        assertThat(getPartition().handoverTarget()).isEqualTo(2);
    }

    @Test
    void extensionsDelayTheElectionForTwentySecondsAndChangeNoEpoch() {
        int partitionEpoch = getPartition().partitionEpoch();
        for (int elapsedMs = 0; elapsedMs < 19_500; elapsedMs += 300) {
            assertThat(extendHandover()).isEqualTo(ControllerError.NONE);
            runForMs(300);
        }
        assertThat(getPartition().partitionEpoch()).isEqualTo(partitionEpoch);

        for (int elapsedMs = 0; elapsedMs < 1_500 && getPartition().leaderEpoch() == 0; elapsedMs += 300) {
            var _ = extendHandover();
            runForMs(300);
        }
        assertThat(getPartition().leaderEpoch()).isPositive();
    }

    @Test
    void leaderWithAFullDiskGetsNoExtension() {
        assertThat(extendHandover()).isEqualTo(ControllerError.NONE);
        cluster.getBroker(1).directory.health = DirectoryHealth.FULL;
        runForMs(200);

        assertThat(extendHandover()).isEqualTo(ControllerError.INVALID_REQUEST);
    }

    private ControllerError extendHandover() {
        return sendProposal(Action.EXTEND_HANDOVER, getPartition().isr(), null);
    }
}
