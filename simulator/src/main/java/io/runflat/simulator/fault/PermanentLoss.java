package io.runflat.simulator.fault;

import io.runflat.common.CodeProbes;
import io.runflat.common.PartitionId;
import io.runflat.control.protocol.AlterReassignmentsRequest;
import io.runflat.control.protocol.ControllerRequest;
import io.runflat.control.protocol.ElectLeadersRequest;
import io.runflat.control.protocol.UnregisterBrokerRequest;
import io.runflat.metadata.AwaitedReplicas;
import io.runflat.metadata.BrokerInfo;
import io.runflat.metadata.ClusterImage;
import io.runflat.metadata.PartitionInfo;
import io.runflat.metadata.TopicInfo;
import io.runflat.placement.ReassignmentPlanner;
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

/**
 * Removes one broker or disk for the rest of the run. Like an operator, it acts only where the cluster reports a wait
 * for that broker or disk: it forces such elections, and unregisters the broker if a topic name is reserved for it.
 */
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
            forceElections(List.of());
        } else {
            LOG.info("{} never starts again", broker);
            CodeProbes.recordHit("fault.lost_broker");
            broker.stopPermanently();
            forceElections(List.of());
            releaseReservedNames();
        }
    }

    /** Forces the elections that have waited only for the lost broker since the previous check. */
    private void forceElections(List<ElectLeadersRequest.Target> previousTargets) {
        List<ElectLeadersRequest.Target> targets = findWaitingElections();
        List<ElectLeadersRequest.Target> dueTargets =
                targets.stream().filter(previousTargets::contains).toList();
        if (!dueTargets.isEmpty()) {
            sendRequest(new ElectLeadersRequest(ElectLeadersRequest.Type.FORCED, dueTargets, false));
        }
        cluster.getScheduler().scheduleMs(ELECTION_CHECK_INTERVAL_MS, () -> forceElections(targets));
    }

    private void releaseReservedNames() {
        ClusterImage image = cluster.getCommittedImage();
        BrokerInfo registration = image.brokers().get(broker.getNodeId());
        if (registration == null) {
            return;
        }
        if (cluster.isNameReservedFor(broker.getNodeId())) {
            CodeProbes.recordHit("fault.lost_broker_unregistered");
            removeIrreplaceableReplicas(image);
            sendRequest(new UnregisterBrokerRequest(broker.getNodeId(), registration.epoch()));
        }
        cluster.getScheduler().scheduleMs(ELECTION_CHECK_INTERVAL_MS, this::releaseReservedNames);
    }

    /** A broker with replicas cannot be unregistered, and a partition on all brokers has no replacement for it. */
    private void removeIrreplaceableReplicas(ClusterImage image) {
        for (TopicInfo topic : image.topics().values()) {
            for (int index = 0; index < topic.partitions().size(); index++) {
                List<Integer> replicas = new ArrayList<>(
                        ReassignmentPlanner.getFinalReplicas(topic.partitions().get(index)));
                if (replicas.size() == cluster.getBrokers().size()) {
                    replicas.removeAll(List.of(broker.getNodeId()));
                    var reassignment =
                            new AlterReassignmentsRequest.Reassignment(new PartitionId(topic.id(), index), replicas);
                    sendRequest(new AlterReassignmentsRequest(List.of(reassignment), true));
                }
            }
        }
    }

    private <R> void sendRequest(ControllerRequest<R> request) {
        cluster.sendThroughAnyBroker(
                request, ELECTION_CHECK_INTERVAL_MS, response -> LOG.info("{} returned {}", request, response));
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
