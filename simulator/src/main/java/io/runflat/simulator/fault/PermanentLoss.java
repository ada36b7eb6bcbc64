package io.runflat.simulator.fault;

import io.runflat.common.CodeProbes;
import io.runflat.common.PartitionId;
import io.runflat.controller.protocol.ElectLeadersRequest;
import io.runflat.metadata.AwaitedReplicas;
import io.runflat.metadata.ClusterImage;
import io.runflat.metadata.PartitionInfo;
import io.runflat.metadata.TopicInfo;
import io.runflat.simulator.cluster.Randomness;
import io.runflat.simulator.cluster.SimulatedBroker;
import io.runflat.simulator.cluster.SimulatedCluster;
import io.runflat.simulator.cluster.SimulatedDisk;
import io.runflat.testkit.SimulatedProcess.Termination;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Removes one broker or disk for the rest of the run, and forces the elections that report a wait for that broker. */
final class PermanentLoss {
    private static final Logger LOG = LoggerFactory.getLogger(PermanentLoss.class);

    /** All running replicas answer a recovery election within this time. */
    private static final long ELECTION_CHECK_INTERVAL_MS = 5_000;

    private final SimulatedCluster cluster;
    private final RandomGenerator random;
    private final SimulatedBroker broker;

    PermanentLoss(SimulatedCluster cluster) {
        this.cluster = cluster;
        this.random = cluster.getScheduler().createRandom();
        this.broker = Randomness.pickElement(random, cluster.getBrokers());
    }

    void injectLoss() {
        if (broker.getDisks().size() > 1 && random.nextBoolean()) {
            SimulatedDisk disk = Randomness.pickElement(random, broker.getDisks());
            LOG.info("{} never opens again", disk);
            CodeProbes.recordHit("fault.lost_disk");
            broker.terminateProcess(Termination.POWER_LOSS, 0);
            disk.failPermanently();
        } else {
            LOG.info("{} never starts again", broker);
            CodeProbes.recordHit("fault.lost_broker");
            broker.stopPermanently();
            forceElections(List.of());
        }
    }

    /** Forces the elections that have waited only for the lost broker since the previous check. */
    private void forceElections(List<ElectLeadersRequest.Target> previousTargets) {
        List<ElectLeadersRequest.Target> targets = findWaitingElections();
        List<ElectLeadersRequest.Target> dueTargets =
                targets.stream().filter(previousTargets::contains).toList();
        if (!dueTargets.isEmpty()) {
            cluster.sendThroughAnyBroker(
                    new ElectLeadersRequest(ElectLeadersRequest.Type.FORCED, dueTargets, false),
                    ELECTION_CHECK_INTERVAL_MS,
                    response -> LOG.info("The forced elections {} returned {}", dueTargets, response));
        }
        cluster.getScheduler().scheduleMs(ELECTION_CHECK_INTERVAL_MS, () -> forceElections(targets));
    }

    private List<ElectLeadersRequest.Target> findWaitingElections() {
        ClusterImage image = cluster.getCommittedImage();
        List<ElectLeadersRequest.Target> targets = new ArrayList<>();
        for (TopicInfo topic : image.topics().values()) {
            for (int index = 0; index < topic.partitions().size(); index++) {
                PartitionInfo info = topic.partitions().get(index);
                if (AwaitedReplicas.findAwaitedBrokers(info, image.brokers()).equals(List.of(broker.getNodeId()))
                        && cluster.getBrokers().stream()
                                .allMatch(other -> other.isLost() || other.findShards() != null)) {
                    targets.add(new ElectLeadersRequest.Target(new PartitionId(topic.id(), index), info.leaderEpoch()));
                }
            }
        }
        return targets;
    }
}
