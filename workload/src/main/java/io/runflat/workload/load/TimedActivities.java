package io.runflat.workload.load;

import io.runflat.local.CommandException;
import io.runflat.local.Tasks;
import io.runflat.local.Units;
import io.runflat.local.Waits;
import io.runflat.workload.latency.ClusterTimeline;
import io.runflat.workload.latency.FaultWindow;
import io.runflat.workload.latency.PartitionClass.Assignment;
import io.runflat.workload.latency.RunClock;
import io.runflat.workload.latency.WindowEffects;
import io.runflat.workload.report.TransactionReport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * What happens beside the load at set times: faults, the windows of external faults, the replay, topic churn and
 * transactions.
 */
final class TimedActivities implements AutoCloseable {
    /** Shorter than the time that a removed follower stays outside the ISR. */
    private static final Duration OBSERVATION_INTERVAL = Duration.ofMillis(250);

    /** A recovery ends when the cluster has been restored for this long, which covers the clients' move. */
    private static final long SETTLE_NANOS = Units.NANOS_PER_SECOND;

    private final RunContext context;
    private final RunClock clock;
    private final TopicAdmin admin;
    private final List<Future<?>> tasks = new ArrayList<>();
    private final List<TopicChurn> churns = new ArrayList<>();
    private @Nullable TransactionLoad transactions;
    private volatile double replayBytesPerSecond;
    private volatile @Nullable ClusterTimeline timeline;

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
                admin::fetchActiveControllerId,
                admin::createProbeTopic,
                context.clients().getTimeout())));
        options.externalWindows.forEach(window -> activities.add(() -> markExternalWindows(window)));
        options.replayStart.ifPresent(start -> activities.add(() -> replayTopic(start)));
        if (!activities.isEmpty()) {
            activities.add(() -> observeCluster(control));
        }
        for (int index = 0; index < options.churnTopicCount; index++) {
            churns.add(new TopicChurn(context, admin, index));
        }
        if (options.transactions.producerCount > 0) {
            transactions = new TransactionLoad(context, admin);
            transactions.startTransactions();
        }
        churns.forEach(churn -> activities.add(churn::recreateTopics));
        activities.forEach(activity -> tasks.add(Tasks.startTask("activity-" + tasks.size(), activity)));
    }

    /** Throws the failure of an activity that has ended. */
    void checkActivities() {
        tasks.stream().filter(Future::isDone).forEach(Tasks::joinTask);
    }

    void joinActivities() {
        tasks.forEach(Tasks::joinTask);
        context.windows().endRecoveries(clock.getNowNs(), 0);
        if (transactions != null) {
            transactions.verifyTransactions();
        }
    }

    /** Call after {@link #joinActivities}. Null for a run without transactions. */
    @Nullable
    TransactionReport summarizeTransactions() {
        return transactions == null ? null : transactions.summarizeTransactions();
    }

    /** Call after {@link #joinActivities}. Empty for a run without windows. */
    List<WindowEffects> summarizeEffects() {
        return timeline == null
                ? List.of()
                : timeline.summarizeEffects(context.windows().listWindows());
    }

    /** Call after {@link #joinActivities}. */
    long countRecreations() {
        return churns.stream().mapToLong(TopicChurn::getRecreationCount).sum();
    }

    double getReplayBytesPerSecond() {
        return replayBytesPerSecond;
    }

    @Override
    public void close() {
        tasks.forEach(task -> task.cancel(true));
        if (transactions != null) {
            transactions.close();
        }
    }

    /** Runs in the background, so that opening a window never waits for a broker. */
    private void observeCluster(ClusterControl control) {
        clock.sleepUntil(clock.getMeasurementStartNs() - SETTLE_NANOS);
        ClusterTimeline observed =
                new ClusterTimeline(admin.fetchAssignments(), context.clients().countErrors());
        timeline = observed;
        long lastUnrestoredNs = 0;
        while (clock.getNowNs() + OBSERVATION_INTERVAL.toNanos() < clock.getMeasurementEndNs()) {
            Waits.sleepFor(OBSERVATION_INTERVAL);
            try {
                List<Assignment> assignments = admin.fetchAssignments();
                long nowNs = clock.getNowNs();
                context.windows().setAssignments(assignments);
                observed.addSample(
                        nowNs, assignments, context.clients().countErrors(), control.readBrokerMemoryBytes());
                if (!observed.isRestored()) {
                    lastUnrestoredNs = nowNs;
                } else if (nowNs - lastUnrestoredNs >= SETTLE_NANOS) {
                    context.windows().endRecoveries(nowNs, SETTLE_NANOS);
                }
            } catch (CommandException e) {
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
            reader.startReading(context.options().replayConsumerCount, context.options().replayFetchBytes);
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
