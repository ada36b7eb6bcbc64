package io.runflat.workload.load;

import io.runflat.local.Units;
import io.runflat.workload.latency.LatencyRecorder;
import io.runflat.workload.report.Latency;
import io.runflat.workload.report.Measurements;
import io.runflat.workload.report.Measurements.Second;
import io.runflat.workload.report.Measurements.WindowLatency;
import java.util.ArrayList;
import java.util.List;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/** Gathers the threads' recorders into a timeline and the final figures. Owned by the run's main thread. */
final class MeasurementCollector {
    private final RunContext context;
    private final Producers producers;
    private final List<LatencyRecorder> deliveries;
    private final List<LatencyRecorder> acknowledgments;
    private final List<Second> timeline = new ArrayList<>();
    private final List<String> generatorLimits = new ArrayList<>();
    private @Nullable GeneratorMonitor monitor;
    private long blockedNs;

    MeasurementCollector(RunContext context, Producers producers, TailGroups groups) {
        this.context = context;
        this.producers = producers;
        this.deliveries = groups.getRecorders();
        this.acknowledgments = producers.getRecorders(producer -> producer.acknowledgmentLatencies);
    }

    /** Call at every whole second; second 0 ends the warm-up. */
    Second collectSecond(int endSeconds) {
        Second second = new Second(
                endSeconds,
                drainIntervals(acknowledgments).getTotalCount(),
                Latency.summarizeHistogram(drainIntervals(deliveries)));
        if (endSeconds > 0) {
            timeline.add(second);
        }
        if (endSeconds == 0) {
            monitor = new GeneratorMonitor();
            blockedNs = producers.readBlockedNs();
        } else if (monitor != null && endSeconds == context.options().duration.toSeconds()) {
            generatorLimits.addAll(monitor.findCpuLimits());
            blockedNs = producers.readBlockedNs() - blockedNs;
        }
        return second;
    }

    /** Call after producers and groups have stopped. */
    Measurements summarizeMeasurements(TimedActivities activities) {
        Latency acknowledgment = sumTotals(acknowledgments);
        Latency sendDelay = sumTotals(producers.getRecorders(producer -> producer.sendDelays));
        generatorLimits.addAll(GeneratorMonitor.findSendLimits(sendDelay, acknowledgment, blockedNs));
        long startNs = context.clock().getMeasurementStartNs();
        List<Measurements.Window> windows = context.windows().listWindows().stream()
                .map(window -> new Measurements.Window(
                        window.getName(),
                        Units.convertToSeconds(window.getStartNs() - startNs),
                        Units.convertToSeconds(window.getEndNs() - startNs)))
                .toList();
        return new Measurements(
                sumTotals(deliveries),
                acknowledgment,
                sendDelay,
                summarizeWindows(),
                windows,
                activities.summarizeEffects(),
                timeline,
                activities.getReplayBytesPerSecond(),
                activities.summarizeTransactions(),
                generatorLimits);
    }

    private List<WindowLatency> summarizeWindows() {
        List<WindowLatency> entries = new ArrayList<>();
        for (LatencyRecorder recorder : deliveries) {
            recorder.visitScopes((scope, samples) -> entries.add(
                    new WindowLatency(scope.window(), scope.partitionClass(), Latency.summarizeHistogram(samples), 0)));
        }
        for (LatencyRecorder recorder : producers.getRecorders(producer -> producer.produceGaps)) {
            recorder.visitScopes((scope, gaps) -> entries.add(new WindowLatency(
                    scope.window(),
                    scope.partitionClass(),
                    Latency.EMPTY,
                    Latency.summarizeHistogram(gaps).maxMs())));
        }
        return Measurements.poolWindowLatencies(entries.stream());
    }

    private static Histogram drainIntervals(List<LatencyRecorder> recorders) {
        Histogram sum = LatencyRecorder.createHistogram();
        recorders.forEach(recorder -> recorder.drainInterval(sum));
        return sum;
    }

    private static Latency sumTotals(List<LatencyRecorder> recorders) {
        return Latency.summarizeHistograms(recorders.stream().map(LatencyRecorder::getTotal));
    }
}
