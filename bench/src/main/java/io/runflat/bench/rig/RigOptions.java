package io.runflat.bench.rig;

import io.runflat.local.Units;
import io.runflat.local.Units.SizeConverter;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options that define the temporary cluster of a run. */
public final class RigOptions {
    @Option(names = "--brokers", paramLabel = "N", description = "Broker count (default: ${DEFAULT-VALUE}).")
    int brokerCount = 3;

    @Option(names = "--controllers", paramLabel = "N", description = "Controller count (default: ${DEFAULT-VALUE}).")
    int controllerCount = 3;

    @Option(
            names = "--racks",
            paramLabel = "N",
            description = "Assign the brokers in turn to rack-1 to rack-N (default: no racks).")
    int rackCount;

    @Mixin
    NodeOptions nodes = new NodeOptions();

    @Option(names = "--base-port", paramLabel = "P", description = "The cluster's first port (default: free ports).")
    int basePort;

    @Option(
            names = "--keep-files",
            description = "Keep the nodes' logs and data, except loop disks. A failed run always keeps them.")
    boolean keepsFiles;

    @Option(names = "--jvm-option", paramLabel = "OPTION", description = "Extra JVM option for every Runflat node.")
    List<String> jvmOptions = new ArrayList<>();

    @Option(
            names = "--loop-disks",
            description = "Give each node its own loop-mounted ext4 image, with real disk faults. Needs root.")
    boolean hasLoopDisks;

    @Option(
            names = "--shared-disk",
            description = "Put each Runflat broker's JDK, jars and log output on its data disk.")
    boolean hasSharedDisks;

    @Option(
            names = "--broker-memory",
            paramLabel = "SIZE",
            converter = SizeConverter.class,
            description = "With loop disks: each broker's memory, page cache included (default: 4GiB).")
    long brokerMemoryBytes = 4 * Units.GIB;

    @Option(
            names = "--disk-size",
            paramLabel = "SIZE",
            converter = SizeConverter.class,
            description = "Size of each broker's image (default: enough for the load).")
    Optional<Long> diskBytes = Optional.empty();

    /** Turns on what a comparison needs: loop disks, and pinning to all allowed CPUs unless a list was given. */
    public void enableIsolation() {
        hasLoopDisks = true;
        nodes.cpuList = nodes.cpuList.or(() -> Optional.of(CpuPlan.readAllowedCpuList()));
    }

    public long getBrokerMemoryBytes() {
        return brokerMemoryBytes;
    }

    public String describeRig() {
        return brokerCount + " brokers of " + nodes.coresPerBroker + " cores and " + brokerMemoryBytes / Units.MIB
                + " MiB, " + controllerCount + " controllers, CPUs " + nodes.cpuList.orElse("not pinned");
    }
}
