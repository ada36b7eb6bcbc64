package io.runflat.controller;

import static io.runflat.metadata.Impairment.SLOW_NETWORK;
import static io.runflat.metadata.Impairment.SLOW_PROCESS;
import static io.runflat.metadata.Impairment.UNREACHABLE_PEERS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.runflat.common.DirectoryHealth;
import io.runflat.common.Endpoint;
import io.runflat.common.PartitionId;
import io.runflat.control.protocol.AlterBrokerConfigsRequest;
import io.runflat.control.protocol.AlterTopicConfigsRequest;
import io.runflat.control.protocol.ControllerServices;
import io.runflat.control.protocol.CreateTopicsRequest;
import io.runflat.metadata.BrokerOverrides;
import io.runflat.metadata.Impairment;
import io.runflat.metadata.NetworkMinority;
import io.runflat.metadata.PartitionInfo;
import io.runflat.metadata.TopicDefaults;
import io.runflat.transport.ConnectionListener;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Slow and unreachable brokers, from the peers' probes to the controller's decision. */
class ImpairmentTest {
    private static final long DETECTION_MS = 4_500;

    private static final long BULK_BYTES_PER_SECOND = 50_000_000;

    private final Map<Integer, Long> clientBytesByBroker = new HashMap<>();
    private TestCluster cluster;
    private PartitionId partitionId;

    @ParameterizedTest
    @CsvSource({"3, 40, 0", "3, 0, 0.03", "3, 40, 0.03", "9, 40, 0", "9, 0, 0.03"})
    void demotesBrokerWithSlowNetworkAndRestoresIt(int brokerCount, int delayMs, double lossProbability) {
        startCluster(brokerCount);
        slowDown(1, delayMs, lossProbability);
        cluster.waitUntil(() -> cluster.getPartition(partitionId).leader() != 1, DETECTION_MS);
        assertThat(getImpairments()).isEqualTo(Map.of(1, SLOW_NETWORK));
        assertImpairmentsStay(40_000);
        assertThat(cluster.getPartition(partitionId).leader()).isNotEqualTo(1);
        assertThat(cluster.getPartition(partitionId).isr()).containsExactly(1, 2, 3);
        assertThat(cluster.getPartition(partitionId).replicas()).containsExactly(1, 2, 3);

        cluster.network.clearSlowdowns();
        assertImpairmentsStay(20_000);
        cluster.waitUntil(() -> getImpairments().isEmpty(), 7_000);
        cluster.waitUntil(() -> cluster.getPartition(partitionId).leader() == 1, 2_000);
    }

    @ParameterizedTest
    @CsvSource({"100, 300, 4500", "200, 1000, 4500", "100, 1500, 7500", "80, 100, 4500"})
    void demotesBrokerWithRepeatedPauses(long pauseMs, long periodMs, long timeoutMs) {
        startCluster(3);
        for (long elapsedMs = 0; elapsedMs + periodMs <= timeoutMs; elapsedMs += periodMs) {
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

    @ParameterizedTest
    @ValueSource(ints = {3, 12})
    void ignoresJitterOfAllBrokers(int brokerCount) {
        startCluster(brokerCount);
        SplittableRandom random = new SplittableRandom(brokerCount);
        IntStream.rangeClosed(1, brokerCount).forEach(brokerId -> scheduleJitter(brokerId, random));
        assertImpairmentsStay(60_000);
    }

    /** Pauses the broker for 5 to 100 ms at random times, a tenth of the time. */
    private void scheduleJitter(int brokerId, SplittableRandom random) {
        cluster.scheduler.scheduleMs((long) (470 * random.nextExponential()), () -> {
            cluster.getBroker(brokerId).process.pause();
            cluster.scheduler.scheduleMs(random.nextInt(5, 100), () -> {
                cluster.getBroker(brokerId).process.resume();
                scheduleJitter(brokerId, random);
            });
        });
    }

    @Test
    void slightOutliersLeaveTheThirdTokenForASevereOne() {
        startCluster(30);
        for (int round = 0; round < 10; round++) {
            List.of(10, 16, 22).forEach(brokerId -> pauseBroker(brokerId, 100));
            cluster.scheduler.runForMs(700);
        }
        assertThat(getImpairments()).hasSize(2);

        slowDown(1, 40, 0);

        cluster.waitUntil(() -> cluster.getPartition(partitionId).leader() != 1, DETECTION_MS);
        assertThat(getImpairments()).hasSize(3).containsKey(1);
    }

    @Test
    void demotesAMuchSlowerBrokerAlthoughEveryLinkIsLate() {
        startCluster(9);
        IntStream.rangeClosed(1, 9).forEach(brokerId -> slowDown(brokerId, 12, 0));
        assertImpairmentsStay(15_000);

        slowDown(1, 250, 0);

        // A round trip of 11 times the usual one must first fill 3 s of the window to reach four times the usual delay.
        cluster.waitUntil(() -> cluster.getPartition(partitionId).leader() != 1, 3_000 + DETECTION_MS);
        assertThat(getImpairments()).isEqualTo(Map.of(1, SLOW_NETWORK));
    }

    @Test
    void demotesOnlyAboveTheConfiguredMinimumDelay() {
        startCluster(4);
        var change = new AlterTopicConfigsRequest.Change(
                "slow.broker.min.delay.ms", AlterTopicConfigsRequest.Operation.SET, "200");
        cluster.send(new AlterBrokerConfigsRequest(
                List.of(new AlterBrokerConfigsRequest.Broker(BrokerOverrides.CLUSTER_DEFAULT, List.of(change), false)),
                false));
        slowDown(1, 40, 0);
        assertImpairmentsStay(20_000);

        slowDown(1, 250, 0);

        cluster.waitUntil(() -> getImpairments().containsKey(1), 10_000);
    }

    @Test
    void demotesASecondSlowBrokerButMovesNoLeadershipToIt() {
        startCluster(9);
        slowDown(1, 45, 0);
        slowDown(2, 150, 0);
        cluster.scheduler.runForMs(DETECTION_MS);
        assertThat(getImpairments()).containsOnlyKeys(1, 2);
        assertThat(cluster.getPartition(partitionId).leader()).isEqualTo(3);
    }

    @Test
    void spreadsTheLeadershipsOfASlowBroker() {
        startCluster(3);
        List<PartitionId> partitionIds = IntStream.range(0, 5)
                .mapToObj(index -> cluster.createAllMembersPartition("led-" + index, 1, 2, 3))
                .toList();
        slowDown(1, 40, 0);
        cluster.scheduler.runForMs(DETECTION_MS);
        assertThat(Stream.concat(partitionIds.stream(), Stream.of(partitionId))
                        .map(id -> cluster.getPartition(id).leader()))
                .containsExactlyInAnyOrder(2, 2, 2, 3, 3, 3);
    }

    @Test
    void failoverPrefersABrokerThatIsNotSlow() {
        startCluster(3);
        slowDown(2, 40, 0);
        cluster.waitUntil(() -> !getImpairments().isEmpty(), DETECTION_MS);
        cluster.crashBroker(1);
        cluster.waitUntil(() -> cluster.getPartition(partitionId).leader() > 1, 2_000);
        assertThat(cluster.getPartition(partitionId).leader()).isEqualTo(3);
    }

    @Test
    void nextControllerKeepsADemotionUntilTheBrokerRecovers() {
        startCluster(3);
        slowDown(1, 40, 0);
        cluster.waitUntil(() -> !getImpairments().isEmpty(), DETECTION_MS);
        cluster.log.electLeader(TestCluster.SECOND_CONTROLLER);
        assertImpairmentsStay(30_000);
        cluster.network.clearSlowdowns();
        cluster.waitUntil(() -> getImpairments().isEmpty(), 27_000);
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
    void slowBrokerGetsItsShareOfANewTopicAndLeadsItAfterItsRecovery() {
        startCluster(6);
        slowDown(1, 40, 0);
        cluster.waitUntil(() -> !getImpairments().isEmpty(), DETECTION_MS);

        var topic = new CreateTopicsRequest.Topic("new", 60, 3, List.of(), Map.of("commit.rule", "all"));
        var topicId = cluster.send(new CreateTopicsRequest(List.of(topic), TopicDefaults.STANDARD, false))
                .results()
                .getFirst()
                .topic()
                .topicId();
        Supplier<Stream<PartitionInfo>> streamPartitions =
                () -> IntStream.range(0, 60).mapToObj(index -> cluster.getPartition(new PartitionId(topicId, index)));

        assertThat(streamPartitions.get())
                .noneMatch(partition -> partition.leader() == 1)
                .filteredOn(partition -> partition.replicas().contains(1))
                .hasSizeBetween(28, 32);
        cluster.network.clearSlowdowns();
        cluster.waitUntil(
                () -> streamPartitions
                                .get()
                                .filter(partition -> partition.leader() == 1)
                                .count()
                        == 10,
                35_000);
    }

    @Test
    void admitsSlowBrokerToTheIsr() {
        startCluster(3);
        slowDown(3, 40, 0);
        cluster.waitUntil(() -> !getImpairments().isEmpty(), DETECTION_MS);
        cluster.changeIsr(partitionId, 1, 2);
        cluster.changeIsr(partitionId, 1, 2, 3);
        assertThat(cluster.getPartition(partitionId).isr()).containsExactly(1, 2, 3);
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

    /** As between a transaction's coordinator and a participant. */
    @Test
    void demotesOneEndOfAFailedLinkThatNoPartitionUses() {
        startCluster(9);
        connectToPeer(1, 5, ControllerServices.PROBES);
        assertImpairmentsStay(5_000);

        cluster.network.blockLink(getEndpoint(1), getEndpoint(5));
        cluster.waitUntil(() -> !getImpairments().isEmpty(), 3_000);
        assertImpairmentsStay(30_000);
        assertThat(getImpairments()).isEqualTo(Map.of(5, UNREACHABLE_PEERS));

        cluster.network.unblockAllLinks();
        cluster.waitUntil(() -> getImpairments().isEmpty(), 10_000);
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
        cluster.waitUntil(() -> getImpairments().equals(Map.of(1, SLOW_NETWORK)), 6_000);
        assertImpairmentsStay(15_000);
        cluster.waitUntil(() -> getImpairments().isEmpty(), 7_000);
    }

    @Test
    void bulkLoadThatSaturatesTheLeadersLinkDemotesNoBroker() {
        startCluster(3);
        assertThat(delayLinkOfLeader(30_000, BULK_BYTES_PER_SECOND)).isEmpty();
    }

    @Test
    void periodicBulkLoadDemotesNoBroker() {
        startCluster(3);
        for (int burstIndex = 0; burstIndex < 4; burstIndex++) {
            assertThat(delayLinkOfLeader(12_000, BULK_BYTES_PER_SECOND)).isEmpty();
            assertImpairmentsStay(15_000);
        }
    }

    @Test
    void faultThatDirectlyFollowsABulkLoadIsDemotedAtOnce() {
        startCluster(3);
        assertThat(delayLinkOfLeader(15_000, BULK_BYTES_PER_SECOND)).isEmpty();
        slowDown(1, 60, 0);
        cluster.waitUntil(() -> getImpairments().containsKey(1), DETECTION_MS);
    }

    @Test
    void unexplainedDelayThatMovesWithTheLeadershipDemotesAtMostTwoBrokers() {
        startCluster(3);
        assertThat(delayLinkOfLeader(120_000, 0)).hasSizeBetween(1, 2);
    }

    /** Returns the brokers that were demoted during {@code durationMs}. */
    private Set<Integer> delayLinkOfLeader(long durationMs, long clientBytesPerSecond) {
        Set<Integer> demotedIds = new TreeSet<>();
        for (long elapsedMs = 0; elapsedMs < durationMs; elapsedMs += 50) {
            int leaderId = cluster.getPartition(partitionId).leader();
            long totalBytes = clientBytesByBroker.merge(leaderId, clientBytesPerSecond / 20, Long::sum);
            cluster.getBroker(leaderId).lifecycle.getPeerMonitor().setClientBytesSupplier(() -> totalBytes);
            slowDown(leaderId, 60, 0);
            cluster.scheduler.runForMs(50);
            cluster.network.clearSlowdowns();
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
    void leadershipMovesToTheConnectedReplicasInASplitIntoHalves() {
        splitSixBrokers();
        assertThat(cluster.getPartition(partitionId).leader()).isIn(2, 3);

        cluster.network.unblockAllLinks();
        cluster.waitUntil(() -> cluster.getPartition(partitionId).leader() == 4, 5_000);
    }

    @Test
    void degradedBrokerLeadsIfOnlyItReachesBothHealthyDisks() {
        startCluster(3);
        blockLinks(1, 3);
        cluster.scheduler.runForMs(DETECTION_MS);
        cluster.getBroker(2).directory.health = DirectoryHealth.DEGRADED;
        cluster.scheduler.runForMs(20_000);
        assertThat(cluster.getPartition(partitionId).leader()).isEqualTo(2);

        cluster.changeIsr(partitionId, 1, 2, 3);
        cluster.scheduler.runForMs(5_000);
        assertThat(cluster.getPartition(partitionId).leader()).isEqualTo(2);
        assertThat(cluster.getPartition(partitionId).isr()).containsExactly(1, 2, 3);
    }

    private void splitSixBrokers() {
        startCluster(6);
        partitionId = cluster.createAllMembersPartition("split", 4, 2, 3);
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
    void brokerThatLeadsAnUnreplicatedPartitionIsCutOffFromTheOthersOnly() {
        startCluster(3);
        PartitionId unreplicatedId = cluster.createAllMembersPartition("unreplicated", 1);
        cluster.scheduler.runForMs(1_000);
        PartitionInfo replicated = cluster.getPartition(partitionId);
        PartitionInfo unreplicated = cluster.getPartition(unreplicatedId);

        cutOffBrokers(List.of(1), List.of(2, 3));

        cluster.waitUntil(() -> new NetworkMinority(Set.of(1)).equals(getMinority(1)), 2_000);
        assertThat(getMinority(1).isCutOffFrom(replicated)).isTrue();
        assertThat(getMinority(1).isCutOffFrom(unreplicated)).isFalse();
        assertThat(isIsolated(1)).isFalse();

        cluster.network.unblockAllLinks();
        cluster.waitUntil(() -> getMinority(1) == null, 3_000);
    }

    @Test
    void peersThatAreCutOffTogetherFormAMinority() {
        startCluster(4);

        cutOffBrokers(List.of(1, 4), List.of(2, 3));

        NetworkMinority expected = new NetworkMinority(Set.of(1, 4));
        cluster.waitUntil(() -> expected.equals(getMinority(1)) && expected.equals(getMinority(4)), 2_000);
        assertThat(getMinority(2)).isNull();
    }

    /** Broker 1 probes brokers 2, 3, 8 and 9. The other six brokers continue with the controllers. */
    @Test
    @ExpectedToFail(value = "cut-off-with-most-probed-brokers", withExceptions = AssertionError.class)
    void brokerThatIsCutOffWithMostOfItsPeersSendsItsClientsElsewhere() {
        startCluster(9);

        cutOffBrokers(List.of(1, 2, 3), List.of(4, 5, 6, 7, 8, 9));
        cluster.waitUntil(() -> cluster.isFenced(1), 30_000);
        cluster.scheduler.runForMs(10_000);

        assertThat(isIsolated(1) || getMinority(1) != null)
                .as("broker 1 is isolated or in a minority")
                .isTrue();
    }

    @Test
    void lossOfTheControllersAndOneOfThreeBrokersLeavesNoMinority() {
        startCluster(3);
        cluster.controllerProcesses.values().forEach(process -> process.crash());
        cluster.getBroker(3).process.crash();
        cluster.scheduler.runForMs(10_000);
        assertThat(getMinority(1)).isNull();
    }

    private void cutOffBrokers(List<Integer> brokerIds, List<Integer> otherIds) {
        List<Endpoint> others = new ArrayList<>(TestCluster.VOTERS.values());
        otherIds.forEach(otherId -> others.add(getEndpoint(otherId)));
        for (int brokerId : brokerIds) {
            for (Endpoint other : others) {
                cluster.network.blockLink(getEndpoint(brokerId), other);
                cluster.network.blockLink(other, getEndpoint(brokerId));
            }
        }
    }

    private NetworkMinority getMinority(int brokerId) {
        return cluster.getBroker(brokerId).lifecycle.getPeerMonitor().getMinority();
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
        partitionId = cluster.createAllMembersPartition("topic", 1, 2, 3);
        for (int index = 1; index < brokerCount; index++) {
            cluster.createAllMembersPartition(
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
