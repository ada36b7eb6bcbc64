package io.runflat.bench.compare;

import io.runflat.bench.fault.FaultScenario;
import io.runflat.bench.rig.Rig;
import io.runflat.bench.rig.RigOptions;
import io.runflat.local.CommandException;
import io.runflat.local.LocalFiles;
import io.runflat.local.cluster.NodeLauncher;
import io.runflat.workload.report.ReportPrinter;
import io.runflat.workload.report.RunReport;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/** Runs the systems alternately, each time on a new cluster, and updates the output files after every run. */
public final class Comparison {
    private final RigOptions rig;
    private final SequencedMap<String, NodeLauncher> systems;
    private final Path outputDirectory;
    private final ReportPrinter printer;
    private final List<ComparedRun> allRuns = new ArrayList<>();
    private final Map<String, String> sections = new LinkedHashMap<>();

    public Comparison(
            RigOptions rig, SequencedMap<String, NodeLauncher> systems, Path outputDirectory, ReportPrinter printer) {
        this.rig = rig;
        this.systems = systems;
        this.outputDirectory = LocalFiles.createDirectories(outputDirectory);
        this.printer = printer;
    }

    public void runCase(String caseName, FaultScenario scenario, int repetitionCount) {
        List<ComparedRun> runs = new ArrayList<>();
        for (int repetition = 1; repetition <= repetitionCount; repetition++) {
            for (Map.Entry<String, NodeLauncher> system : systems.entrySet()) {
                String runName = caseName + "-" + system.getKey() + "-" + repetition;
                runs.add(new ComparedRun(system.getKey(), repetition, runSystem(runName, system.getValue(), scenario)));
                sections.put(caseName, ComparisonTable.formatCase(caseName, runs));
                LocalFiles.replaceFile(
                        outputDirectory.resolve(caseName + ".svg"), LatencyPlot.drawPlot(caseName, runs));
                LocalFiles.replaceFile(outputDirectory.resolve("results.md"), formatResults());
            }
        }
        allRuns.addAll(runs);
    }

    public String formatResults() {
        return "# Comparison\n\n" + rig.describeRig() + ". Latency is end to end, from the intended send time.\n\n"
                + String.join("\n", sections.values());
    }

    public boolean hasIncompleteRuns() {
        return allRuns.stream().anyMatch(run -> run.report() == null);
    }

    public boolean hasViolations(String system) {
        return allRuns.stream()
                .anyMatch(run -> run.system().equals(system) && run.report() != null && run.findMeasurements() == null);
    }

    private @Nullable RunReport runSystem(String runName, NodeLauncher launcher, FaultScenario scenario) {
        printer.printLine("\n== " + runName);
        try {
            RunReport report = Rig.runScenario(rig, launcher, scenario, printer);
            report.writeReport(outputDirectory.resolve(runName + ".json"));
            return report;
        } catch (CommandException e) {
            printer.printLine(runName + " did not complete: " + e.getMessage());
            return null;
        }
    }
}
