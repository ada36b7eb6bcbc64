package io.runflat.workload.load;

import io.runflat.local.CommandException;
import io.runflat.local.Units;
import io.runflat.workload.history.History;
import io.runflat.workload.history.HistoryFile;
import io.runflat.workload.history.RetentionWindow;
import io.runflat.workload.history.ViolationKind;
import io.runflat.workload.latency.FaultWindows;
import io.runflat.workload.latency.RunClock;
import io.runflat.workload.report.Measurements;
import io.runflat.workload.report.ReportPrinter;
import io.runflat.workload.report.RunReport;
import io.runflat.workload.report.Verdict;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** One run, phase by phase: set-up, backlog, warm-up, measured period, draining and verification. */
public final class LoadRun {
    private final RunContext context;
    private final LoadOptions options;
    private final History history;
    private final RunClock clock = new RunClock();
    private final ClusterControl control;
    private final ReportPrinter printer;
    private Optional<Duration> brokerCpuTime = Optional.empty();

    public LoadRun(LoadOptions options, String bootstrapServers, ClusterControl control, ReportPrinter printer) {
        options.validateOptions();
        this.options = options;
        this.history = new History(
                options.createHistorySettings(ThreadLocalRandom.current().nextLong()));
        this.context = new RunContext(
                options,
                new Clients(bootstrapServers, options.clients),
                history,
                clock,
                new FaultWindows(),
                createRetentionWindow());
        this.control = control;
        this.printer = printer;
        history.getViolations().setExampleListener(example -> printer.printLine("Violation " + example));
    }

    private @Nullable RetentionWindow createRetentionWindow() {
        double seconds = options.getTopicSeconds("retention.ms");
        return Double.isFinite(seconds)
                ? new RetentionWindow(
                        history.getSettings().partitionCount(),
                        (long) (seconds * Units.NANOS_PER_SECOND),
                        clock::getNowNs)
                : null;
    }

    /** Prints progress and returns the report. Throws only if the load could not be applied. */
    public RunReport runLoad() {
        GeneratorHeap.limitHeapGrowth(options);
        try (TopicAdmin admin = new TopicAdmin(context.clients(), history.getSettings());
                Producers producers = new Producers(context);
                TailGroups groups = new TailGroups(context);
                TimedActivities activities = new TimedActivities(context, admin)) {
            prepareLoad(admin, producers, groups);
            MeasurementCollector collector = new MeasurementCollector(context, producers, groups);
            Duration warmUp = scheduleMeasurement();
            producers.startSchedule(warmUp);
            activities.startActivities(control);
            reportProgress(warmUp, collector, producers, activities);

            printer.printLine("Verifying every record and committed offset");
            activities.joinActivities();
            Verdict verdict = drainAndVerify(admin, producers, groups);
            if (options.deletesTopic && verdict.hasPassed()) {
                admin.deleteTopic(history.getSettings().topic());
            }
            return new RunReport(
                    RunReport.FORMAT_VERSION,
                    options.describeLoad(),
                    List.of(options.shardIndex),
                    verdict,
                    producers.summarizeTraffic().withRecreationCount(activities.countRecreations()),
                    verdict.hasPassed() ? collector.summarizeMeasurements(activities) : null,
                    brokerCpuTime
                            .map(time -> Units.convertToSeconds(time.toNanos()))
                            .orElse(null),
                    null);
        }
    }

    private void prepareLoad(TopicAdmin admin, Producers producers, TailGroups groups) {
        History.Settings settings = history.getSettings();
        printer.printLine("Creating topic %s with %,d partitions", settings.topic(), settings.partitionCount());
        producers.createProducers();
        admin.createTopic(options);
        groups.startGroups();
        if (options.backlogBytes > 0) {
            printer.printLine("Writing a backlog of %,d MiB", options.backlogBytes / options.shardCount / Units.MIB);
            producers.sendBacklog();
            groups.drainGroups(admin.fetchEndOffsets());
        }
        context.windows().setAssignments(admin.fetchAssignments());
    }

    /** Returns the warm-up, which is shortened if set-up ended too close to {@code --start-at}. */
    private Duration scheduleMeasurement() {
        Duration delay = options.startInstant
                .map(start -> Duration.between(Instant.now(), start))
                .orElse(options.warmUp);
        if (delay.isNegative()) {
            throw new CommandException("Set-up ended " + delay.negated().toMillis() + " ms after --start-at");
        }
        clock.scheduleMeasurement(clock.getNowNs() + delay.toNanos(), options.duration);
        if (delay.compareTo(options.warmUp) >= 0) {
            return options.warmUp;
        }
        printer.printLine("Warning: --start-at leaves only %d s for the warm-up", delay.toSeconds());
        return Duration.ofSeconds(delay.toSeconds());
    }

    private void reportProgress(
            Duration warmUp, MeasurementCollector collector, Producers producers, TimedActivities activities) {
        int firstSecond = (int) -warmUp.toSeconds();
        Optional<Duration> initialCpuTime = Optional.empty();
        printer.printProgressHeader();
        for (int second = firstSecond; second <= options.duration.toSeconds(); second++) {
            long endNs = clock.getMeasurementStartNs() + second * Units.NANOS_PER_SECOND;
            clock.sleepUntil(endNs);
            Measurements.Second figures = collector.collectSecond(second);
            if (second == 0) {
                initialCpuTime = control.readBrokerCpuTime();
            }
            if (second > firstSecond) {
                printer.printProgress(
                        figures, producers.summarizeTraffic().countClientErrors(), listNotes(second, endNs));
            }
            activities.checkActivities();
        }
        brokerCpuTime =
                initialCpuTime.flatMap(initial -> control.readBrokerCpuTime().map(time -> time.minus(initial)));
    }

    private List<String> listNotes(int second, long endNs) {
        // The margin keeps a window that ends with the previous second out of this one's line.
        long sinceNs = endNs - Units.NANOS_PER_SECOND + Duration.ofMillis(50).toNanos();
        List<String> notes = new ArrayList<>(
                second <= 0 ? List.of("warm-up") : context.windows().listActiveNames(sinceNs, endNs - 1));
        Map<ViolationKind, Long> counts = history.getViolations().getCounts();
        if (!counts.isEmpty()) {
            notes.add("VIOLATIONS " + counts);
        }
        return notes;
    }

    private Verdict drainAndVerify(TopicAdmin admin, Producers producers, TailGroups groups) {
        producers.drainProducers();
        try {
            groups.drainGroups(admin.fetchEndOffsets());
        } catch (CommandException e) {
            history.getViolations().addViolation(ViolationKind.UNAVAILABLE, String.valueOf(e.getMessage()));
        }
        groups.stopGroups();
        control.checkNodes(history.getViolations());
        Verdict verdict = new HistoryVerifier(context.clients(), admin, history).verifyHistory(!options.skipsReadBack);
        options.historyFile.ifPresent(file -> HistoryFile.saveHistory(history, file));
        return verdict;
    }
}
