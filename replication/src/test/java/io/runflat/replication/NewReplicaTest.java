package io.runflat.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.common.DirectoryHealth;
import io.runflat.common.TopicId;
import io.runflat.control.protocol.AlterPartitionsRequest.Proposal;
import io.runflat.metadata.TopicCreation;
import io.runflat.replication.TestBroker.AppendResult;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class NewReplicaTest {
    private final TestCluster cluster = new TestCluster();

    @Test
    void followerHasTenSecondsToSubscribeWhateverTheFirstLeaderEpoch() {
        cluster.topicId = new TopicId(2, 2);
        cluster.leaderEpoch = 7;
        cluster.publishImage(1, 2);

        cluster.scheduler.runForMs(9_000);
        assertThat(cluster.proposals).isEmpty();
        cluster.scheduler.runForMs(2_000);
        assertThat(cluster.proposals).first().extracting(Proposal::isr).isEqualTo(List.of(1, 2));
    }

    @Test
    void topicWithoutAPredecessorHoldsNoFirstBatch() {
        cluster.topicName = "other";
        cluster.topicCreation = new TopicCreation(7, /* hasPredecessor= */ false);
        assertThat(isFirstBatchHeld()).isFalse();
    }

    /** A client that addresses topics by name may still send to the deleted topic's leader. */
    @Test
    void recreatedTopicHoldsNoFirstBatchAndAcceptsNoForwardedOne() {
        cluster.topicCreation = new TopicCreation(7, /* hasPredecessor= */ true);
        assertThat(isFirstBatchHeld()).isFalse();
        TestBroker follower = cluster.getBroker(2);
        follower.selectTopic(cluster.topicId);
        follower.clientsReverseRetries = true;

        assertThat(cluster.waitForResult(follower.appendFromClient(0, /* connectionId= */ 1)).error)
                .isEqualTo(PartitionError.NOT_LEADER_OR_FOLLOWER);
        assertThat(cluster.getBroker(1).readCommitted()).containsExactly(1L);
    }

    private boolean isFirstBatchHeld() {
        cluster.topicId = new TopicId(2, 2);
        cluster.leaderEpoch = 7;
        cluster.publishImage();
        TestBroker leader = cluster.getBroker(1);
        leader.selectTopic(cluster.topicId);
        leader.clientsReverseRetries = true;
        cluster.scheduler.runForMs(1_000);

        AppendResult result = leader.appendFromClient(1, /* connectionId= */ 1);
        cluster.scheduler.runForMs(50);
        boolean isHeld = !result.isDone();
        assertThat(cluster.waitForResult(result).error).isEqualTo(PartitionError.NONE);
        return isHeld;
    }

    @Test
    void goesToAHealthyDirectory() {
        TestBroker fourth = cluster.getBroker(4);
        fourth.crash();
        fourth.hasSecondDirectory = true;
        fourth.start();
        cluster.publishImage();
        fourth.setDiskStalled(true);
        var store = fourth.directory.getLogStore(0);
        var log = store.createLog(TestCluster.PARTITION_ID);
        log.appendEpochMarker(0);
        store.deleteLog(log);
        cluster.waitUntil(() -> fourth.directory.getHealth() == DirectoryHealth.DEGRADED);

        cluster.replicas = List.of(1, 2, 3, 4);
        cluster.unadmittedReplicas = List.of(4);
        cluster.publishImage();

        assertThat(fourth.secondDirectory.getLogStore(0).findLog(TestCluster.PARTITION_ID))
                .isNotNull();
    }

    @Test
    void goesToADirectoryWithSpareSpace() {
        TestBroker fourth = cluster.getBroker(4);
        long reserveBytes = fourth.storageConfig.segments().reservedDiskBytes();
        fourth.maxUsableBytesByPath = Map.of(fourth.directory.getPath(), reserveBytes * 19 / 10);
        fourth.crash();
        fourth.hasSecondDirectory = true;
        fourth.start();
        cluster.publishImage();
        assertThat(fourth.directory.getHealth()).isEqualTo(DirectoryHealth.HEALTHY);

        cluster.replicas = List.of(1, 2, 3, 4);
        cluster.unadmittedReplicas = List.of(4);
        cluster.publishImage();

        assertThat(fourth.secondDirectory.getLogStore(0).findLog(TestCluster.PARTITION_ID))
                .isNotNull();
    }
}
