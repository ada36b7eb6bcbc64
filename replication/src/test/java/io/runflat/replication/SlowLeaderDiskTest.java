package io.runflat.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.common.DirectoryHealth;
import io.runflat.control.protocol.AlterPartitionsRequest.Action;
import io.runflat.metadata.TopicConfig;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * The controller asks a leader with a stalled disk for a handover, while a producer without idempotence is connected.
 */
class SlowLeaderDiskTest {
    private static final long CONNECTION_ID = 1;

    private final TestCluster cluster = new TestCluster();
    private final TestBroker leader = cluster.getBroker(1);

    @BeforeEach
    void requestHandover() {
        cluster.waitForResult(leader.appendFromClient(0, CONNECTION_ID));
        leader.setDiskStalled(true);
        leader.reportedHealth = DirectoryHealth.DEGRADED;
        cluster.handoverTarget = 2;
        cluster.publishImage();
    }

    @Test
    void leaderStaysAndAcknowledgesAlsoAfterTheProducerHasClosed() {
        for (long value = 1; value < 30; value++) {
            TestBroker.AppendResult result = leader.appendFromClient(value, CONNECTION_ID);
            cluster.scheduler.runForMs(100);
            assertThat(result.baseOffset).isEqualTo(value);
            cluster.scheduler.runForMs(900);
        }
        assertThat(cluster.proposals).isEmpty();

        leader.getClient(CONNECTION_ID).markClosed();
        cluster.scheduler.runForMs(30_000);
        assertThat(cluster.proposals).isEmpty();
    }

    @Test
    void leaderStaysIfTheDiskRecoversBeforeTheRequestIsWithdrawn() {
        leader.reportedHealth = DirectoryHealth.HEALTHY;
        cluster.publishImage();
        cluster.scheduler.runForMs(1_000);

        assertThat(cluster.proposals).isEmpty();
    }

    @Test
    void leaderHandsOverOnceItsDiskIsFull() {
        cluster.proposals.clear();
        leader.reportedHealth = DirectoryHealth.FULL;
        cluster.publishImage();

        assertThat(cluster.proposals).extracting(proposal -> proposal.action()).contains(Action.COMPLETE_HANDOVER);
    }

    @ParameterizedTest
    @CsvSource({
        "compact;delete, 10000, true",
        "compact;delete, 1000000, false",
        "compact;delete, -1, false",
        "compact, 10000, false",
        "delete, 10000, false"
    })
    void leaderMovesOnceItsDiskSuspendsSizeRetention(String policy, String retentionBytes, boolean expectsHandover) {
        cluster.topicConfig = TopicConfig.create(
                Map.of(
                        "cleanup.policy",
                        policy.replace(';', ','),
                        "retention.bytes",
                        retentionBytes,
                        "segment.bytes",
                        "4096"),
                Map.of());
        cluster.publishImage();
        cluster.commitValues(new long[20_000 / TestBroker.BATCH_SIZE]);
        cluster.scheduler.runForMs(1_000);
        assertThat(cluster.proposals).isEmpty();

        for (int index = 0; index < 10_000 / TestBroker.BATCH_SIZE; index++) {
            leader.appendFromClient(index, CONNECTION_ID);
        }
        cluster.scheduler.runForMs(1_000);

        assertThat(cluster.proposals.stream().anyMatch(proposal -> proposal.action() == Action.COMPLETE_HANDOVER))
                .isEqualTo(expectsHandover);
    }

    @Test
    void leaderThatCannotCommitStaysIfNoOtherReplicaCouldJoin() {
        List.of(2, 3).forEach(id -> cluster.getBroker(id).setDiskStalled(true));
        TestBroker.AppendResult result = leader.appendFromClient(1, CONNECTION_ID);
        cluster.scheduler.runForMs(18_000);
        assertThat(cluster.proposals).isEmpty();
        assertThat(result.isDone()).isFalse();

        List.of(2, 3).forEach(id -> cluster.getBroker(id).setDiskStalled(false));
        assertThat(cluster.waitForResult(result).baseOffset).isEqualTo(1);
    }
}
