package io.runflat.bench.load;

import io.runflat.bench.BenchException;
import io.runflat.bench.Tasks;
import io.runflat.bench.Units;
import io.runflat.bench.Waits;
import io.runflat.bench.latency.FaultWindow;
import io.runflat.bench.latency.RunClock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Future;

/** What happens beside the load at set times: faults, the windows of external faults, and the replay. */
final class TimedActivities implements AutoCloseable {
    private static final Duration ASSIGNMENT_REFRESH_INTERVAL = Duration.ofSeconds(1);

    private final RunContext context;
    private final RunClock clock;
    private final TopicAdmin admin;
    private final List<Future<?>> tasks = new ArrayList<>();
    private volatile double replayBytesPerSecond;

    TimedActivities(RunContext context, TopicAdmin admin) {
        this.context = context;
        this.clock = context.clock();
        this.admin = admin;
    }

    void startActivities(ClusterControl control) {
        LoadOptions options = context.options();
        List<Runnable> activities = new ArrayList<>(control.createSchedules(new ClusterControl.FaultContext(
                clock,
                context.windows(),
                context.history().getViolations(),
                admin::areAllReplicasInSync,
                context.clients().getTimeout())));
        options.externalWindows.forEach(window -> activities.add(() -> markExternalWindows(window)));
        if (!activities.isEmpty()) {
            activities.add(this::refreshAssignments);
        }
        options.replayStart.ifPresent(start -> activities.add(() -> replayTopic(start)));
        activities.forEach(activity -> tasks.add(Tasks.startTask("activity-" + tasks.size(), activity)));
    }

    /** Throws the failure of an activity that has ended. */
    void checkActivities() {
        tasks.stream().filter(Future::isDone).forEach(Tasks::joinTask);
    }

    void joinActivities() {
        tasks.forEach(Tasks::joinTask);
    }

    double getReplayBytesPerSecond() {
        return replayBytesPerSecond;
    }

    @Override
    public void close() {
        tasks.forEach(task -> task.cancel(true));
    }

    /** Runs in the background, so that opening a window never waits for a broker. */
    private void refreshAssignments() {
        while (clock.getNowNs() + ASSIGNMENT_REFRESH_INTERVAL.toNanos() < clock.getMeasurementEndNs()) {
            Waits.sleepFor(ASSIGNMENT_REFRESH_INTERVAL);
            try {
                context.windows().setAssignments(admin.fetchAssignments());
            } catch (BenchException e) {
                context.clients().recordError("metadata", e);
            }
        }
    }

    private void markExternalWindows(TimeWindow description) {
        List<Integer> brokerIds =
                description.nodes().stream().map(Integer::valueOf).toList();
        for (Duration start : description.listStarts(context.options().duration)) {
            long startNs = clock.getMeasurementStartNs() + start.toNanos();
            clock.sleepUntil(startNs);
            FaultWindow window = context.windows().openWindow(description.getLabel(), brokerIds, startNs);
            long endNs = Math.min(startNs + description.length().toNanos(), clock.getMeasurementEndNs());
            window.closeWindow(endNs);
            clock.sleepUntil(endNs);
        }
    }

    /** Reads what the topic held at {@code start}, or as much as fits into the measured period. */
    private void replayTopic(Duration start) {
        clock.sleepUntil(clock.getMeasurementStartNs() + start.toNanos());
        try (LogReader reader = new LogReader(
                "replay", context.clients(), context.history(), admin.fetchStartOffsets(), admin.fetchEndOffsets())) {
            FaultWindow window = context.windows().openWindow("replay", List.of(), clock.getNowNs());
            reader.startReading(1, context.options().replayFetchBytes);
            Waits.waitUntil(
                    Duration.ofNanos(clock.getMeasurementEndNs() - clock.getNowNs()),
                    () -> reader.countRemaining() == 0);
            window.closeWindow(clock.getNowNs());
            replayBytesPerSecond = reader.getRecordCount()
                    * context.options().recordSize
                    / Units.convertToSeconds(window.getEndNs() - window.getStartNs());
        }
    }
}
