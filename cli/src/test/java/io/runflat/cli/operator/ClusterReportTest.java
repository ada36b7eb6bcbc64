package io.runflat.cli.operator;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.cli.operator.ClusterReport.Health;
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
        assertThat(getHealth(Map.of())).isEqualTo(Health.UNAVAILABLE);
        assertThat(getHealth(Map.of(1, createBroker(true)))).isEqualTo(Health.UNAVAILABLE);
        assertThat(getHealth(Map.of(1, createBroker(false)))).isEqualTo(Health.HEALTHY);
    }

    @Test
    void brokerWithoutAHeartbeatInThisTermIsNotServing() {
        assertThat(getConfirmedHealth(/* appliedVersion= */ 0)).isEqualTo(Health.UNAVAILABLE);
        assertThat(getConfirmedHealth(/* appliedVersion= */ 1)).isEqualTo(Health.HEALTHY);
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

        ClusterReport.createReport("test", image, List.of(), Map.of(1, status), Set.of(), List.of())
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

        ClusterReport report = ClusterReport.createReport("test", image, List.of(), Map.of(), stalledIds, List.of());

        assertThat(ClusterReport.createReport("test", image, List.of(), Map.of(), Set.of(), List.of())
                        .health())
                .isEqualTo(Health.HEALTHY);
        assertThat(report.health()).isEqualTo(Health.UNAVAILABLE);
        assertThat(report.belowMinIsrPartitions().toString()).contains("events-0", "ISR [1, 2, 3]", "cannot commit");
        assertThat(partition.dependsOnBroker(image, 1)).isFalse();
        assertThat(NamedPartition.listPartitions(image, stalledIds).getFirst().dependsOnBroker(image, 1))
                .isTrue();
    }

    @Test
    void logSearchNamesItsAwaitedBrokersOrTheMissingLogs() {
        assertThat(printLogSearch(List.of(5)))
                .contains("in a log search, waiting for brokers [5]", "Start brokers [5]")
                .doesNotContain("too few logs");
        assertThat(printLogSearch(List.of())).contains("too few logs", "force-election");
    }

    @Test
    void logSearchThatWaitsForARunningBrokerSuggestsNoForcedElection() {
        assertThat(printLogSearch(List.of(2)))
                .contains("running brokers [2]", "store a deletion")
                .doesNotContain("too few logs", "force-election");
    }

    private static String printLogSearch(List<Integer> awaitedIds) {
        var info = new PartitionInfo(
                List.of(1),
                List.of(new DirectoryId(1)),
                List.of(),
                List.of(),
                -1,
                0,
                0,
                1,
                1,
                -1,
                true,
                1,
                List.of(),
                null,
                null,
                null);
        var topic = new TopicInfo(new TopicId(1, 1), "events", TopicConfig.DEFAULT, List.of(info));
        ClusterImage image = new ClusterImage(
                1,
                1,
                NamedPartitionTest.createImage().brokers(),
                new TreeMap<>(Map.of(topic.id(), topic)),
                new TreeMap<>(Map.of(topic.name(), topic)));
        StringWriter text = new StringWriter();
        ClusterReport.createReport("test", image, List.of(), Map.of(), Set.of(), awaitedIds)
                .printText(new PrintWriter(text, true));
        return text.toString();
    }

    private static Health getConfirmedHealth(long appliedVersion) {
        var image =
                new ClusterImage(1, 1, new TreeMap<>(Map.of(1, createBroker(false))), new TreeMap<>(), new TreeMap<>());
        var session = new DescribeQuorumRequest.BrokerSession(1, false, appliedVersion, 0);
        var quorum = new DescribeQuorumRequest.Response(
                ControllerError.NONE, 100, 2, 1, 1, Map.of(), List.of(session), 0, null, null, null);
        return getHealth(new ClusterConnection.ClusterState(image, quorum)
                .markUnconfirmedBrokersFenced()
                .image()
                .brokers());
    }

    private static BrokerInfo createBroker(boolean isFenced) {
        return new BrokerInfo(1, 1, null, Map.of(), new Endpoint("broker", 9093), 1, List.of(), isFenced, false);
    }

    private static Health getHealth(Map<Integer, BrokerInfo> brokers) {
        return createReport(brokers).health();
    }

    private static ClusterReport createReport(Map<Integer, BrokerInfo> brokers) {
        ClusterImage image = new ClusterImage(1, 1, new TreeMap<>(brokers), new TreeMap<>(), new TreeMap<>());
        var controller = new ClusterConnection.Controller(101, "controller:9093", "active", 1L);
        return ClusterReport.createReport("test", image, List.of(controller), Map.of(), Set.of(), List.of());
    }
}
