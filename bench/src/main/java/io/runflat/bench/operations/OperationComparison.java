package io.runflat.bench.operations;

import io.runflat.local.Cleanup;
import io.runflat.local.LocalFiles;
import io.runflat.local.Units;
import io.runflat.local.cluster.ClusterOptions;
import io.runflat.local.cluster.LocalCluster;
import io.runflat.local.cluster.NodeLauncher;
import io.runflat.local.cluster.RunflatLauncher;
import io.runflat.workload.load.GeneratorHeap;
import io.runflat.workload.report.ReportPrinter;
import java.nio.file.Path;
import java.util.SequencedMap;
import java.util.function.BiConsumer;

/** Runs the operations on each system alternately, each time on a new cluster, and prints the table. */
public final class OperationComparison {
    public static final long BROKER_MEMORY_BYTES = 4 * Units.GIB;

    private static final long CLIENT_HEAP_BYTES = 2 * Units.GIB;

    private final OperationOptions options;
    private final ReportPrinter printer;
    private final SequencedMap<String, Operation> operations;
    private final TimingTable table = new TimingTable();

    public OperationComparison(OperationOptions options, ReportPrinter printer) {
        options.validateOptions();
        this.options = options;
        this.printer = printer;
        this.operations = Operations.selectOperations(options.operationNames);
    }

    public void compareSystems(SequencedMap<String, NodeLauncher> systems, int repetitionCount) {
        GeneratorHeap.limitHeapGrowth(CLIENT_HEAP_BYTES);
        for (int repetition = 0; repetition < repetitionCount; repetition++) {
            systems.forEach(this::runSystem);
        }
        printer.printLine("\n" + table.formatTable());
    }

    private void runSystem(String system, NodeLauncher launcher) {
        try (Cleanup cleanup = new Cleanup(printer::printLine)) {
            Path directory = cleanup.acquireResource(
                    () -> LocalFiles.createTemporaryDirectory(options.nodes.getParentDirectory(), "runflat-"),
                    LocalFiles::deleteTree);
            ClusterOptions clusterOptions = new ClusterOptions(directory)
                    .setLauncher(launcher)
                    .setControllerCount(1)
                    .setFaultInjection(false)
                    .setBrokerMemoryBytes(BROKER_MEMORY_BYTES)
                    .setProperty("group.initial.rebalance.delay.ms", "0");
            if (launcher instanceof RunflatLauncher) {
                options.nodes.applyProperties(clusterOptions);
            }
            LocalCluster cluster =
                    cleanup.acquireResource(() -> LocalCluster.openCluster(clusterOptions), LocalCluster::close);
            TlsListeners tls = TlsListeners.addListeners(cluster, clusterOptions);
            options.nodes.pinProcesses(cluster, clusterOptions, cleanup);
            cluster.startAllNodes();
            operations.forEach((name, operation) -> {
                if (operation.needsWarmUp()) {
                    runOperation(operation, name + "-warm-up", cluster, tls, (_, _) -> {});
                }
            });
            operations.forEach((name, operation) -> runOperation(
                    operation,
                    name,
                    cluster,
                    tls,
                    (phase, timing) -> recordTiming(system, name + ": " + phase, timing)));
        }
    }

    private void runOperation(
            Operation operation,
            String name,
            LocalCluster cluster,
            TlsListeners tls,
            BiConsumer<String, Timing> timings) {
        try (var context = new OperationContext(name, cluster, tls, options.scalePercent, timings)) {
            operation.runOperation(context);
        }
    }

    private void recordTiming(String system, String phase, Timing timing) {
        table.addTiming(phase, system, timing);
        printer.printLine("%-8s %s, %d ms, broker CPU %d ms"
                .formatted(
                        system,
                        phase,
                        timing.elapsed().toMillis(),
                        timing.brokerCpu().toMillis()));
    }
}
