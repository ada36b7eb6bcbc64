package io.runflat.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.common.DirectoryHealth;
import io.runflat.replication.TestBroker.AppendResult;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A partition that cannot commit does not hold up the other responses of a connection. */
class StalledPartitionTest {
    private static final long CONNECTION_ID = 1;

    private final TestCluster cluster = new TestCluster();
    private final TestBroker leader = cluster.getBroker(1);

    @Test
    void idempotentBatchIsAppendedAndCompletedEarlyAndItsRetryAtOnce() {
        leader.clientsHaveOtherPartitions = true;
        setDisksStalled(true);
        AppendResult first = leader.append(7, 42, 0, 0);
        AppendResult withoutSequence = leader.appendFromClient(8, 2);
        cluster.scheduler.runForMs(40);
        assertThat(first.isDone()).isFalse();
        cluster.scheduler.runForMs(80);
        AppendResult retry = leader.append(7, 42, 0, 0);
        cluster.scheduler.runForMs(1);

        assertThat(List.of(first, retry))
                .allMatch(result -> result.error == PartitionError.NOT_ENOUGH_REPLICAS_AFTER_APPEND);
        assertThat(withoutSequence.isDone()).isFalse();
        setDisksStalled(false);
        cluster.waitForResult(withoutSequence);
        assertThat(cluster.waitForResult(leader.append(7, 42, 0, 0)).error).isEqualTo(PartitionError.NONE);
        assertThat(leader.readCommitted()).containsExactly(7L, 8L);
    }

    @Test
    void firstCommitAfterACommonStallDoesNotFailTheOtherAppends() {
        AppendResult result = appendDuringStall();
        cluster.scheduler.runForMs(500);
        recordRequest(true);
        cluster.scheduler.runForMs(40);

        setDisksStalled(false);
        assertThat(cluster.waitForResult(result).error).isEqualTo(PartitionError.NONE);
    }

    @Test
    void lastCommitBeforeAShortCommonStallDoesNotFailTheOtherAppends() {
        AppendResult result = appendDuringStall();
        recordRequest(true);
        recordRequest(false);
        cluster.scheduler.runForMs(200);

        setDisksStalled(false);
        assertThat(cluster.waitForResult(result).error).isEqualTo(PartitionError.NONE);
    }

    @Test
    void appendFailsLaterIfTheLastRequestHasOnlyStalledPartitions() {
        AppendResult result = appendDuringStall();
        recordRequest(true);
        recordRequest(false);
        cluster.scheduler.runForMs(320);

        assertThat(result.error).isEqualTo(PartitionError.NOT_ENOUGH_REPLICAS_AFTER_APPEND);
    }

    /** The client retries early errors, and has no commit yet. */
    private AppendResult appendDuringStall() {
        setDisksStalled(true);
        leader.clientsHaveOtherPartitions = true;
        leader.otherPartitionsCommit = false;
        return leader.append(7, 42, 0, 0, CONNECTION_ID);
    }

    /** Adds a request for another partition to that client's connection. */
    private void recordRequest(boolean commits) {
        cluster.scheduler.runForMs(2);
        long nowMs = leader.process.getMonotonicMs();
        leader.getClient(CONNECTION_ID).recordArrival(nowMs);
        if (commits) {
            leader.getClient(CONNECTION_ID).recordCommit(nowMs);
        }
    }

    @Test
    void partitionThatIsAlwaysSlowDoesNotCountAsStalled() {
        AppendResult result = null;
        for (int sequence = 0; sequence < 10; sequence++) {
            leader.clientsHaveOtherPartitions = sequence == 9;
            setDisksStalled(true);
            result = leader.append(sequence, 42, 0, sequence);
            cluster.scheduler.runForMs(200);
            setDisksStalled(false);
            cluster.waitForResult(result);
        }
        assertThat(result.error).isEqualTo(PartitionError.NONE);
    }

    @Test
    void leaderReportsAStallUntilItsNextCommit() {
        cluster.scheduler.runForMs(5_000);
        assertThat(leader.getStalledPartitions()).isEmpty();
        setDisksStalled(true);
        AppendResult result = leader.append(7);
        cluster.scheduler.runForMs(1_900);
        assertThat(leader.getStalledPartitions()).isEmpty();
        cluster.scheduler.runForMs(1_200);
        assertThat(leader.getStalledPartitions()).containsExactly(TestCluster.PARTITION_ID);
        assertThat(cluster.getBroker(2).getStalledPartitions()).isEmpty();

        setDisksStalled(false);
        cluster.waitForResult(result);
        cluster.scheduler.runForMs(40);
        assertThat(leader.getStalledPartitions()).isEmpty();
    }

    @Test
    void degradedDirectoryWithoutAppendsAdvancesItsSequenceOnceItsWalResumes() {
        leader.setDiskStalled(true);
        leader.append(7);
        cluster.waitUntil(() -> leader.directory.getHealth() == DirectoryHealth.DEGRADED);
        leader.setDiskStalled(false);
        cluster.scheduler.runForMs(200);
        assertThat(leader.directory.getHealth()).isEqualTo(DirectoryHealth.DEGRADED);
        while (leader.directory.getHealth() == DirectoryHealth.DEGRADED) {
            long sequence = leader.directory.getDurableSequence();
            cluster.scheduler.runForMs(300);
            assertThat(leader.directory.getDurableSequence()).isGreaterThan(sequence);
        }
    }

    /** Responses leave a connection in request order, so the pending batch delays the client's other partitions. */
    @Test
    @ExpectedToFail(value = "stalled-partition-delays-its-connection", withExceptions = AssertionError.class)
    void batchWithoutIdempotenceIsCompletedDuringAStallOfTwoDisks() {
        cluster.getBroker(1).clientsHaveOtherPartitions = true;
        cluster.getBroker(2).setDiskStalled(true);
        cluster.getBroker(3).setDiskStalled(true);

        TestBroker.AppendResult result = cluster.getBroker(1).appendFromClient(1, 1);
        cluster.scheduler.runForMs(2_000);

        assertThat(result.isDone()).isTrue();
    }

    private void setDisksStalled(boolean stalled) {
        List.of(2, 3).forEach(id -> cluster.getBroker(id).setDiskStalled(stalled));
    }
}
