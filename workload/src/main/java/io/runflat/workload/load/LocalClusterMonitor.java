package io.runflat.workload.load;

import io.runflat.local.cluster.LocalCluster;
import io.runflat.local.cluster.Node;
import io.runflat.workload.history.ViolationKind;
import io.runflat.workload.history.Violations;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/** Reads the resource use and the exits of a local cluster's processes. Subclasses add the faults. */
public abstract class LocalClusterMonitor implements ClusterControl {
    protected final LocalCluster cluster;

    protected LocalClusterMonitor(LocalCluster cluster) {
        this.cluster = cluster;
    }

    @Override
    public Optional<Duration> readBrokerCpuTime() {
        return cluster.getBrokerIds().stream().map(cluster::getCpuTime).reduce(Duration::plus);
    }

    @Override
    public long readBrokerMemoryBytes() {
        return cluster.getBrokerIds().stream()
                .mapToLong(cluster::getMemoryBytes)
                .max()
                .orElse(0);
    }

    @Override
    public void checkNodes(Violations violations) {
        checkNodes(listNodeIds(), violations);
    }

    protected void checkNodes(List<Integer> nodeIds, Violations violations) {
        for (int nodeId : nodeIds) {
            if (!cluster.isRunning(nodeId)) {
                Node node = cluster.getNode(nodeId);
                violations.addViolation(
                        ViolationKind.NODE_EXITED,
                        node.getName() + " exited with code "
                                + cluster.findExitCode(nodeId).orElse(-1) + "; see " + node.getLogFile());
            }
        }
    }

    protected List<Integer> listNodeIds() {
        return cluster.getNodes().stream().map(Node::id).toList();
    }
}
