package io.runflat.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.common.Endpoint;
import io.runflat.common.PartitionId;
import io.runflat.common.codec.MessageCodec;
import io.runflat.control.log.CommittedMetadata;
import io.runflat.control.protocol.AlterBrokerConfigsRequest;
import io.runflat.control.protocol.AlterPartitionsRequest;
import io.runflat.control.protocol.AlterPartitionsRequest.Action;
import io.runflat.control.protocol.AlterTopicConfigsRequest;
import io.runflat.control.protocol.ControllerError;
import io.runflat.control.protocol.CreateTopicsRequest;
import io.runflat.control.protocol.Outcome;
import io.runflat.controller.partition.SubstituteConfig;
import io.runflat.metadata.BrokerOverrides;
import io.runflat.metadata.ClusterVersion;
import io.runflat.metadata.CommitRule;
import io.runflat.metadata.MetadataRecord;
import io.runflat.metadata.TopicDefaults;
import io.runflat.metadata.TopicInfo;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A cluster that the previous release formed, and whose second controller still runs that release. */
class ClusterVersionTest {
    private static final Endpoint OLD_CONTROLLER = TestCluster.VOTERS.get(TestCluster.SECOND_CONTROLLER);

    record EntryHeader(int formatVersion) {}

    private final TestCluster cluster =
            new TestCluster(4, new SubstituteConfig(true, 0, 60_000), _ -> null, created -> {
                List<MetadataRecord> formation = List.of(
                        new MetadataRecord.Formation(7, TestCluster.CLUSTER_ID),
                        new MetadataRecord.ClusterVersionChange(ClusterVersion.OLDEST_SUPPORTED));
                created.log.committed.add(new TestLog.Entry(
                        0, CommittedMetadata.encodeEntry(ClusterVersion.OLDEST_SUPPORTED, 0, 1, formation)));
                created.oldEndpoints.add(OLD_CONTROLLER);
            });

    @Test
    void newClusterStartsAtTheLatestVersion() {
        assertThat(new TestCluster(1).getImage().clusterVersion()).isEqualTo(ClusterVersion.LATEST);
    }

    @Test
    void risesOnceEveryControllerAndBrokerIsUpgraded() {
        assertVersionStays();
        cluster.oldEndpoints.add(cluster.getBroker(4).endpoint);
        cluster.oldEndpoints.remove(OLD_CONTROLLER);
        assertVersionStays();

        cluster.oldEndpoints.clear();
        cluster.waitUntil(() -> cluster.getImage().clusterVersion() == ClusterVersion.LATEST, 2_000);
        cluster.createPartition("topic", 1, 2, 3);
        assertThat(getFormatVersion(cluster.log.committed.getLast())).isEqualTo(ClusterVersion.LATEST);
        assertThat(cluster.getBroker(1).lifecycle.getImage().clusterVersion()).isEqualTo(ClusterVersion.LATEST);
    }

    @Test
    void rejectsADynamicRetentionUntilEveryNodeIsUpgraded() {
        var change =
                new AlterTopicConfigsRequest.Change("log.retention.ms", AlterTopicConfigsRequest.Operation.SET, "1000");
        var request = new AlterBrokerConfigsRequest(
                List.of(new AlterBrokerConfigsRequest.Broker(BrokerOverrides.CLUSTER_DEFAULT, List.of(change), false)),
                false);
        assertThat(cluster.send(request).outcomes().getFirst().message()).contains("needs cluster version 4");

        cluster.oldEndpoints.clear();
        cluster.waitUntil(() -> cluster.getImage().clusterVersion() == ClusterVersion.LATEST, 2_000);

        assertThat(cluster.send(request).outcomes().getFirst().isSuccess()).isTrue();
    }

    @Test
    void probesAMovedControllerAtItsNewAddress() {
        cluster.configuredVoters.put(TestCluster.SECOND_CONTROLLER, new Endpoint("former-address", 9093));
        cluster.electController(1003);
        cluster.oldEndpoints.clear();
        assertVersionStays();

        cluster.configuredVoters.putAll(TestCluster.VOTERS);
        cluster.waitUntil(() -> cluster.getImage().clusterVersion() == ClusterVersion.LATEST, 7_000);
    }

    @Test
    void staysWhileAnUpgradedControllerRespondsAtTheAddressOfAnOldOne() {
        cluster.configuredVoters.put(TestCluster.SECOND_CONTROLLER, TestCluster.VOTERS.get(1003));

        assertVersionStays();
    }

    @Test
    void staysUntilAStoppedBrokerReturns() {
        cluster.crashBroker(3);
        cluster.oldEndpoints.clear();
        assertVersionStays();

        cluster.restartBroker(3);
        cluster.waitUntil(() -> cluster.getImage().clusterVersion() == ClusterVersion.LATEST, 7_000);
    }

    @Test
    void existingPartitionCommitsOnAQuorumFromTheUpgrade() {
        PartitionId partitionId = cluster.createPartition("topic", Map.of(), 1, 2, 3);
        AlterPartitionsRequest oldProposal = cluster.createProposal(partitionId, Action.CHANGE_ISR, 1, 2);
        assertVersionStays();
        assertThat(cluster.getPartition(partitionId).commitRule()).isEqualTo(CommitRule.ALL_MEMBERS);

        cluster.oldEndpoints.clear();
        cluster.waitUntil(() -> cluster.getPartition(partitionId).commitsOnQuorum(), 2_000);
        assertThat(cluster.send(oldProposal).errors()).containsExactly(ControllerError.STALE_PARTITION_EPOCH);
    }

    @Test
    void rejectsCommitRuleBeforeTheUpgrade() {
        var topic = new CreateTopicsRequest.Topic("topic", 1, 3, List.of(), Map.of("commit.rule", "quorum"));
        Outcome outcome = cluster.send(new CreateTopicsRequest(List.of(topic), TopicDefaults.STANDARD, false))
                .results()
                .getFirst()
                .outcome();

        assertThat(outcome.error()).isEqualTo(ControllerError.INVALID_CONFIG);
        assertThat(outcome.message()).contains("commit.rule needs cluster version 4");
    }

    @Test
    void offsetsTopicCannotBeCompacted() {
        assertThat(createCompactedTopic("table").error()).isEqualTo(ControllerError.NONE);
        assertThat(createCompactedTopic(TopicInfo.OFFSETS_TOPIC_NAME).error())
                .isEqualTo(ControllerError.INVALID_CONFIG);
    }

    private Outcome createCompactedTopic(String name) {
        var topic = new CreateTopicsRequest.Topic(name, 1, 3, List.of(), Map.of("cleanup.policy", "compact"));
        return cluster.send(new CreateTopicsRequest(List.of(topic), TopicDefaults.STANDARD, false))
                .results()
                .getFirst()
                .outcome();
    }

    private void assertVersionStays() {
        cluster.scheduler.runForMs(15_000);
        assertThat(cluster.getImage().clusterVersion()).isEqualTo(ClusterVersion.OLDEST_SUPPORTED);
        assertThat(cluster.log.committed).allMatch(entry -> getFormatVersion(entry) == ClusterVersion.OLDEST_SUPPORTED);
    }

    private static int getFormatVersion(TestLog.Entry entry) {
        return MessageCodec.create(EntryHeader.class).decode(entry.bytes()).formatVersion();
    }
}
