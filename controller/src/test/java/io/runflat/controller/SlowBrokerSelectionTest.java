package io.runflat.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.common.PartitionId;
import io.runflat.metadata.BrokerInfo;
import io.runflat.metadata.ClusterImage;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.IntUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Which brokers are demoted when more are slow than the limit allows, or when load causes the delay. */
class SlowBrokerSelectionTest {
    private static final int DETECTION_MS = 4_500;
    private static final int STEP_MS = 50;

    /** A slow broker is paused once in each such period. */
    private static final int PAUSE_PERIOD_MS = 500;

    private static final int SLIGHT_PAUSE_MS = 50;
    private static final int MEDIUM_PAUSE_MS = 150;
    private static final int SEVERE_PAUSE_MS = 350;

    private final List<PartitionId> partitionIds = new ArrayList<>();
    private final Set<Integer> pausedIds = new HashSet<>();
    private final List<Integer> demotionHistory = new ArrayList<>();
    private TestCluster cluster;
    private ClusterImage image;
    private int brokerCount;
    private int maxDemotedCount;
    private long timeMs;

    @Test
    void recoveredBrokerLeavesRoomForTheNext() {
        startCluster(9);

        for (int slowId : List.of(1, 4, 7)) {
            runWithPauses(DETECTION_MS, id -> id == slowId ? SEVERE_PAUSE_MS : 0);
            assertThat(countLeaderships(slowId)).isZero();
            runWithPauses(27_000, _ -> 0);
            assertThat(listDemotedIds()).isEmpty();
        }
    }

    @Test
    void severeOutlierReplacesASlightOne() {
        startCluster(15);
        IntUnaryOperator getSlightPauseMs = id -> id == 5 || id == 10 ? SLIGHT_PAUSE_MS : 0;
        runWithPauses(15_000, getSlightPauseMs);
        assertThat(listDemotedIds()).containsOnly(5, 10);

        runWithPauses(DETECTION_MS, id -> id == 1 ? SEVERE_PAUSE_MS : getSlightPauseMs.applyAsInt(id));

        assertThat(countLeaderships(1)).isZero();
        assertThat(maxDemotedCount).isEqualTo(2);
    }

    @Test
    void equallySlowBrokersDoNotReplaceEachOther() {
        startCluster(15);

        runWithPauses(60_000, id -> id % 5 == 0 ? SEVERE_PAUSE_MS : 0);

        assertThat(demotionHistory).hasSize(2);
    }

    /** Each of the three brokers is slow only while it leads, so a demoted one always looks better than the third. */
    @Test
    void brokersThatAreSlowOnlyAsLeadersReplaceEachOtherAtADecreasingRate() {
        startCluster(15);
        IntUnaryOperator getPauseMs = id -> id % 5 == 0 && countLeaderships(id) > 0 ? SEVERE_PAUSE_MS : 0;
        runWithPauses(120_000, getPauseMs);
        int initialCount = demotionHistory.size();
        demotionHistory.clear();

        runWithPauses(120_000, getPauseMs);

        assertThat(demotionHistory).hasSizeLessThanOrEqualTo(initialCount / 2);
        assertThat(maxDemotedCount).isEqualTo(2);
    }

    @Test
    void delayThatFollowsOneLeadershipDemotesTwoBrokers() {
        startCluster(9);

        runWithPauses(
                300_000, id -> image.findPartition(partitionIds.getFirst()).leader() == id ? SEVERE_PAUSE_MS : 0);

        assertThat(Set.copyOf(demotionHistory)).hasSize(2);
    }

    /** Every broker is at its capacity, so each demotion overloads the receivers. The limit would allow four. */
    @Test
    void overloadOfTheReceiversDoesNotCascade() {
        startCluster(40);

        runWithPauses(30_000, id -> id == 1 || countLeaderships(id) > 4 ? SEVERE_PAUSE_MS : 0);

        assertThat(demotionHistory).hasSize(2).startsWith(1);
    }

    @Test
    void faultOfAReceiverIsDemotedToo() {
        startCluster(9);
        runWithPauses(DETECTION_MS, id -> id == 1 ? SEVERE_PAUSE_MS : 0);
        assertThat(countLeaderships(2)).isGreaterThan(4);

        runWithPauses(DETECTION_MS, id -> id == 2 ? SEVERE_PAUSE_MS : 0);

        assertThat(countLeaderships(2)).isZero();
    }

    @Test
    void brokerBetweenSlowPeersReceivesTheirLeaderships() {
        startCluster(40);

        runWithPauses(10_000, id -> id == 3 || id == 4 || id == 6 ? SEVERE_PAUSE_MS : 0);

        assertThat(demotionHistory).containsExactlyInAnyOrder(3, 4, 6);
        assertThat(countLeaderships(5)).isGreaterThan(4);
    }

    /** Six brokers are always slow, and every 10 s two others lose most of their CPU time. */
    @Test
    void starvedBrokersOfALargeClusterLoseTheirLeadershipsInTurn() {
        startCluster(60);
        Map<Integer, Integer> permanentPausesMs = new HashMap<>();
        IntStream.range(0, 6).forEach(index -> permanentPausesMs.put(10 * index + 1, MEDIUM_PAUSE_MS));
        List<Integer> otherIds = IntStream.rangeClosed(1, brokerCount)
                .filter(id -> !permanentPausesMs.containsKey(id))
                .boxed()
                .collect(Collectors.toList());
        Collections.shuffle(otherIds, new Random(1));
        runWithPauses(10_000, id -> permanentPausesMs.getOrDefault(id, 0));
        assertThat(listDemotedIds()).isEqualTo(permanentPausesMs.keySet());

        for (int turn = 0; turn < 6; turn++) {
            List<Integer> starvedIds = otherIds.subList(2 * turn, 2 * turn + 2);
            IntUnaryOperator getPauseMs =
                    id -> starvedIds.contains(id) ? SEVERE_PAUSE_MS : permanentPausesMs.getOrDefault(id, 0);
            runWithPauses(DETECTION_MS, getPauseMs);
            assertThat(starvedIds).as("turn %d", turn).allMatch(id -> countLeaderships(id) == 0);
            runWithPauses(10_000 - DETECTION_MS, getPauseMs);
        }

        assertThat(maxDemotedCount).isEqualTo(6);
    }

    /** Each broker leads four partitions, whose followers are its two neighbours on one side or on both. */
    private void startCluster(int count) {
        brokerCount = count;
        cluster = new TestCluster(count);
        int[][] followerOffsets = {{1, 2}, {-1, -2}, {1, -1}, {-1, 1}};
        for (int index = 0; index < count; index++) {
            for (int[] offsets : followerOffsets) {
                partitionIds.add(cluster.createAllMembersPartition(
                        "topic-" + partitionIds.size(),
                        index + 1,
                        Math.floorMod(index + offsets[0], count) + 1,
                        Math.floorMod(index + offsets[1], count) + 1));
            }
        }
        cluster.scheduler.runForMs(10_000);
        image = cluster.getImage();
    }

    /** {@code getPauseMs} returns a broker's pause per {@link #PAUSE_PERIOD_MS}. The brokers' periods are staggered. */
    private void runWithPauses(long durationMs, IntUnaryOperator getPauseMs) {
        for (long endMs = timeMs + durationMs; timeMs < endMs; timeMs += STEP_MS) {
            for (int id = 1; id <= brokerCount; id++) {
                setPaused(id, (timeMs + (long) id * STEP_MS) % PAUSE_PERIOD_MS < getPauseMs.applyAsInt(id));
            }
            Set<Integer> previousIds = listDemotedIds();
            cluster.scheduler.runForMs(STEP_MS);
            image = cluster.getImage();
            listDemotedIds().stream().filter(id -> !previousIds.contains(id)).forEach(demotionHistory::add);
            maxDemotedCount = Math.max(maxDemotedCount, listDemotedIds().size());
        }
        List.copyOf(pausedIds).forEach(id -> setPaused(id, false));
    }

    private void setPaused(int brokerId, boolean isPaused) {
        if (isPaused && pausedIds.add(brokerId)) {
            cluster.getBroker(brokerId).process.pause();
        } else if (!isPaused && pausedIds.remove(brokerId)) {
            cluster.getBroker(brokerId).process.resume();
        }
    }

    private long countLeaderships(int brokerId) {
        return partitionIds.stream()
                .filter(id -> image.findPartition(id).leader() == brokerId)
                .count();
    }

    private Set<Integer> listDemotedIds() {
        return image.brokers().values().stream()
                .filter(BrokerInfo::isSlow)
                .map(BrokerInfo::id)
                .collect(Collectors.toSet());
    }
}
