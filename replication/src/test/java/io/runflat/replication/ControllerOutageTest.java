package io.runflat.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.control.protocol.ControllerError;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The ISR reaches no controller: it gets no lease and no image, and its proposals time out. */
class ControllerOutageTest {
    private final TestCluster cluster = new TestCluster();
    private final TestBroker leader = cluster.getBroker(1);

    @BeforeEach
    void failProposals() {
        cluster.proposalResult = ControllerError.TIMED_OUT;
    }

    /**
     * A protocol limit. An outage of the controllers and a deletion that only broker 4 receives give the ISR the same
     * input. It must serve in the first history, so the controller reports no deletion in the second.
     */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void isolatedIsrKeepsServing(boolean isTopicDeleted) {
        cluster.isolate(4);
        cluster.topicDeleted = isTopicDeleted;
        cluster.publishImage(4);
        cluster.scheduler.runForMs(60_000);

        TestBroker.AppendResult result = leader.append(1);
        cluster.scheduler.runForMs(5_000);

        assertThat(result.error).isEqualTo(PartitionError.NONE);
    }

    @Test
    void twoOfThreeIsrMembersCommitAWrite() {
        cluster.getBroker(3).crash();

        TestBroker.AppendResult result = leader.append(1);
        cluster.scheduler.runForMs(20_000);

        assertThat(result.error).isEqualTo(PartitionError.NONE);
    }
}
