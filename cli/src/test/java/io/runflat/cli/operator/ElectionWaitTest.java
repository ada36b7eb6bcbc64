package io.runflat.cli.operator;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.cli.operator.ElectionWait.Cause;
import io.runflat.common.DirectoryHealth;
import io.runflat.common.DirectoryId;
import io.runflat.common.Endpoint;
import io.runflat.common.LogPosition;
import io.runflat.common.PartitionId;
import io.runflat.common.TopicId;
import io.runflat.control.protocol.ControllerError;
import io.runflat.control.protocol.DescribeQuorumRequest;
import io.runflat.control.protocol.DescribeQuorumRequest.DivergentLog;
import io.runflat.control.protocol.DescribeQuorumRequest.ElectionStatus;
import io.runflat.metadata.BrokerInfo;
import io.runflat.metadata.ClusterImage;
import io.runflat.metadata.CommitRule;
import io.runflat.metadata.PartitionInfo;
import io.runflat.metadata.TopicConfig;
import io.runflat.metadata.TopicInfo;
import io.runflat.server.status.ControllerSummary;
import io.runflat.server.status.NamedPartition;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The status of an offline partition on brokers 1 to 3. */
class ElectionWaitTest {
    private static final PartitionId PARTITION_ID = new PartitionId(new TopicId(1, 1), 0);
    private static final int LEADER_EPOCH = 4;
    private static final String COMMAND = "runflat partition force-election --topic events --partition 0 --dir /c";
    private static final List<DivergentLog> DIVERGENT_LOGS =
            List.of(new DivergentLog(1, new LogPosition(3, 101)), new DivergentLog(2, new LogPosition(0, 110)));

    private final SortedMap<Integer, BrokerInfo> brokers = new TreeMap<>();

    /** Null outside a log search. */
    private List<Integer> searchAwaitedIds;

    private List<Integer> isr = List.of();

    @BeforeEach
    void registerBrokers() {
        List.of(1, 2, 3).forEach(brokerId -> putBroker(brokerId, false, DirectoryHealth.HEALTHY));
    }

    @Test
    void offersNoCommandWhileRunningMembersCanEndAQuorumElection() {
        isr = List.of(1, 2, 3);
        putBroker(1, true, DirectoryHealth.HEALTHY);

        ElectionWait wait = describeWait(createElection(List.of(2), List.of()));
        assertThat(wait.description()).isEqualTo("The running brokers [3] have not reported their logs yet.");
        assertThat(wait.commands()).isEmpty();
    }

    @Test
    void namesBothFailedMembersOfAQuorumElectionAndTheCommand() {
        isr = List.of(1, 2, 3);
        List.of(1, 3).forEach(brokerId -> putBroker(brokerId, true, DirectoryHealth.HEALTHY));

        ElectionWait wait = describeWait(createElection(List.of(2), List.of()));
        assertThat(wait.description()).startsWith("Start brokers [1, 3].");
        assertThat(wait.commands()).containsExactly(COMMAND);
    }

    @Test
    void namesStoppedBrokersAndFailedDirectories() {
        putBroker(2, true, DirectoryHealth.HEALTHY);
        putBroker(3, false, DirectoryHealth.FAILED);

        ElectionWait wait = describeWait(createElection(List.of(1), List.of()));

        assertThat(wait.cause()).isEqualTo(Cause.UNAVAILABLE_REPLICAS);
        assertThat(wait.description()).contains("Start brokers [2]", "failed directories of brokers [3]");
        assertThat(wait.commands()).containsExactly(COMMAND);
    }

    @Test
    void namesNoCommandWithoutACandidate() {
        List.of(1, 2, 3).forEach(brokerId -> putBroker(brokerId, true, DirectoryHealth.HEALTHY));

        ElectionWait wait = describeWait(List.of());

        assertThat(wait.description()).contains("Start brokers [1, 2, 3]", "with an empty disk");
        assertThat(wait.commands()).isEmpty();
    }

    @Test
    void namesTheCommandIfAllRepliesAreTooFew() {
        assertWait(describeWait(createElection(List.of(1, 2, 3), List.of())), Cause.TOO_FEW_LOGS, COMMAND);
        searchAwaitedIds = List.of();
        assertWait(describeWait(createElection(List.of(1, 2, 3), List.of())), Cause.TOO_FEW_LOGS, COMMAND);
    }

    @Test
    void namesNoCommandWhileRunningBrokersReport() {
        assertWait(describeWait(createElection(List.of(1, 2), List.of())), Cause.PENDING_REPORTS);
        searchAwaitedIds = List.of(2);
        assertWait(describeWait(createElection(List.of(1, 2, 3), DIVERGENT_LOGS)), Cause.PENDING_REPORTS);
    }

    @Test
    void ignoresAnElectionOfAnotherLeaderEpoch() {
        var election = new ElectionStatus(PARTITION_ID, LEADER_EPOCH - 1, List.of(1, 2, 3), List.of());
        assertWait(describeWait(List.of(election)), Cause.PENDING_REPORTS);
    }

    @Test
    void logSearchNamesAnUnregisteredBroker() {
        searchAwaitedIds = List.of(5);

        ElectionWait wait = describeWait(createElection(List.of(1, 2, 3), List.of()));

        assertWait(wait, Cause.UNAVAILABLE_REPLICAS, COMMAND);
        assertThat(wait.description()).contains("Start brokers [5]");
    }

    @Test
    void namesOneCommandPerDivergentLog() {
        String[] commands = {COMMAND + " --broker 1", COMMAND + " --broker 2"};
        searchAwaitedIds = List.of(5);
        assertWait(
                describeWait(createElection(List.of(1, 2, 3), DIVERGENT_LOGS)), Cause.UNAVAILABLE_REPLICAS, commands);
        searchAwaitedIds = List.of();

        ElectionWait wait = describeWait(createElection(List.of(1, 2, 3), DIVERGENT_LOGS));

        assertWait(wait, Cause.DIVERGENT_LOGS, commands);
        assertThat(wait.description()).contains("broker 2 ends at (epoch 0, offset 110)");
    }

    @Test
    void namesTheCommandIfTheControllerDescribesNoElections() {
        putBroker(3, true, DirectoryHealth.HEALTHY);
        assertWait(describeWait(null), Cause.UNAVAILABLE_REPLICAS, COMMAND);
    }

    @Test
    void onlyTheBrokerWithTheFailedDirectoryMayRestart() {
        putBroker(3, false, DirectoryHealth.FAILED);
        assertThat(listRestartableBrokers()).containsExactly(3);
        searchAwaitedIds = List.of(3);
        assertThat(listRestartableBrokers()).containsExactly(3);
    }

    /** Two of five brokers and two of three controllers run, so the brokers never apply the version of the election. */
    @Test
    @ExpectedToFail(value = "ops-5-status-hides-wait-for-witnesses", withExceptions = AssertionError.class)
    void electionWithoutWitnessesDoesNotWaitForTheRunningBrokers() {
        isr = List.of(1, 2, 3);
        List.of(3, 4, 5).forEach(brokerId -> putBroker(brokerId, true, DirectoryHealth.HEALTHY));
        var endpoint = new Endpoint("controller", 9093);
        var quorum = new DescribeQuorumRequest.Response(
                ControllerError.NONE,
                100,
                2,
                /* committedIndex= */ 9,
                /* metadataVersion= */ 9,
                Map.of(100, endpoint, 101, endpoint, 102, endpoint),
                brokers.values().stream()
                        .map(broker -> new DescribeQuorumRequest.BrokerSession(
                                broker.id(), broker.fenced(), /* appliedVersion= */ 8, broker.fenced() ? 30_000 : 0))
                        .toList(),
                0,
                /* matchIndexes= */ Map.of(101, 9L, 102, 8L),
                null,
                null,
                List.of(),
                null);
        ClusterImage image = createImage();
        var state = new ClusterConnection.ClusterState(
                new ClusterImage(1, 9, brokers, image.topics(), image.topicsByName()), quorum);
        List<ControllerSummary> controllers = List.of(
                new ControllerSummary(100, "controller:9093", "active", 9L),
                new ControllerSummary(101, "controller:9093", "standby", 9L),
                new ControllerSummary(102, "controller:9093", "unreachable", null));

        ElectionWait wait = ClusterReport.createReport("test", state, controllers, Map.of(), "")
                .electionWaits()
                .getFirst();

        assertThat(wait.cause()).as(wait.description()).isNotEqualTo(Cause.PENDING_REPORTS);
    }

    private List<Integer> listRestartableBrokers() {
        ClusterImage image = createImage();
        NamedPartition partition = NamedPartition.listPartitions(image).getFirst();
        return brokers.keySet().stream()
                .filter(brokerId -> !partition.dependsOnBroker(image, brokerId))
                .toList();
    }

    private static void assertWait(ElectionWait wait, Cause cause, String... commands) {
        assertThat(wait.cause()).isEqualTo(cause);
        assertThat(wait.commands()).containsExactly(commands);
    }

    private static List<ElectionStatus> createElection(List<Integer> repliedIds, List<DivergentLog> divergentLogs) {
        return List.of(new ElectionStatus(PARTITION_ID, LEADER_EPOCH, repliedIds, divergentLogs));
    }

    private void putBroker(int brokerId, boolean isFenced, DirectoryHealth health) {
        var directory = new BrokerInfo.Directory(new DirectoryId(brokerId), health, 0, null);
        var endpoint = new Endpoint("broker", 9093);
        brokers.put(
                brokerId,
                new BrokerInfo(brokerId, 1, null, Map.of(), endpoint, 1, List.of(directory), isFenced, false));
    }

    private ClusterImage createImage() {
        var info = new PartitionInfo(
                List.of(1, 2, 3),
                Stream.of(1, 2, 3).map(DirectoryId::new).toList(),
                List.of(),
                isr,
                PartitionInfo.NO_BROKER,
                LEADER_EPOCH,
                0,
                2,
                2,
                PartitionInfo.NO_BROKER,
                /* recovering= */ true,
                /* forcedElectionEpoch= */ searchAwaitedIds == null ? -1 : LEADER_EPOCH + 1,
                List.of(),
                null,
                null,
                null,
                null,
                CommitRule.QUORUM);
        var topic = new TopicInfo(PARTITION_ID.topicId(), "events", TopicConfig.DEFAULT, List.of(info));
        return new ClusterImage(
                1, 1, brokers, new TreeMap<>(Map.of(topic.id(), topic)), new TreeMap<>(Map.of(topic.name(), topic)));
    }

    /** Also checks that the text has the same description and commands. */
    private ElectionWait describeWait(List<ElectionStatus> elections) {
        var quorum = new DescribeQuorumRequest.Response(
                ControllerError.NONE,
                100,
                2,
                1,
                1,
                Map.of(),
                List.of(),
                0,
                null,
                null,
                searchAwaitedIds,
                elections,
                null);
        ClusterReport report = ClusterReport.createReport(
                "test", new ClusterConnection.ClusterState(createImage(), quorum), List.of(), Map.of(), " --dir /c");
        StringWriter text = new StringWriter();
        report.printText(new PrintWriter(text, true));
        ElectionWait wait = report.electionWaits().getFirst();
        assertThat(text.toString()).contains("events-0: " + wait.description());
        assertThat(text.toString().lines().map(String::strip).filter(line -> line.startsWith("runflat ")))
                .containsExactlyElementsOf(wait.commands());
        return wait;
    }
}
