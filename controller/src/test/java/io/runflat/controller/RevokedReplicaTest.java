package io.runflat.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.common.DirectoryHealth;
import io.runflat.control.protocol.ElectLeadersRequest;
import io.runflat.metadata.Substitute;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * The directory of broker 3's replica fails while the others are down, and a forced election then revokes that replica.
 */
class RevokedReplicaTest extends SubstituteFixture {
    @BeforeEach
    void createCluster() {
        startCluster(4);
    }

    @Test
    void replicaInTheOnlyDirectoryKeepsItsSubstitute() {
        assertSubstituteAfterAForcedElection();
    }

    @Test
    @ExpectedToFail(value = "revoked-replica-in-failed-directory", withExceptions = AssertionError.class)
    void replicaBesideAHealthyDirectoryKeepsItsSubstitute() {
        cluster.extraDirectories = List.of(cluster.createDirectory());
        cluster.restartBroker(3);
        cluster.extraDirectories = List.of();
        changeIsr(List.of(1, 2, 3), List.of());

        assertSubstituteAfterAForcedElection();
    }

    private void assertSubstituteAfterAForcedElection() {
        cluster.getBroker(3).directory.health = DirectoryHealth.FAILED;
        List.of(1, 2).forEach(cluster::crashBroker);
        List.of(1, 2).forEach(cluster::restartBroker);
        cluster.reportPosition(partitionId, 1, 0, 5);
        var target = new ElectLeadersRequest.Target(partitionId, getPartition().leaderEpoch());
        cluster.send(new ElectLeadersRequest(ElectLeadersRequest.Type.FORCED, List.of(target), false));
        runForMs(3 * RETURN_DELAY_MS);

        assertThat(getPartition().leader()).isEqualTo(1);
        assertThat(getSubstitutes()).as("substitutes").contains(new Substitute(4, 3, Substitute.Role.TEMPORARY));
    }
}
