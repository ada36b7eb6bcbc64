package io.runflat.simulator.fault;

import io.runflat.common.CodeProbes;
import io.runflat.metadata.PartitionInfo;
import io.runflat.simulator.cluster.FaultType;
import io.runflat.simulator.cluster.Randomness;
import io.runflat.simulator.cluster.SimulatedBroker;
import io.runflat.simulator.cluster.SimulatedCluster;
import io.runflat.testkit.SimulatedProcess.Termination;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** The histories that endanger quorum commit, which independent faults would rarely produce. */
final class FailoverFaults {
    /** Below the time after which the leader removes a lagging member. */
    private static final int MAX_LAG_MS = 400;

    private static final int MAX_CRASH_DELAY_MS = 50;
    private static final int QUORUM_ISOLATION_MS = 5_000;

    private final SimulatedCluster cluster;
    private final FaultTimer timer;
    private final NetworkFaults networkFaults;
    private final Runnable changeMinimum;
    private final RandomGenerator random;
    private boolean ended;

    FailoverFaults(SimulatedCluster cluster, FaultTimer timer, NetworkFaults networkFaults, Runnable changeMinimum) {
        this.changeMinimum = changeMinimum;
        this.cluster = cluster;
        this.timer = timer;
        this.networkFaults = networkFaults;
        this.random = cluster.getScheduler().createRandom();
        timer.runAtEndOfFaults(() -> ended = true);
    }

    void crashLeaderOfLaggingFollower() {
        List<SimulatedBroker> members = pickMembers();
        if (members.isEmpty()) {
            return;
        }
        if (cluster.getConfig().faultTypes().contains(FaultType.MIN_ISR_CHANGE)) {
            changeMinimum.run();
        }
        Runnable unblock = networkFaults.separateBrokers(members.getFirst(), members.get(1));
        cluster.getScheduler().scheduleMs(random.nextInt(MAX_LAG_MS), () -> {
            removeFollower(members.getLast());
            cluster.getScheduler().scheduleMs(random.nextInt(MAX_CRASH_DELAY_MS), () -> {
                crashBroker(members.getFirst());
                unblock.run();
            });
        });
    }

    /**
     * A leader and one follower can continue to serve, for longer than a deletion of their topic would otherwise take.
     */
    void isolateQuorum() {
        List<SimulatedBroker> members = pickMembers();
        if (!members.isEmpty()) {
            CodeProbes.recordHit("fault.quorum_isolated");
            cluster.getScheduler().scheduleMs(QUORUM_ISOLATION_MS, networkFaults.isolateBrokers(members.subList(0, 2)));
        }
    }

    /** Returns the leader and two followers of a random partition, or none. */
    private List<SimulatedBroker> pickMembers() {
        List<PartitionInfo> partitions = cluster.getCommittedImage().topics().values().stream()
                .flatMap(topic -> topic.partitions().stream())
                .filter(partition -> !partition.recovering() && partition.isr().size() > 2)
                .toList();
        if (partitions.isEmpty()) {
            return List.of();
        }
        PartitionInfo partition = Randomness.pickElement(random, partitions);
        List<Integer> followerIds = partition.isr().stream()
                .filter(brokerId -> brokerId != partition.leader())
                .toList();
        return Stream.concat(Stream.of(partition.leader()), Randomness.pickElements(random, followerIds, 2).stream())
                .map(cluster::getBroker)
                .toList();
    }

    /** The leader cannot supersede {@code follower}, which has the only other copy of the last records. */
    private void removeFollower(SimulatedBroker follower) {
        switch (random.nextInt(3)) {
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
