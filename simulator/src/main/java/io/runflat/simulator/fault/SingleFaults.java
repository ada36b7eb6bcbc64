package io.runflat.simulator.fault;

import io.runflat.common.CodeProbes;
import io.runflat.simulator.check.ConvergenceChecker;
import io.runflat.simulator.check.DemotionChecker;
import io.runflat.simulator.check.StableLeaderChecker;
import io.runflat.simulator.cluster.Randomness;
import io.runflat.simulator.cluster.Scenario;
import io.runflat.simulator.cluster.SimulatedBroker;
import io.runflat.simulator.cluster.SimulatedCluster;
import io.runflat.simulator.cluster.SimulatedDisk;
import io.runflat.simulator.workload.AdminClient;
import java.util.List;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The faults of a scenario that has one at a time. Each waits until the cluster has recovered from the previous one.
 */
final class SingleFaults {
    private static final Logger LOG = LoggerFactory.getLogger(SingleFaults.class);
    private static final int MAX_GAP_MS = 1_500;
    /** The controller demotes no broker that is younger. */
    private static final int WARM_UP_MS = 10_000;

    /** Every producer has written to every partition by then. */
    private static final int PRODUCER_WARM_UP_MS = 4_000;

    private final SimulatedCluster cluster;
    private final AdminClient admin;
    private final ConvergenceChecker convergence;
    private final FaultTimer timer;
    private final NetworkFaults networkFaults;
    private final RandomGenerator random;
    private boolean ended;
    private boolean diskImpaired;

    SingleFaults(SimulatedCluster cluster, AdminClient admin, ConvergenceChecker convergence, FaultTimer timer) {
        this.cluster = cluster;
        this.admin = admin;
        this.convergence = convergence;
        this.timer = timer;
        this.networkFaults = new NetworkFaults(cluster, timer);
        this.random = cluster.getScheduler().createRandom();
    }

    void startFaults() {
        timer.runAtEndOfFaults(() -> ended = true);
        if (cluster.getConfig().scenario() == Scenario.SLOW_NETWORK) {
            DemotionChecker checker = new DemotionChecker(cluster);
            cluster.getScheduler().scheduleMs(WARM_UP_MS + random.nextInt(MAX_GAP_MS), () -> slowDownNetwork(checker));
        } else if (cluster.getConfig().scenario() == Scenario.SLOW_DISK) {
            cluster.getScheduler().scheduleMs(PRODUCER_WARM_UP_MS, () -> {
                cluster.addImageListener(new StableLeaderChecker(cluster)::checkImage);
                new StorageFaults(cluster, timer).impairDiskUntilEnd();
            });
        } else {
            scheduleNextFault();
        }
    }

    private void slowDownNetwork(DemotionChecker checker) {
        if (random.nextBoolean()) {
            CodeProbes.recordHit("fault.uniform_slowdown");
            networkFaults.slowDownBrokers(cluster.getBrokers());
        } else {
            SimulatedBroker outlier = Randomness.pickElement(random, cluster.getBrokers());
            networkFaults.slowDownBrokers(List.of(outlier));
            checker.expectDemotion(outlier.getNodeId());
        }
    }

    private void scheduleNextFault() {
        cluster.getScheduler().scheduleMs(random.nextInt(MAX_GAP_MS / 3, MAX_GAP_MS), () -> {
            if (ended) {
                return;
            }
            if (diskImpaired
                    || !admin.isFinished()
                    || !convergence.findMetadataProblems().isEmpty()) {
                scheduleNextFault();
            } else if (cluster.getConfig().scenario() == Scenario.CONTROLLER_ISOLATION) {
                CodeProbes.recordHit("fault.lasting_controller_isolation");
                timer.runAtEndOfFaults(networkFaults.isolateBrokerFromControllers());
            } else {
                causeHandover();
                scheduleNextFault();
            }
        });
    }

    private void causeHandover() {
        CodeProbes.recordHit("fault.single_handover");
        SimulatedBroker broker = Randomness.pickElement(random, cluster.getBrokers());
        switch (random.nextInt(5)) {
            case 0 -> admin.electPreferredLeader();
            case 1 -> admin.reassignPartition();
            case 2 -> broker.shutDownGracefully(timer.drawDurationMs());
            default -> stallDisk(Randomness.pickElement(random, broker.getDisks()));
        }
    }

    private void stallDisk(SimulatedDisk disk) {
        LOG.info("Stalling {}", disk);
        diskImpaired = true;
        disk.setStalled(true);
        timer.scheduleEnd(() -> {
            LOG.info("The stall of {} ends", disk);
            diskImpaired = false;
            disk.setStalled(false);
        });
    }
}
