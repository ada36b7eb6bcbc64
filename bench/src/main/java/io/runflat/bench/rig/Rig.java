package io.runflat.bench.rig;

import io.runflat.bench.fault.DiskFaults;
import io.runflat.bench.fault.FaultScenario;
import io.runflat.bench.fault.InjectedDiskFaults;
import io.runflat.bench.fault.LocalClusterControl;
import io.runflat.local.Cleanup;
import io.runflat.local.CommandException;
import io.runflat.local.SystemCommands;
import io.runflat.local.TemporaryDirectory;
import io.runflat.local.Units;
import io.runflat.local.cluster.ClusterOptions;
import io.runflat.local.cluster.LocalCluster;
import io.runflat.local.cluster.Node;
import io.runflat.local.cluster.NodeLauncher;
import io.runflat.local.cluster.RunflatLauncher;
import io.runflat.workload.load.LoadOptions;
import io.runflat.workload.load.LoadRun;
import io.runflat.workload.report.ReportPrinter;
import io.runflat.workload.report.RunReport;
import java.nio.file.Path;
import java.util.List;

/** Runs one scenario on a new local cluster, and leaves no process, mount or cgroup behind, also after Ctrl-C. */
public final class Rig {
    private static final long CONTROLLER_DISK_BYTES = Units.GIB;
    private static final long MIN_BROKER_DISK_BYTES = 3 * Units.GIB;

    /** Covers batch headers, indexes and brokers that hold more of the hot partitions than others. */
    private static final double DISK_SIZE_FACTOR = 1.3;

    private final RigOptions options;
    private final FaultScenario scenario;
    private final LoadOptions load;
    private final ReportPrinter printer;
    private final TemporaryDirectory directory;
    private final Cleanup cleanup;
    private final LoopDiskFaults loopDisks = new LoopDiskFaults();

    private Rig(RigOptions options, FaultScenario scenario, ReportPrinter printer, TemporaryDirectory directory) {
        this.options = options;
        this.scenario = scenario;
        this.load = scenario.getLoad();
        this.printer = printer;
        this.directory = directory;
        this.cleanup = directory.getCleanup();
    }

    /** Prints progress and the report. */
    public static RunReport runScenario(
            RigOptions options, NodeLauncher launcher, FaultScenario scenario, ReportPrinter printer) {
        scenario.getLoad().validateOptions();
        options.nodes.validateOptions();
        Units.checkRange("--racks", options.rackCount, 0, Math.max(0, options.brokerCount));
        Units.checkRange("--broker-memory", options.brokerMemoryBytes, Units.GIB / 2, 4096 * Units.GIB);
        if (options.hasLoopDisks && !SystemCommands.runCommand("id", "-u").equals("0")) {
            throw new CommandException("Loop-mounted disks need root");
        }
        try (TemporaryDirectory directory =
                new TemporaryDirectory(options.nodes.getParentDirectory(), options.keepsFiles, printer::printLine)) {
            return new Rig(options, scenario, printer, directory).runWithLauncher(launcher);
        }
    }

    private RunReport runWithLauncher(NodeLauncher launcher) {
        ClusterOptions clusterOptions = createClusterOptions(directory.getPath(), launcher);
        LocalCluster cluster = LocalCluster.openCluster(clusterOptions);
        DiskFaults disks = options.hasLoopDisks ? loopDisks : new InjectedDiskFaults(cluster);
        LocalClusterControl control = new LocalClusterControl(cluster, disks, load, scenario.getFaults());
        options.nodes.pinProcesses(cluster, clusterOptions, cleanup);
        if (options.hasLoopDisks) {
            isolateNodes(cluster, clusterOptions);
        }
        cleanup.addAction(cluster::close);
        if (options.hasLoopDisks) {
            cluster.getNodes().forEach(node -> cleanup.addAction(() -> loopDisks.releaseDisk(node.id())));
        }
        RunReport report = directory.runKeepingFilesOnFailure(
                () -> runOnCluster(cluster, control), result -> result.verdict().hasPassed());
        printer.printReport(report);
        return report;
    }

    private RunReport runOnCluster(LocalCluster cluster, LocalClusterControl control) {
        printer.printLine("Starting " + options.controllerCount + " controllers and " + options.brokerCount
                + " brokers in " + cluster.getDirectory());
        cluster.startAllNodes();
        long initialBytes = options.hasLoopDisks ? measureWrittenBytes(cluster) : 0;
        RunReport report = new LoadRun(load, cluster.getBootstrapServers(), control, printer).runLoad();
        if (!options.hasLoopDisks || !report.verdict().hasPassed()) {
            return report;
        }
        double storedBytes = (double) report.traffic().acknowledgedCount()
                * report.load().recordSize()
                * load.getReplicationFactor(options.brokerCount);
        return report.withDiskBytesPerStoredByte((measureWrittenBytes(cluster) - initialBytes) / storedBytes);
    }

    private ClusterOptions createClusterOptions(Path directory, NodeLauncher launcher) {
        ClusterOptions clusterOptions = new ClusterOptions(directory)
                .setLauncher(launcher)
                .setBrokerCount(options.brokerCount)
                .setControllerCount(options.controllerCount)
                .setRackCount(options.rackCount)
                .setBasePort(options.basePort)
                .setFaultInjection(!options.hasLoopDisks && scenario.getFaults().hasFaults());
        if (options.hasLoopDisks) {
            clusterOptions.setBrokerMemoryBytes(options.brokerMemoryBytes);
        }
        if (launcher instanceof RunflatLauncher runflat) {
            if (options.hasSharedDisks) {
                clusterOptions.setLauncher(new SharedDiskLauncher(runflat));
            }
            options.nodes.applyProperties(clusterOptions);
            options.jvmOptions.forEach(option -> clusterOptions.addJvmOption(_ -> true, option));
        }
        return clusterOptions;
    }

    private void isolateNodes(LocalCluster cluster, ClusterOptions clusterOptions) {
        double replicaFraction = (double) load.getReplicationFactor(options.brokerCount) / options.brokerCount;
        long brokerDiskBytes = options.diskBytes.orElse(
                MIN_BROKER_DISK_BYTES + (long) (DISK_SIZE_FACTOR * replicaFraction * load.estimateStoredBytes()));
        long requiredBytes = options.brokerCount * brokerDiskBytes + options.controllerCount * CONTROLLER_DISK_BYTES;
        long freeBytes = cluster.getDirectory().toFile().getUsableSpace();
        if (requiredBytes > freeBytes) {
            throw new CommandException("The disk images need " + requiredBytes / Units.MIB + " MiB, but "
                    + options.nodes.getParentDirectory() + " has " + freeBytes / Units.MIB
                    + " MiB free. Shorten the run, or set --disk-size and a retention");
        }
        if (ControlGroup.findOwnGroup("memory").isEmpty()) {
            printer.printLine(
                    "Warning: there is no cgroup v1 memory controller, so the brokers' page cache is not limited");
        }
        for (Node node : cluster.getNodes()) {
            long diskBytes = node.isBroker() ? brokerDiskBytes : CONTROLLER_DISK_BYTES;
            loopDisks.addDisk(node.id(), LoopDisk.createDisk(node.getDiskDirectory(), diskBytes, cleanup));
            String groupName = cluster.getDirectory().getFileName() + "-" + node.getName();
            ControlGroup.createGroup(LoopDiskFaults.THROTTLE_CONTROLLER, groupName, cleanup)
                    .ifPresent(group -> {
                        loopDisks.addThrottleGroup(node.id(), group);
                        clusterOptions.addCommandPrefix(node.id(), group.getCommandPrefix());
                    });
            if (node.isBroker()) {
                ControlGroup.createMemoryGroup(groupName, options.brokerMemoryBytes, cleanup)
                        .ifPresent(group -> clusterOptions.addCommandPrefix(node.id(), group.getCommandPrefix()));
            }
        }
    }

    /** Syncs first, so that buffered writes count too. */
    private long measureWrittenBytes(LocalCluster cluster) {
        List<LoopDisk> disks =
                cluster.getBrokerIds().stream().map(loopDisks::getDisk).toList();
        disks.forEach(LoopDisk::syncDisk);
        return disks.stream().mapToLong(LoopDisk::readWrittenBytes).sum();
    }
}
