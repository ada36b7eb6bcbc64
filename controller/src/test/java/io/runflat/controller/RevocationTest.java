package io.runflat.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.common.LogPosition;
import io.runflat.common.PartitionId;
import io.runflat.control.protocol.AlterCredentialsRequest;
import io.runflat.control.protocol.ControllerError;
import io.runflat.control.protocol.CreateAclsRequest;
import io.runflat.control.protocol.DeleteAclsRequest;
import io.runflat.control.protocol.DeleteTopicsRequest;
import io.runflat.control.protocol.ElectLeadersRequest;
import io.runflat.control.protocol.Outcome;
import io.runflat.controller.partition.SubstituteConfig;
import io.runflat.metadata.MetadataRecord;
import io.runflat.metadata.security.Acl;
import io.runflat.metadata.security.AclFilter;
import io.runflat.metadata.security.AclOperation;
import io.runflat.metadata.security.ResourcePattern;
import io.runflat.metadata.security.ResourceType;
import io.runflat.metadata.security.ScramCredential;
import io.runflat.metadata.security.ScramMechanism;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A partition on brokers 1 and 2 of 3. A paused broker stands for an isolated one. */
class RevocationTest {
    private static final ScramCredential CREDENTIAL =
            new ScramCredential(4096, new byte[] {1}, new byte[] {2}, new byte[] {3});

    private final TestCluster cluster = new TestCluster(
            3, new SubstituteConfig(false, 0, 0), _ -> null, created -> created.bootstrapUser = "admin");

    @BeforeEach
    void grantAccess() {
        cluster.createPartition("events", 1, 2);
        createAcl(/* isAllowed= */ true);
        alterCredential("alice", CREDENTIAL);
    }

    @Test
    void succeedsWithoutAGracePeriodIfEveryBrokerHasAppliedIt() {
        long startTimeMs = cluster.scheduler.getNowMs();

        assertThat(deleteAcls()).isEqualTo(Outcome.SUCCESS);
        assertThat(cluster.scheduler.getNowMs() - startTimeMs).isLessThan(1_000);
    }

    @Test
    void outlastsTheReadLeaseThatAFollowerGaveItsLeaderUntilTheFencing() {
        cluster.getBroker(1).process.pause();
        var response = cluster.sendAsync(createDeletion());
        cluster.waitUntil(() -> cluster.isFenced(1), 3_000);

        cluster.scheduler.runForMs(1_000);
        assertThat(response).isNotDone();
        cluster.waitUntil(response::isDone, 1_000);
        assertThat(response.join().results().getFirst().outcome()).isEqualTo(Outcome.SUCCESS);
    }

    @Test
    void isStoredAndTimesOutAtEachRepetitionWhileAnIsrIsUnreachable() {
        pauseIsr();

        assertThat(List.of(
                        deleteAcls(),
                        deleteAcls(),
                        createAcl(/* isAllowed= */ false),
                        alterCredential("alice", CREDENTIAL),
                        alterCredential("alice", null),
                        alterCredential("alice", null)))
                .allSatisfy(outcome -> {
                    assertThat(outcome.error()).isEqualTo(ControllerError.TIMED_OUT);
                    assertThat(outcome.message()).contains("brokers [1, 2] are unreachable");
                });
        assertThat(cluster.getImage().security().acls().getAcls())
                .map(Acl::allowed)
                .containsExactly(false);
        assertThat(cluster.getImage().security().credentials()).isEmpty();

        cluster.getBroker(2).process.resume();
        cluster.waitUntil(() -> !cluster.isFenced(2), 1_000);
        assertThat(deleteAcls()).isEqualTo(Outcome.SUCCESS);
    }

    @Test
    void timesOutWhileTheIsrOfADeletedTopicIsUnreachable() {
        pauseIsr();
        var topicId = cluster.getImage().topicsByName().get("events").id();
        assertThat(cluster.send(new DeleteTopicsRequest(List.of(topicId))).outcomes())
                .map(Outcome::error)
                .containsExactly(ControllerError.TIMED_OUT);

        assertThat(deleteAcls().error()).isEqualTo(ControllerError.TIMED_OUT);

        cluster.getBroker(2).process.resume();
        cluster.waitUntil(() -> !cluster.isFenced(2), 1_000);
        assertThat(deleteAcls()).isEqualTo(Outcome.SUCCESS);
    }

    @Test
    void timesOutWhileAnIsrThatAForcedElectionReplacedIsUnreachable() {
        replaceIsrByForcedElection();
        assertThat(deleteAcls().error()).isEqualTo(ControllerError.TIMED_OUT);

        cluster.getBroker(2).process.resume();
        cluster.waitUntil(() -> !cluster.isFenced(2), 1_000);
        assertThat(deleteAcls()).isEqualTo(Outcome.SUCCESS);

        cluster.getBroker(2).process.pause();
        assertThat(deleteAcls()).isEqualTo(Outcome.SUCCESS);
    }

    @Test
    void topicDeletionTimesOutWhileItsReplacedIsrIsUnreachable() {
        var deletion = new DeleteTopicsRequest(List.of(
                replaceIsrByForcedElection().topicId(),
                cluster.createPartition("other", 3).topicId()));

        assertThat(cluster.send(deletion).outcomes())
                .map(Outcome::error)
                .containsExactly(ControllerError.TIMED_OUT, ControllerError.NONE);
    }

    @Test
    void firstCredentialOfTheBootstrapUserIsARevocation() {
        pauseIsr();

        assertThat(alterCredential("admin", CREDENTIAL).error()).isEqualTo(ControllerError.TIMED_OUT);
    }

    @Test
    void grantDoesNotWaitForAnUnreachableIsr() {
        pauseIsr();

        assertThat(createAcl(/* isAllowed= */ true)).isEqualTo(Outcome.SUCCESS);
        assertThat(alterCredential("bob", CREDENTIAL)).isEqualTo(Outcome.SUCCESS);
    }

    @Test
    void grantIsARevocationWhereAResourceWithoutAclsIsOpen() {
        pauseIsr();
        var acl = new Acl(
                new ResourcePattern(ResourceType.TOPIC, "open", false), "User:alice", "*", AclOperation.WRITE, true);

        Outcome.Response response = cluster.send(new CreateAclsRequest(List.of(acl), /* allowIfNoAcl= */ true));

        assertThat(response.outcomes().getFirst())
                .isEqualTo(createAcl(/* isAllowed= */ false))
                .isNotEqualTo(Outcome.SUCCESS);
    }

    /** Leaves one partition, whose ISR changes from brokers 1 and 2 to broker 3. */
    private PartitionId replaceIsrByForcedElection() {
        cluster.send(new DeleteTopicsRequest(
                List.of(cluster.getImage().topicsByName().get("events").id())));
        PartitionId partitionId = cluster.createPartition("forced", 1, 2, 3);
        cluster.crashBroker(3);
        pauseIsr();
        cluster.restartBroker(3);
        cluster.waitUntil(() -> cluster.getPartition(partitionId).recovering(), 10_000);
        cluster.send(cluster.createReply(partitionId, 3, new LogPosition(0, 0), 0L));
        var target = new ElectLeadersRequest.Target(
                partitionId, cluster.getPartition(partitionId).leaderEpoch());
        cluster.send(new ElectLeadersRequest(ElectLeadersRequest.Type.FORCED, List.of(target), false));
        assertThat(cluster.getPartition(partitionId).isr()).containsExactly(3);
        cluster.scheduler.runForMs(10_000);
        return partitionId;
    }

    private void pauseIsr() {
        cluster.getBroker(1).process.pause();
        cluster.getBroker(2).process.pause();
    }

    private Outcome createAcl(boolean isAllowed) {
        var pattern = new ResourcePattern(ResourceType.TOPIC, "events", false);
        return cluster.send(new CreateAclsRequest(
                        List.of(new Acl(pattern, "User:alice", "*", AclOperation.WRITE, isAllowed))))
                .outcomes()
                .getFirst();
    }

    private static DeleteAclsRequest createDeletion() {
        return new DeleteAclsRequest(
                List.of(new AclFilter(null, "events", AclFilter.PatternType.ANY, null, null, null, null)));
    }

    private Outcome deleteAcls() {
        return cluster.send(createDeletion()).results().getFirst().outcome();
    }

    private Outcome alterCredential(String user, ScramCredential credential) {
        var change = new MetadataRecord.Credential(new ScramCredential.Key(user, ScramMechanism.SHA_256), credential);
        return cluster.send(new AlterCredentialsRequest(List.of(List.of(change))))
                .outcomes()
                .getFirst();
    }
}
