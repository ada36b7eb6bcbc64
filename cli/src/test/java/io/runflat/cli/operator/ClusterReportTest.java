package io.runflat.cli.operator;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.common.DirectoryHealth;
import io.runflat.common.DirectoryId;
import io.runflat.common.Endpoint;
import io.runflat.common.PartitionId;
import io.runflat.common.TopicId;
import io.runflat.control.protocol.ControllerError;
import io.runflat.control.protocol.DescribeQuorumRequest;
import io.runflat.metadata.BrokerInfo;
import io.runflat.metadata.ClusterImage;
import io.runflat.metadata.Impairment;
import io.runflat.metadata.PartitionInfo;
import io.runflat.metadata.TopicConfig;
import io.runflat.metadata.TopicInfo;
import io.runflat.replication.status.BackfillProgress;
import io.runflat.replication.status.BrokerStatus;
import io.runflat.server.status.ClusterHealth;
import io.runflat.server.status.ControllerSummary;
import io.runflat.server.status.NamedPartition;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class ClusterReportTest {
    @Test
    void clusterWithoutTopicsIsAvailableOnlyWithAServingBroker() {
        assertThat(getHealth(Map.of())).isEqualTo(ClusterHealth.UNAVAILABLE);
        assertThat(getHealth(Map.of(1, createBroker(true)))).isEqualTo(ClusterHealth.UNAVAILABLE);
        assertThat(getHealth(Map.of(1, createBroker(false)))).isEqualTo(ClusterHealth.HEALTHY);
    }

    @Test
    void brokerWithoutAHeartbeatInThisTermIsNotServing() {
        assertThat(getConfirmedHealth(/* appliedVersion= */ 0)).isEqualTo(ClusterHealth.UNAVAILABLE);
        assertThat(getConfirmedHealth(/* appliedVersion= */ 1)).isEqualTo(ClusterHealth.HEALTHY);
    }

    @Test
    void namesAnImpairedBrokerAndTheCause() {
        var broker = new BrokerInfo(
                1,
                1,
                null,
                Map.of(),
                new Endpoint("broker", 9093),
                1,
                List.of(),
                false,
                false,
                Impairment.SLOW_NETWORK);
        assertThat(createReport(Map.of(1, broker)).describeHealth())
                .startsWith("DEGRADED")
                .endsWith("broker 1 is demoted for SLOW_NETWORK");
    }

    @Test
    void showsThePathOfAnUnhealthyDirectoryAndTheProgressOfABackfill() {
        DirectoryId directoryId = new DirectoryId(5);
        var directory = new BrokerInfo.Directory(directoryId, DirectoryHealth.DEGRADED, 0, null);
        var broker =
                new BrokerInfo(1, 1, null, Map.of(), new Endpoint("broker", 9093), 1, List.of(directory), false, false);
        var topic = new TopicInfo(new TopicId(1, 1), "events", TopicConfig.DEFAULT, List.of());
        var status = new BrokerStatus(
                List.of(new BrokerStatus.Directory(directoryId, "/data/disk2", true)),
                new BackfillProgress(
                        List.of(new BackfillProgress.Replica(new PartitionId(topic.id(), 3), 450L << 30)), 100 << 20));
        ClusterImage image = new ClusterImage(
                1,
                1,
                new TreeMap<>(Map.of(1, broker)),
                new TreeMap<>(Map.of(topic.id(), topic)),
                new TreeMap<>(Map.of(topic.name(), topic)));
        StringWriter text = new StringWriter();

        ClusterReport.createReport("test", createState(image, Set.of()), List.of(), Map.of(1, status), "")
                .printText(new PrintWriter(text, true));

        assertThat(text.toString())
                .contains("degraded(/data/disk2)", "events-3 on broker 1: 450.0 GiB left")
                .containsPattern("450.0 GiB +100.0 MiB/s +1:16:48");
    }

    @Test
    void partitionThatCannotCommitMakesTheClusterUnavailableAndNoRestartSafe() {
        ClusterImage brokersImage = NamedPartitionTest.createImage();
        NamedPartition partition = NamedPartitionTest.createPartition(List.of(1, 2, 3), List.of());
        var topic = new TopicInfo(partition.id().topicId(), "events", TopicConfig.DEFAULT, List.of(partition.info()));
        ClusterImage image = new ClusterImage(
                1,
                1,
                brokersImage.brokers(),
                new TreeMap<>(Map.of(topic.id(), topic)),
                new TreeMap<>(Map.of(topic.name(), topic)));
        Set<PartitionId> stalledIds = Set.of(partition.id());

        ClusterReport report =
                ClusterReport.createReport("test", createState(image, stalledIds), List.of(), Map.of(), "");

        assertThat(ClusterReport.createReport("test", createState(image, Set.of()), List.of(), Map.of(), "")
                        .health())
                .isEqualTo(ClusterHealth.HEALTHY);
        assertThat(report.health()).isEqualTo(ClusterHealth.UNAVAILABLE);
        assertThat(report.belowMinIsrPartitions().toString()).contains("events-0", "ISR [1, 2, 3]", "cannot commit");
        assertThat(partition.dependsOnBroker(image, 1)).isFalse();
        assertThat(NamedPartition.listPartitions(image, stalledIds).getFirst().dependsOnBroker(image, 1))
                .isTrue();
    }

    @Test
    void listsAPartitionWithFewerReplicasThanTheOthersOfItsTopic() {
        var topic = new TopicInfo(
                new TopicId(1, 1),
                "events",
                TopicConfig.DEFAULT,
                List.of(createPartition(List.of(1, 2, 3)), createPartition(List.of(2, 3))));
        ClusterImage image = new ClusterImage(
                1,
                1,
                NamedPartitionTest.createImage().brokers(),
                new TreeMap<>(Map.of(topic.id(), topic)),
                new TreeMap<>(Map.of(topic.name(), topic)));
        StringWriter text = new StringWriter();

        ClusterReport.createReport("test", createState(image, Set.of()), List.of(), Map.of(), "")
                .printText(new PrintWriter(text, true));

        assertThat(text.toString()).contains("With fewer replicas", "events-1").doesNotContain("events-0");
    }

    private static PartitionInfo createPartition(List<Integer> replicas) {
        List<DirectoryId> directories =
                replicas.stream().map(id -> new DirectoryId(id)).toList();
        return new PartitionInfo(
                replicas, directories, List.of(), replicas, replicas.getFirst(), 0, 0, 2, 2, -1, false, -1, List.of());
    }

    private static ClusterHealth getConfirmedHealth(long appliedVersion) {
        var image =
                new ClusterImage(1, 1, new TreeMap<>(Map.of(1, createBroker(false))), new TreeMap<>(), new TreeMap<>());
        var session = new DescribeQuorumRequest.BrokerSession(1, false, appliedVersion, 0);
        var quorum = new DescribeQuorumRequest.Response(
                ControllerError.NONE, 100, 2, 1, 1, Map.of(), List.of(session), 0, null, null, null, null, null);
        return getHealth(new ClusterConnection.ClusterState(image, quorum)
                .markUnconfirmedBrokersFenced()
                .image()
                .brokers());
    }

    private static ClusterConnection.ClusterState createState(ClusterImage image, Set<PartitionId> stalledIds) {
        return new ClusterConnection.ClusterState(
                image,
                new DescribeQuorumRequest.Response(
                        ControllerError.NONE,
                        100,
                        2,
                        1,
                        1,
                        Map.of(),
                        List.of(),
                        0,
                        null,
                        List.copyOf(stalledIds),
                        null,
                        null,
                        null));
    }

    private static BrokerInfo createBroker(boolean isFenced) {
        return new BrokerInfo(1, 1, null, Map.of(), new Endpoint("broker", 9093), 1, List.of(), isFenced, false);
    }

    private static ClusterHealth getHealth(Map<Integer, BrokerInfo> brokers) {
        return createReport(brokers).health();
    }

    private static ClusterReport createReport(Map<Integer, BrokerInfo> brokers) {
        ClusterImage image = new ClusterImage(1, 1, new TreeMap<>(brokers), new TreeMap<>(), new TreeMap<>());
        var controller = new ControllerSummary(101, "controller:9093", "active", 1L);
        return ClusterReport.createReport("test", createState(image, Set.of()), List.of(controller), Map.of(), "");
    }
}
