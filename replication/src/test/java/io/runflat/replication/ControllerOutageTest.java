package io.runflat.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.control.protocol.ControllerError;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The ISR reaches no controller: it gets no lease and no image, and its proposals time out. */
class ControllerOutageTest {
    private final TestCluster cluster = new TestCluster();
    private final TestBroker leader = cluster.getBroker(1);

    @BeforeEach
    void failProposals() {
        cluster.proposalResult = ControllerError.TIMED_OUT;
    }

    /** Only broker 4, which has no replica and no connection to the ISR, receives the deletion. */
    @Test
    @ExpectedToFail(value = "isolated-isr-serves-deleted-topic", withExceptions = AssertionError.class)
    void isolatedIsrAcknowledgesNoWriteToADeletedTopic() {
        cluster.isolate(4);
        cluster.topicDeleted = true;
        cluster.publishImage(4);
        cluster.scheduler.runForMs(60_000);

        TestBroker.AppendResult result = leader.append(1);
        cluster.scheduler.runForMs(5_000);

        assertThat(result.error).isNotEqualTo(PartitionError.NONE);
    }

    @Test
    @ExpectedToFail(value = "no-controller-and-one-replica-down", withExceptions = AssertionError.class)
    void twoOfThreeIsrMembersCommitAWrite() {
        cluster.getBroker(3).crash();

        TestBroker.AppendResult result = leader.append(1);
        cluster.scheduler.runForMs(20_000);

        assertThat(result.error).isEqualTo(PartitionError.NONE);
    }
}
