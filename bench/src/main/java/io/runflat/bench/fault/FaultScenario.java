package io.runflat.bench.fault;

import io.runflat.local.CommandException;
import io.runflat.local.cluster.LocalCluster;
import io.runflat.workload.load.LoadOptions;
import io.runflat.workload.load.LoadRun;
import io.runflat.workload.report.ReportPrinter;
import io.runflat.workload.report.RunReport;
import java.io.PrintWriter;
import picocli.CommandLine;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.ParameterException;

/** A load and its faults, as the options of {@code bench run} describe them. */
public final class FaultScenario {
    @Mixin
    LoadOptions load = new LoadOptions();

    @Mixin
    FaultOptions faults = new FaultOptions();

    /** A later value of a single-valued option replaces an earlier one. */
    public static FaultScenario parseArguments(String... arguments) {
        FaultScenario scenario = new FaultScenario();
        try {
            new CommandLine(scenario).setOverwrittenOptionsAllowed(true).parseArgs(arguments);
        } catch (ParameterException e) {
            throw new CommandException(String.valueOf(e.getMessage()));
        }
        scenario.load.validateOptions();
        return scenario;
    }

    public LoadOptions getLoad() {
        return load;
    }

    public FaultOptions getFaults() {
        return faults;
    }

    /** Runs on a started cluster, with disk faults through its fault control files, and prints the report. */
    public RunReport runOnCluster(LocalCluster cluster, PrintWriter out) {
        ReportPrinter printer = new ReportPrinter(out);
        LocalClusterControl control = new LocalClusterControl(cluster, new InjectedDiskFaults(cluster), load, faults);
        RunReport report = new LoadRun(load, cluster.getBootstrapServers(), control, printer).runLoad();
        printer.printReport(report);
        return report;
    }
}
