package io.runflat.controller;

import static io.runflat.metadata.Impairment.SLOW_NETWORK;
import static io.runflat.metadata.Impairment.SLOW_PROCESS;
import static io.runflat.metadata.Impairment.UNREACHABLE_PEERS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.runflat.common.DirectoryHealth;
import io.runflat.common.Endpoint;
import io.runflat.common.PartitionId;
import io.runflat.control.protocol.AlterPartitionsRequest.Action;
import io.runflat.control.protocol.ControllerError;
import io.runflat.control.protocol.ControllerServices;
import io.runflat.metadata.Impairment;
import io.runflat.transport.ConnectionListener;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Slow and unreachable brokers, from the peers' probes to the controller's decision. */
class ImpairmentTest {
    private static final long DETECTION_MS = 4_500;

    private TestCluster cluster;
    private PartitionId partitionId;

    @ParameterizedTest
    @CsvSource({"3, 40, 0", "3, 0, 0.03", "3, 40, 0.03", "9, 40, 0", "9, 0, 0.03"})
    void demotesBrokerWithSlowNetworkAndRestoresIt(int brokerCount, int delayMs, double lossProbability) {
        startCluster(brokerCount);
        slowDown(1, delayMs, lossProbability);
        cluster.waitUntil(() -> cluster.getPartition(partitionId).leader() != 1, DETECTION_MS);
        assertThat(getImpairments()).isEqualTo(Map.of(1, SLOW_NETWORK));
        assertThat(cluster.getPartition(partitionId).isr()).containsExactly(2, 3);
        assertImpairmentsStay(40_000);

        cluster.network.clearSlowdowns();
        assertImpairmentsStay(20_000);
        cluster.waitUntil(() -> getImpairments().isEmpty(), 7_000);
    }

    @ParameterizedTest
    @CsvSource({"100, 300", "200, 1000", "100, 1500", "80, 100"})
    void demotesBrokerWithRepeatedPauses(long pauseMs, long periodMs) {
        startCluster(3);
        for (long elapsedMs = 0; elapsedMs + periodMs <= DETECTION_MS; elapsedMs += periodMs) {
            pauseBroker(1, pauseMs);
            cluster.scheduler.runForMs(periodMs - pauseMs);
        }
        assertThat(getImpairments()).isEqualTo(Map.of(1, SLOW_PROCESS));
    }

    @ParameterizedTest
    @ValueSource(longs = {200, 600, 1_000, 1_250, 5_000})
    void ignoresOnePause(long pauseMs) {
        startCluster(3);
        pauseBroker(1, pauseMs);
        assertImpairmentsStay(10_000);
        assertThat(getImpairments()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"3, 40, 0", "3, 0, 0.03", "9, 300, 0", "9, 40, 0.03"})
    void ignoresDelayOfAllBrokers(int brokerCount, int delayMs, double lossProbability) {
        startCluster(brokerCount);
        for (int brokerId = 1; brokerId <= brokerCount; brokerId++) {
            slowDown(brokerId, delayMs, lossProbability);
        }
        assertImpairmentsStay(60_000);
    }

    @Test
    void demotesOnlyTheSlowestOfTwoBrokers() {
        startCluster(9);
        slowDown(1, 45, 0);
        slowDown(6, 150, 0);
        cluster.scheduler.runForMs(10_000);
        assertThat(getImpairments()).containsOnlyKeys(6);
    }

    @Test
    void brokerThatIsHealthyAgainMakesRoomForTheNextSlowOne() {
        startCluster(9);
        slowDown(1, 40, 0);
        cluster.waitUntil(() -> !getImpairments().isEmpty(), DETECTION_MS);
        cluster.network.clearSlowdowns();
        cluster.scheduler.runForMs(6_000);
        slowDown(5, 40, 0);
        cluster.waitUntil(() -> getImpairments().equals(Map.of(5, SLOW_NETWORK)), DETECTION_MS);
    }

    @Test
    void flappingDoublesTheHealthyPeriod() {
        startCluster(3);
        for (long expectedPeriodMs : new long[] {20_000, 40_000}) {
            slowDown(1, 40, 0);
            cluster.waitUntil(() -> !getImpairments().isEmpty(), DETECTION_MS);
            cluster.network.clearSlowdowns();
            assertImpairmentsStay(expectedPeriodMs);
            cluster.waitUntil(() -> getImpairments().isEmpty(), 7_000);
        }
    }

    @Test
    void admitsSlowBrokerOnlyIfTheIsrNeedsIt() {
        startCluster(3);
        slowDown(3, 40, 0);
        cluster.waitUntil(() -> cluster.getPartition(partitionId).isr().size() == 2, DETECTION_MS);
        assertThat(cluster.sendProposal(partitionId, Action.CHANGE_ISR, 1, 2, 3))
                .isEqualTo(ControllerError.INELIGIBLE_REPLICA);
        cluster.crashBroker(2);
        cluster.changeIsr(partitionId, 1, 2, 3);
        assertThat(cluster.getPartition(partitionId).isr()).containsExactly(1, 3);
    }

    @ParameterizedTest
    @CsvSource({"true, true", "true, false", "false, true"})
    void demotesLeaderThatIsCutOffFromItsPeers(boolean blocksOutbound, boolean blocksInbound) {
        startCluster(3);
        for (int peerId = 2; peerId <= 3; peerId++) {
            if (blocksOutbound) {
                cluster.network.blockLink(getEndpoint(1), getEndpoint(peerId));
            }
            if (blocksInbound) {
                cluster.network.blockLink(getEndpoint(peerId), getEndpoint(1));
            }
        }
        cluster.waitUntil(() -> cluster.getPartition(partitionId).leader() != 1, 2_500);
        assertImpairmentsStay(20_000);
        assertThat(getImpairments()).isEqualTo(Map.of(1, UNREACHABLE_PEERS));
        assertThat(isIsolated(1)).isFalse();

        cluster.network.unblockAllLinks();
        cluster.waitUntil(() -> getImpairments().isEmpty(), 6_000);
    }

    @ParameterizedTest
    @CsvSource({"true, true", "true, false", "false, true"})
    void demotesLeaderWhoseLinksDropLargeMessages(boolean blocksOutbound, boolean blocksInbound) {
        startCluster(3);
        for (int peerId = 2; peerId <= 3; peerId++) {
            if (blocksOutbound) {
                cluster.network.blockLargeMessages(getEndpoint(1), getEndpoint(peerId), 8_500);
            }
            if (blocksInbound) {
                cluster.network.blockLargeMessages(getEndpoint(peerId), getEndpoint(1), 8_500);
            }
        }
        cluster.waitUntil(() -> cluster.getPartition(partitionId).leader() != 1, 3_000);
        assertImpairmentsStay(30_000);
        assertThat(getImpairments()).isEqualTo(Map.of(1, UNREACHABLE_PEERS));

        cluster.network.unblockAllLinks();
        cluster.waitUntil(() -> getImpairments().isEmpty(), 6_000);
    }

    @Test
    void demotesLeaderWhoseLargeMessagesDoNotReachTheController() {
        startCluster(3);
        blockLargeMessagesToControllers(1);
        cluster.waitUntil(() -> cluster.getPartition(partitionId).leader() != 1, 6_000);
        assertImpairmentsStay(60_000);
        assertThat(getImpairments()).isEqualTo(Map.of(1, UNREACHABLE_PEERS));

        cluster.network.unblockAllLinks();
        cluster.waitUntil(() -> getImpairments().isEmpty(), 6_000);
    }

    @Test
    void demotesNobodyIfLargeMessagesOfMostBrokersDoNotReachTheController() {
        startCluster(3);
        blockLargeMessagesToControllers(1);
        blockLargeMessagesToControllers(2);
        assertImpairmentsStay(30_000);
        assertThat(Set.of(1, 2, 3)).noneMatch(cluster::isFenced);
    }

    @Test
    void demotesLeaderThatItsFollowersCannotConnectTo() {
        startCluster(3);
        for (int followerId = 2; followerId <= 3; followerId++) {
            cluster.network.blockNewConnections(getEndpoint(followerId), getEndpoint(1));
            connectToPeer(followerId, 1, ControllerServices.PROBES);
        }
        cluster.waitUntil(() -> cluster.getPartition(partitionId).leader() != 1, 7_000);
        assertImpairmentsStay(30_000);
        assertThat(getImpairments()).isEqualTo(Map.of(1, UNREACHABLE_PEERS));

        cluster.network.unblockAllLinks();
        cluster.waitUntil(() -> getImpairments().isEmpty(), 6_000);
    }

    @Test
    void failedConnectionsToAReachablePeerDemoteNobody() {
        startCluster(3);
        for (int count = 0; count < 200; count++) {
            connectToPeer(2, 1, "unknown-service");
            connectToPeer(3, 1, "unknown-service");
            assertImpairmentsStay(100);
        }
        assertThat(getImpairments()).isEmpty();
    }

    @Test
    void slowBrokerThatAlsoLosesItsPeersKeepsTheLongerHealthyPeriod() {
        startCluster(3);
        slowDown(1, 40, 0);
        cluster.waitUntil(() -> getImpairments().equals(Map.of(1, SLOW_NETWORK)), DETECTION_MS);
        cluster.network.blockLink(getEndpoint(1), getEndpoint(2));
        cluster.network.blockLink(getEndpoint(1), getEndpoint(3));
        cluster.waitUntil(() -> getImpairments().equals(Map.of(1, UNREACHABLE_PEERS)), DETECTION_MS);

        cluster.network.clearSlowdowns();
        cluster.network.unblockAllLinks();
        assertImpairmentsStay(20_000);
        cluster.waitUntil(() -> getImpairments().isEmpty(), 7_000);
    }

    /** An unpaced producer fills the replication window of whichever broker leads its partition. */
    @Test
    void delayThatMovesWithTheLeadershipDemotesAtMostOneBroker() {
        startCluster(3);
        assertThat(delayReplicationOfLeader(60, 120_000)).hasSizeLessThan(2);
    }

    @Test
    @ExpectedToFail(value = "saturated-leader-demoted-once", withExceptions = AssertionError.class)
    void delayThatMovesWithTheLeadershipDemotesNoBroker() {
        startCluster(3);
        assertThat(delayReplicationOfLeader(60, 30_000)).isEmpty();
    }

    /** A bulk load of small batches saturates the leader's link, which also delays its probes. */
    @Test
    void linkDelayThatMovesWithTheLeadershipDemotesAtMostOneBroker() {
        startCluster(3);
        assertThat(delayLinkOfLeader(30_000)).hasSizeLessThan(2);
    }

    @ParameterizedTest
    @CsvSource({"60, 110000", "300, 10000"})
    void faultAfterALinkDelayThatMovedIsDemotedIfItIsHigherOrLasts(int delayMs, long timeoutMs) {
        startCluster(3);
        assertThat(delayLinkOfLeader(15_000)).containsExactly(1);
        int leaderId = cluster.getPartition(partitionId).leader();
        cluster.network.clearSlowdowns();
        slowDown(leaderId, delayMs, 0);
        cluster.waitUntil(() -> getImpairments().containsKey(leaderId), timeoutMs);
    }

    @Test
    void faultIsDemotedAtOnceAfterALinkDelayThatMovedHasEnded() {
        assertFaultAfterAMovedLinkDelayIsDemoted(20_000);
    }

    @Test
    @ExpectedToFail(value = "packet-loss-is-exempt-as-load", withExceptions = AssertionError.class)
    void faultThatDirectlyFollowsALinkDelayThatMovedIsDemotedAtOnce() {
        assertFaultAfterAMovedLinkDelayIsDemoted(0);
    }

    private void assertFaultAfterAMovedLinkDelayIsDemoted(long healthyMs) {
        startCluster(3);
        assertThat(delayLinkOfLeader(15_000)).containsExactly(1);
        cluster.network.clearSlowdowns();
        cluster.scheduler.runForMs(healthyMs);
        int leaderId = cluster.getPartition(partitionId).leader();
        slowDown(leaderId, 60, 0);
        cluster.waitUntil(() -> getImpairments().containsKey(leaderId), DETECTION_MS);
    }

    @Test
    void linkDelayThatReturnsWithTheLeadershipDemotesNoFurtherBroker() {
        startCluster(3);
        assertThat(delayLinkOfLeader(30_000)).containsExactly(1);
        cluster.changeIsr(partitionId, 1, 2, 3);
        assertThat(delayLinkOfLeader(60_000)).isEmpty();
        assertThat(cluster.getPartition(partitionId).leader()).isEqualTo(1);
    }

    @Test
    @ExpectedToFail(value = "periodic-bulk-load-rotates-demotions", withExceptions = AssertionError.class)
    void periodicLinkDelayOfTheLeaderDemotesAtMostOneBroker() {
        startCluster(3);
        Set<Integer> demotedIds = new TreeSet<>();
        for (int burstIndex = 0; burstIndex < 4; burstIndex++) {
            demotedIds.addAll(delayLinkOfLeader(12_000));
            cluster.network.clearSlowdowns();
            cluster.scheduler.runForMs(15_000);
        }

        assertThat(demotedIds).hasSizeLessThan(2);
    }

    /** Each handover restarts the transfer. */
    @Test
    void longTransferThatMovesWithTheLeadershipDemotesAtMostOneBroker() {
        startCluster(3);
        reportLongTransfers(brokerId -> cluster.getPartition(partitionId).leader() == brokerId);
        assertThat(delayLinkOfLeader(110_000)).hasSizeLessThan(2);
    }

    @ParameterizedTest
    @CsvSource({"false, 10000", "true, 121000"})
    void secondSlowBrokerIsDemotedAfterALongTransfer(boolean hasLongTransfer, long timeoutMs) {
        startCluster(3);
        reportLongTransfers(brokerId -> brokerId != 3 || hasLongTransfer);
        slowDown(1, 40, 0);
        cluster.waitUntil(() -> !getImpairments().isEmpty(), DETECTION_MS);
        cluster.network.clearSlowdowns();
        slowDown(3, 40, 0);
        cluster.waitUntil(() -> getImpairments().containsKey(3), timeoutMs);
    }

    @Test
    void brokerThatAloneHasLongTransfersIsDemotedAgain() {
        startCluster(3);
        reportLongTransfers(brokerId -> brokerId == 1);
        for (int count = 0; count < 2; count++) {
            cluster.waitUntil(() -> getImpairments().isEmpty(), 27_000);
            slowDown(1, 40, 0);
            cluster.waitUntil(() -> !getImpairments().isEmpty(), DETECTION_MS);
            cluster.network.clearSlowdowns();
        }
    }

    private void reportLongTransfers(IntPredicate hasLongTransfer) {
        IntStream.rangeClosed(1, 3)
                .forEach(brokerId -> cluster.getBroker(brokerId)
                        .lifecycle
                        .getPeerMonitor()
                        .setLongTransferSupplier(() -> hasLongTransfer.test(brokerId)));
    }

    /** Returns the brokers that were demoted during {@code durationMs}. */
    private Set<Integer> delayLinkOfLeader(long durationMs) {
        Set<Integer> demotedIds = new TreeSet<>();
        for (long elapsedMs = 0; elapsedMs < durationMs; elapsedMs += 50) {
            cluster.network.clearSlowdowns();
            slowDown(cluster.getPartition(partitionId).leader(), 60, 0);
            cluster.scheduler.runForMs(50);
            demotedIds.addAll(getImpairments().keySet());
        }
        return demotedIds;
    }

    @Test
    void replicationDelayOfASecondBrokerCountsIfItIsHigherOrLater() {
        startCluster(3);
        assertThat(delayReplicationOfLeader(60, 30_000)).containsExactly(1);
        int leaderId = cluster.getPartition(partitionId).leader();
        assertThat(delayReplicationOfLeader(200, DETECTION_MS)).contains(leaderId);

        cluster.scheduler.runForMs(120_000);
        assertThat(getImpairments()).isEmpty();
        assertThat(delayReplicationOfLeader(60, DETECTION_MS)).isNotEmpty();
    }

    @Test
    void slowProbesDemoteABrokerDespiteADelayThatMovesWithTheLeadership() {
        startCluster(3);
        assertThat(delayReplicationOfLeader(60, 15_000)).containsExactly(1);
        int leaderId = cluster.getPartition(partitionId).leader();
        slowDown(leaderId, 40, 0);
        assertThat(delayReplicationOfLeader(60, DETECTION_MS)).contains(leaderId);
    }

    /** Returns the brokers that were demoted during {@code durationMs}. */
    private Set<Integer> delayReplicationOfLeader(long delayMs, long durationMs) {
        Set<Integer> demotedIds = new TreeSet<>();
        for (long elapsedMs = 0; elapsedMs < durationMs; elapsedMs += 50) {
            var monitor = cluster.getBroker(cluster.getPartition(partitionId).leader())
                    .lifecycle
                    .getPeerMonitor();
            for (int followerId = 1; followerId <= 3; followerId++) {
                monitor.addReplicationDelay(followerId, TimeUnit.MILLISECONDS.toNanos(delayMs));
            }
            cluster.scheduler.runForMs(50);
            demotedIds.addAll(getImpairments().keySet());
        }
        return demotedIds;
    }

    @Test
    void demotesOneEndOfABrokenLink() {
        startCluster(3);
        cluster.network.blockLink(getEndpoint(1), getEndpoint(2));
        cluster.waitUntil(() -> !getImpairments().isEmpty(), 2_000);
        assertImpairmentsStay(20_000);
        assertThat(getImpairments()).isEqualTo(Map.of(2, UNREACHABLE_PEERS));
    }

    @Test
    void reconnectedBrokerIsRestoredEarlyForTheNextDemotion() {
        startCluster(3);
        for (int faultCount = 0; faultCount < 5; faultCount++) {
            cluster.waitUntil(() -> getImpairments().isEmpty(), 60_000);
            blockLinks(3, 1, 2);
            cluster.waitUntil(() -> getImpairments().containsKey(3), DETECTION_MS);
            cluster.network.unblockAllLinks();
        }
        assertImpairmentsStay(10_000);

        blockLinks(1, 2, 3);
        cluster.waitUntil(() -> getImpairments().equals(Map.of(1, UNREACHABLE_PEERS)), 2_500);
        assertImpairmentsStay(20_000);
    }

    @Test
    void brokerWithLostPeersIsNotRestoredEarly() {
        splitSixBrokers();
        assertThat(getImpairments()).containsOnlyKeys(5, 6);
        assertImpairmentsStay(30_000);
    }

    @Test
    @ExpectedToFail(value = "leader-choice-ignores-links", withExceptions = AssertionError.class)
    void leadershipMovesToTheConnectedReplicasInASplitIntoHalves() {
        splitSixBrokers();
        assertThat(cluster.getPartition(partitionId).leader()).isIn(2, 3);
    }

    @Test
    @ExpectedToFail(value = "leader-choice-ignores-links", withExceptions = AssertionError.class)
    void degradedBrokerLeadsIfOnlyItReachesBothHealthyDisks() {
        startCluster(3);
        blockLinks(1, 3);
        cluster.scheduler.runForMs(DETECTION_MS);
        cluster.getBroker(2).directory.health = DirectoryHealth.DEGRADED;
        cluster.scheduler.runForMs(20_000);
        assertThat(cluster.getPartition(partitionId).leader()).isEqualTo(2);
    }

    private void splitSixBrokers() {
        startCluster(6);
        partitionId = cluster.createPartition("split", 4, 2, 3);
        IntStream.rangeClosed(1, 3).forEach(brokerId -> blockLinks(brokerId, 4, 5, 6));
        cluster.scheduler.runForMs(10_000);
    }

    private void blockLinks(int brokerId, int... peerIds) {
        for (int peerId : peerIds) {
            cluster.network.blockLink(getEndpoint(brokerId), getEndpoint(peerId));
        }
    }

    @Test
    void demotesNobodyIfAllLinksAreBroken() {
        startCluster(3);
        cluster.network.blockLink(getEndpoint(1), getEndpoint(2));
        cluster.network.blockLink(getEndpoint(2), getEndpoint(3));
        cluster.network.blockLink(getEndpoint(3), getEndpoint(1));
        assertImpairmentsStay(20_000);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void brokerThatIsCutOffFromTheControllersIsIsolated(boolean isCutOffFromPeers) {
        startCluster(3);
        TestCluster.VOTERS.values().forEach(voter -> cluster.network.blockLink(getEndpoint(1), voter));
        if (isCutOffFromPeers) {
            cluster.network.blockLink(getEndpoint(1), getEndpoint(2));
            cluster.network.blockLink(getEndpoint(1), getEndpoint(3));
        }
        cluster.waitUntil(() -> isIsolated(1), 2_000);
        cluster.scheduler.runForMs(10_000);
        assertThat(isIsolated(1)).isTrue();
        assertThat(isIsolated(2)).isFalse();

        cluster.network.unblockAllLinks();
        cluster.waitUntil(() -> !isIsolated(1), 3_000);
    }

    @Test
    void brokersServeAndCompareTheirClocksWhileNoControllerIsUp() {
        startCluster(3);
        cluster.controllerProcesses.values().forEach(process -> process.crash());
        cluster.scheduler.runForMs(20_000);
        assertThat(isIsolated(1)).isFalse();
        assertThat(cluster.getBroker(1).lifecycle.getWallClocks().getSkewsMs())
                .containsOnlyKeys("broker-1", "broker-2", "broker-3");
    }

    /** Each broker leads one partition, which its two successors follow. */
    private void startCluster(int brokerCount) {
        cluster = new TestCluster(brokerCount);
        partitionId = cluster.createPartition("topic", 1, 2, 3);
        for (int index = 1; index < brokerCount; index++) {
            cluster.createPartition(
                    "topic-" + index, index + 1, (index + 1) % brokerCount + 1, (index + 2) % brokerCount + 1);
        }
        cluster.scheduler.runForMs(10_000);
    }

    private void connectToPeer(int brokerId, int peerId, String serviceName) {
        TestBroker broker = cluster.getBroker(brokerId);
        broker.lifecycle
                .getPeerMonitor()
                .createMonitoredTransport()
                .connect(
                        getEndpoint(peerId), serviceName, broker.process.createLoop("shard"), new ConnectionListener() {
                            @Override
                            public void onMessage(ByteBuf message) {}

                            @Override
                            public void onClosed(CloseCause cause) {}
                        });
    }

    private void blockLargeMessagesToControllers(int brokerId) {
        TestCluster.VOTERS
                .values()
                .forEach(voter -> cluster.network.blockLargeMessages(getEndpoint(brokerId), voter, 8_500));
    }

    private void slowDown(int brokerId, int delayMs, double lossProbability) {
        cluster.network.setSlowdown(getEndpoint(brokerId), TimeUnit.MILLISECONDS.toNanos(delayMs), lossProbability);
    }

    private void pauseBroker(int brokerId, long pauseMs) {
        cluster.getBroker(brokerId).process.pause();
        cluster.scheduler.runForMs(pauseMs);
        cluster.getBroker(brokerId).process.resume();
    }

    private void assertImpairmentsStay(long durationMs) {
        Map<Integer, Impairment> expected = getImpairments();
        for (long elapsedMs = 0; elapsedMs < durationMs; elapsedMs += 100) {
            cluster.scheduler.runForMs(100);
            assertThat(getImpairments()).as("after %d ms", elapsedMs).isEqualTo(expected);
        }
    }

    private Map<Integer, Impairment> getImpairments() {
        Map<Integer, Impairment> impairments = new TreeMap<>();
        cluster.getImage()
                .brokers()
                .forEach((brokerId, broker) -> impairments.compute(brokerId, (_, _) -> broker.impairment()));
        return impairments;
    }

    private boolean isIsolated(int brokerId) {
        return cluster.getBroker(brokerId).lifecycle.getPeerMonitor().isIsolated();
    }

    private Endpoint getEndpoint(int brokerId) {
        return cluster.getBroker(brokerId).endpoint;
    }
}
