package io.runflat.simulator.fault;

import io.runflat.common.CodeProbes;
import io.runflat.metadata.PartitionInfo;
import io.runflat.simulator.cluster.Randomness;
import io.runflat.simulator.cluster.SimulatedBroker;
import io.runflat.simulator.cluster.SimulatedCluster;
import io.runflat.testkit.SimulatedProcess.Termination;
import java.util.List;
import java.util.random.RandomGenerator;

/** Crashes a leader while an ISR member lacks committed records, which independent faults would rarely do. */
final class FailoverFaults {
    /** Below the time after which the leader removes a lagging member. */
    private static final int MAX_LAG_MS = 400;

    private static final int MAX_CRASH_DELAY_MS = 50;

    private final SimulatedCluster cluster;
    private final FaultTimer timer;
    private final NetworkFaults networkFaults;
    private final RandomGenerator random;
    private boolean ended;

    FailoverFaults(SimulatedCluster cluster, FaultTimer timer, NetworkFaults networkFaults) {
        this.cluster = cluster;
        this.timer = timer;
        this.networkFaults = networkFaults;
        this.random = cluster.getScheduler().createRandom();
        timer.runAtEndOfFaults(() -> ended = true);
    }

    void crashLeaderOfLaggingFollower() {
        List<PartitionInfo> partitions = cluster.getCommittedImage().topics().values().stream()
                .flatMap(topic -> topic.partitions().stream())
                .filter(partition -> !partition.recovering() && partition.isr().size() > 2)
                .toList();
        if (partitions.isEmpty()) {
            return;
        }
        PartitionInfo partition = Randomness.pickElement(random, partitions);
        SimulatedBroker leader = cluster.getBroker(partition.leader());
        List<SimulatedBroker> followers = Randomness.pickElements(
                random,
                partition.isr().stream()
                        .filter(brokerId -> brokerId != partition.leader())
                        .map(cluster::getBroker)
                        .toList(),
                2);
        Runnable unblock = networkFaults.separateBrokers(leader, followers.getFirst());
        cluster.getScheduler().scheduleMs(random.nextInt(MAX_LAG_MS), () -> {
            removeFollower(followers.getLast());
            cluster.getScheduler().scheduleMs(random.nextInt(MAX_CRASH_DELAY_MS), () -> {
                crashBroker(leader);
                unblock.run();
            });
        });
    }

    /** The leader cannot supersede {@code follower}, which has the only other copy of the last records. */
    private void removeFollower(SimulatedBroker follower) {
        switch (random.nextInt(4)) {
            case 0 -> crashBroker(follower);
            case 1 -> networkFaults.resetConnections(follower.getEndpoint(), 1);
            default -> {}
        }
    }

    private void crashBroker(SimulatedBroker broker) {
        if (!ended) {
            CodeProbes.recordHit("fault.crash_beside_lagging_follower");
            broker.terminateProcess(Termination.CRASH, timer.drawDurationMs());
        }
    }
}
