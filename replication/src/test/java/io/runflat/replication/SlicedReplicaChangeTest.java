package io.runflat.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.control.protocol.AlterPartitionsRequest.Proposal;
import io.runflat.metadata.Substitute;
import java.util.List;
import org.junit.jupiter.api.Test;

class SlicedReplicaChangeTest {
    private static final int PARTITION_COUNT = 500;

    private final TestCluster cluster = new TestCluster();

    @Test
    void opensManyReplicasOverSeveralTurnsAndReplicatesThem() {
        cluster.partitionCount = PARTITION_COUNT;
        cluster.sendImage();
        cluster.waitUntil(() -> countLogs(1) > 1);

        assertThat(countLogs(1)).isLessThan(PARTITION_COUNT);
        cluster.waitUntil(() -> countLogs(1) == PARTITION_COUNT);
        cluster.getBroker(1).selectPartition(PARTITION_COUNT - 1);
        cluster.commitValues(7);
    }

    @Test
    void opensNoReplicaOfATopicThatIsDeletedMeanwhile() {
        cluster.partitionCount = PARTITION_COUNT;
        cluster.sendImage();
        cluster.topicDeleted = true;
        cluster.publishImage();

        assertThat(List.of(1, 2, 3)).map(this::countLogs).containsOnly(0);
    }

    @Test
    void followerThatHasNotOpenedANewReplicaStaysInTheIsrUntilARecordWaits() {
        cluster.partitionCount = 2;
        cluster.publishImage(1, 2);
        cluster.scheduler.runForMs(5_000);
        assertThat(cluster.proposals).isEmpty();

        cluster.getBroker(1).selectPartition(1);
        cluster.getBroker(1).append(7);
        cluster.scheduler.runForMs(100);
        assertThat(cluster.proposals).first().extracting(Proposal::isr).isEqualTo(List.of(1, 2));
    }

    @Test
    void opensNewSubstitutesInGrowingSteps() {
        assignSubstitutes(List.of(1, 2));

        assertThat(countLogs(4)).isEqualTo(1);
        cluster.scheduler.runForMs(300);
        assertThat(countLogs(4)).isEqualTo(8);
        cluster.scheduler.runForMs(500);
        assertThat(countLogs(4)).isEqualTo(PARTITION_COUNT);
    }

    @Test
    void opensSubstitutesWithoutDelayWhileWritesAreRejected() {
        assignSubstitutes(List.of(1));

        assertThat(countLogs(4)).isEqualTo(PARTITION_COUNT);
    }

    /** Gives broker 4 the slots of broker 3, and runs for half a step. */
    private void assignSubstitutes(List<Integer> isr) {
        cluster.partitionCount = PARTITION_COUNT;
        cluster.publishImage();
        cluster.isr = isr;
        cluster.replicas = List.of(1, 2, 3, 4);
        cluster.substitutes = List.of(new Substitute(4, 3, Substitute.Role.TEMPORARY));
        cluster.unadmittedReplicas = List.of(4);
        cluster.sendImage();
        cluster.scheduler.runForMs(50);
    }

    private int countLogs(int brokerId) {
        return cluster.getBroker(brokerId).directory.getLogStore(0).getLogs().size();
    }
}
