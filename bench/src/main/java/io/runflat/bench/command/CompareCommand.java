package io.runflat.bench.command;

import io.runflat.bench.compare.Comparison;
import io.runflat.bench.compare.ScenarioPreset;
import io.runflat.bench.fault.FaultScenario;
import io.runflat.bench.rig.RigOptions;
import io.runflat.local.ConsoleCommand;
import io.runflat.local.cluster.NodeLauncher;
import io.runflat.workload.report.ReportPrinter;
import io.runflat.workload.report.Verdict;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Unmatched;

@Command(
        name = "compare",
        sortOptions = false,
        abbreviateSynopsis = true,
        description = {
            "Run Runflat and Apache Kafka alternately on pinned CPUs and loop-mounted disks. Needs root.",
            "Also takes the load and fault options of 'bench run'; --warm-up defaults to 45s."
        })
final class CompareCommand extends ConsoleCommand {
    @Option(
            names = "--scenarios",
            paramLabel = "NAME",
            split = ",",
            defaultValue = "healthy",
            description = {
                "Scenarios of docs/development/benchmarking.md, such as stall, throttle, kill or replay (default: ${DEFAULT-VALUE}).",
                "Names joined by + follow each other in one run; single-faults is the sequence of all single faults."
            })
    List<String> scenarioNames;

    @Option(names = "--rates", paramLabel = "N", split = ",", description = "Run each scenario at each of these rates.")
    List<Long> rates = new ArrayList<>();

    @Option(
            names = "--output",
            paramLabel = "D",
            description = "Directory for results.md, the plots and the JSON reports (default: ${DEFAULT-VALUE}).")
    Path outputDirectory = Path.of("bench-results");

    @Mixin
    ComparisonOptions compared = new ComparisonOptions();

    @Mixin
    RigOptions rig = new RigOptions();

    @Unmatched
    List<String> scenarioArguments = new ArrayList<>();

    @Override
    protected int runCommand(PrintWriter out) {
        compared.validateOptions();
        SequencedMap<String, FaultScenario> cases = buildCases();
        rig.enableIsolation();
        SequencedMap<String, NodeLauncher> systems = compared.createLaunchers(rig.getBrokerMemoryBytes());
        ReportPrinter printer = new ReportPrinter(out);
        Comparison comparison = new Comparison(rig, systems, outputDirectory, printer);
        cases.forEach((name, scenario) -> comparison.runCase(name, scenario, compared.repetitionCount));
        printer.printLine("\n" + comparison.formatResults() + "\nThe results are in " + outputDirectory);
        // Default Kafka does not sync, so its losses are a result of the comparison and not a failure of the command.
        if (systems.keySet().stream()
                .anyMatch(name -> !name.equals(ComparisonOptions.KAFKA) && comparison.hasViolations(name))) {
            return Verdict.VIOLATION_EXIT_CODE;
        }
        return comparison.hasIncompleteRuns() ? ExitCode.SOFTWARE : ExitCode.OK;
    }

    private SequencedMap<String, FaultScenario> buildCases() {
        List<List<String>> rateArguments = rates.isEmpty()
                ? List.of(List.of())
                : rates.stream().map(rate -> List.of("--rate=" + rate)).toList();
        SequencedMap<String, FaultScenario> cases = new LinkedHashMap<>();
        for (String name : scenarioNames) {
            for (List<String> rateArgument : rateArguments) {
                List<String> arguments = new ArrayList<>(List.of("--warm-up=45s"));
                arguments.addAll(ScenarioPreset.combineArguments(ScenarioPreset.parsePresets(name)));
                arguments.addAll(scenarioArguments);
                arguments.addAll(rateArgument);
                FaultScenario scenario = FaultScenario.parseArguments(arguments.toArray(String[]::new));
                cases.put(name + "-" + scenario.getLoad().getLabel(), scenario);
            }
        }
        return cases;
    }
}
