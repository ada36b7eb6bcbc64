package io.runflat.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.controller.protocol.ControllerError;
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

    @Test
    @ExpectedToFail(value = "no-controller-and-one-replica-down", withExceptions = AssertionError.class)
    void twoOfThreeIsrMembersCommitAWrite() {
        cluster.getBroker(3).crash();

        TestBroker.AppendResult result = leader.append(1);
        cluster.scheduler.runForMs(20_000);

        assertThat(result.error).isEqualTo(PartitionError.NONE);
    }
}
