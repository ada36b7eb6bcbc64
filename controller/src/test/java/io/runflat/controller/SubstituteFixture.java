package io.runflat.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.common.PartitionId;
import io.runflat.control.protocol.AlterPartitionsRequest.Action;
import io.runflat.control.protocol.ControllerError;
import io.runflat.controller.partition.SubstituteConfig;
import io.runflat.metadata.PartitionInfo;
import io.runflat.metadata.Substitute;
import java.util.List;
import java.util.function.IntFunction;

/** A cluster with substitutes and one partition on brokers 1, 2 and 3. The test sends the leader's proposals. */
abstract class SubstituteFixture {
    static final long RETURN_DELAY_MS = 10_000;
    static final long GRACE_PERIOD_MS = 100_000;

    TestCluster cluster;
    PartitionId partitionId;

    void startCluster(int brokerCount) {
        startCluster(brokerCount, _ -> null);
    }

    void startCluster(int brokerCount, IntFunction<String> rackByBroker) {
        SubstituteConfig config = new SubstituteConfig(true, RETURN_DELAY_MS, GRACE_PERIOD_MS);
        cluster = new TestCluster(brokerCount, config, rackByBroker, _ -> {});
        partitionId = createPartition();
    }

    PartitionId createPartition() {
        return cluster.createPartition("topic", 1, 2, 3);
    }

    /** Crashes broker 3 and admits its substitute, broker 4, as incomplete. */
    void substituteThirdBroker() {
        cluster.crashBroker(3);
        changeIsr(List.of(1, 2, 4), List.of(4));
    }

    PartitionInfo getPartition() {
        return cluster.getPartition(partitionId);
    }

    List<Substitute> getSubstitutes() {
        return getPartition().substitutes();
    }

    ControllerError sendProposal(Action action, List<Integer> isr, List<Integer> incompleteReplicas) {
        return cluster.send(cluster.createProposal(partitionId, action, isr, incompleteReplicas))
                .errors()
                .getFirst();
    }

    void changeIsr(List<Integer> isr, List<Integer> incompleteReplicas) {
        assertThat(sendProposal(Action.CHANGE_ISR, isr, incompleteReplicas)).isEqualTo(ControllerError.NONE);
    }

    ControllerError releaseReplicas() {
        return sendProposal(Action.RELEASE_REPLICAS, getPartition().isr(), null);
    }

    void runForMs(long durationMs) {
        cluster.scheduler.runForMs(durationMs);
    }
}
