package io.runflat.bench.rig;

import io.runflat.local.Cleanup;
import io.runflat.local.Units;
import io.runflat.local.cluster.ClusterOptions;
import io.runflat.local.cluster.LocalCluster;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import picocli.CommandLine.Option;

/** The directory, properties and CPUs of the nodes, for every command that starts a temporary cluster. */
public final class NodeOptions {
    @Option(
            names = "--dir",
            paramLabel = "D",
            description = "Where to create the cluster's temporary directory (default: ${DEFAULT-VALUE}).")
    Path parentDirectory = Path.of(System.getProperty("java.io.tmpdir"));

    @Option(names = "--node-property", paramLabel = "KEY=VALUE", description = "Extra property for every Runflat node.")
    Map<String, String> properties = new LinkedHashMap<>();

    @Option(
            names = "--cpus",
            paramLabel = "LIST",
            description = "Pin brokers, then controllers, then the clients to these CPUs, such as 0-15.")
    Optional<String> cpuList = Optional.empty();

    @Option(
            names = "--broker-cores",
            paramLabel = "N",
            description = "CPUs of each pinned broker (default: ${DEFAULT-VALUE}).")
    int coresPerBroker = 2;

    public void validateOptions() {
        Units.checkRange("--broker-cores", coresPerBroker, 1, 1024);
    }

    public Path getParentDirectory() {
        return parentDirectory;
    }

    public void applyProperties(ClusterOptions clusterOptions) {
        properties.forEach(clusterOptions::setProperty);
    }

    /** With {@code --cpus}, pins the nodes from their next start, and this process until {@code cleanup} closes. */
    public void pinProcesses(LocalCluster cluster, ClusterOptions clusterOptions, Cleanup cleanup) {
        cpuList.ifPresent(cpus -> CpuPlan.pinProcesses(cpus, coresPerBroker, cluster, clusterOptions, cleanup));
    }
}
