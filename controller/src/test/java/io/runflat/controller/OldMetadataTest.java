package io.runflat.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.common.PartitionId;
import io.runflat.control.log.CommittedMetadata;
import io.runflat.control.log.MetadataLog.Position;
import io.runflat.control.protocol.AlterPartitionsRequest.Action;
import io.runflat.controller.partition.SubstituteConfig;
import io.runflat.metadata.ClusterVersion;
import io.runflat.metadata.MetadataRecord;
import io.runflat.metadata.PartitionInfo;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The controllers start with metadata below cluster version 3, and one of them still runs release 0.3.0. */
class OldMetadataTest {
    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void firstEntryRaisesTheVersionOnlyAsFarAsTheOldControllerSupports(int storedVersion) {
        TestCluster cluster = startCluster(storedVersion);
        cluster.scheduler.runForMs(15_000);

        CommittedMetadata metadata = new CommittedMetadata();
        for (TestLog.Entry entry : cluster.log.committed.subList(0, 2)) {
            metadata.applyEntry(new Position(entry.term(), metadata.getVersion()), entry.bytes());
        }
        assertThat(metadata.getState().getClusterVersion()).isEqualTo(ClusterVersion.OLDEST_SUPPORTED);
        assertThat(metadata.getState().getBrokers()).isEmpty();
        assertThat(cluster.getImage().clusterVersion()).isEqualTo(ClusterVersion.OLDEST_SUPPORTED);

        cluster.oldEndpoints.clear();
        cluster.waitUntil(() -> cluster.getImage().clusterVersion() == ClusterVersion.LATEST, 7_000);
    }

    @Test
    void recoveryDoesNotWaitForAReplicaThatALeaderHasConfirmedAsSuperseded() {
        TestCluster cluster = startCluster(2);
        PartitionId partitionId = cluster.createPartition("topic", 1, 2, 3);
        cluster.crashBroker(3);
        cluster.sendProposal(partitionId, Action.CONFIRM_MIN_INSYNC_REPLICAS, 1, 2);

        recoverWithoutBroker3(cluster, partitionId);

        assertThat(cluster.getPartition(partitionId).leader()).isEqualTo(2);
    }

    /** A limit: without a confirmation, the metadata is the same whether or not broker 3 has the highest log. */
    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void recoveryWaitsForAReplicaThatLeftTheIsrOfAnOldLeader(int endOffset) {
        TestCluster cluster = startCluster(2);
        PartitionId partitionId = cluster.createPartition("topic", 1, 2, 3);
        cluster.crashBroker(3);

        recoverWithoutBroker3(cluster, partitionId);
        assertThat(cluster.getPartition(partitionId).leader()).isEqualTo(PartitionInfo.NO_BROKER);

        cluster.restartBroker(3);
        cluster.reportPosition(partitionId, 3, 0, endOffset);
        cluster.scheduler.runForMs(1_000);
        assertThat(cluster.getPartition(partitionId).leader()).isEqualTo(endOffset > 2 ? 3 : 2);
    }

    /** Brokers 1 and 2 have stored later metadata versions, so their disks postdate the ISR change. */
    @Test
    @ExpectedToFail(value = "upgrade-awaits-lost-broker", withExceptions = AssertionError.class)
    void recoveryDoesNotWaitForAReplicaThatLeftTheIsrBeforeTheStoredMetadataVersions() {
        TestCluster cluster = startCluster(2);
        PartitionId partitionId = cluster.createPartition("topic", 1, 2, 3);
        cluster.crashBroker(3);
        cluster.createPartition("first", 1, 2);
        cluster.createPartition("second", 1, 2);
        cluster.scheduler.runForMs(60_000);

        recoverWithoutBroker3(cluster, partitionId);

        assertThat(cluster.getPartition(partitionId).leader()).isEqualTo(2);
    }

    private static void recoverWithoutBroker3(TestCluster cluster, PartitionId partitionId) {
        List.of(1, 2).forEach(cluster::restartBroker);
        List.of(1, 2).forEach(brokerId -> cluster.reportPosition(partitionId, brokerId, 0, brokerId));
        cluster.scheduler.runForMs(15_000);
    }

    private static TestCluster startCluster(int storedVersion) {
        return new TestCluster(3, new SubstituteConfig(false, 0, 0), _ -> null, created -> {
            List<MetadataRecord> records = List.of(
                    new MetadataRecord.Formation(7, TestCluster.CLUSTER_ID),
                    new MetadataRecord.ClusterVersionChange(storedVersion));
            created.log.committed.add(
                    new TestLog.Entry(0, CommittedMetadata.encodeEntry(storedVersion, 0, 1, records)));
            created.oldEndpoints.add(TestCluster.VOTERS.get(TestCluster.SECOND_CONTROLLER));
        });
    }
}
