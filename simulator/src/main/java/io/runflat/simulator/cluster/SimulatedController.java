package io.runflat.simulator.cluster;

import io.runflat.common.EventLoop;
import io.runflat.controller.ControllerConfig;
import io.runflat.controller.balance.BalancerConfig;
import io.runflat.metadata.BalancerMode;
import io.runflat.server.node.ControllerNode;
import io.runflat.testkit.SimulatedProcess;
import io.runflat.transport.Transport;

/** A machine that runs the production {@link ControllerNode} on the {@link SimulatedQuorum}. */
public final class SimulatedController extends SimulatedMachine {
    private static final BalancerConfig EAGER_BALANCER =
            new BalancerConfig(BalancerMode.ALL, /* intervalMs= */ 200, /* minBrokerLoad= */ 1e-9);

    SimulatedController(SimulatedCluster cluster, int nodeId) {
        super(cluster, "controller", nodeId);
    }

    @Override
    @SuppressWarnings("FutureReturnValueIgnored")
    void startNode(SimulatedProcess process, Transport transport) {
        ControllerConfig config = new ControllerConfig(
                getNodeId(),
                SimulatedCluster.CLUSTER_ID,
                cluster.getControllerEndpoints(),
                ControllerConfig.DEFAULT_SESSION_TIMEOUT_MS,
                cluster.getConfig().recoveryWaitMs(),
                ControllerConfig.DEFAULT_PLACEMENT_WIDTH,
                cluster.getConfig().autoLeaderRebalance(),
                ControllerConfig.DEFAULT_LEADER_REBALANCE_INTERVAL_MS,
                cluster.getConfig().witnessIntervalMs(),
                cluster.getConfig().substitutes(),
                cluster.getConfig().scenario().hasEagerBalancer() ? EAGER_BALANCER : BalancerConfig.DEFAULT,
                ControllerConfig.DEFAULT_HEAP_BYTES,
                cluster.getAcceptedLossVersion(),
                cluster.getBrokers().stream().map(SimulatedBroker::getNodeId).toList(),
                /* isTopicDeletionEnabled= */ true);
        EventLoop loop = createLoop("main");
        new ControllerNode(
                        config,
                        loop,
                        createLoop("planner"),
                        transport,
                        cluster.getQuorum().createMember(this, loop),
                        scheduler.createRandom(),
                        this::failRun)
                .start();
    }

    private void failRun(String reason) {
        throw new AssertionError("Progress: " + this + " exited: " + reason);
    }
}
