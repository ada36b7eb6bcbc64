package io.runflat.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.common.Endpoint;
import io.runflat.control.protocol.AlterVotersRequest;
import io.runflat.control.protocol.ControllerError;
import io.runflat.control.protocol.DescribeQuorumRequest;
import io.runflat.control.protocol.Outcome;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class VoterControlTest {
    private static final int NEW_ID = 1004;
    private static final Endpoint NEW_ENDPOINT = new Endpoint("controller-4", 9093);
    private static final AlterVotersRequest ADDITION = new AlterVotersRequest(NEW_ID, NEW_ENDPOINT, false);
    private static final AlterVotersRequest REMOVAL = new AlterVotersRequest(NEW_ID, null, false);
    private static final Set<Integer> FOUR_IDS = Set.of(1001, 1002, 1003, NEW_ID);

    private final TestCluster cluster = new TestCluster(3);
    private final TestLog log = cluster.log;

    @Test
    void respondsAfterTheFinalConfiguration() {
        CompletableFuture<Outcome> response = cluster.sendAsync(ADDITION);
        cluster.scheduler.runForMs(2 * VoterControl.CHANGE_TIMEOUT_MS / 3);
        assertThat(log.requestedVoterIds).containsExactly(FOUR_IDS);
        assertThat(response).isNotDone();
        assertThat(listVoterIds()).doesNotContain(NEW_ID);

        log.stableVoterIds = FOUR_IDS;

        assertThat(cluster.scheduler.runUntilComplete(response)).isEqualTo(Outcome.SUCCESS);
        assertThat(listVoterIds()).isEqualTo(FOUR_IDS);
        assertThat(cluster.send(ADDITION).error()).isEqualTo(ControllerError.DUPLICATE_VOTER);
        assertThat(cluster.send(new AlterVotersRequest(NEW_ID, NEW_ENDPOINT, true)))
                .isEqualTo(Outcome.SUCCESS);
    }

    @Test
    void cancelsUnlessEveryStayingVoterHasTheIntent() {
        log.missingIndexesByFollower.put(1003, (long) log.committed.size());

        Outcome outcome = cluster.send(ADDITION);

        assertThat(outcome.error()).isEqualTo(ControllerError.TIMED_OUT);
        assertThat(outcome.message()).contains("controllers [1003] have not stored it");
        assertThat(log.requestedVoterIds).isEmpty();
        log.missingIndexesByFollower.clear();
        completeChange(ADDITION);
    }

    @Test
    void waitsUntilHalfOfTheBrokersHaveTheIntent() {
        cluster.crashBroker(2);
        cluster.crashBroker(3);
        CompletableFuture<Outcome> response = cluster.sendAsync(ADDITION);
        cluster.scheduler.runForMs(5_000);
        assertThat(log.requestedVoterIds).isEmpty();

        cluster.restartBroker(2);
        cluster.scheduler.runForMs(5_000);

        assertThat(log.requestedVoterIds).containsExactly(FOUR_IDS);
        assertThat(response).isNotDone();
    }

    @Test
    void doesNotCancelWhileTheConfigurationMayChange() {
        var _ = cluster.sendAsync(ADDITION);
        cluster.scheduler.runForMs(2 * VoterControl.CHANGE_TIMEOUT_MS);

        log.stableVoterIds = FOUR_IDS;
        cluster.scheduler.runForMs(200);

        assertThat(listVoterIds()).isEqualTo(FOUR_IDS);
    }

    @Test
    void successorContinuesTheChange() {
        log.missingIndexesByFollower.put(1003, (long) log.committed.size());
        CompletableFuture<Outcome> response = cluster.sendAsync(ADDITION);
        cluster.scheduler.runForMs(500);

        cluster.electController(TestCluster.SECOND_CONTROLLER);
        log.missingIndexesByFollower.clear();

        assertThat(cluster.scheduler.runUntilComplete(response))
                .isEqualTo(new Outcome(ControllerError.TIMED_OUT, null));
        cluster.waitUntil(() -> log.requestedVoterIds.contains(FOUR_IDS), 10_000);
    }

    @Test
    void rejectsSecondChangeWhileOneIsPending() {
        var _ = cluster.sendAsync(ADDITION);
        cluster.scheduler.runForMs(100);

        assertRejected(new AlterVotersRequest(1005, new Endpoint("controller-5", 9093), false), "is in progress");
    }

    @Test
    void keepsThreeVoters() {
        assertRejected(new AlterVotersRequest(1003, null, false), "at least 3 voters");
    }

    @Test
    void neverAddsRemovedIdAgain() {
        completeChange(ADDITION);
        completeChange(REMOVAL);

        assertRejected(ADDITION, "cannot be added again");
        assertThat(cluster.send(REMOVAL).error()).isEqualTo(ControllerError.VOTER_NOT_FOUND);
    }

    @Test
    void rejectsRemovalWhileTheFirstControllersCouldFormAgain() {
        completeChange(ADDITION);
        AlterVotersRequest removal = new AlterVotersRequest(1003, null, false);
        assertRejected(removal, "Controllers [1001, 1002] could form a new cluster");

        log.configuredVoterIdsByNode.put(1001, List.copyOf(FOUR_IDS));
        assertRejected(removal, "Controllers [1002] could form a new cluster");

        log.configuredVoterIdsByNode.put(1002, List.of(1001, 1002, NEW_ID));
        completeChange(removal);
    }

    @Test
    void rejectsInvalidAdditions() {
        assertRejected(new AlterVotersRequest(1, NEW_ENDPOINT, false), "belongs to a broker");
        assertRejected(new AlterVotersRequest(NEW_ID, TestCluster.VOTERS.get(1002), false), "has the address");
        log.missingIndexesByFollower.put(1003, 0L);
        assertRejected(ADDITION, "[1003] are unreachable");
    }

    private void assertRejected(AlterVotersRequest request, String message) {
        Outcome outcome = cluster.send(request);
        assertThat(outcome.error()).isEqualTo(ControllerError.INVALID_REQUEST);
        assertThat(outcome.message()).contains(message);
    }

    private void completeChange(AlterVotersRequest request) {
        CompletableFuture<Outcome> response = cluster.sendAsync(request);
        cluster.waitUntil(() -> log.stableVoterIds == null, 10_000);
        log.stableVoterIds = log.requestedVoterIds.getLast();
        assertThat(cluster.scheduler.runUntilComplete(response)).isEqualTo(Outcome.SUCCESS);
    }

    private Set<Integer> listVoterIds() {
        return cluster.send(new DescribeQuorumRequest()).voters().keySet();
    }
}
