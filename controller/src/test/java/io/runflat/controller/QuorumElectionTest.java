package io.runflat.controller;

import static io.runflat.metadata.PartitionInfo.NO_BROKER;
import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.common.LogPosition;
import io.runflat.common.PartitionId;
import io.runflat.control.protocol.AlterPartitionsRequest.Action;
import io.runflat.control.protocol.AlterReassignmentsRequest;
import io.runflat.control.protocol.AlterTopicConfigsRequest;
import io.runflat.control.protocol.ControllerError;
import io.runflat.control.protocol.DeleteTopicsRequest;
import io.runflat.control.protocol.ElectLeadersRequest;
import io.runflat.control.protocol.Outcome;
import io.runflat.control.protocol.ReportPositionsRequest;
import io.runflat.metadata.AwaitedReplicas;
import io.runflat.metadata.CommitRule;
import io.runflat.metadata.PartitionInfo;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A partition with the default {@code commit.rule=quorum} on brokers 1 to 3, which broker 1 leads. */
class QuorumElectionTest {
    private static final long OBSERVATION_MS = 5_000;

    private final TestCluster cluster = new TestCluster(5);
    private PartitionId partitionId = cluster.createPartition("topic", Map.of(), 1, 2, 3);

    @Test
    void electsHighestPositionOnceBothFollowersHaveReplied() {
        assertThat(getPartition().commitRule()).isEqualTo(CommitRule.QUORUM);
        cluster.crashBroker(1);
        reportOffset(2, 10);
        assertNoLeaderIsElected();

        reportOffset(3, 11);
        assertThat(getPartition().leader()).isEqualTo(3);
        assertThat(getPartition().isr()).containsExactly(2, 3);
        assertThat(getPartition().commitRule()).isEqualTo(CommitRule.LEAVING_QUORUM);
    }

    @Test
    void electsPreferredReplicaAmongEqualPositions() {
        cluster.crashBroker(1);
        reportOffset(3, 10);
        reportOffset(2, 10);
        assertThat(getPartition().leader()).isEqualTo(2);
    }

    @Test
    void electsHighestLogStartAmongEqualPositions() {
        cluster.crashBroker(1);
        cluster.send(cluster.createReply(partitionId, 2, new LogPosition(0, 10), 0L));
        cluster.send(cluster.createReply(partitionId, 3, new LogPosition(0, 10), 4L));
        assertThat(getPartition().leader()).isEqualTo(3);
    }

    @Test
    void ignoresReplyFromAnEarlierElection() {
        cluster.crashBroker(1);
        ReportPositionsRequest staleReply = createReply(2, 10);
        reportOffset(2, 10);
        reportOffset(3, 11);
        cluster.restartBroker(1);
        cluster.changeIsr(partitionId, 1, 2, 3);
        cluster.crashBroker(3);

        cluster.sendExpectingNoChange(staleReply);
        reportOffset(1, 12);
        assertNoLeaderIsElected();

        reportOffset(2, 13);
        assertThat(getPartition().leader()).isEqualTo(2);
    }

    @Test
    void ignoresReplyOfAnEarlierIncarnation() {
        cluster.crashBroker(1);
        ReportPositionsRequest staleReply = createReply(2, 10);
        cluster.restartBroker(2);

        assertThat(cluster.sendExpectingNoChange(staleReply).error()).isEqualTo(ControllerError.STALE_BROKER_EPOCH);
        reportOffset(3, 10);
        assertNoLeaderIsElected();
    }

    @Test
    void ignoresReplyAfterTheElectionHasEnded() {
        cluster.crashBroker(1);
        ReportPositionsRequest repeatedReply = createReply(2, 10);
        reportOffset(2, 10);
        reportOffset(3, 11);

        cluster.sendExpectingNoChange(repeatedReply);
        assertThat(getPartition().leader()).isEqualTo(3);
    }

    @Test
    void newControllerNeedsEachReplyAgain() {
        cluster.crashBroker(1);
        reportOffset(3, 11);
        cluster.electController(TestCluster.SECOND_CONTROLLER);
        // Until then, the previous controller can still receive a request.
        cluster.scheduler.runForMs(500);
        reportOffset(2, 10);
        assertNoLeaderIsElected();

        reportOffset(3, 11);
        assertThat(getPartition().leader()).isEqualTo(3);
        assertThat(getPartition().isr()).containsExactly(2, 3);
    }

    @Test
    void waitsForRemovedMemberThatIsNotSuperseded() {
        cluster.crashBroker(2);
        cluster.crashBroker(1);
        reportOffset(3, 10);

        assertNoLeaderIsElected();
        assertThat(AwaitedReplicas.findAwaitedBrokers(
                        getPartition(), cluster.getImage().brokers()))
                .containsExactly(1, 2);
    }

    /** Brokers 1 and 4 fail together, as one rack does. Each commit needs two of the targets 4, 2 and 3. */
    @Test
    @ExpectedToFail(value = "quorum-3-rack-failure-during-move", withExceptions = AssertionError.class)
    void electsALeaderAfterTheSourceAndTheDestinationOfAMoveFail() {
        var reassignment = new AlterReassignmentsRequest.Reassignment(partitionId, List.of(4, 2, 3));
        cluster.send(new AlterReassignmentsRequest(List.of(reassignment), true));
        cluster.send(cluster.createProposal(partitionId, Action.CHANGE_ISR, List.of(1, 2, 3, 4), List.of(4)));
        assertThat(getPartition().isr()).containsExactlyInAnyOrder(1, 2, 3, 4);

        cluster.getBroker(4).process.crash();
        cluster.crashBroker(1);
        cluster.waitUntil(() -> cluster.isFenced(4), 100);
        reportOffset(2, 10);
        reportOffset(3, 11);
        cluster.scheduler.runForMs(OBSERVATION_MS);

        assertThat(getPartition().leader()).as("leader of %s", getPartition()).isEqualTo(3);
    }

    @Test
    void rejectsForcedElectionWhileRunningMembersCanEndTheElection() {
        cluster.crashBroker(1);
        reportOffset(2, 10);
        var target = new ElectLeadersRequest.Target(partitionId, getPartition().leaderEpoch());
        var request = new ElectLeadersRequest(ElectLeadersRequest.Type.FORCED, List.of(target), false);

        assertThat(cluster.send(request).results().getFirst().outcome().error())
                .isEqualTo(ControllerError.ELECTION_NOT_NEEDED);
        assertThat(AwaitedReplicas.findAwaitedBrokers(
                        getPartition(), cluster.getImage().brokers()))
                .isEmpty();

        cluster.crashBroker(3);
        assertThat(cluster.send(request).results().getFirst().mayLoseRecords()).isTrue();
        assertThat(getPartition().leader()).isEqualTo(2);
        assertThat(getPartition().commitRule()).isEqualTo(CommitRule.ALL_MEMBERS);
    }

    @Test
    void electsAtOnceAfterTheLeaderHasConfirmedTheRemainingMembers() {
        cluster.crashBroker(2);
        assertThat(cluster.sendProposal(partitionId, Action.CONFIRM_COMMIT_RULE, 1, 3))
                .isEqualTo(ControllerError.NONE);
        assertThat(getPartition().supersededReplicas()).containsExactly(2);

        cluster.crashBroker(1);
        assertThat(getPartition().leader()).isEqualTo(3);
    }

    @Test
    void countsRemovedMemberThatHasNotRestarted() {
        cluster.changeIsr(partitionId, 1, 3);
        cluster.crashBroker(1);
        reportOffset(3, 10);
        reportOffset(2, 9);

        assertThat(getPartition().leader()).isEqualTo(3);
    }

    @Test
    void electsRemovedMemberWithHighestPositionAsOnlyMember() {
        cluster.changeIsr(partitionId, 1, 3);
        cluster.crashBroker(1);
        reportOffset(3, 10);
        reportOffset(2, 11);

        assertThat(getPartition().isr()).containsExactly(2);
        assertThat(getPartition().leader()).isEqualTo(2);
        assertThat(getPartition().commitRule()).isEqualTo(CommitRule.ALL_MEMBERS);
    }

    /** Its disk may be an old copy, and the leader may have the only other copy of a record. */
    @Test
    void ignoresRestartedMember() {
        cluster.restartBroker(2);
        cluster.crashBroker(1);
        reportOffset(3, 10);
        cluster.reportPosition(partitionId, 2, 0, 10);

        assertNoLeaderIsElected();
    }

    @Test
    void countsReplyOfFencedMemberButDoesNotElectIt() {
        cluster.crashBroker(1);
        reportOffset(2, 10);
        cluster.crashBroker(2);
        reportOffset(3, 10);

        assertThat(getPartition().leader()).isEqualTo(3);
    }

    @Test
    void waitsForFencedMemberWithHighestPosition() {
        cluster.crashBroker(1);
        reportOffset(2, 11);
        cluster.crashBroker(2);
        reportOffset(3, 10);

        assertNoLeaderIsElected();
    }

    @Test
    void electsStoppingMemberWithHighestPositionWhichThenHandsOver() {
        cluster.crashBroker(1);
        var _ = cluster.getBroker(2).lifecycle.shutDown(OBSERVATION_MS);
        cluster.scheduler.runForMs(1_000);
        reportOffset(3, 10);
        reportOffset(2, 11);

        assertThat(getPartition().leader()).isEqualTo(2);
        assertThat(getPartition().handoverTarget()).isEqualTo(3);
    }

    @Test
    void handoverTimeoutStartsElectionThatWaitsForTheTarget() {
        var _ = startHandoverFromSecondBroker();
        cluster.waitUntil(() -> getPartition().recovering(), 500);
        reportOffset(2, 12);
        reportOffset(3, 10);
        reportOffset(1, 10);

        assertThat(getPartition().leader()).isEqualTo(1);
        assertThat(getPartition().isr()).containsExactlyInAnyOrder(1, 2, 3);
    }

    @Test
    void targetThatLosesTheElectionAfterItsHandoverLeavesTheIsr() {
        var _ = startHandoverFromSecondBroker();
        cluster.waitUntil(() -> getPartition().recovering(), 500);
        reportOffset(1, 5);
        reportOffset(2, 12);
        reportOffset(3, 12);

        assertThat(getPartition().leader()).isEqualTo(2);
        assertThat(getPartition().isr()).containsExactlyInAnyOrder(2, 3);
        assertThat(getPartition().supersededReplicas()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"10, 1, NONE", "9, 3, PREFERRED_LEADER_NOT_AVAILABLE"})
    void preferredElectionSucceedsOnlyIfThePreferredReplicaLeads(
            long offset, int expectedLeader, ControllerError expectedError) {
        var response = startHandoverFromSecondBroker();
        cluster.waitUntil(() -> getPartition().recovering(), 500);
        reportOffset(1, offset);
        reportOffset(3, 10);
        cluster.waitUntil(response::isDone, 1_000);

        assertThat(getPartition().leader()).isEqualTo(expectedLeader);
        assertThat(response.join().results().getFirst().outcome().error()).isEqualTo(expectedError);
    }

    @Test
    void rejectsPreferredElectionDuringAnElection() {
        var _ = startHandoverFromSecondBroker();
        cluster.waitUntil(() -> getPartition().recovering(), 500);
        var target = new ElectLeadersRequest.Target(partitionId, getPartition().leaderEpoch());

        var response =
                cluster.send(new ElectLeadersRequest(ElectLeadersRequest.Type.PREFERRED, List.of(target), false));

        assertThat(response.results().getFirst().outcome().error())
                .isEqualTo(ControllerError.PREFERRED_LEADER_NOT_AVAILABLE);
    }

    @Test
    void electsPreviousLeaderIfTheTargetDoesNotReply() {
        var _ = startHandoverFromSecondBroker();
        cluster.waitUntil(() -> getPartition().recovering(), 500);
        reportOffset(2, 12);
        reportOffset(3, 10);

        cluster.waitUntil(() -> getPartition().leader() == 2, 200);
    }

    @Test
    void asksMembersUntilTheLeaderConfirmsTheChangedSetting() {
        changeSetting("commit.rule", "all");
        assertThat(getPartition().commitRule()).isEqualTo(CommitRule.LEAVING_QUORUM);
        assertThat(cluster.sendProposal(partitionId, Action.CONFIRM_MIN_INSYNC_REPLICAS, 1, 2, 3))
                .isEqualTo(ControllerError.INVALID_REQUEST);
        cluster.crashBroker(1);
        assertThat(getPartition().recovering()).isTrue();
    }

    @Test
    void toleratesTwoCrashesAfterTheChangedSettingIsConfirmed() {
        changeSetting("commit.rule", "all");
        cluster.sendProposal(partitionId, Action.CONFIRM_COMMIT_RULE, 1, 2, 3);
        cluster.crashBroker(2);
        cluster.crashBroker(1);

        assertThat(getPartition().leader()).isEqualTo(3);
    }

    @Test
    void rejectsConfirmationUnderTheQuorumRule() {
        assertThat(cluster.sendProposal(partitionId, Action.CONFIRM_COMMIT_RULE, 1, 2, 3))
                .isEqualTo(ControllerError.INVALID_REQUEST);
    }

    @Test
    void usesLowerMinimumUntilTheHigherOneIsConfirmed() {
        partitionId = cluster.createPartition("wide", Map.of("commit.rule", "quorum"), 1, 2, 3, 4, 5);
        changeSetting("min.insync.replicas", "3");
        cluster.crashBroker(1);
        List.of(2, 3, 4).forEach(brokerId -> reportOffset(brokerId, 10));
        assertNoLeaderIsElected();
        reportOffset(5, 10);

        cluster.sendProposal(partitionId, Action.CONFIRM_MIN_INSYNC_REPLICAS, 2, 3, 4, 5);
        cluster.crashBroker(2);
        reportOffset(3, 10);
        reportOffset(4, 10);
        cluster.waitUntil(() -> getPartition().leader() == 3, 200);
    }

    @Test
    void minimumOfOneNeedsTwoCopiesOnlyWithThreeMembers() {
        changeSetting("min.insync.replicas", "1");
        assertThat(getPartition().getRequiredCopyCount()).isEqualTo(2);
        cluster.crashBroker(1);
        reportOffset(2, 10);
        reportOffset(3, 10);

        assertThat(getPartition().leader()).isEqualTo(2);
        assertThat(getPartition().getRequiredCopyCount()).isEqualTo(1);
    }

    @Test
    void removedMembersCannotOutvoteALeaderThatCommittedAlone() {
        changeSetting("min.insync.replicas", "1");
        cluster.changeIsr(partitionId, 1);
        cluster.crashBroker(1);
        reportOffset(2, 10);
        reportOffset(3, 10);

        assertNoLeaderIsElected();
    }

    @Test
    void minimumOfOneLeavesTheQuorumRuleDuringAReassignment() {
        changeSetting("min.insync.replicas", "1");
        var reassignment = new AlterReassignmentsRequest.Reassignment(partitionId, List.of(1, 2, 4));
        cluster.send(new AlterReassignmentsRequest(List.of(reassignment), false));

        assertThat(getPartition().commitRule()).isEqualTo(CommitRule.LEAVING_QUORUM);
    }

    @Test
    void deletionTimesOutWhileTheLeaderAndOneFollowerMayServe() {
        cluster.getBroker(1).process.pause();
        cluster.getBroker(2).process.pause();

        Outcome outcome = deleteTopic();
        assertThat(outcome.error()).isEqualTo(ControllerError.TIMED_OUT);
        assertThat(outcome.message()).contains("Brokers [1, 2] are unreachable");
    }

    /** The leader may have missed the removal. */
    @Test
    void deletionTimesOutWhileTheLeaderAndARemovedMemberMayServe() {
        cluster.changeIsr(partitionId, 1, 3);
        cluster.getBroker(1).process.pause();
        cluster.getBroker(2).process.pause();

        assertThat(deleteTopic().error()).isEqualTo(ControllerError.TIMED_OUT);
    }

    @Test
    void deletionSucceedsWithBothFollowersOrWithTheLeaderAlone() {
        PartitionId otherId = cluster.createPartition("other", Map.of("commit.rule", "quorum"), 2, 1, 4);
        cluster.getBroker(1).process.pause();
        cluster.getBroker(4).process.pause();

        assertThat(cluster.send(new DeleteTopicsRequest(List.of(partitionId.topicId(), otherId.topicId())))
                        .outcomes())
                .containsExactly(Outcome.SUCCESS, Outcome.SUCCESS);
    }

    private CompletableFuture<ElectLeadersRequest.Response> startHandoverFromSecondBroker() {
        cluster.crashBroker(1);
        reportOffset(2, 10);
        reportOffset(3, 10);
        cluster.restartBroker(1);
        cluster.changeIsr(partitionId, 1, 2, 3);
        var target = new ElectLeadersRequest.Target(partitionId, getPartition().leaderEpoch());
        return cluster.sendAsync(new ElectLeadersRequest(ElectLeadersRequest.Type.PREFERRED, List.of(target), false));
    }

    private Outcome deleteTopic() {
        return cluster.send(new DeleteTopicsRequest(List.of(partitionId.topicId())))
                .outcomes()
                .getFirst();
    }

    private void changeSetting(String name, String value) {
        var change = new AlterTopicConfigsRequest.Change(name, AlterTopicConfigsRequest.Operation.SET, value);
        var topic = new AlterTopicConfigsRequest.Topic(partitionId.topicId(), List.of(change), false);
        assertThat(cluster.send(new AlterTopicConfigsRequest(List.of(topic), false))
                        .outcomes())
                .containsExactly(Outcome.SUCCESS);
    }

    private void reportOffset(int brokerId, long offset) {
        cluster.send(createReply(brokerId, offset));
    }

    /** The reply of a process that has been in the ISR. */
    private ReportPositionsRequest createReply(int brokerId, long offset) {
        TestBroker broker = cluster.getBroker(brokerId);
        var reply = new ReportPositionsRequest.Reply(
                partitionId,
                getPartition().leaderEpoch(),
                broker.directory.id,
                new LogPosition(0, offset),
                /* logStartOffset= */ 0L,
                null,
                null,
                null,
                null,
                null,
                /* wasInIsr= */ true);
        return new ReportPositionsRequest(brokerId, broker.getEpoch(), List.of(reply));
    }

    private void assertNoLeaderIsElected() {
        cluster.scheduler.runForMs(OBSERVATION_MS);
        assertThat(getPartition().leader()).isEqualTo(NO_BROKER);
    }

    private PartitionInfo getPartition() {
        return cluster.getPartition(partitionId);
    }
}
