package io.runflat.simulator.fault;

import io.runflat.common.PartitionId;
import io.runflat.control.protocol.ElectLeadersRequest;
import io.runflat.metadata.TopicInfo;
import io.runflat.simulator.cluster.Randomness;
import io.runflat.simulator.cluster.SimulatedBroker;
import io.runflat.simulator.cluster.SimulatedCluster;
import io.runflat.testkit.SimulatedProcess.Termination;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/** Stops one broker and later all others, and forces the elections while only some have returned. */
final class ForcedElections {
    private static final int MAX_STEP_MS = 4_000;
    private static final int MAX_FORCE_INTERVAL_MS = 1_500;
    private static final int TIMEOUT_MS = 3_000;

    private final SimulatedCluster cluster;
    private final RandomGenerator random;
    private boolean active = true;

    ForcedElections(SimulatedCluster cluster, FaultTimer timer) {
        this.cluster = cluster;
        this.random = cluster.getScheduler().createRandom();
        timer.runAtEndOfFaults(() -> active = false);
    }

    void startFaults() {
        cluster.getScheduler().scheduleMs(random.nextInt(MAX_STEP_MS), this::stopBrokers);
        forceElections();
    }

    /** The first broker misses the deletions of the meantime, and usually returns first. */
    private void stopBrokers() {
        if (!active) {
            return;
        }
        SimulatedBroker first = Randomness.pickElement(random, cluster.getBrokers());
        int downtimeMs = random.nextInt(MAX_STEP_MS);
        first.terminateProcess(Termination.CRASH, downtimeMs);
        cluster.getScheduler().scheduleMs(downtimeMs, () -> {
            for (SimulatedBroker broker : cluster.getBrokers()) {
                if (active && broker.getNodeId() != first.getNodeId()) {
                    broker.terminateProcess(
                            random.nextBoolean() ? Termination.CRASH : Termination.POWER_LOSS,
                            random.nextInt(MAX_STEP_MS));
                }
            }
            cluster.getScheduler().scheduleMs(random.nextInt(2 * MAX_STEP_MS), this::stopBrokers);
        });
    }

    /** Continues after the faults, since an election may wait for the operator even with all replicas. */
    private void forceElections() {
        List<ElectLeadersRequest.Target> targets = new ArrayList<>();
        for (TopicInfo topic : cluster.getCommittedImage().topics().values()) {
            for (int index = 0; index < topic.partitions().size(); index++) {
                if (topic.partitions().get(index).recovering()) {
                    targets.add(new ElectLeadersRequest.Target(
                            new PartitionId(topic.id(), index),
                            topic.partitions().get(index).leaderEpoch()));
                }
            }
        }
        if (!targets.isEmpty()) {
            cluster.sendThroughAnyBroker(
                    new ElectLeadersRequest(ElectLeadersRequest.Type.FORCED, targets, false), TIMEOUT_MS, _ -> {});
        }
        cluster.getScheduler().scheduleMs(random.nextInt(MAX_FORCE_INTERVAL_MS), this::forceElections);
    }
}
