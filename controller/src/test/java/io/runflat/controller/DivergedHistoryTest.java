package io.runflat.controller;

import static io.runflat.controller.TestCluster.FIRST_CONTROLLER;
import static io.runflat.controller.TestCluster.SECOND_CONTROLLER;
import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.common.Endpoint;
import io.runflat.common.PartitionId;
import io.runflat.control.log.CommittedMetadata;
import io.runflat.control.log.MetadataLog;
import io.runflat.control.log.VersionStamp;
import io.runflat.control.protocol.AllocateProducerIdsRequest;
import io.runflat.control.protocol.ControllerServices;
import io.runflat.control.protocol.ControllerStatus;
import io.runflat.control.protocol.Heartbeat;
import io.runflat.metadata.ClusterImage;
import io.runflat.metadata.PartitionInfo;
import io.runflat.testkit.fuzz.RawPeer;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Controllers that continue from an old copy of their log, and brokers that have applied more. */
class DivergedHistoryTest {
    private static final Pattern UNVERIFIED_SETTING = Pattern.compile("accepted.unverified.metadata.version=(\\d+)");

    private final TestCluster cluster = new TestCluster(3);

    @Test
    void startingBrokerReportsItsStoredVersionWhileNoControllerIsActive() {
        ClusterImage image = cluster.getImage();
        cluster.getBroker(1).process.crash();
        cluster.log.electLeader(MetadataLog.NO_LEADER);
        cluster.log.getMember(SECOND_CONTROLLER).reports.clear();

        cluster.startBroker(1, cluster.getBroker(1).directory.createCopy());
        cluster.scheduler.runForMs(500);

        MetadataLog.BrokerReport report =
                cluster.log.getMember(SECOND_CONTROLLER).reports.get(1);
        assertThat(report)
                .isEqualTo(new MetadataLog.BrokerReport(
                        1, image.formationId(), image.version(), MetadataLog.Position.NONE, report.stamps()));
        assertThat(report.stamps())
                .anyMatch(stamp -> stamp.version() == image.version() && stamp.branchId() != VersionStamp.NO_BRANCH_ID);
    }

    @Test
    void startingBrokerRejectsRestoredControllersWhoseVersionHasCaughtUp() {
        TestLog backup = copyLog();
        cluster.createPartition("newer", 1, 2, 3);
        long lostVersion = cluster.getImage().version();
        IntStream.rangeClosed(1, 3).forEach(id -> cluster.getBroker(id).process.crash());
        continueFrom(backup, lostVersion);

        TestBroker broker =
                cluster.startBroker(1, cluster.getBroker(1).directory.createCopy());
        cluster.waitUntil(() -> broker.serving.isDone() || !broker.fatalErrors.isEmpty(), 20_000);

        assertThat(broker.fatalErrors).singleElement().asString().contains("with entries that it lacks");
        assertThat(broker.directory.started).isFalse();
        assertThat(cluster.getController(FIRST_CONTROLLER).getStatus().role()).isEqualTo(ControllerStatus.Role.ACTIVE);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void startingBrokerWaitsWhileItReachesOnlyADeposedController(boolean isFencedThere) {
        if (isFencedThere) {
            cluster.crashBroker(1);
        }
        cluster.log.getMember(FIRST_CONTROLLER).isolate();
        cluster.electController(SECOND_CONTROLLER);
        cluster.restartBroker(1);
        cluster.getBroker(1).process.crash();
        cluster.controllerProcesses.get(SECOND_CONTROLLER).pause();

        TestBroker broker =
                cluster.startBroker(1, cluster.getBroker(1).directory.createCopy());
        cluster.scheduler.runForMs(20_000);
        assertThat(broker.fatalErrors).isEmpty();
        assertThat(broker.directory.started).isFalse();

        cluster.controllerProcesses.get(SECOND_CONTROLLER).resume();
        cluster.waitUntil(broker.serving::isDone, 5_000);
    }

    @Test
    @ExpectedToFail(value = "unwitnessed-version-rejects-broker", withExceptions = AssertionError.class)
    void brokerRejoinsAfterTheLossOfAVersionThatNeverTookEffect() {
        TestLog backup = copyLog();
        long appliedVersion = cluster.getImage().version();
        cluster.log.setRedundant(false);
        List.of(1, 2).forEach(cluster::crashBroker);
        cluster.scheduler.runForMs(1_000);
        if (cluster.getBroker(3).lifecycle.getImage().version() != appliedVersion) {
            throw new IllegalStateException("Broker 3 has applied a version above " + appliedVersion);
        }
        long lostVersion = cluster.getImage().version();
        cluster.getBroker(3).process.crash();
        continueFrom(backup, lostVersion);

        TestBroker broker =
                cluster.startBroker(3, cluster.getBroker(3).directory.createCopy());
        cluster.scheduler.runForMs(20_000);

        assertThat(broker.fatalErrors).isEmpty();
        assertThat(broker.serving).isDone();
    }

    @Test
    void runningBrokerAppliesNothingFromRestoredControllersWhoseVersionHasCaughtUp() {
        TestLog backup = copyLog();
        cluster.createPartition("newer", 1, 2, 3);
        ClusterImage image = cluster.getBroker(1).lifecycle.getImage();
        IntStream.rangeClosed(1, 3).forEach(id -> cluster.getBroker(id).process.pause());
        continueFrom(backup, image.version());

        cluster.getBroker(1).process.resume();
        cluster.scheduler.runForMs(10_000);

        assertThat(cluster.getBroker(1).lifecycle.getImage()).isEqualTo(image);
        assertThat(cluster.getBroker(1).hasLease()).isFalse();
        assertThat(cluster.getBroker(1).fatalErrors).isEmpty();
    }

    @Test
    void logProvesTheCommitOfACompletedAdminRequest() {
        cluster.createPartition("newer", 1, 2, 3);

        CommittedMetadata replayed = new CommittedMetadata();
        long lastVersionWithoutTopic = 0;
        for (TestLog.Entry entry : cluster.log.committed) {
            replayed.applyEntry(new MetadataLog.Position(entry.term(), replayed.getVersion()), entry.bytes());
            if (replayed.createImage().topics().isEmpty()) {
                lastVersionWithoutTopic = replayed.getVersion();
            }
        }

        assertThat(replayed.getProvenCommittedVersion()).isGreaterThan(lastVersionWithoutTopic);
    }

    @Test
    void brokerThatWasDownDuringManyTermsRejoinsWithThePrintedSetting() {
        cluster.crashBroker(1);
        runTerms(1_100);

        TestBroker broker = startRejectedBroker(1);
        Matcher setting = UNVERIFIED_SETTING.matcher(broker.fatalErrors.getFirst());
        assertThat(setting.find())
                .as("%s names the setting", broker.fatalErrors)
                .isTrue();
        cluster.acceptedMetadataVersion = Long.parseLong(setting.group(1)) - 1;
        startRejectedBroker(1);
        cluster.acceptedMetadataVersion++;
        cluster.restartBroker(1);

        assertThat(cluster.isFenced(1)).isFalse();
    }

    @Test
    void brokerRejectsRestoredControllersThatHaveRunForManyTerms() {
        cluster.crashBroker(2);
        TestLog backup = copyLog();
        cluster.createPartition("newer", 1, 3);
        long lostVersion = cluster.getImage().version();
        List.of(1, 3).forEach(id -> cluster.getBroker(id).process.crash());
        continueFrom(backup, lostVersion);
        cluster.restartBroker(2);
        runTerms(1_100);

        assertThat(startRejectedBroker(1).directory.started).isFalse();
    }

    @Test
    void settingDoesNotAcceptAVerifiablyDifferentHistory() {
        TestLog backup = copyLog();
        cluster.createPartition("newer", 1, 2, 3);
        long lostVersion = cluster.getImage().version();
        IntStream.rangeClosed(1, 3).forEach(id -> cluster.getBroker(id).process.crash());
        continueFrom(backup, lostVersion);
        cluster.acceptedMetadataVersion = Long.MAX_VALUE;

        assertThat(startRejectedBroker(1).fatalErrors.getFirst()).contains("with entries that it lacks");
    }

    @Test
    void brokerNeedsNoSettingIfItRanDuringManyTermsOrHasAnEmptyDirectory() {
        cluster.restartBroker(1);
        runTerms(1_100);
        cluster.scheduler.runForMs(10_000);
        assertThat(cluster.getBroker(1).hasLease()).isTrue();

        cluster.restartBroker(1);
        cluster.restartBroker(3, cluster.createDirectory());

        assertThat(List.of(1, 3)).noneMatch(cluster::isFenced);
    }

    @Test
    void oneHeartbeatWithUnknownMetadataStopsDecisionsOnlyBriefly() {
        RawPeer peer = new RawPeer(cluster.scheduler, cluster.network, new Endpoint("peer", 1));
        peer.connectIfClosed(TestCluster.VOTERS.get(FIRST_CONTROLLER), ControllerServices.HEARTBEATS);
        Heartbeat.BrokerHistory history = new Heartbeat.BrokerHistory(1, List.of(new VersionStamp(1_000, 1)), 0L, 0L);
        peer.sendMessage(
                ControllerServices.HEARTBEATS,
                Heartbeat.CODEC.encode(new Heartbeat(cluster.getImage().formationId(), 1_000, null, 0, history)));
        Controller controller = cluster.getController(FIRST_CONTROLLER);

        cluster.waitUntil(() -> controller.getStatus().role() == ControllerStatus.Role.OUTDATED, 100);
        cluster.waitUntil(() -> controller.getStatus().role() == ControllerStatus.Role.ACTIVE, 300);

        cluster.createPartition("later", 1, 2, 3);
        assertThat(cluster.getBroker(1).lifecycle.getImage().topicsByName()).containsKey("later");
    }

    @Test
    void acceptedLossAdmitsRestartedBrokersAndRepeatsNoEpochOrProducerId() {
        PartitionId partitionId = cluster.createPartition("older", 1, 2, 3);
        allocateProducerIds();
        TestLog backup = copyLog();
        cluster.restartBroker(1);
        long lostProducerId = allocateProducerIds();
        cluster.createPartition("newer", 1, 2, 3);
        PartitionInfo lostPartition = cluster.getPartition(partitionId);
        TestBroker running = cluster.getBroker(1);
        ClusterImage lostImage = running.lifecycle.getImage();

        cluster.acceptedLossVersion = cluster.getImage().version();
        cluster.restartControllers(backup, TestCluster.CLUSTER_ID);
        cluster.waitUntil(() -> !running.fatalErrors.isEmpty(), 1_000);
        IntStream.rangeClosed(1, 3).forEach(cluster::restartBroker);

        assertThat(running.fatalErrors).singleElement().asString().contains("Restart the broker");
        assertThat(running.lifecycle.getImage()).isEqualTo(lostImage);
        assertThat(cluster.getBroker(1).getEpoch()).isGreaterThan(running.getEpoch());
        assertThat(cluster.getImage().overrides().retainsUnassignedLogs(1)).isTrue();
        assertThat(allocateProducerIds()).isGreaterThanOrEqualTo(lostProducerId + 1_000);
        PartitionInfo partition = cluster.getPartition(partitionId);
        assertThat(partition.recovering()).isTrue();
        assertThat(partition.leaderEpoch()).isGreaterThan(lostPartition.leaderEpoch());
        assertThat(partition.partitionEpoch()).isGreaterThan(lostPartition.partitionEpoch());

        cluster.electController(SECOND_CONTROLLER);
        cluster.scheduler.runForMs(1_000);

        assertThat(cluster.getPartition(partitionId))
                .as("a loss is accepted once")
                .isEqualTo(partition);
    }

    @Test
    void acceptancesFromTheSameBackupRepeatNoProducerId() {
        long backupId = allocateProducerIds();
        List<Long> firstIds = new ArrayList<>(List.of(backupId));
        for (TestLog backup : List.of(copyLog(), copyLog(), copyLog())) {
            acceptLoss(backup, cluster.getImage().version());

            long producerId = allocateProducerIds();
            assertThat(producerId).isGreaterThan(backupId);
            assertThat(firstIds).allMatch(firstId -> Math.abs(producerId - firstId) >= 1L << 32);
            firstIds.add(producerId);
        }
    }

    @Test
    void highestAcceptableLossCanBeFollowedByAnotherFromTheSameBackup() {
        for (TestLog backup : List.of(copyLog(), copyLog(), copyLog())) {
            long storedVersion = cluster.getBroker(1).lifecycle.getImage().version();

            acceptLoss(backup, storedVersion + LossAcceptance.MAX_VERSION_INCREASE);

            assertThat(cluster.getImage().version()).isGreaterThan(cluster.acceptedLossVersion);
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {2 * LossAcceptance.MAX_VERSION_INCREASE, Long.MAX_VALUE})
    void lossFarAboveEveryReportedVersionIsNotAccepted(long lossVersion) {
        TestLog backup = copyLog();
        int entryCount = backup.committed.size();
        cluster.acceptedLossVersion = lossVersion;
        cluster.restartControllers(backup, TestCluster.CLUSTER_ID);
        cluster.scheduler.runForMs(10_000);

        assertThat(backup.committed).hasSize(entryCount);
        assertThat(cluster.getController(FIRST_CONTROLLER).getStatus().role())
                .isEqualTo(ControllerStatus.Role.OUTDATED);
    }

    @Test
    void brokerAboveTheAcceptedVersionIsRejected() {
        TestLog backup = copyLog();
        cluster.createPartition("newer", 1, 2, 3);
        cluster.acceptedLossVersion = cluster.getImage().version() - 1;
        IntStream.rangeClosed(1, 3).forEach(id -> cluster.getBroker(id).process.crash());
        cluster.restartControllers(backup, TestCluster.CLUSTER_ID);

        TestBroker broker =
                cluster.startBroker(1, cluster.getBroker(1).directory.createCopy());
        cluster.waitUntil(() -> broker.serving.isDone() || !broker.fatalErrors.isEmpty(), 20_000);

        assertThat(broker.fatalErrors).singleElement().asString().contains("with entries that it lacks");
    }

    private void acceptLoss(TestLog backup, long lostVersion) {
        cluster.acceptedLossVersion = lostVersion;
        IntStream.rangeClosed(1, 3).forEach(id -> cluster.getBroker(id).process.crash());
        cluster.restartControllers(backup, TestCluster.CLUSTER_ID);
        IntStream.rangeClosed(1, 3).forEach(cluster::restartBroker);
    }

    /** Needs broker 2. */
    private void runTerms(int termCount) {
        for (int count = 0; count < termCount; count++) {
            cluster.electController(FIRST_CONTROLLER);
            cluster.scheduler.runForMs(1);
            allocateProducerIds();
        }
    }

    private TestBroker startRejectedBroker(int brokerId) {
        TestBroker broker = cluster.startBroker(
                brokerId, cluster.getBroker(brokerId).directory.createCopy());
        cluster.waitUntil(() -> broker.serving.isDone() || !broker.fatalErrors.isEmpty(), 20_000);
        assertThat(broker.fatalErrors).hasSize(1);
        broker.process.crash();
        return broker;
    }

    private TestLog copyLog() {
        TestLog copy = new TestLog(cluster.scheduler);
        copy.committed.addAll(cluster.log.committed);
        copy.electLeader(MetadataLog.NO_LEADER);
        return copy;
    }

    private void continueFrom(TestLog backup, long lostVersion) {
        cluster.restartControllers(backup, TestCluster.CLUSTER_ID);
        cluster.waitUntil(cluster.startBroker(4, cluster.createDirectory()).serving::isDone, 5_000);
        cluster.createPartition("other", 4);
        assertThat(cluster.getImage().version()).isGreaterThan(lostVersion);
    }

    private long allocateProducerIds() {
        return cluster.send(
                        new AllocateProducerIdsRequest(2, cluster.getBroker(2).getEpoch()))
                .firstProducerId();
    }
}
