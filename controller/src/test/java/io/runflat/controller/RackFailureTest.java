package io.runflat.controller;

import static io.runflat.metadata.Substitute.Role.PERMANENT;
import static io.runflat.metadata.Substitute.Role.RETIRING;
import static io.runflat.metadata.Substitute.Role.TEMPORARY;
import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.common.PartitionId;
import io.runflat.control.log.CommittedMetadata;
import io.runflat.controller.partition.SubstituteConfig;
import io.runflat.metadata.ClusterVersion;
import io.runflat.metadata.MetadataRecord;
import io.runflat.metadata.Substitute;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The partition is on brokers 1 to 3, in three racks. The rack of broker 3 fails. */
class RackFailureTest extends SubstituteFixture {
    private static final List<Integer> FAILED_IDS = List.of(3, 6, 9);
    private static final long SUBSTITUTION_TIMEOUT_MS = 7_000;

    @Override
    PartitionId createPartition() {
        return cluster.createAllMembersPartition("topic", 1, 2, 3);
    }

    @Test
    void placesTemporarySubstituteOutsideTheLeadersRack() {
        failRack();
        runForMs(2_500);
        assertThat(getSubstitutes()).isEmpty();

        assertThat(waitForSubstitute()).isIn(5, 8);
        assertThat(getSubstitutes()).extracting(Substitute::role).containsExactly(TEMPORARY);
        assertThat(getPartition().shouldBackfill(getSubstitutes().getFirst().brokerId()))
                .isFalse();
    }

    @Test
    void sharesNoRackWhileALeaderMayLackTheRackRule() {
        var config = new SubstituteConfig(true, RETURN_DELAY_MS, GRACE_PERIOD_MS);
        cluster = new TestCluster(9, config, RackFailureTest::getRack, created -> {
            List<MetadataRecord> formation = List.of(
                    new MetadataRecord.Formation(7, TestCluster.CLUSTER_ID),
                    new MetadataRecord.ClusterVersionChange(ClusterVersion.OLDEST_SUPPORTED));
            created.log.committed.add(new TestLog.Entry(
                    0, CommittedMetadata.encodeEntry(ClusterVersion.OLDEST_SUPPORTED, 0, 1, formation)));
            created.oldEndpoints.add(TestCluster.VOTERS.get(TestCluster.SECOND_CONTROLLER));
        });
        partitionId = cluster.createPartition("topic", 1, 2, 3);
        FAILED_IDS.forEach(cluster::crashBroker);

        runForMs(2 * SUBSTITUTION_TIMEOUT_MS);

        assertThat(cluster.getImage().clusterVersion()).isEqualTo(ClusterVersion.OLDEST_SUPPORTED);
        assertThat(getSubstitutes()).isEmpty();
    }

    @Test
    void isrWithinTheLastRackIsTooSmallForWrites() {
        failRack();
        admitSubstitute();
        assertThat(lacksWritableReplicas()).isFalse();

        List.of(4, 7, 1).forEach(cluster::crashBroker);
        runForMs(SUBSTITUTION_TIMEOUT_MS);

        assertThat(getPartition().leader()).isEqualTo(2);
        assertThat(lacksWritableReplicas()).isTrue();
    }

    @Test
    void assignsSubstitutesInSteps() {
        startCluster(9, RackFailureTest::getRack);
        List<PartitionId> partitionIds = IntStream.range(0, 48)
                .mapToObj(index -> cluster.createPartition("topic" + index, 1, 2, 3))
                .toList();
        LongSupplier coveredCount = () -> partitionIds.stream()
                .filter(id -> !cluster.getPartition(id).substitutes().isEmpty())
                .count();
        List.of(6, 9, 3).forEach(cluster::crashBroker);

        cluster.waitUntil(() -> coveredCount.getAsLong() > 0, SUBSTITUTION_TIMEOUT_MS);
        assertThat(coveredCount.getAsLong()).isLessThan(8);
        cluster.waitUntil(() -> coveredCount.getAsLong() == partitionIds.size(), 3_500);
    }

    @Test
    void movesSubstituteAfterEachGracePeriodInsteadOfMakingItPermanent() {
        failRack();
        int firstId = admitSubstitute();
        runForMs(GRACE_PERIOD_MS + 500);

        int secondId = firstId == 5 ? 8 : 5;
        assertThat(getSubstitutes())
                .containsExactlyInAnyOrder(
                        new Substitute(firstId, 3, RETIRING), new Substitute(secondId, 3, TEMPORARY));
    }

    @Test
    void assignsNoSubstituteWhileTheRackReturns() {
        failRack();
        cluster.restartBroker(6);
        runForMs(RETURN_DELAY_MS - 1_000);
        cluster.restartBroker(9);
        runForMs(RETURN_DELAY_MS - 1_000);

        assertThat(getSubstitutes()).isEmpty();
    }

    @Test
    void retiresSubstituteOnceTheRackHasReturned() {
        failRack();
        int substituteId = admitSubstitute();
        List.of(6, 9, 3).forEach(cluster::restartBroker);
        runForMs(2_000);

        assertThat(getSubstitutes()).containsExactly(new Substitute(substituteId, 3, RETIRING));
    }

    @Test
    void movesSubstituteToTheRackThatReturnsWithoutItsOriginal() {
        failRack();
        int substituteId = admitSubstitute();
        cluster.restartBroker(6);
        runForMs(RETURN_DELAY_MS + 500);

        assertThat(getSubstitutes())
                .containsExactlyInAnyOrder(new Substitute(substituteId, 3, RETIRING), new Substitute(6, 3, TEMPORARY));
    }

    @Test
    void failedRackDoesNotCountTowardTheLimitOfOutages() {
        failRack();
        admitSubstitute();
        cluster.crashBroker(1);

        assertThat(getPartition().findSlotSubstitute(1, TEMPORARY).brokerId()).isIn(4, 7);
    }

    /** The substitute in the rack of broker 2 does not allow a replacement of broker 2 in the leader's rack. */
    @Test
    void substituteInASharedRackDoesNotRelaxTheRackRule() {
        failRack();
        int substituteId = admitSubstitute();
        cluster.crashBroker(substituteId == 5 ? 8 : 5);
        cluster.crashBroker(2);

        assertThat(getPartition().getSlotMembers(2)).containsExactly(2);
    }

    @Test
    void restoresNoWritesWithinOneRack() {
        failRack();
        List.of(5, 8, 2).forEach(cluster::crashBroker);
        runForMs(SUBSTITUTION_TIMEOUT_MS);

        assertThat(getSubstitutes()).isEmpty();
    }

    @Test
    void prefersASpareRack() {
        startCluster(12, brokerId -> "rack-" + brokerId % 4);
        List.of(7, 11, 3).forEach(cluster::crashBroker);

        assertThat(waitForSubstitute()).isIn(4, 8, 12);
    }

    @Test
    void aSpareRackReplacesTheFailedOne() {
        startCluster(12, brokerId -> "rack-" + brokerId % 4);
        List.of(7, 11, 3).forEach(cluster::crashBroker);
        runForMs(GRACE_PERIOD_MS + 500);

        assertThat(getSubstitutes()).singleElement().satisfies(substitute -> {
            assertThat(substitute.brokerId()).isIn(4, 8, 12);
            assertThat(substitute.role()).isEqualTo(PERMANENT);
        });
    }

    /** Brokers 2 and 3 form one rack, which keeps running. The other rack has the spare brokers 4 and 5. */
    @Test
    @ExpectedToFail(value = "quorum-4-substitutes-rotate-forever", withExceptions = AssertionError.class)
    void keepsTheSubstituteOfAReplicaThatSharedItsRack() {
        startCluster(5, brokerId -> brokerId == 2 || brokerId == 3 ? "b" : "a");
        cluster.crashBroker(3);
        int substituteId = admitSubstitute();

        runForMs(GRACE_PERIOD_MS / 2);

        assertThat(getSubstitutes()).containsExactly(new Substitute(substituteId, 3, TEMPORARY));
    }

    private static String getRack(int brokerId) {
        return "rack-" + brokerId % 3;
    }

    private boolean lacksWritableReplicas() {
        return getPartition()
                .lacksWritableReplicas(id -> cluster.getImage().brokers().get(id));
    }

    private void failRack() {
        startCluster(9, RackFailureTest::getRack);
        FAILED_IDS.forEach(cluster::crashBroker);
    }

    private int waitForSubstitute() {
        cluster.waitUntil(() -> !getSubstitutes().isEmpty(), SUBSTITUTION_TIMEOUT_MS);
        return getSubstitutes().getFirst().brokerId();
    }

    private int admitSubstitute() {
        int substituteId = waitForSubstitute();
        changeIsr(List.of(1, 2, substituteId), List.of(substituteId));
        return substituteId;
    }
}
