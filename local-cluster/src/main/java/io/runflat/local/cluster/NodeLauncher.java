package io.runflat.local.cluster;

import java.util.List;
import java.util.Map;

/** What differs between the systems that a {@link LocalCluster} can run. */
public interface NodeLauncher {
    /** Returns properties that every node of this system gets. */
    default Map<String, String> getProperties() {
        return Map.of();
    }

    /** Prepares the data directory if the system needs that, and returns a command that execs the node. */
    ProcessBuilder prepareProcess(ClusterLayout layout, Node node, List<String> jvmOptions);

    /** Returns the text that the node prints once it is serving. */
    String getReadyText(Node node);
}
