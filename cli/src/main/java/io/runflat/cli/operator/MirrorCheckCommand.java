package io.runflat.cli.operator;

import io.runflat.kafka.mirror.MirrorCheck;
import io.runflat.kafka.mirror.MirrorFlow;
import io.runflat.kafka.mirror.MirrorReport;
import io.runflat.server.config.ConfigException;
import io.runflat.server.config.PropertiesFile;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.regex.Pattern;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;

/** {@code runflat mirror check}. */
@Command(
        name = "check",
        description = "Check that MirrorMaker has copied every committed record of every topic, and the groups'"
                + " offsets. Changes nothing. See docs/operations/migration.md.",
        exitCodeListHeading = OperatorCommand.EXIT_CODE_HEADING,
        exitCodeList = {
            "0:The copy is complete",
            OperatorCommand.FAILURE_DESCRIPTION,
            OperatorCommand.USAGE_DESCRIPTION,
            "3:The copy has the listed problems"
        })
final class MirrorCheckCommand extends OperatorCommand {
    @Parameters(paramLabel = "FILE.properties", description = "MirrorMaker's file, for its addresses and credentials.")
    Path mirrorFile;

    @Option(names = "--from", required = true, paramLabel = "ALIAS", description = "The source cluster.")
    String sourceAlias;

    @Option(names = "--to", required = true, paramLabel = "ALIAS", description = "The target cluster.")
    String targetAlias;

    @Option(
            names = "--topics",
            paramLabel = "REGEX",
            defaultValue = ".*",
            description = "The source's topics to check (default: all, also those that the file excludes).")
    Pattern includedTopics;

    @Option(names = "--exclude-topics", paramLabel = "REGEX", defaultValue = "", description = "Topics to omit.")
    Pattern excludedTopics;

    @Option(
            names = "--groups",
            paramLabel = "REGEX",
            defaultValue = ".*",
            description = "The source's groups to check (default: all).")
    Pattern includedGroups;

    @Option(
            names = "--exclude-groups",
            paramLabel = "REGEX",
            defaultValue = "console-consumer-.*",
            description = "Groups to omit (default: ${DEFAULT-VALUE}).")
    Pattern excludedGroups;

    @Option(
            names = "--ends-only",
            description = "Compare only the first and last record of each partition, instead of reading both clusters"
                    + " in full. This misses a difference in between.")
    boolean comparesEndsOnly;

    @Override
    int runCommand() throws IOException, InterruptedException {
        MirrorReport report = MirrorCheck.checkFlow(
                readFlow(),
                includedTopics
                        .asMatchPredicate()
                        .and(excludedTopics.asMatchPredicate().negate()),
                includedGroups
                        .asMatchPredicate()
                        .and(excludedGroups.asMatchPredicate().negate()),
                comparesEndsOnly ? MirrorCheck.Scope.ENDS_ONLY : MirrorCheck.Scope.ALL_RECORDS);
        printResult(report, output -> printReport(output, report));
        return report.problems().isEmpty() ? ExitCode.OK : NEGATIVE_EXIT_CODE;
    }

    private MirrorFlow readFlow() {
        try {
            return new MirrorFlow(
                    PropertiesFile.readEntries(mirrorFile, warning -> printProgress(mirrorFile + ": " + warning)),
                    sourceAlias,
                    targetAlias);
        } catch (ConfigException | IllegalArgumentException e) {
            throw new ParameterException(spec.commandLine(), mirrorFile + ": " + e.getMessage(), e);
        }
    }

    private void printReport(PrintWriter output, MirrorReport report) {
        if (report.problems().isEmpty()) {
            output.printf(
                    "%s: %d topics, %d partitions and the offsets of %d groups.%n",
                    comparesEndsOnly ? "The ends of the copy match" : "The copy is complete",
                    report.topicCount(),
                    report.partitionCount(),
                    report.groupCount());
        } else {
            output.println("The copy is not complete:");
            printItems(
                    output,
                    report.problems().stream()
                            .map(problem -> problem.replaceAll("\\p{Cc}", "?"))
                            .toList());
        }
        if (!report.renamedTopics().isEmpty()) {
            output.println("MirrorMaker gives these copies a new name, which their applications must use:");
            printItems(output, report.renamedTopics());
        }
    }
}
